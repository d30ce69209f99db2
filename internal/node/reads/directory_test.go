package reads_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestBusySealerIsNotAskedForTheMapAgainAtOnce(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	c.SealersBusy.Store(true)
	for range 10 {
		_, err := n.Reads.Map(0)
		wantRefusal(t, err, httpwire.Overloaded)
		c.Wait(200 * time.Millisecond)
	}
	if got := n.Reads.Counts().SealerRequests; got != 1 {
		t.Errorf("the sealer was asked %d times in two seconds, want once", got)
	}
	c.SealersBusy.Store(false)
	c.Wait(3 * time.Second)
	if _, err := n.Reads.Map(0); err != nil {
		t.Errorf("after the wait: %v", err)
	}
}
