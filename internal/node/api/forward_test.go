package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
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

// A shard's members know who held it before, and the node that a reader asks does not.
func TestForwardingFollowsAHoldersReferral(t *testing.T) {
	s := newSite(t)
	// The members of the shard from "g" all refer to node 5, at a false address.
	var referrals atomic.Int64
	holder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.public[3].Listener.Addr().String()})
	former := httptest.NewServer(holder)
	defer former.Close()
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != httpwire.PathLive {
			referrals.Add(1)
			w.WriteHeader(httpwire.NotHeld.HTTPStatus())
			_ = json.NewEncoder(w).Encode(httpwire.Error{Code: httpwire.NotHeld, Nodes: []httpwire.Node{{ID: 5, URL: "http://false.invalid"}, {ID: 2}, {ID: 99}}})
		}
	}))
	defer member.Close()
	for _, n := range s.Nodes[1:] {
		s.SetURLs(n, member.URL, "")
	}
	s.AddPeer(wire.PeerInfo{ID: 5, URL: former.URL})
	s.Seal()

	var one httpwire.KeyJSON
	s.get("/v1/key?key=h&epoch=1&forward=1").json(http.StatusOK, &one)
	check(t, s.Verifier.CheckRecord(s.Root(1), []byte("h"), []byte("aitch"), one.Proof))
	var many httpwire.PartsJSON
	if s.postJSON("/v1/keys?epoch=1", `{"keys": ["h", "a/1"]}`).json(http.StatusOK, &many); !many.Complete {
		t.Errorf("got %+v, want both keys", many.Items)
	}
	if got := referrals.Load(); got > 2*3 {
		t.Errorf("the three members were asked %d times for two reads", got)
	}
}

// A watcher behind a front hears only what the node that forwards makes of the holders' refusals.
func TestForwardingCallsAnEpochGoneOnlyIfEveryHolderDoes(t *testing.T) {
	for _, others := range []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld, httpwire.Unavailable} {
		s := newSite(t)
		for i, n := range s.Nodes[1:] {
			refusal := httpwire.Error{Code: others}
			if i == 0 {
				refusal = httpwire.Error{Code: httpwire.OutsideWindow, Next: httpwire.Landing{Epoch: 99}}
			}
			holder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != httpwire.PathLive {
					w.WriteHeader(refusal.Code.HTTPStatus())
					_ = json.NewEncoder(w).Encode(refusal)
				}
			}))
			t.Cleanup(holder.Close)
			s.SetURLs(n, holder.URL, "")
		}
		s.Seal()
		for _, attempt := range []string{"", "&attempt=1", "&attempt=2"} {
			var one httpwire.Error
			if s.get("/v1/key?key=h&epoch=1&forward=1"+attempt).json(others.HTTPStatus(), &one); one.Code != others || one.Next.Epoch > 2 {
				t.Errorf("beside two that say %s: got %+v", others, one)
			}
			var many httpwire.PartsJSON
			if s.postJSON("/v1/keys?epoch=1"+attempt, `{"keys": ["h", "a/1"]}`).json(http.StatusOK, &many); many.Items[0].Code != others {
				t.Errorf("beside two that say %s: got %+v", others, many.Items[0])
			}
		}
	}
}
