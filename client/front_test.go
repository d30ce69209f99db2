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

// The reads take several times their limit together.
// The throttle starts once a refusal of a third way has come back. How many reads have tried all three by then is up to
// the scheduler, so those refusals do not count. All others do, and all in the second half.
func TestACrowdOfReadsEndsAtTheRateThatAFrontAllows(t *testing.T) {
	t.Parallel()
	f := newFake(t, map[string]string{"a": "1"})
	const crowd, ways = 120, 3
	var mu sync.Mutex
	served, refused, refusalsOf := 0, 0, map[string]int{}
	limit := rate.NewLimiter(20, 5)
	f.nodes[0].set(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		var q httpwire.Query
		must(0, q.Parse(r.URL.RawQuery))
		mu.Lock()
		defer mu.Unlock()
		if !limit.Allow() {
			if refusalsOf[string(q.Key)]++; refusalsOf[string(q.Key)] > ways || served > crowd/2 {
				refused++
			}
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		served++
		_, _ = w.Write(body)
	}})
	f.config.Front = f.config.Seeds[0]
	c := f.client(client.Options{ReadTimeout: 3 * time.Second, UnbatchedReads: true})
	must(c.Get(t.Context(), []byte("a")))
	var reads sync.WaitGroup
	for i := range crowd {
		reads.Go(func() {
			if _, err := c.Get(t.Context(), fmt.Append(nil, "b", i)); err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
	mu.Lock()
	defer mu.Unlock()
	if refused > served/2 {
		t.Errorf("the front served %d requests, and refused %d after the crowd's first tries", served, refused)
	}
}
