package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

func (s *site) postJSON(path, body string) reply {
	s.t.Helper()
	return s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+path, []byte(body), "Content-Type", httpwire.TypeJSON)
}

func TestManyKeysAreGatheredPastFailedHolders(t *testing.T) {
	s := newSite(t)
	s.public[1].Close()
	s.Nodes[2].Recovering.Store(true)
	var got httpwire.PartsJSON
	r := s.postJSON("/v1/keys", `{"keys": ["h", "a/2", "zz", "a/1"]}`)
	const want = `{"items":[{"key":"h","value":"aitch","present":true},{"key":"a/2","value_hex":"ff","present":true},{"key":"zz","present":false},`
	if r.json(http.StatusOK, &got); !strings.HasPrefix(string(r.body), want) || !got.Complete {
		t.Fatalf("got %s", r.body)
	}
	var parts []verify.Part
	for _, part := range got.Parts {
		parts = append(parts, verify.Part(part))
	}
	_, err := s.Verifier.CheckMany(s.Root(1), [][]byte{[]byte("h"), []byte("a/2"), []byte("zz"), []byte("a/1")}, parts)
	check(t, err)

	var own httpwire.PartsJSON
	if s.postJSON("/v1/keys?local=1", `{"keys_hex": ["68", "61"]}`).json(http.StatusOK, &own); own.Complete || own.Items[0].Code != httpwire.NotHeld || own.Items[0].Present != nil {
		t.Errorf("with local=1: got %+v", own)
	}
	if e := s.postJSON("/v1/keys?local=1", `{"keys": ["h"]}`).refused(httpwire.NotHeld); len(e.Nodes) == 0 {
		t.Error("the refusal names no holder")
	}
	s.Nodes[3].Recovering.Store(true)
	if r := s.postJSON("/v1/keys", `{"keys": ["h"]}`); r.status != http.StatusServiceUnavailable {
		t.Errorf("with no holder left: got %d %s", r.status, r.body)
	}
}

func TestManyLargeValuesComeInSeveralReplies(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a", strings.Repeat("x", 1<<20)), readstest.Put("h", strings.Repeat("y", 1<<20)))
	var asked httpwire.Keys
	for range 20 {
		asked.Keys = append(asked.Keys, []byte("a"), []byte("h"))
	}
	var got httpwire.Parts
	r := s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+"/v1/keys?shared=1", codec.Append(nil, &asked))
	if r.binary(&got); !got.Fits(len(asked.Keys)) || len(r.body) > 10<<20 {
		t.Errorf("got %d parts in %d bytes", len(got.Parts), len(r.body))
	}
}

func TestBadListsOfKeys(t *testing.T) {
	s := newSite(t)
	for _, body := range []string{
		``, `["a"]`, `{"keys": []}`, `{"keys": [""]}`, `{"keys": [1]}`, `{"keys": ["a"`, `{"keys": ["a"]} x`, `{"key": ["a"]}`,
		`{"keys": ["a"], "epoch": 1}`, `{"keys_hex": ["6"]}`, `{"keys": ["\ud800"]}`, "{\"keys\": [\"\xff\"]}",
	} {
		s.postJSON("/v1/keys", body).refused(httpwire.BadInput)
	}
	s.postJSON("/v1/keys", `{"keys": [`+strings.Repeat(`"a",`, httpwire.MaxBatchKeys)+`"a"]}`).refused(httpwire.TooLarge)
}

func TestDescendingRangeContinues(t *testing.T) {
	s := newSite(t)
	var keys []string
	for page := (httpwire.RangeJSON{}); !page.Complete; {
		next := page.NextHex
		page = httpwire.RangeJSON{}
		s.get(fmt.Sprintf("/v1/range?descending=1&limit=2&epoch=1&end_hex=%x", next)).json(http.StatusOK, &page)
		for _, r := range page.Records {
			keys = append(keys, *r.Key)
		}
	}
	if got := strings.Join(keys, " "); got != "h a/3 a/2 a/1" {
		t.Errorf("got %s", got)
	}
}

// The first holder that a node asks is the primary, which may be the one that lied.
func TestAnotherAttemptGathersFromAnotherHolder(t *testing.T) {
	s := newSite(t)
	for attempt := range 2 {
		s.postJSON(fmt.Sprint("/v1/keys?attempt=", attempt), `{"keys": ["h"]}`).json(http.StatusOK, new(httpwire.PartsJSON))
		if got := s.Nodes[1].Reads.Counts().Proofs; got != 1 {
			t.Errorf("after attempt %d the primary has made %d proofs, want 1", attempt, got)
		}
	}
}

func TestASlowBodyLeavesTheOtherHoldersTheirTime(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	body, rest := io.Pipe()
	time.AfterFunc(8*time.Second, func() { // Holders get 7 s.
		_, _ = io.WriteString(rest, `["a/1", "h"]}`)
		rest.Close()
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.public[0].URL+"/v1/keys", io.MultiReader(strings.NewReader(`{"keys": `), body))
	check(t, err)
	request.Header.Set("Content-Type", httpwire.TypeJSON)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(got), `"aitch"`) {
		t.Errorf("got %s and %v, want the value that another node holds", got, err)
	}
}
