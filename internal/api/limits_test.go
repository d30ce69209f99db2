package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/reads/readstest"
)

// Past each allowance a read is refused at once, and what it took is given back.
func TestOverloadIsRefusedAndPasses(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	c.Seal(readstest.Put("large", strings.Repeat("x", 2*smallBytes)))
	s := New(Config{Self: c.Nodes[0].ID, Reads: c.Nodes[0].Reads})
	status := func(path string) int {
		w := httptest.NewRecorder()
		s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w.Code
	}
	for path, a := range map[string]*allowance{
		"/v1/key?key=small": s.limits.reads, "/v1/range": s.limits.bulkyReads, "/v1/key?key=large": s.limits.readBytes,
	} {
		all := a.left.Swap(0)
		if got, live := status(path), status("/livez"); got != http.StatusTooManyRequests || live != http.StatusOK {
			t.Errorf("%s with nothing left: got %d, and %d from /livez", path, got, live)
		}
		a.give(all)
		if got := status(path); got != http.StatusOK || a.left.Load() != all {
			t.Errorf("%s: got %d, and %d of %d is left", path, got, a.left.Load(), all)
		}
	}
}
