package dial

import (
	"math/rand/v2"
	"testing"
	"time"
)

type keptConn struct {
	usedAt       time.Duration
	busy, closed bool
}

func (c *keptConn) IdleSince() (time.Duration, bool) { return c.usedAt, !c.busy }

func (c *keptConn) CloseIfIdle() bool {
	c.closed = !c.busy
	return c.closed
}

func TestOnlyConnectionsInUseTakeAPoolPastItsBound(t *testing.T) {
	const most = 100
	p := NewPool(most)
	var all []*keptConn
	add := func(count int, busy bool) (open int) {
		for range count {
			all = append(all, &keptConn{usedAt: time.Duration(len(all)), busy: busy})
			p.Add(all[len(all)-1])
		}
		for _, c := range all {
			if !c.closed {
				open++
			}
		}
		return open
	}
	if open := add(2*most, true); open != 2*most {
		t.Errorf("%d are open of %d that are in use", open, 2*most)
	}
	for _, c := range all {
		c.busy = false
	}
	if open := add(30_000, false); open != most {
		t.Errorf("%d are open, want %d", open, most)
	}
	for _, c := range all {
		p.Remove(c)
	}
	if len(p.kept)+len(p.places) != 0 {
		t.Errorf("an empty pool counts %d and %d", len(p.kept), len(p.places))
	}
}

// A client of 8,192 primaries has 20,000 files, and sends 2,000 reads and as many writes a second.
func TestAFullPoolSparesItsWritesMostHandshakes(t *testing.T) {
	const primaries, requests, gap = 8192, 400_000, time.Second / 4000
	missedWrites := func(handicap time.Duration) (percent float64) {
		p, conns := NewPool(15_000), make([]*keptConn, 2*primaries)
		for i := range requests {
			n := rand.N(len(conns))
			if conns[n] == nil || conns[n].closed {
				conns[n] = new(keptConn)
				if p.Add(conns[n]); n < primaries && i >= requests/2 {
					percent += 100.0 / (requests / 4)
				}
			}
			conns[n].usedAt = time.Duration(i)*gap - time.Duration(n/primaries)*handicap
		}
		return percent
	}
	with, without := missedWrites(PlainHandicap), missedWrites(0)
	if t.Logf("%.1f%% of the writes needed a handshake, and %.1f%% without the handicap", with, without); with > without/3 {
		t.Fail()
	}
}

func TestTwentyThousandFilesHoldReadsAndWritesToEveryPrimary(t *testing.T) {
	if got, want := keptOf(20_000), 2*8192; got < want {
		t.Errorf("it keeps %d connections, want %d or more", got, want)
	}
	if got := keptOf(1024); got != 768 {
		t.Errorf("of 1,024 files it keeps %d, want three quarters", got)
	}
}
