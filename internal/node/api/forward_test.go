package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestForwardingReplacesRedirects(t *testing.T) {
	s := newSite(t)
	s.public[1].Close()
	s.Nodes[2].Recovering.Store(true)
	const second, ever = "max-age=1,", "immutable"
	registry := "&registry=" + s.Key.Fingerprint()
	for query, cached := range map[string]string{
		"": "no-store", registry: second, registry + "&epoch=1": ever, registry + "&epoch=1&attempt=1": second,
	} {
		var got httpwire.KeyJSON
		r := s.get("/v1/key?key=h&forward=1" + query)
		r.json(http.StatusOK, &got)
		check(t, s.Verifier.CheckRecord(s.Root(1), []byte("h"), []byte("aitch"), got.Proof))
		if !strings.HasPrefix(r.url, s.public[0].URL) || !strings.Contains(r.header.Get("Cache-Control"), cached) || r.header.Get("ETag") != etag("aitch") {
			t.Errorf("%s: answered by %s with %v, want %s", query, r.url, r.header, cached)
		}
	}
	url := s.public[0].URL + "/v1/key?key=h&forward=1" + registry
	if r := s.do(http.DefaultClient, http.MethodGet, url, nil, "If-None-Match", etag("aitch")); r.status != http.StatusNotModified {
		t.Errorf("with If-None-Match: got %d", r.status)
	}
	s.do(http.DefaultClient, http.MethodGet, url, nil, "If-Match", etag("")).refused(httpwire.ConditionFailed)
	s.get("/v1/key?key=h&forward=1&local=1").refused(httpwire.BadInput)

	s.Nodes[3].Recovering.Store(true)
	if e := s.get("/v1/key?key=h&forward=1" + registry).refused(httpwire.Recovering); len(e.Nodes) > 0 {
		t.Errorf("the refusal names %v, whom the reader cannot reach", e.Nodes)
	}
}
