package client_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// fullNodes returns a client of nodes that serve so many keys a second among them, and ask the other readers for a short pause.
func fullNodes(t *testing.T, perSecond rate.Limit, stall *sync.RWMutex) *client.Client {
	f, share := newFake(t, nil), rate.NewLimiter(perSecond, 10)
	f.setAll(faults{instead: func(w http.ResponseWriter, r *http.Request) bool {
		stall.RLock()
		defer stall.RUnlock()
		if r.URL.Path != httpwire.PathKey || share.Allow() {
			return false
		}
		w.Header().Set(httpwire.HeaderRetryAfterMs, "20")
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = w.Write([]byte(`{"error":"overloaded","message":"no time","epoch":1}`))
		return true
	}})
	c := f.client(client.Options{UnbatchedReads: true, ReadTimeout: time.Minute})
	if _, err := c.Get(t.Context(), []byte("a")); err != nil {
		t.Fatal(err)
	}
	return c
}

// Until it ends, such a job looks just like readers who will outrun the nodes for ever.
func TestAJobThatOutrunsFullNodesGetsAllItsReads(t *testing.T) {
	t.Parallel()
	const count = 1500
	for name, window := range map[string]int{"a burst": count, "a window": count * 2 / 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := fullNodes(t, 150, new(sync.RWMutex))
			var reads sync.WaitGroup
			var first sync.Once
			underWay, pace := make(chan struct{}, window), rate.NewLimiter(600, 10)
			for i := range count {
				_ = pace.Wait(t.Context())
				underWay <- struct{}{}
				reads.Add(1)
				c.StartGet(t.Context(), fmt.Append(nil, "a", i), func(_ *client.Answer, err error) {
					defer reads.Done()
					if <-underWay; err != nil {
						first.Do(func() { t.Errorf("read %d: %v", i, err) })
					}
				}, client.Unchecked())
			}
			reads.Wait()
		})
	}
}

func TestTheBacklogOfAStallWaitsForFullNodes(t *testing.T) {
	t.Parallel()
	var stall sync.RWMutex
	c := fullNodes(t, 300, &stall)
	stall.Lock()
	var reads sync.WaitGroup
	var first sync.Once
	for i := range 1500 {
		reads.Add(1)
		c.StartGet(t.Context(), fmt.Append(nil, "a", i), func(_ *client.Answer, err error) {
			defer reads.Done()
			if err != nil {
				first.Do(func() { t.Errorf("read %d: %v", i, err) })
			}
		}, client.Unchecked())
	}
	stall.Unlock()
	reads.Wait()
}
