package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestBackupsMayRefuseAnEarlyHedgeButNotASilentPrimarysRead(t *testing.T) {
	f := newFake(t, map[string]string{"a": "1"})
	var refused atomic.Int64
	busy := func(r *http.Request) *httpwire.Error {
		var q httpwire.Query
		if q.Parse(r.URL.RawQuery) != nil || !q.IsHedge() {
			return nil
		}
		refused.Add(1)
		return httpwire.Errorf(httpwire.Unavailable, "busy")
	}
	get := func(c *client.Client) {
		t.Helper()
		if a, err := c.Get(t.Context(), []byte("a")); err != nil || string(a.Value) != "1" {
			t.Fatalf("got %v, %v", a, err)
		}
	}
	for _, n := range f.nodes {
		n.set(faults{intercept: busy})
	}
	// On a starved machine a hedge may leave too late to be marked.
	for try := 0; try == 0 || refused.Load() == 0 && try < 20; try++ {
		c := f.client(client.Options{})
		f.nodes[0].set(faults{})
		for range 40 {
			get(c)
		}
		f.nodes[0].set(faults{stall: httpwire.PathKey})
		get(c)
	}
	if refused.Load() == 0 {
		t.Error("no hedge said that it could be refused")
	}
}
