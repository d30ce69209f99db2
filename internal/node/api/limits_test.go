package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A stalled body holds memory for what has arrived, and not for what it announced.
func TestBodyIsHeldAsItArrives(t *testing.T) {
	const announced = 8 << 20
	for _, test := range []struct{ sent, wantHeld int }{{1, firstBodyBytes}, {firstBodyBytes + 1, bodyGrowth * firstBodyBytes}, {announced, announced}} {
		body := io.MultiReader(strings.NewReader(strings.Repeat("x", test.sent)), iotest.ErrReader(os.ErrDeadlineExceeded))
		account := conns.NewPort(conns.Limits{Connections: 1, Memory: memory.Fixed(4 * announced)}).Admit(nil)
		x := &exchange{r: httptest.NewRequest(http.MethodPost, "/", body), conn: account}
		x.r.ContentLength = announced
		got, err := x.readBody(announced)
		if held := x.connBytes; held != int64(test.wantHeld) || (err == nil) != (len(got) == test.sent) {
			t.Errorf("%d bytes sent: got %d read, %d held and %v, want %d held", test.sent, len(got), held, err, test.wantHeld)
		}
	}
}

// Past the allowance a large reply is refused at once, and what it took is given back.
func TestOverloadIsRefusedAndPasses(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	c.Seal(readstest.Put("large", strings.Repeat("x", 2*smallBytes)))
	s := New(Config{Self: c.Nodes[0].ID, Reads: c.Nodes[0].Reads})
	status := func(path string) int {
		w := httptest.NewRecorder()
		s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w.Code
	}
	for _, path := range []string{"/v1/key?key=large", "/v1/key?key=large&format=bin", "/v1/range?start=l&format=bin"} {
		all := s.replyBytes.Add(s.replyBytes.Limit())
		if got, small := status(path), status("/v1/key?key=a"); got != http.StatusTooManyRequests || small != http.StatusOK {
			t.Errorf("%s with nothing left: got %d, and %d for a small reply", path, got, small)
		}
		s.replyBytes.Add(-all)
		if got := status(path); got != http.StatusOK || s.replyBytes.Held() != 0 {
			t.Errorf("%s: got %d, and %d is left", path, got, s.replyBytes.Held())
		}
	}

	synctest.Test(t, func(t *testing.T) {
		waiting := make([]line.Permit, routeTurns)
		s.routes[httpwire.PathStatus].line = line.New(routeTurns)
		for i := range waiting {
			_ = waiting[i].Enter(s.routes[httpwire.PathStatus].line)
		}
		if got, other := status("/v1/status"), status("/v1/map"); got != http.StatusTooManyRequests || other != http.StatusOK {
			t.Errorf("with every turn of the status taken: got %d, and %d for the map", got, other)
		}
		waiting[0].Leave()
		for range 2 {
			if got := status("/v1/status"); got != http.StatusOK {
				t.Errorf("with a turn free: got %d", got)
			}
		}
	})
}

// Publishers take bad_input as final.
func TestABodyThatComesTooSlowlyMayBeSentAgain(t *testing.T) {
	x := &exchange{r: httptest.NewRequest(http.MethodPost, httpwire.PathWrites, iotest.ErrReader(os.ErrDeadlineExceeded))}
	_, err := x.readBody(100)
	if refusal, ok := errors.AsType[*httpwire.Error](err); !ok || refusal.Code != httpwire.Unavailable {
		t.Errorf("got %v, want unavailable", err)
	}
}

func TestABrowserMayReadAnEarlyRefusal(t *testing.T) {
	w := httptest.NewRecorder()
	WriteRefusal(w, errPortFull)
	if got := w.Header().Get("Access-Control-Allow-Origin"); got != "*" {
		t.Errorf("got the origin %q, want *", got)
	}
}
