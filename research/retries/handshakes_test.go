package retries

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

// BenchmarkExchange times one byte each way, with both ends in this process. With -cpu 1 that is the CPU time of both.
func BenchmarkExchange(b *testing.B) {
	authority := pkitest.NewAuthority(b)
	for _, kind := range []string{"kept", "tcp", "tls", "resumed"} {
		b.Run(kind, func(b *testing.B) {
			server := authority.Credential(b, pki.PeerIdentity(wire.Node(1))).ServerConfig(tls.RequestClientCert, time.Now)
			client := authority.Credential(b, pki.Identity{Role: pki.Publisher, Name: "p"}).ClientConfig(func(pki.Identity) bool { return true })
			if kind == "resumed" {
				server.SessionTicketsDisabled, client.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
			}
			secure := kind == "tls" || kind == "resumed"
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer l.Close()
			go func() {
				for c, err := l.Accept(); err == nil; c, err = l.Accept() {
					if secure {
						c = tls.Server(c, server)
					}
					_, _ = io.CopyBuffer(struct{ io.Writer }{c}, struct{ io.Reader }{c}, make([]byte, 1))
					c.Close()
				}
			}()
			var c net.Conn
			for b.Loop() {
				if c == nil {
					if c, err = net.Dial("tcp", l.Addr().String()); err != nil {
						b.Fatal(err)
					} else if secure {
						c = tls.Client(c, client)
					}
				}
				one := []byte{1}
				_, _ = c.Write(one)
				if _, err := c.Read(one); err != nil {
					b.Fatal(err)
				}
				if kind != "kept" {
					c.Close()
					c = nil
				}
			}
		})
	}
}
