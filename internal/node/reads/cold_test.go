package reads_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

func TestOnlyColdReadsAreTurnedAwayOnceTheyHaveHadTheirShare(t *testing.T) {
	jobs := sched.New(1, 0)
	c := readstest.New(t, readstest.Options{Window: 100, Gate: jobs.Gate()})
	n := c.Nodes[0]
	var epochs []uint64
	for i := range 40 {
		epochs = append(epochs, c.Seal(put("a", fmt.Sprint(i))))
	}
	keepPast(n, 1)
	restart(c, n)
	latest := c.Seal(put("a", "new"))
	end := jobs.Starve(machine.Batch)
	wantRead(t, c, n, epochs[0], "a", "0")
	spendLow(jobs.Gate())
	_, err := n.Reads.Key(nil, epochs[1], []byte("a"))
	if refusal, ok := errors.AsType[*httpwire.Error](err); !ok || refusal.Code != httpwire.Unavailable {
		t.Errorf("a cold read got %v, want a refusal", err)
	}
	wantRead(t, c, n, latest, "a", "new")
	for end(); jobs.Gate().Holding(); {
		time.Sleep(time.Millisecond)
	}
	for i, epoch := range epochs {
		wantRead(t, c, n, epoch, "a", fmt.Sprint(i))
	}
}
