package conns

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

type socket struct {
	net.Conn
	from   net.IP
	closed bool
}

func (s *socket) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: s.from} }
func (s *socket) Close() error               { s.closed = true; return nil }
func (s *socket) Read(p []byte) (int, error) { return len(p), nil }

// admit adds connections a millisecond apart.
func admit(p *Port, n int) (all []*Conn) {
	for range n {
		all = append(all, p.Admit(new(socket)))
		time.Sleep(time.Millisecond)
	}
	return all
}

func wantOpen(t *testing.T, all []*Conn, want string) {
	t.Helper()
	got := ""
	for _, c := range all {
		got += map[bool]string{false: "o", true: "-"}[c.Conn.(*socket).closed]
	}
	if got != want {
		t.Errorf("open: got %s, want %s", got, want)
	}
}

func inBubble(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { processStart = was }(processStart)
		processStart = time.Now()
		test(t)
	})
}

func TestTheLongestUnusedMakesRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := NewPort(Limits{Connections: 4, Memory: memory.Fixed(1 << 30)})
		all := admit(p, 4)
		all[0].Use(0)
		all[1].Use(time.Minute)
		time.Sleep(time.Millisecond)
		all = append(all, admit(p, 2)...)
		wantOpen(t, all, "oo--oo")
		all = append(all, admit(p, 2)...)
		wantOpen(t, all, "-o---ooo")
	})
}

func TestANewConnectionWaitsOutTheGrace(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		all := admit(NewPort(Limits{Connections: 2, Memory: memory.Fixed(1 << 30), Grace: time.Second}), 3)
		if now() < time.Second {
			t.Errorf("the third got in after %v", now())
		}
		wantOpen(t, all, "-oo")
	})
}

func TestChargesCloseOthersAndReservationsOnlyTheStalled(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const limit = 100 * openBytes
		p := NewPort(Limits{Connections: 100, Memory: memory.Fixed(limit)})
		all := admit(p, 4)
		if _, ok := all[0].Reserve(10 * limit); !ok {
			t.Error("an idle port refused a body")
		}
		if _, ok := all[1].Reserve(limit / 2); ok {
			t.Error("a second large body found room")
		}
		wantOpen(t, all, "oooo")
		time.Sleep(stalledAfter)
		if _, ok := all[1].Reserve(limit / 2); !ok {
			t.Error("a stalled connection kept its room")
		}
		wantOpen(t, all, "-ooo")
		all[1].Use(0)
		all[3].Charge(limit / 2)
		wantOpen(t, all, "---o")
		all[1].Free(limit / 2)
		all[1].Charge(1)
		if all[3].Close(); p.limits.Memory.Held() != 0 {
			t.Errorf("an empty port holds %d bytes", p.limits.Memory.Held())
		}
	})
}

func TestTLSIsChargedForTheMostThatItHasHeld(t *testing.T) {
	c := NewUnderTLS(NewPort(Limits{Connections: 1, Memory: memory.Fixed(0)}).Admit(new(socket)), NewLine())
	for _, reads := range []int{1, 3, 2} {
		for range reads {
			_, _ = c.Read(make([]byte, 1000))
		}
		c.Delivered()
	}
	if want := int64(openBytes + tlsBytes + tlsGrowth*3000); c.heldBytes != want {
		t.Errorf("got %d bytes, want %d", c.heldBytes, want)
	}
}

// A queueOfSockets is a listener with so many connections waiting.
type queueOfSockets struct {
	net.Listener
	waiting int
}

func (l *queueOfSockets) Accept() (net.Conn, error) {
	if l.waiting--; l.waiting < 0 {
		return nil, net.ErrClosed
	}
	return new(socket), nil
}

func TestClosedConnectionsCountUntilTheirRequestsEnd(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const room, crowd = 64, 1000
		var served, told atomic.Int64
		turn := make(chan struct{})
		go func() {
			_ = NewPort(Limits{Connections: crowd, Memory: memory.Fixed(room * openBytes)}).Serve(&queueOfSockets{waiting: crowd}, nil, func(c *Conn) {
				defer c.Close()
				served.Add(1)
				context.AfterFunc(NewContext(c), func() { told.Add(1) })
				<-turn
			})
		}()
		if synctest.Wait(); served.Load() > room*5/4 || told.Load() < served.Load()-room {
			t.Errorf("with room for %d, %d are served and %d know that they were closed", room, served.Load(), told.Load())
		}
		close(turn)
		if synctest.Wait(); served.Load() != crowd {
			t.Errorf("in the end %d were served, want %d", served.Load(), crowd)
		}
	})
}

func TestACrowdWaitsForMemoryThatOthersHoldAndNoBusyConnectionIsClosed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		account := memory.NewAccount(0)
		p := NewPort(Limits{Connections: 100, Memory: account.Open("", openBytes, 100*openBytes), Busy: time.Minute})
		account.Settle(4*openBytes + openBytes/2)
		all := admit(p, 4)
		var admitted atomic.Bool
		go func() {
			p.Admit(new(socket))
			admitted.Store(true)
		}()
		account.Settle(-100 * openBytes)
		for _, c := range all {
			c.Charge(100)
		}
		if time.Sleep(time.Second); admitted.Load() {
			t.Error("a connection came in without memory for it")
		}
		account.Settle(2 * openBytes)
		if time.Sleep(time.Second); !admitted.Load() {
			t.Error("it still waits, though there is room")
		}
		wantOpen(t, all, "oooo")
	})
}
