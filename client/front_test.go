package client_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/client"
)

// The reads take several times their limit together.
func TestACrowdOfReadsEndsAtTheRateThatAFrontAllows(t *testing.T) {
	t.Parallel()
	f := newFake(t, map[string]string{"a": "1"})
	var served, refused atomic.Int64
	limit := rate.NewLimiter(20, 5)
	f.nodes[0].set(faults{pass: func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if !limit.Allow() {
			refused.Add(1)
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		served.Add(1)
		_, _ = w.Write(body)
	}})
	f.config.Front = f.config.Seeds[0]
	c := f.client(client.Options{ReadTimeout: 3 * time.Second, UnbatchedReads: true})
	must(c.Get(t.Context(), []byte("a")))
	var reads sync.WaitGroup
	for i := range 120 {
		reads.Go(func() {
			if _, err := c.Get(t.Context(), fmt.Append(nil, "b", i)); err != nil {
				t.Error(err)
			}
		})
	}
	if reads.Wait(); refused.Load() > 3*served.Load() {
		t.Errorf("the front served %d requests and refused %d", served.Load(), refused.Load())
	}
}
