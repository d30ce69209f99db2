package sim_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// rewrite lets change alter each message that one node sends to other nodes.
func (c *cluster) rewrite(liar wire.Peer, change func(to wire.Peer, m *wire.Replicate, send func(*wire.Replicate))) {
	passing := false
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.Replicate); !ok || from != liar || passing {
			return false
		}
		own, err := wire.Decode(wire.Append(nil, m))
		c.must(err)
		send := func(m *wire.Replicate) {
			passing = true
			c.Send(from, to, m)
			passing = false
		}
		change(to, own.(*wire.Replicate), send)
		send(own.(*wire.Replicate))
		return true
	}
}

func TestFalseWordThatAPrimaryIsDeadCostsItNoPatience(t *testing.T) {
	for name, liar := range map[string]wire.Peer{"from its backup": 3, "from another peer of both backups": 4} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, fiveByFive)
			generation := c.shard().Generation
			c.rewrite(liar, func(_ wire.Peer, m *wire.Replicate, _ func(*wire.Replicate)) {
				if m.Pulse != nil {
					m.Pulse.Silent = []wire.Peer{1}
				}
			})
			c.Sent = func(from, _ wire.Peer, m wire.Message) {
				if r, ok := m.(*wire.Report); ok && from == 2 && len(r.Complaints) > 0 && r.Complaints[0].Shard == 0 {
					c.Failf("the honest backup complains of its primary")
				}
			}
			for stall := 400 * time.Millisecond; stall < 2*time.Second; stall += stall / 4 {
				for range 4 {
					c.nodes[0].Pause(stall)
					c.Run(stall + c.interval/2 + c.UpTo(c.interval/2))
				}
			}
			if c.seals(3); c.shard().Generation != generation {
				t.Errorf("the shard failed over, and is in generation %d", c.shard().Generation)
			}
		})
	}
}

func TestABackupThatIsAlwaysAlmostTooLateIsGivenUp(t *testing.T) {
	l := oneShard
	l.memoryBytes = 32 << 20
	c := scenario(t, l)
	// window floods the primary for five seconds, and returns the mean of the room that it gave.
	window := func() (mean int64) {
		const samples = 50
		for i := range time.Duration(samples) {
			c.After(i*100*time.Millisecond, func() { mean += c.nodes[0].node().Window() / samples })
		}
		c.flood(5 * time.Second)
		return mean
	}
	c.flood(5 * time.Second)
	usual := window()
	c.rewrite(3, func(_ wire.Peer, m *wire.Replicate, send func(*wire.Replicate)) {
		if late := (&wire.Replicate{Epoch: m.Epoch, Refunds: m.Refunds}); len(m.Refunds) > 0 {
			// With the wait for a message to go with, that stays under six seconds.
			c.After(3500*time.Millisecond, func() { send(late) })
			m.Refunds = nil
		}
	})
	c.flood(10 * time.Second)
	slowed := window()
	c.flood(35 * time.Second)
	if got := window(); slowed > usual*2/3 || got < usual*9/10 {
		t.Errorf("senders had %d bytes of room at first, %d after the delay began, and %d in the end", usual, slowed, got)
	}
}

func TestAWriteWithoutADeadlineIsGoodForAsLongAsItsID(t *testing.T) {
	c := scenario(t, oneShard)
	w := c.newWrite(keyName(0))
	if c.Run(110 * time.Second); c.attempt(1, w).Outcome != wire.Sealed {
		t.Errorf("got %+v", w.last)
	}
}

// A primary that keeps a write looks like one that got it late. Without a deadline, only the end of its id bounds a false refusal.
func TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID(t *testing.T) {
	c := scenario(t, oneShard)
	kept := c.newWrite(keyName(0))
	for !c.expired(kept) {
		c.justAfterASeal()
	}
	c.sendAsPrimary(kept)
	c.awaitPrimary(2, 3)
	if c.seals(4); kept.fate.Epoch != 0 {
		t.Errorf("it is sealed in epoch %d, and its id is of %d", kept.fate.Epoch, kept.ID.Epoch)
	}
}
