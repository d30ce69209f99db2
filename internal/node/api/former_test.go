package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// After a power cut every node gets such reads, so what one of them costs must not grow with the number of nodes.
func TestWithoutSealersANodeAsksNobodyWhoHasAnOldEpoch(t *testing.T) {
	s := newSite(t)
	var asked atomic.Int64
	stranger := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	defer stranger.Close()
	away := httptest.NewServer(http.NotFoundHandler())
	defer away.Close()
	for _, n := range s.Nodes[1:] {
		s.SetURLs(n, away.URL, "")
	}
	for id := 5; id < 60; id++ {
		s.AddPeer(wire.PeerInfo{ID: wire.Node(id), URL: stranger.URL})
	}
	s.Seal()
	const read = "/v1/key?key=h&epoch=1"
	s.get(read + "&local=1").refused(httpwire.NotHeld)
	s.SealersDown.Store(true)
	s.Wait(time.Minute)
	for _, how := range []string{"&local=1", "", "&forward=1"} {
		if got := s.get(read + how); got.status == http.StatusOK || asked.Load() > 0 {
			t.Fatalf("%s: got status %d, after %d requests to nodes that never held the key", how, got.status, asked.Load())
		}
	}
}
