package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// A stalled body holds memory for what has arrived, and not for what it announced.
func TestBodyIsHeldAsItArrives(t *testing.T) {
	const announced = 8 << 20
	for _, test := range []struct{ sent, wantHeld int }{{1, firstBodyBytes}, {firstBodyBytes + 1, bodyGrowth * firstBodyBytes}, {announced, announced}} {
		body := io.MultiReader(strings.NewReader(strings.Repeat("x", test.sent)), iotest.ErrReader(os.ErrDeadlineExceeded))
		account := conns.NewPort(conns.Limits{Connections: 1, MemoryBytes: 4 * announced}).Admit(nil)
		x := &exchange{r: httptest.NewRequest(http.MethodPost, "/", body), conn: account, limits: new(newLimits(0))}
		x.r.ContentLength = announced
		got, err := x.readBody(announced)
		if held := x.connBytes; held != int64(test.wantHeld) || (err == nil) != (len(got) == test.sent) {
			t.Errorf("%d bytes sent: got %d read, %d held and %v, want %d held", test.sent, len(got), held, err, test.wantHeld)
		}
	}
}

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
