package api

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// Each of these replies is large only in sum, or has no proof to be measured by.
func TestRepliesOfSmallPartsAreCountedBeforeTheyAreBuilt(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	var writes []wire.Write
	var keys httpwire.Keys
	var questions httpwire.Questions
	for i := range 20 {
		w := readstest.Put(fmt.Sprint("a", i), strings.Repeat("x", smallBytes/8))
		writes, keys.Keys, questions.Items = append(writes, w), append(keys.Keys, w.Key), append(questions.Items, httpwire.Question{Key: w.Key})
	}
	c.Seal(writes...)
	s := New(Config{Self: c.Nodes[0].ID, Reads: c.Nodes[0].Reads})
	for path, body := range map[string][]byte{
		"/v1/keys": codec.Append(nil, &questions), "/v1/keys?shared=1": codec.Append(nil, &keys),
		"/v1/pages?shard=0": nil, "/v1/pages?shard=0&format=bin": nil,
	} {
		replyBytes := func() int {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, bytes.NewReader(body))
			if body != nil {
				r.Method = http.MethodPost
			}
			s.ServeHTTP(w, r)
			return w.Body.Len()
		}
		all := s.replyBytes.Add(s.replyBytes.Limit())
		if got := replyBytes(); got > smallBytes {
			t.Errorf("%s with nothing left: built a reply of %d bytes", path, got)
		}
		s.replyBytes.Add(-all)
		if got := replyBytes(); got < 20*smallBytes/8 || s.replyBytes.Held() != 0 {
			t.Errorf("%s: got %d bytes, and %d are still held", path, got, s.replyBytes.Held())
		}
	}
}

func TestAReplyIsNotRefusedForWhatItHoldsItself(t *testing.T) {
	shared := memory.Fixed(4 * smallBytes)
	first, second := &exchange{replyBytes: shared}, &exchange{replyBytes: shared}
	for i := range 3 {
		if err := first.hold(3 * smallBytes); err != nil {
			t.Fatalf("part %d of the only reply: %v", i, err)
		}
	}
	if second.hold(2*smallBytes) == nil {
		t.Error("a second reply overdraws the allowance too")
	}
}

func TestAPeerClientKeepsToItsFilesAndServesEveryRequest(t *testing.T) {
	const files, nodes, requestsEach = 4, 6, 10
	var mu sync.Mutex
	var open, most int
	client := newPeerClient(files, time.Minute)
	defer client.CloseIdleConnections()
	transport := client.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		mu.Lock()
		defer mu.Unlock()
		open++
		most = max(most, open)
		return &watchedConn{conn, sync.OnceFunc(func() { mu.Lock(); open--; mu.Unlock() })}, nil
	}
	var requests sync.WaitGroup
	for range nodes {
		node := httptest.NewServer(http.NotFoundHandler())
		defer node.Close()
		for range requestsEach {
			requests.Go(func() {
				if _, err := getStatus(client, node.URL); err != nil {
					t.Error(err)
				}
			})
		}
	}
	requests.Wait()
	if mu.Lock(); most > files {
		t.Errorf("%d connections were open at once, want at most %d", most, files)
	}
	mu.Unlock()
}

type watchedConn struct {
	net.Conn
	closing func()
}

func (c *watchedConn) Close() error {
	c.closing()
	return c.Conn.Close()
}

// oneRecord returns the Server of a node whose key k has a value of that size.
func oneRecord(t *testing.T, valueBytes int) (*Server, *reads.Service) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	c.Seal(readstest.Put("k", strings.Repeat("x", valueBytes)))
	return New(Config{Self: c.Nodes[0].ID, Reads: c.Nodes[0].Reads}), c.Nodes[0].Reads
}

func briefOfKeys(key string, times int) *server.ShortRequest {
	questions := httpwire.Questions{Items: slices.Repeat([]httpwire.Question{{Key: []byte(key)}}, times)}
	return &server.ShortRequest{Method: http.MethodPost, Path: httpwire.PathKeys, Query: "format=bin", ContentType: httpwire.TypeBinary, Body: codec.Append(nil, &questions)}
}

func TestALongReplyStaysCountedWhenItLeavesTheShortWay(t *testing.T) {
	const valueBytes = 1 << 18
	s, _ := oneRecord(t, valueBytes)
	for _, sent := range []bool{false, true} {
		for _, b := range []*server.ShortRequest{
			briefOfKeys("k", 2),
			{Method: http.MethodGet, Path: httpwire.PathKey, Query: "format=bin&key=k"},
			{Method: http.MethodGet, Path: httpwire.PathRange, Query: "format=bin&start=k"},
		} {
			if s.ServeShort(b); s.replyBytes.Held() < valueBytes {
				t.Fatalf("%s: %d bytes are counted", b.Path, s.replyBytes.Held())
			}
			if w := httptest.NewRecorder(); sent {
				if b.Handler.ServeHTTP(w, httptest.NewRequest(b.Method, b.Path+"?"+b.Query, nil)); w.Body.Len() < valueBytes {
					t.Errorf("%s: got %q", b.Path, w.Body)
				}
			}
			if b.Done(); s.replyBytes.Held() != 0 {
				t.Fatalf("%s: afterwards %d are still held", b.Path, s.replyBytes.Held())
			}
		}
	}
}

// A watchedProver tells of each batch of keys as it begins.
type watchedProver struct {
	Prover
	begins func()
}

func (p watchedProver) Keys(dst []byte, lookups []proving.Lookup, admit func(int) error) []byte {
	p.begins()
	return p.Prover.Keys(dst, lookups, admit)
}

func TestABatchCountsItsScratchMemoryBeforeItWaits(t *testing.T) {
	const keys = 64
	s, service := oneRecord(t, 1)
	for path, body := range map[string][]byte{
		"/v1/keys":          briefOfKeys("k", keys).Body,
		"/v1/keys?shared=1": codec.Append(nil, &httpwire.Keys{Keys: slices.Repeat([][]byte{[]byte("k")}, keys)}),
	} {
		var counted int64
		s.prover = watchedProver{service, func() { counted = s.replyBytes.Held() }}
		s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)))
		if want := reads.ScratchBytes(keys); counted < want {
			t.Errorf("%s: counted %d bytes, want %d at least", path, counted, want)
		}
	}
}
