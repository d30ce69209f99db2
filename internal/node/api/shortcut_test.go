package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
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
		"key=a/1&registry=0123456789abcdef", "key=a/1&epoch=99", "key=h&forward=1&epoch=1" + registry,
	} {
		url := s.public[0].URL + "/v1/key?format=bin&" + query
		before := s.Nodes[0].Reads.Counts().Proofs
		got := s.do(http.DefaultClient, http.MethodGet, url, nil)
		if made := s.Nodes[0].Reads.Counts().Proofs - before; made > 1 {
			t.Errorf("%s: the proof was made %d times", query, made)
		}
		wantAlike(t, query, got, s.do(http.DefaultClient, http.MethodGet, url, nil, "Connection", "close"))
	}
}

func TestARangeTakesTheShortcutToTheSameReply(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a/long", strings.Repeat("x", 100_000)), readstest.Put("a/middling", strings.Repeat("y", 30_000)))
	registry := "&registry=" + s.Nodes[0].Reads.RegistryKey().Fingerprint()
	for _, query := range []string{
		"limit=2", "prefix=a/&keys_only=1&have=0", "start=a/m&end=b", "start=a/m&end=b&epoch=2" + registry, "prefix=a/", "prefix=a/&epoch=2" + registry,
		"end=a/3&descending=1&signed=1", "start=b&end=a", "start=h&local=1", "start=h&forward=1", "key=a", "epoch=99",
	} {
		url := s.public[0].URL + "/v1/range?format=bin&" + query
		wantAlike(t, query, s.do(http.DefaultClient, http.MethodGet, url, nil), s.do(http.DefaultClient, http.MethodGet, url, nil, "Connection", "close"))
	}
}

func TestGatheredReadersEachGetTheirOwnReply(t *testing.T) {
	s := newSite(t)
	for range 4 {
		s.Seal(readstest.Put("a/long", strings.Repeat("x", 100_000)), readstest.Put("a/middling", strings.Repeat("y", 14_000)))
	}
	var readers sync.WaitGroup
	for _, query := range []string{
		"key=a/1", "key=a/2&have=0", "key=a/3&signed=1", "key=absent", "key=a/1&epoch=1", "key=a/1&epoch=0", "key=a/1&min_epoch=2",
		"key=a/long", "key=a/middling", "key=h&local=1", "key=", "key=a/1&epoch=99",
	} {
		readers.Go(func() {
			client, url := &http.Client{Transport: &http.Transport{}}, s.public[0].URL+"/v1/key?format=bin&"
			defer client.CloseIdleConnections()
			var got []reply
			for range 20 {
				s.do(client, http.MethodGet, url+"key=a/0", nil)
				s.do(client, http.MethodGet, url+"key=a/0", nil)
				got = append(got, s.do(client, http.MethodGet, url+query, nil))
			}
			want := s.do(client, http.MethodGet, url+query, nil, "Connection", "close")
			for _, r := range got {
				wantAlike(t, query, r, want)
			}
		})
	}
	readers.Wait()
}

func TestABatchTakesTheShortcutToTheSameReply(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a/long", strings.Repeat("x", 100_000)), readstest.Put("a/middling", strings.Repeat("y", 30_000)))
	for _, keys := range [][]string{{"a/1", "absent", "h", ""}, {"a/long", "a/1"}, {"a/middling"}, {"h"}, {}} {
		var batch httpwire.Questions
		for i, key := range keys {
			batch.Items = append(batch.Items, httpwire.Question{Key: []byte(key), Epoch: httpwire.Optional{N: 1, Set: i == 1}})
		}
		url, body := s.public[0].URL+"/v1/keys?format=bin&have=0&local=1", codec.Append(nil, &batch)
		post := func(field string) reply {
			// Any further field sends a POST the long way.
			client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
			defer client.CloseIdleConnections()
			return s.do(client, http.MethodPost, url, body, "Content-Type", httpwire.TypeBinary, field, "a test")
		}
		wantAlike(t, fmt.Sprint(keys), post("User-Agent"), post("Via"))
	}
}

func wantAlike(t *testing.T, what string, got, want reply) {
	t.Helper()
	got.header.Del("Date")
	want.header.Del("Date")
	// A refusal names the other holders in a random order.
	alike := got.status != http.StatusOK || bytes.Equal(got.body, want.body)
	if got.status != want.status || !reflect.DeepEqual(got.header, want.header) || !alike {
		t.Errorf("%s: got %d %v %.80q, want %d %v %.80q", what, got.status, got.header, got.body, want.status, want.header, want.body)
	}
}
