package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// fullNodes returns a client of nodes that serve so many keys a second among them, and ask the other readers for a short pause.
func fullNodes(t *testing.T, perSecond rate.Limit, stall *sync.RWMutex) (*client.Client, *rate.Limiter) {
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
	return c, share
}

func TestReadsThatKeepComingFasterThanNodesServeThemFailAtOnce(t *testing.T) {
	t.Parallel()
	c, share := fullNodes(t, 50, new(sync.RWMutex))
	var atOnce atomic.Int64
	var reads sync.WaitGroup
	tick := time.NewTicker(2 * time.Millisecond)
	defer tick.Stop()
	for i := 0; atOnce.Load() < 500; i++ {
		if <-tick.C; i == 10_000 {
			t.Fatalf("only %d of %d reads failed at once", atOnce.Load(), i)
		}
		began := time.Now()
		reads.Add(1)
		c.StartGet(t.Context(), fmt.Append(nil, "a", i), func(_ *client.Answer, err error) {
			defer reads.Done()
			// Going through the nodes would take the pauses of six rounds.
			if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Code == string(httpwire.Overloaded) && time.Since(began) < time.Second {
				atOnce.Add(1)
			}
		}, client.Unchecked())
	}
	share.SetLimit(rate.Inf)
	reads.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := c.Get(t.Context(), []byte("a")); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("long after the flood: %v", err)
		}
	}
}

func TestTheBacklogOfAStallWaitsForFullNodes(t *testing.T) {
	t.Parallel()
	var stall sync.RWMutex
	c, _ := fullNodes(t, 300, &stall)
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
