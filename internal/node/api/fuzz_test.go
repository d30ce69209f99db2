package api

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// Whatever a reader asks, on any path, is answered or is refused with a code, and
// never makes a sound replica think itself damaged.
func FuzzRead(f *testing.F) {
	c := readstest.New(f, readstest.Options{Nodes: 1, PageRecords: 2})
	c.Seal(readstest.Put("a", "1"), readstest.Put("b", "2"), readstest.Put("c", ""), readstest.Put("h\x00\xff", "\xff"))
	c.Split(0, "b")
	c.Seal(readstest.Put("a", "3"))
	node := c.Nodes[0]
	s := New(Config{Self: node.ID, Reads: node.Reads})
	paths := slices.Sorted(maps.Keys(s.routes))
	batch := codec.Append(nil, &httpwire.Questions{Items: []httpwire.Question{{Key: []byte("a")}, {Key: []byte("b"), Epoch: httpwire.Some(1)}}})
	for _, query := range []string{"key=a&epoch=1&signed=1", "start=a&end=h&limit=2&have=0", "shard=0&since=2&format=bin", "old_size=1&new_size=3"} {
		f.Add(query, batch)
	}
	f.Add("shared=1&packed=1", codec.Append(nil, &httpwire.Keys{Keys: bytes.Fields([]byte("a c a b zz"))}))
	f.Add("epoch=2", codec.Append(nil, &httpwire.Watched{Spans: []httpwire.HeldSpan{{HeldEnd: 2, Sum: httpwire.SumOf(nil)}, {}}}))
	f.Fuzz(func(t *testing.T, query string, body []byte) {
		ended, end := context.WithCancel(t.Context())
		end() // Nothing waits for an epoch.
		for _, path := range paths {
			r, w := httptest.NewRequestWithContext(ended, http.MethodGet, path, bytes.NewReader(body)), httptest.NewRecorder()
			if r.URL.RawQuery = query; s.routes[path].get == nil {
				r.Method = http.MethodPost
			}
			s.ServeHTTP(w, r)
			var refusal httpwire.Error
			if w.Code != http.StatusOK && (json.Unmarshal(w.Body.Bytes(), &refusal) != nil || refusal.Code.HTTPStatus() != w.Code) {
				t.Errorf("%s?%q: got %d %q", path, query, w.Code, w.Body)
			}
		}
		if node.Damaged.Load() > 0 {
			t.Errorf("%q was taken for damage", query)
		}
	})
}
