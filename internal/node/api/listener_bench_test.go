package api

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// BenchmarkExchange times a request and a reply of a proof's size, both sides
// together. With -cpu 1 that is their CPU time.
func BenchmarkExchange(b *testing.B) {
	const callers, target = 16, "/v1/key?key_hex=000102030405060708090a0b0c0d0e0f&min_epoch=7&have=7&local=1&format=bin"
	body, log := make([]byte, 750), slog.New(slog.DiscardHandler)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = (&exchange{w: w, r: r, conn: conns.FromContext(r.Context())}).send(http.StatusOK, typeBinary, body) // Only a large reply can be refused.
	})
	lean := func(u *url.URL) func() error {
		h := http1.NewHost(b.Context(), u, http1.Limits{Connections: 1024, ReplyBytes: 1024, IdleTimeout: time.Minute})
		return func() error {
			_, err := h.Do(context.Background(), &http1.Request{Target: []byte(target), Deadline: time.Now().Add(time.Minute)})
			return err
		}
	}
	standard := func(u *url.URL) func() error {
		c := &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
		return func() error {
			reply, err := c.Get(u.String() + target)
			if err == nil {
				_, err = io.ReadAll(reply.Body)
				reply.Body.Close()
			}
			return err
		}
	}
	for _, pair := range []struct {
		name   string
		client func(*url.URL) func() error
		serve  func(net.Listener) error
	}{
		{"standard-to-standard", standard, (&http.Server{Handler: handler}).Serve},
		{"lean-to-standard", lean, (&http.Server{Handler: handler}).Serve},
		{"lean-to-lean", lean, func(l net.Listener) error {
			return Serve(l, handler, log, conns.Limits{Connections: 4096, Memory: memory.Fixed(1 << 30)})
		}},
	} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		go func() { _ = pair.serve(l) }()
		get := pair.client(&url.URL{Scheme: "http", Host: l.Addr().String()})
		b.Run(pair.name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(callers)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := get(); err != nil {
						b.Error(err)
					}
				}
			})
		})
		l.Close()
	}
}
