package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// BenchmarkHotRead times a cached proof through each transport, without a socket.
func BenchmarkHotRead(b *testing.B) {
	const keyQuery = "key=a/1&min_epoch=1&have=1&local=1&format=bin"
	c := readstest.New(b, readstest.Options{})
	c.Seal(readstest.Put("a/1", "one"), readstest.Put("a/2", "two"))
	s := api.New(api.Config{Self: c.Nodes[0].ID, Reads: c.Nodes[0].Reads})
	short := func(name, path, query string, together int, serve func([]*server.ShortRequest)) {
		requests := make([]*server.ShortRequest, together)
		for i := range requests {
			requests[i] = &server.ShortRequest{Method: http.MethodGet, Path: path, Query: query, Began: time.Now()}
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				serve(requests)
				for _, r := range requests {
					if len(r.Reply) == 0 {
						b.Fatal("the request got no short reply")
					}
					r.Fields, r.Reply = r.Fields[:0], r.Reply[:0]
				}
			}
		})
	}
	alone := func(requests []*server.ShortRequest) { s.ServeShort(requests[0]) }
	round := func(requests []*server.ShortRequest) { s.ServeRound(requests, server.AtOnce) }
	short("short key", httpwire.PathKey, keyQuery, 1, alone)
	short("round of 1", httpwire.PathKey, keyQuery, 1, round)
	short("round of 16", httpwire.PathKey, keyQuery, 16, round)
	short("short range", httpwire.PathRange, "prefix=a/&format=bin", 1, alone)
	b.Run("long key", func(b *testing.B) {
		b.ReportAllocs()
		request := httptest.NewRequestWithContext(b.Context(), http.MethodGet, httpwire.PathKey+"?"+keyQuery, nil)
		for b.Loop() {
			s.ServeHTTP(httptest.NewRecorder(), request)
		}
	})
}
