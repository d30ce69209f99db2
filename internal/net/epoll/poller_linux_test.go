package epoll

import (
	"net"
	"testing"
	"time"
)

func TestAWaiterThatRingsIsWokenForAnEventThatItHasLeft(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	must(err)
	defer client.Close()
	accepted, err := l.Accept()
	must(err)
	s := NewSocket(accepted).(*Socket)
	defer s.Close()
	p, err := NewPoller()
	must(err)
	defer p.Close()
	must(p.Adopt(s))
	must(p.Watch(s, 1))
	_, err = client.Write([]byte("a"))
	must(err)

	defer time.AfterFunc(10*time.Second, p.Close).Stop()
	calls := 0
	must(p.Wait(func(uintptr) bool {
		p.Ring()
		calls++
		return calls == 10
	}))
}
