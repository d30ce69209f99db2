package api_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func etag(value string) string { return fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(value))) }

func TestPreconditionsBecomeConditions(t *testing.T) {
	s := newSite(t)
	client, url := s.as(acme), s.write[0].URL+"/v1/key?key=h" // by a redirect
	read := s.get("/v1/key?key=h").header.Get("ETag")
	s.do(client, http.MethodDelete, url, nil, "If-Match", read)
	put := s.do(client, http.MethodPut, url, []byte("new"), "If-None-Match", "*")

	taken := s.taken[2]
	if len(taken) != 2 || taken[0].Condition != wire.IfValueHash || taken[0].ValueHash != sha256.Sum256([]byte("aitch")) || taken[1].Condition != wire.IfAbsent {
		t.Errorf("the node took %+v", taken)
	}
	if got := put.header.Get("ETag"); got != etag("new") {
		t.Errorf("the PUT's ETag is %s, want %s", got, etag("new"))
	}
}

func TestPreconditionsOfReads(t *testing.T) {
	s := newSite(t)
	for _, tc := range []struct {
		path, header, value string
		want                int
	}{
		{"/v1/key?key=a/1", "If-None-Match", etag("one"), http.StatusNotModified},
		{"/v1/key?key=a/1&format=bin", "If-None-Match", `"x", W/` + etag("one"), http.StatusNotModified},
		{"/v1/key?key=a/1", "If-None-Match", etag("two"), http.StatusOK},
		{"/v1/key?key=a/9", "If-None-Match", "*", http.StatusOK},
		{"/v1/key?key=a/1", "If-Match", etag("one"), http.StatusOK},
		{"/v1/key?key=a/1", "If-Match", "W/" + etag("one"), http.StatusPreconditionFailed},
		{"/v1/key?key=a/9", "If-Match", "*", http.StatusPreconditionFailed},
		{"/v1/range?prefix=a", "If-Match", etag("one"), http.StatusBadRequest},
	} {
		if r := s.do(http.DefaultClient, http.MethodGet, s.public[0].URL+tc.path, nil, tc.header, tc.value); r.status != tc.want {
			t.Errorf("%s with %s: %s: got %d, want %d", tc.path, tc.header, tc.value, r.status, tc.want)
		}
	}
}

func TestWhatWouldBeIgnoredIsRefused(t *testing.T) {
	s := newSite(t)
	client, one, many := s.as(acme), s.write[0].URL+"/v1/key?key=a", s.write[0].URL+"/v1/writes"
	for _, headers := range [][]string{
		{"Content-Range", "bytes 0-1/9"}, {"Range", "bytes=0-1"}, {"Content-Encoding", "gzip"}, {"Content-MD5", "AA=="},
		{"If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT"}, {"If-Range", etag("")}, {"Idempotency-Key", "1"},
		{"X-HTTP-Method-Override", "DELETE"}, {"If-Match", "*"}, {"If-Match", ""}, {"If-Match", "W/" + etag("")},
		{"If-Match", etag("a") + ", " + etag("b")}, {"If-None-Match", etag("")}, {"If-Match", etag(""), "If-None-Match", "*"},
	} {
		s.do(client, http.MethodPut, one, []byte("v"), headers...).refused(httpwire.BadInput)
		s.do(client, http.MethodPost, many, batchOf("a"), headers...).refused(httpwire.BadInput)
	}
	s.do(client, http.MethodPost, many, batchOf("a"), "If-None-Match", "*").refused(httpwire.BadInput)
	s.do(client, http.MethodPost, many+"?if_absent=1", batchOf("a")).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, many+"?format=json", batchOf("a")).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, s.write[0].URL+"/v1/keys?shared=1&format=json", []byte{1, 1, 1, 'a'}).refused(httpwire.BadInput)
	for _, more := range []string{"&prefix=a", "&min_epoch=9", "&epoch=1", "&if_absent=1&if_absent=0", "&format=bin"} {
		s.do(client, http.MethodDelete, one+more, nil).refused(httpwire.BadInput)
	}
	s.do(client, http.MethodPut, one, []byte("v"), "Origin", "").refused(httpwire.Forbidden)
	if len(s.taken) > 0 {
		t.Errorf("the nodes took %v", s.taken)
	}
	for _, path := range []string{
		"/v1/key?key=a&keys_only=1", "/v1/key?key=a&if_absent=1", "/v1/key?key=a&epoch=1&epoch=0", "/v1/range?key=a",
		"/v1/range?since=1", "/v1/pages?shard=0&limit=1", "/v1/pages?shard=0&prefix=a", "/v1/map?epoch=1", "/v1/status?format=bin",
	} {
		s.get(path).refused(httpwire.BadInput)
	}
}

// Two registries at one address, as before and after a restore, have epochs of the same numbers.
func TestOnlyURLsThatNameTheRegistryAreImmutable(t *testing.T) {
	s := newSite(t)
	var key httpwire.RegistryKeyJSON
	s.get("/v1/registry-key").json(http.StatusOK, &key)
	for _, path := range []string{
		"/v1/key?key=h&epoch=1", "/v1/range?epoch=1", "/v1/root?epoch=1", "/v1/consistency?old_size=1&new_size=2",
		"/v1/commitments?epoch=1", "/v1/pages?shard=0&epoch=1", "/v1/shard?shard=0&epoch=1",
	} {
		if got := s.get(path).header.Get("Cache-Control"); got != "no-store" {
			t.Errorf("%s: cached %q", path, got)
		}
		if got := s.get(path + "&registry=" + key.Fingerprint[:httpwire.RegistryDigits]).header.Get("Cache-Control"); !strings.Contains(got, "immutable") {
			t.Errorf("%s with the registry: cached %q", path, got)
		}
		s.get(path + "&registry=0123456789abcdef").refused(httpwire.WrongRegistry)
	}
}

func TestPagingStaysWithinThePrefix(t *testing.T) {
	s := newSite(t)
	var keys []string
	for page := (httpwire.RangeJSON{}); !page.Complete; {
		next := page.NextHex
		page = httpwire.RangeJSON{}
		s.get(fmt.Sprintf("/v1/range?prefix=a/&limit=2&epoch=1&start_hex=%x", next)).json(http.StatusOK, &page)
		for _, r := range page.Records {
			keys = append(keys, *r.Key)
		}
	}
	if got := strings.Join(keys, " "); got != "a/1 a/2 a/3" {
		t.Errorf("got %s", got)
	}
}
