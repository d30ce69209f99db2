package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Only node 60 has the key at epoch 1, and nothing leads to it.
func TestWithoutSealersAReadFindsAHolderThatNobodyNames(t *testing.T) {
	const holderID = 60
	for name, lies := range map[string]bool{"among honest nodes": false, "behind a liar": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			var asked atomic.Int64
			serve := func(h http.Handler) string {
				server := httptest.NewServer(h)
				t.Cleanup(server.Close)
				return server.URL
			}
			lacking := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != httpwire.PathLive {
					asked.Add(1)
					w.WriteHeader(httpwire.NotHeld.HTTPStatus())
					_ = json.NewEncoder(w).Encode(httpwire.Error{Code: httpwire.NotHeld})
				}
			}))
			for _, n := range s.Nodes[1:] {
				s.SetURLs(n, lacking, "")
			}
			for id := 5; id < holderID; id++ {
				info := wire.PeerInfo{ID: wire.Node(id), URL: lacking}
				if lies && id == 5 {
					info.URL = serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
				}
				s.AddPeer(info)
			}
			s.AddPeer(wire.PeerInfo{ID: holderID, URL: serve(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.public[3].Listener.Addr().String()}))})
			s.Seal()
			const read = "/v1/key?key=h&epoch=1"
			s.get(read + "&local=1").refused(httpwire.NotHeld)
			s.SealersDown.Store(true)
			s.Wait(time.Minute)
			if s.get(read + "&local=1&tried=2").refused(httpwire.NotHeld); asked.Load() > 0 {
				t.Fatal("a read searched while sealing went on, or a search started another")
			}
			eventually := func(what string, holds func() bool) {
				for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("%s never leads to the holder", what)
					}
				}
			}
			eventually("a refusal", func() bool {
				first := s.get(read + "&local=1").refused(httpwire.NotHeld).Nodes[:2]
				return slices.ContainsFunc(first, func(n httpwire.Node) bool { return n.ID == holderID })
			})
			eventually("a batch", func() bool {
				var many httpwire.PartsJSON
				s.postJSON("/v1/keys?epoch=1", `{"keys": ["h", "a/1"]}`).json(http.StatusOK, &many)
				return many.Complete
			})
			if !lies { // Only the reader can tell a false answer.
				eventually("forwarding", func() bool { return s.get(read+"&forward=1").status == http.StatusOK })
			}
		})
	}
}
