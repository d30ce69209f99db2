package client_test

import (
	"io"
	"net"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAStreamDoesNotStayWithTheWrongNode(t *testing.T) {
	f := newFake(t, nil)
	// The primary's name leads to a backup the first time.
	name := must(net.Listen("tcp", "127.0.0.1:0"))
	defer name.Close()
	go func() {
		for to := f.nodes[1]; ; to = f.nodes[0] {
			in, err := name.Accept()
			if err != nil {
				return
			}
			out := must(net.Dial("tcp", to.writes.Listener.Addr().String()))
			for from, to := range map[net.Conn]net.Conn{in: out, out: in} {
				go func() {
					defer to.Close()
					_, _ = io.Copy(to, from) // Either side may hang up.
				}()
			}
		}
	}()
	f.shards.Peers[0].WriteURL = "https://" + name.Addr().String()
	f.nodes[1].set(script(answer(wire.Refused, wire.NotPrimary), answer(wire.Refused, wire.NotPrimary)))
	c := f.client(client.Options{WritePatience: -1})
	must(c.Put(t.Context(), []byte("a"), nil))
	if got := must(c.Put(t.Context(), []byte("a"), nil)); got.Outcome != client.Sealed {
		t.Errorf("got %+v, want sealed", got)
	}
}
