package api

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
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
		all := s.replyBytes.left.Swap(0)
		if got := replyBytes(); got > smallBytes {
			t.Errorf("%s with nothing left: built a reply of %d bytes", path, got)
		}
		s.replyBytes.left.Add(all)
		if got := replyBytes(); got < 20*smallBytes/8 || s.replyBytes.left.Load() != all {
			t.Errorf("%s: got %d bytes, and %d of %d is left", path, got, s.replyBytes.left.Load(), all)
		}
	}
}

func TestAReplyIsNotRefusedForWhatItHoldsItself(t *testing.T) {
	shared := newAllowance(heldShare * 4 * smallBytes)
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
