package conns

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

func from(ip string) *socket { return &socket{from: net.ParseIP(ip)} }

func turnTime() time.Duration { return time.Second / time.Duration(turnsPerCore*runtime.GOMAXPROCS(0)) }

func TestACrowdGetsOneTurnForEachOfAnothers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		l, turns := NewLine(), atomic.Int64{}
		ctx, cancel := context.WithCancel(t.Context())
		for i := range 500 {
			s := from("2001:db8::1")
			s.from[15] = byte(i)
			go func() {
				for l.wait(ctx, sourceOf(s)) == nil {
					turns.Add(1)
				}
			}()
		}
		time.Sleep(1000 * turnTime())
		before := turns.Load()
		if before > 1000+burstTurns {
			t.Errorf("the crowd had %d turns in the time of 1,000", before)
		}
		if err := l.wait(ctx, sourceOf(from("192.0.2.1"))); err != nil || turns.Load()-before > 3 {
			t.Errorf("another source waited for %d turns: %v", turns.Load()-before, err)
		}
		cancel()
		if synctest.Wait(); len(l.queues) != 0 {
			t.Errorf("%d queues are left", len(l.queues))
		}
	})
}

func TestOnlyAStrangerPaysForWhatItSends(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const turns = 1000
		for trusted, want := range map[bool]time.Duration{true: 0, false: (turns - burstTurns) * turnTime()} {
			for _, size := range []int{1, 4 * turnBytes} {
				c, began := NewUnderTLS(NewPort(Limits{Memory: memory.Fixed(1 << 30)}).Admit(new(socket)), NewLine()), time.Now()
				_ = c.Settle(trusted)
				for range turns * turnBytes / max(size, leastReadBytes) {
					_, _ = c.Read(make([]byte, size))
				}
				if got := time.Since(began); (got - want).Abs() > want/100 {
					t.Errorf("trusted: %v, reads of %d bytes took %v, want %v", trusted, size, got, want)
				}
			}
		}
	})
}

func TestStrangersLeaveATrustedConnectionItsPlaceAndItsMemory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const places = 100
		p := NewPort(Limits{Connections: 1000, Memory: memory.Fixed(places * openBytes), Grace: handshakeGrace})
		trusted, far := p.Admit(from("192.0.2.9")), p.Admit(from("192.0.2.1"))
		trusted.settle(true)
		for range 5 * places {
			p.Admit(from("192.0.2.9"))
		}
		if _, ok := trusted.Reserve(places / 4 * openBytes); !ok {
			t.Error("a trusted connection has no room for a body")
		}
		wantOpen(t, []*Conn{trusted, far}, "oo")
	})
}

func TestAnIdleConnectionMakesRoomBeforeAHandshake(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := NewPort(Limits{Connections: 3, Memory: memory.Fixed(1 << 30), Grace: handshakeGrace})
		idle, busy := p.Admit(from("192.0.2.1")), p.Admit(from("192.0.2.2"))
		idle.settle(true)
		busy.settle(true)
		time.Sleep(idleAfter)
		busy.Use(0)
		wantOpen(t, []*Conn{idle, busy, p.Admit(from("192.0.2.3")), p.Admit(from("192.0.2.4"))}, "-ooo")
	})
}

func TestTheLobbyTakesNoPlaceFromATrustedConnection(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := NewPort(Limits{Connections: 256, Memory: memory.Fixed(1 << 30), Grace: handshakeGrace})
		trusted := make([]*Conn, 230)
		for i := range trusted {
			trusted[i] = p.Admit(from("192.0.2.1"))
			trusted[i].settle(true)
		}
		for range 60 {
			p.Admit(from("192.0.2.9"))
		}
		wantOpen(t, trusted, strings.Repeat("o", len(trusted)))
	})
}

func TestNoWriteIsCutForRoomToSpare(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for _, publishers := range []int{230, 250, 255} {
			for _, stranger := range []string{"192.0.2.9", "192.0.2.1"} {
				p := NewPort(Limits{Connections: 256, Memory: memory.Fixed(1 << 30), Grace: handshakeGrace})
				trusted := make([]*Conn, publishers)
				for i := range trusted {
					trusted[i] = p.Admit(from("192.0.2.1"))
					trusted[i].settle(true)
				}
				for range 60 {
					for _, c := range trusted {
						c.Use(time.Second) // It has a write under way.
					}
					p.Admit(from(stranger))
				}
				wantOpen(t, trusted, strings.Repeat("o", len(trusted)))
			}
		}
	})
}

// Strangers that keep asking are never unused, and still keep nobody out.
func TestOnlyAHandshakeHasAGrace(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p := NewPort(Limits{Connections: 2, Memory: memory.Fixed(1 << 30), Grace: time.Hour})
		all, began := admit(p, 2), time.Now()
		all[0].settle(false)
		wantOpen(t, append(all, admit(p, 1)...), "-oo")
		if time.Since(began) > time.Second {
			t.Error("a new connection waited for the grace")
		}
	})
}

type listener struct {
	net.Listener
	sockets chan net.Conn
}

