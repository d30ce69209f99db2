package api_test

import (
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// A request that ends its connection goes the long way.
func TestTheShortcutRepliesAsTheLongWayDoes(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a/long", strings.Repeat("x", 100_000)))
	registry := "&registry=" + s.Nodes[0].Reads.RegistryKey().Fingerprint()
	for _, query := range []string{
		"key=a/1", "key=a%2F2&have=0", "key=absent&signed=1", "key=a/1&epoch=1" + registry, "key=a/1&forward=1" + registry,
		"key=a/long", "key=a/long&epoch=2" + registry, "key=h&local=1", "key=h&forward=1", "key=", "key=a&key=b", "key=a&limit=1",
		"key=a/1&registry=0123456789abcdef", "key=a/1&epoch=99",
	} {
		url := s.public[0].URL + "/v1/key?format=bin&" + query
		before := s.Nodes[0].Reads.Counts().Proofs
		got := s.do(http.DefaultClient, http.MethodGet, url, nil)
		if made := s.Nodes[0].Reads.Counts().Proofs - before; made > 1 {
			t.Errorf("%s: the proof was made %d times", query, made)
		}
		want := s.do(http.DefaultClient, http.MethodGet, url, nil, "Connection", "close")
		got.header.Del("Date")
		want.header.Del("Date")
		// A refusal names the other holders in a random order.
		alike := got.status != http.StatusOK || bytes.Equal(got.body, want.body)
		if got.status != want.status || !reflect.DeepEqual(got.header, want.header) || !alike {
			t.Errorf("%s: got %d %v %.80q, want %d %v %.80q", query, got.status, got.header, got.body, want.status, want.header, want.body)
		}
	}
}
