package reads_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestARationTurnsAwayOnlyACrowdOfColdReads(t *testing.T) {
	c := readstest.New(t, readstest.Options{Window: 100})
	n := c.Nodes[0]
	var epochs []uint64
	for i := range 40 {
		epochs = append(epochs, c.Seal(put("a", fmt.Sprint(i))))
	}
	keepPast(n, 1)
	restart(c, n)
	latest := c.Seal(put("a", "new"))
	n.Reads.RationCold(0.001)
	wantRead(t, c, n, epochs[0], "a", "0")
	wantRead(t, c, n, epochs[1], "a", "1")
	var crowd sync.WaitGroup
	var refused atomic.Int64
	for _, epoch := range epochs[2:] {
		crowd.Go(func() {
			_, err := n.Reads.Key(nil, epoch, []byte("a"))
			if refusal, ok := errors.AsType[*httpwire.Error](err); ok && refusal.Code == httpwire.Overloaded {
				refused.Add(1)
			} else if err != nil {
				t.Errorf("epoch %d: %v", epoch, err)
			}
		})
	}
	wantRead(t, c, n, latest, "a", "new")
	if crowd.Wait(); refused.Load() == 0 {
		t.Error("the whole crowd was served")
	}
	n.Reads.RationCold(0)
	for i, epoch := range epochs {
		wantRead(t, c, n, epoch, "a", fmt.Sprint(i))
	}
}
