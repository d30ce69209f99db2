package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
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

func TestKnownAFewSlowReadsHoldUpNoOther(t *testing.T) {
	t.Parallel()
	const holders, slowReads = 3, 3
	f := newFake(t, map[string]string{"a": "1"})
	c := f.client(client.Options{UnbatchedReads: true})
	must(c.Get(t.Context(), []byte("a")))
	var waiting atomic.Int64
	onDisk, release := context.WithCancel(t.Context())
	defer release()
	f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
		var q httpwire.Query
		if q.Parse(r.URL.RawQuery) == nil && bytes.HasPrefix(q.Key, []byte("b")) {
			waiting.Add(1)
			<-onDisk.Done()
		}
		return nil
	}})
	for i := range slowReads {
		c.StartGet(onDisk, fmt.Append(nil, "b", i), func(*client.Answer, error) {})
	}
	for began := time.Now(); waiting.Load() < holders*slowReads; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("only %d requests wait for the disk", waiting.Load())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.Get(ctx, []byte("a"))
	known.Bug(t, "reads-miss-their-limit", err)
}
