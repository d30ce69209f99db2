package reads_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

func TestAReadWaitsOnlyOnceForSilentSealers(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	synctest.Test(t, func(t *testing.T) {
		const sealersTime = 15 * time.Second // Each of three is found dead in turn.
		s, err := reads.New(reads.Config{
			Self: 1, Settings: c.Settings, Cores: 1, Now: time.Now, Within: wait.Within,
			Ask: func(wire.Message) (wire.Message, error) {
				time.Sleep(sealersTime)
				return nil, fmt.Errorf("silent for %v", sealersTime)
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		_, errStatus := s.Status()
		_, errMap := s.Map(0)
		wantRefusal(t, errStatus, httpwire.Unavailable)
		wantRefusal(t, errMap, httpwire.Unavailable)
		if got := time.Since(began); got >= 7*time.Second {
			t.Errorf("two questions took %v, and a front waits for 8 s", got)
		}
		time.Sleep(2 * time.Second)
		if _, _ = s.Status(); s.Counts().SealerRequests != 2 {
			t.Errorf("the sealers got %d requests, want another after a while", s.Counts().SealerRequests)
		}
		time.Sleep(sealersTime)
	})
}

func TestReadersWaitOnlyBrieflyUntilASilentSealerAnswers(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	synctest.Test(t, func(t *testing.T) {
		var paused atomic.Bool
		s := must(reads.New(reads.Config{
			Self: 1, Settings: c.Settings, Cores: 1, Now: time.Now, Within: wait.Within,
			Ask: func(wire.Message) (wire.Message, error) {
				if paused.Load() {
					time.Sleep(15 * time.Second)
					return nil, errors.New("silent")
				}
				time.Sleep(2 * time.Second)
				return new(wire.Status), nil
			},
		}))
		paused.Store(true)
		_, _ = s.Status()
		for range 20 {
			time.Sleep(time.Second)
			began := time.Now()
			if _, _ = s.Status(); time.Since(began) > time.Second {
				t.Errorf("a later reader waited for %v, and a node that forwards waits for 3 s", time.Since(began))
			}
		}
		paused.Store(false)
		time.Sleep(time.Minute)
		_, _ = s.Status()
		time.Sleep(2 * time.Second)
		if _, err := s.Status(); err != nil {
			t.Errorf("from a sealer that is back, and slow: %v", err)
		}
		time.Sleep(time.Minute)
	})
}

func TestANodeThatKeptTheMapRoutesWithoutSealers(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	n.Reads.KeepMap()
	n.Reads.KeepMap()
	if got := n.Reads.Counts().SealerRequests; got != 1 {
		t.Errorf("the sealers got %d requests for a map that did not change", got)
	}
	epoch := c.Split(1, "j")
	n.Reads.KeepMap()
	c.SealersDown.Store(true)
	if m, err := n.Reads.Map(0); err != nil || len(m.Routes) != 5 {
		t.Errorf("got %+v, %v; want the map after the split", m, err)
	}
	wantRefusal(t, refusal(c, n, epoch, "h"), httpwire.NotHeld, 2, 3, 4)
}

func TestRequestsLeftWithSilentSealersAreNoOverload(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	synctest.Test(t, func(t *testing.T) {
		end := make(chan struct{})
		defer close(end)
		s := must(reads.New(reads.Config{
			Self: 1, Settings: c.Settings, Cores: 1, Now: time.Now, Within: wait.Within,
			Ask: func(wire.Message) (wire.Message, error) {
				<-end
				return nil, errors.New("silent")
			},
		}))
		for range 100 {
			_, err := s.Root(1)
			wantRefusal(t, err, httpwire.Unavailable)
			time.Sleep(2 * time.Second)
		}
	})
}
