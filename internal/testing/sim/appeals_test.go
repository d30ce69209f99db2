package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

func (c *cluster) appeal(w *write, to ...wire.Peer) {
	for _, backup := range to {
		c.submitBy((*node.Node).Appeal, backup, w)
	}
}

// censor has a node ignore every appeal, and say nothing else amiss.
func (c *cluster) censor(liar wire.Peer) {
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, isAppeal := m.(*wire.Appeal)
		return isAppeal && to == liar
	}
}

func TestAPrimaryThatCensorsIsReplaced(t *testing.T) {
	c := scenario(t, oneShard)
	c.censor(1)
	w, began := c.newWrite(keyName(0)), c.Now()
	c.appeal(w, 2, 3)
	for !w.decided() && c.Now()-began < 20*time.Second {
		c.submit(1, c.newWrite(keyName(1))) // It serves another publisher all along.
		c.seals(1)
	}
	if w.answer.Outcome != wire.Sealed {
		t.Fatalf("after 20 s the write is %v", w.answer.Outcome)
	}
	for range 20 {
		if c.Run(10 * time.Second); c.shard().Primary == 1 {
			t.Fatalf("the censor leads again after %v", c.Now()-began)
		}
	}
}

func TestNoPublisherUnseatsAnHonestPrimary(t *testing.T) {
	c := scenario(t, oneShard)
	old := c.newWrite(keyName(0))
	c.Run(110 * time.Second)
	generation, sealed := c.shard().Generation, c.put(keyName(0))[0]
	c.Run(c.interval / 2) // The backups then know the epoch of each new id.
	for range 15 {
		forged := c.newWrite(keyName(1))
		forged.Value = append(slices.Clone(forged.Value), 1)
		writes := []*write{
			forged, sealed,
			c.newWrite(keyName(2), func(w *wire.Write) { w.ID.Epoch = old.ID.Epoch }),
			c.newWrite(keyName(3), func(w *wire.Write) { w.ID.Epoch += 1000 }),
			c.newWrite(keyName(0), func(w *wire.Write) { w.Condition = wire.IfAbsent }),
		}
		for i := range 20 {
			writes = append(writes, c.newWrite(keyName(i)))
		}
		for _, w := range writes {
			c.appeal(w, 2, 3)
		}
		if c.Run(2 * time.Second); writes[len(writes)-1].last.Reason != wire.Overloaded {
			t.Fatalf("one appeal too many got %+v", writes[len(writes)-1].last)
		}
	}
	if c.Run(20 * time.Second); c.shard().Generation != generation {
		t.Errorf("the shard failed over, and is in generation %d", c.shard().Generation)
	}
}

func TestAnAppealIsOrderedByAPrimaryThatIsOverloaded(t *testing.T) {
	l := oneShard
	l.memoryBytes = 32 << 20
	c := scenario(t, l)
	generation, w := c.shard().Generation, c.newWrite(keyName(1))
	// Just before each appeal arrives, others take all the primary's room.
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		if _, isAppeal := m.(*wire.Appeal); isAppeal {
			c.After(0, func() {
				for range 100 {
					c.submit(1, c.newWrite(keyName(0), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 64<<10)...) }))
				}
			})
		}
		return false
	}
	c.appeal(w, 2)
	if c.seals(6); w.answer.Outcome != wire.Sealed || c.shard().Generation != generation {
		t.Errorf("the write is %v in generation %d, want it sealed in %d", w.answer.Outcome, c.shard().Generation, generation)
	}
}

// The damaged write lands on a key that the next one replaces, so only its outcome is wrong, and not the commitment.
func TestABackupThatMiscomputesAnOutcomeDoesNotTellIt(t *testing.T) {
	c := scenario(t, oneShard)
	c.put([]byte("x1"))
	c.Run(c.interval / 4)
	c.miscomputes[2], c.rotten[2] = true, true
	flipped := false
	c.afterCheck(c.harm(c.nodes[1]), func(raw []byte) {
		var b wire.Batch
		if !flipped && codec.Decode(raw, &b) == nil && len(b.Writes()) == 2 {
			b.Writes()[0].Key[1], flipped = '0', true
		}
	})
	w := c.newWrite([]byte("x1"), func(w *wire.Write) { w.Condition = wire.IfAbsent })
	c.submit(1, w)
	c.submit(1, c.newWrite([]byte("x0")))
	if c.seals(3); !flipped {
		t.Fatal("the writes did not share a batch")
	}
	c.appeal(w, 2) // Every answer is compared with the sealed history.
	c.seals(3)
}

// Each of these keeps an honest primary from ordering an appeal, or its backups from seeing that it has.
func TestAPrimaryInTroubleIsNotTakenForACensor(t *testing.T) {
	slow := func(c *cluster, nodes []*process, d time.Duration) {
		for _, p := range nodes {
			p.BatchTime = d
		}
		c.submit(1, c.newWrite(keyName(1)))
		c.Run(c.interval)
	}
	for name, trouble := range map[string]func(*cluster){
		"all three are overloaded": func(c *cluster) { slow(c, c.nodes, 12*time.Second) },
		"its backups are":          func(c *cluster) { slow(c, c.nodes[1:], 12*time.Second) },
		"it is paused, and the sealers are slow to hear of that": func(c *cluster) {
			until := c.Now() + 14*time.Second
			c.nodes[0].Pause(16 * time.Second)
			c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
				report, ok := m.(*wire.Report)
				return ok && len(report.Complaints) > 0 && c.Now() < until
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			sent := c.Sent
			c.Sent = func(from, to wire.Peer, m wire.Message) {
				sent(from, to, m)
				if r, ok := m.(*wire.Report); ok && slices.ContainsFunc(r.Complaints, func(c wire.Complaint) bool { return c.Ignored || c.Unserved }) {
					c.Failf("R21: %v says that an honest primary ignores a write", from)
				}
			}
			w := c.newWrite(keyName(0))
			c.Run(c.interval / 2)
			trouble(c)
			c.appeal(w, 2, 3)
			c.Run(30 * time.Second)
			slow(c, c.nodes, 0)
			c.awaitPrimary(1)
			if c.await("the appeal's end", func() bool { return w.answers == 2 }); w.answer.Outcome != wire.Sealed {
				t.Errorf("the write ended as %+v", w.answer)
			}
		})
	}
}

// A client waits long for a primary that says nothing, and the backups keep only the newest ids in memory.
func TestAWriteIsAppealedAfterItsEpochsIDsHaveLeftMemory(t *testing.T) {
	c := scenario(t, oneShard)
	w := c.newWrite(keyName(0))
	for range 40 {
		c.submit(1, c.newWrite(keyName(1)))
		c.seals(1)
	}
	c.censor(1)
	c.appeal(w, 2, 3)
	if c.Run(20 * time.Second); w.answer.Outcome != wire.Sealed {
		t.Errorf("the write ended as %+v", w.answer)
	}
}
