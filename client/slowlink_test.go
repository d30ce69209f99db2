package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// parts answers a request for many keys with one part for each.
func (h *history) parts(t testing.TB, head httpwire.Head, body []byte) *httpwire.Parts {
	var asked httpwire.Keys
	if err := codec.Decode(body, &asked); err != nil {
		t.Error(err)
	}
	reply, shape := &httpwire.Parts{Head: head}, h.setup.Params.Shape
	for i, key := range asked.Keys {
		run := must(proof.ParseKey(h.states[head.Epoch].prove(key), shape, key))
		reply.Parts = append(reply.Parts, verify.Part{Indexes: []int{i}, Proof: proof.AppendMany(nil, shape, [][]byte{key}, []proof.Run{*run})})
	}
	return reply
}

// trickling sends replies of over mostBytes a byte at a time, so that they never end in time.
func trickling(mostBytes int) faults {
	return faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		for slow := len(body) > mostBytes; slow && r.Context().Err() == nil; body = body[1:] {
			_, _ = w.Write(body[:1])
			_ = http.NewResponseController(w).Flush()
			time.Sleep(50 * time.Millisecond)
		}
		_, _ = w.Write(body)
	}}
}

func TestGetManyFitsItsRequestsToASlowLink(t *testing.T) {
	t.Parallel()
	records, value := map[string]string{}, strings.Repeat("v", 4000)
	var keys [][]byte
	for i := range 40 {
		keys = append(keys, fmt.Append(nil, "a", i))
		records[string(keys[i])] = value
	}
	f := newFake(t, records)
	f.setAll(trickling(100_000))
	many, err := f.client(client.Options{ReadTimeout: 3 * time.Second}).GetMany(t.Context(), keys)
	if err != nil {
		t.Fatal(err)
	}
	for i, a := range many.Answers {
		if string(a.Value) != value {
			t.Errorf("key %d has a value of %d bytes", i, len(a.Value))
		}
	}
}

func TestWritesFitTheirMessagesToASlowLink(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.nodes[0].set(faults{mostMessageWrites: 50})
	writes := make([]client.Write, 200)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Append(nil, "a", i), Value: make([]byte, 1000)}
	}
	for i, got := range must(f.client(client.Options{}).Write(t.Context(), writes...)) {
		if got.Outcome != client.Sealed {
			t.Fatalf("write %d: got %+v, want sealed", i, got)
		}
	}
}

func TestAWatchCatchesUpBesideALiarAndAsksForValuesTogether(t *testing.T) {
	f := newFake(t, alphabet())
	c := f.client(client.Options{})
	w := must(c.Watch(t.Context(), client.WatchOptions{}))
	want := map[string]string{"a": "first", "z": "last"}
	f.put(want)
	var valueRanges atomic.Int64
	count := func(w http.ResponseWriter, r *http.Request, body []byte) {
		if r.URL.Path == httpwire.PathRange && !r.URL.Query().Has("keys_only") {
			valueRanges.Add(1)
		}
		_, _ = w.Write(body)
	}
	f.setAll(faults{noChanges: true, pass: count})
	f.nodes[0].set(faults{pass: count}) // Its proofs of changes are empty, and so false.
	got := map[string]string{}
	update, err := w.Next(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range update.Changes {
		got[string(change.Key)] = string(change.Value)
	}
	if !maps.Equal(got, want) || valueRanges.Load() > 0 {
		t.Errorf("got %v, with %d ranges of values; want %v with none", got, valueRanges.Load(), want)
	}
}

func TestAShortRangeIsPutAgainOnASlowLink(t *testing.T) {
	t.Parallel()
	f := newFake(t, map[string]string{"a": strings.Repeat("v", 200_000)})
	var crowded atomic.Pointer[<-chan struct{}]
	// The copies that share the link with the first request all crawl.
	f.setAll(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		if done := r.Context().Done(); r.URL.Path == httpwire.PathRange {
			crowded.CompareAndSwap(nil, &done)
			select {
			case <-*crowded.Load():
			default:
				trickling(100_000).pass(w, r, body)
				return
			}
		}
		_, _ = w.Write(body)
	}})
	records := 0
	for segment, err := range f.client(client.Options{ReadTimeout: 3 * time.Second}).Range(t.Context(), verify.Question{End: []byte("b"), Limit: 10}) {
		if err != nil {
			t.Fatal(err)
		}
		records += len(segment.Records)
	}
	if records != 1 {
		t.Errorf("got %d records, want 1", records)
	}
}

func TestALargeValueIsReadAgainWithoutHedgesOnASlowLink(t *testing.T) {
	t.Parallel()
	value := strings.Repeat("v", 200_000)
	for name, get := range map[string]func(*client.Client, []byte) (*client.Answer, error){
		"Get": func(c *client.Client, key []byte) (*client.Answer, error) { return c.Get(t.Context(), key) },
		"StartGet": func(c *client.Client, key []byte) (answer *client.Answer, err error) {
			done := make(chan struct{})
			c.StartGet(t.Context(), key, func(a *client.Answer, e error) { answer, err = a, e; close(done) })
			<-done
			return answer, err
		},
	} {
		f := newFake(t, map[string]string{"a": value})
		c := f.client(client.Options{ReadTimeout: 3 * time.Second})
		must(c.Get(t.Context(), []byte("z")))
		for _, n := range f.nodes {
			// Each node's first copy shares the link with the others', and crawls.
			var sent atomic.Bool
			n.set(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
				if r.URL.Path == httpwire.PathKey && !sent.Swap(true) {
					trickling(100_000).pass(w, r, body)
					return
				}
				_, _ = w.Write(body)
			}})
		}
		if answer, err := get(c, []byte("a")); err != nil || string(answer.Value) != value {
			t.Errorf("%s: got %v, want the value", name, err)
		}
	}
}

func TestAReadThatRunsOutOfTimeDoesNotBlameANodeWithoutTheShard(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.setAll(faults{stall: httpwire.PathKey})
	f.nodes[3].set(faults{})
	if _, err := f.client(client.Options{ReadTimeout: 3 * time.Second}).Get(t.Context(), []byte("a")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want a timeout", err)
	}
}
