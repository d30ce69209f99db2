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
		if !strings.HasPrefix(r.url, s.public[0].URL) || !strings.Contains(r.header.Get("Cache-Control"), cached) {
			t.Errorf("%s: answered by %s with %v, want %s", query, r.url, r.header, cached)
		}
	}
	url := s.public[0].URL + "/v1/key?key=h&forward=1" + registry
	s.do(http.DefaultClient, http.MethodGet, url, nil, "If-Match", etag("")).refused(httpwire.ConditionFailed)
	s.get("/v1/key?key=h&forward=1&local=1").refused(httpwire.BadInput)

	s.Nodes[3].Recovering.Store(true)
	if e := s.get("/v1/key?key=h&forward=1" + registry).refused(httpwire.Recovering); len(e.Nodes) > 0 {
		t.Errorf("the refusal names %v, whom the reader cannot reach", e.Nodes)
	}
}

// The tag names the value alone, so a 304 would let a cache renew an old epoch and proof.
func TestAReplyThatCachesKeepBrieflyCannotBeRenewed(t *testing.T) {
	s := newSite(t)
	registry := "&registry=" + s.Key.Fingerprint()
	for key, value := range map[string]string{"h": "aitch", "a/1": "one"} { // Only the second is held by the node asked.
		for query, tagged := range map[string]bool{"": true, registry + "&epoch=1": true, registry: false, registry + "&epoch=1&attempt=1": false} {
			url, wantTag, wantStatus := s.public[0].URL+"/v1/key?forward=1&key="+key+query, "", http.StatusOK
			if tagged {
				wantTag, wantStatus = etag(value), http.StatusNotModified
			}
			for _, headers := range [][]string{nil, {"If-Match", etag(value)}} {
				if r := s.do(http.DefaultClient, http.MethodGet, url, nil, headers...); r.status != http.StatusOK || r.header.Get("ETag") != wantTag {
					t.Errorf("%s with %q: got %d with the tag %q, want %q", url, headers, r.status, r.header.Get("ETag"), wantTag)
				}
			}
			if r := s.do(http.DefaultClient, http.MethodGet, url, nil, "If-None-Match", etag(value)); r.status != wantStatus {
				t.Errorf("%s with If-None-Match: got %d, want %d", url, r.status, wantStatus)
			}
		}
	}
}