func (l listener) Accept() (net.Conn, error) {
	if s, ok := <-l.sockets; ok {
		return s, nil
	}
	return nil, net.ErrClosed
}

// A countedSocket is safe to close from any goroutine.
type countedSocket struct {
	*socket
	open *atomic.Int64
}

func (s countedSocket) Close() error { s.open.Add(-1); return nil }

func TestASilentCrowdKeepsNoOtherSourceWaiting(t *testing.T) {
	for name, memoryBytes := range map[string]int64{"short of memory": 4 << 20, "short of files": 1 << 30} {
		t.Run(name, func(t *testing.T) { inBubble(t, func(t *testing.T) { testSilentCrowd(t, memoryBytes) }) })
	}
}

func testSilentCrowd(t *testing.T, memoryBytes int64) {
	const files, crowd = 400, 5000
	l, other, open := listener{sockets: make(chan net.Conn)}, from("192.0.2.1"), new(atomic.Int64)
	served, began := make(chan time.Duration, 1), time.Now()
	go func() {
		_ = ServeTLS(l, slog.New(slog.DiscardHandler), Limits{Connections: files, Memory: memory.Fixed(memoryBytes)}, func(c *UnderTLS) {
			context.AfterFunc(c.present, c.Leave) // A server's read would fail.
			if c.source == sourceOf(other) {
				served <- time.Since(began)
			}
		})
	}()
	most := int64(0)
	for range crowd {
		l.sockets <- countedSocket{from("192.0.2.9"), open}
		open.Add(1)
		synctest.Wait()
		most = max(most, open.Load())
	}
	l.sockets <- other
	if got := <-served; got > 4*handshakeGrace {
		t.Errorf("it waited %v", got)
	}
	if most > files+2 {
		t.Errorf("%d sockets were open, with %d files", most, files)
	}
	close(l.sockets)
	time.Sleep(2 * handshakeGrace)
	synctest.Wait()
}

func TestAKnownSourceKeepsItsShareAmongManyOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		p, line, waiting := NewPort(Limits{Connections: 10, Memory: memory.Fixed(1 << 30), Grace: handshakeGrace}), NewLine(), newLobby()
		p.Admit(from("192.0.2.1")).settle(true)
		ours, room := p.Admit(from("192.0.2.1")), func() int { return 1000 }
		ctx, cancel := context.WithCancel(t.Context())
		for i := range 30 {
			s := from("198.51.100.0")
			s.from[15] = byte(i)
			waiting.put(s, p.sourceOf(s), room)
			c := p.Admit(s)
			go func() {
				for line.wait(ctx, c.source) == nil {
					continue
				}
			}()
		}
		wantOpen(t, []*Conn{ours}, "o")
		began := time.Now()
		if err := line.wait(ctx, ours.source); err != nil || time.Since(began) > 3*turnTime() {
			t.Errorf("it waited %v for a turn: %v", time.Since(began), err)
		}
		cancel()
		if waiting.put(ours.Conn, ours.source, room); waiting.take() != ours.Conn {
			t.Error("it is not the next to leave the lobby")
		}
	})
}

func TestAnIdlePublisherYieldsItsRoomOnlyToAnother(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const places = 8
		p := NewPort(Limits{Connections: 100, Memory: memory.Fixed(places * openBytes), Grace: handshakeGrace})
		all := admit(p, places-1)
		stranger, writer := all[0], all[1]
		stranger.settle(false)
		for _, c := range all[1:] {
			c.settle(true)
			c.Favor(time.Minute)
			c.Owe()
		}
		all[2].Answered()
		all[3].Answered()
		time.Sleep(idleAfter)
		if _, ok := stranger.Reserve(openBytes); ok {
			t.Error("a stranger found room")
		}
		wantOpen(t, all, "ooooooo")
		time.Sleep(retryPause)
		if _, ok := writer.Reserve(2 * openBytes); !ok {
			t.Error("idle connections kept a publisher's body out")
		}
		if _, ok := writer.Reserve(openBytes); ok {
			t.Error("a body took the room of those that wait")
		}
		wantOpen(t, all, "-o--ooo")
	})
}

// Each writer's handshake takes a millisecond, and its write waits a second for the seal.
func TestMoreWritersThanPlacesTakeTurns(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const places, writers = 500, 900
		p := NewPort(Limits{Connections: places, Memory: memory.Fixed(1 << 30), Grace: handshakeGrace})
		var cut atomic.Int32
		var writes sync.WaitGroup
		began := time.Now()
		for range writers {
			c := p.Admit(from("192.0.2.1"))
			writes.Go(func() {
				time.Sleep(time.Millisecond)
				c.settle(true)
				c.Favor(time.Minute)
				c.Owe()
				select {
				case <-c.Left():
					cut.Add(1)
				case <-time.After(time.Second):
					c.Answered()
				}
			})
		}
		waited := time.Since(began)
		writes.Wait()
		if cut.Load() > 0 || waited > MaxHandshakeWait {
			t.Errorf("%d writes were cut off, and the last writer waited %v for a place", cut.Load(), waited)
		}
	})
}
