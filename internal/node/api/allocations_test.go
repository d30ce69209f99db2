//go:build !race

package api_test

import (
	"net"
	"testing"
	"time"
)

// The collector makes goroutines that allocate help it, which would stall all of a hot shard's readers.
func TestAHotReadAllocatesNothing(t *testing.T) {
	s := newSite(t)
	c, err := net.Dial("tcp", s.public[0].Listener.Addr().String())
	check(t, err)
	defer c.Close()
	for _, key := range []string{"612f31", "612f39"} {
		request, reply := []byte("GET /v1/key?key_hex="+key+"&min_epoch=1&have=1&local=1&format=bin HTTP/1.1\r\nHost: a\r\n\r\n"), make([]byte, 4096)
		exchange := func() {
			_, err := c.Write(request)
			check(t, err)
			_, err = c.Read(reply)
			check(t, err)
		}
		for range 100 {
			exchange()
		}
		s.Nodes[0].Reads.TakeReadCounts(time.Second / 4)
		if got := testing.AllocsPerRun(200, exchange); got > 0 || string(reply[:12]) != "HTTP/1.1 200" {
			t.Errorf("key %s: got %v allocations for %.40q", key, got, reply)
		}
	}
}
