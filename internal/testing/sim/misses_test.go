package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

// appealWait is how long a client waits for the end of an appeal.
const appealWait = 20 * time.Second

// appealTxn brings each part to its shard's backups, except those of some shards.
func (c *cluster) appealTxn(x *txn, except ...uint32) {
	for _, s := range c.current {
		for _, member := range s.Members {
			if len(x.In(s.Lo, s.Hi)) > 0 && member != s.Primary && !slices.Contains(except, s.Shard) {
				c.submitPartBy((*node.Node).AppealParts, member, x, x.Part(s.Lo, s.Hi))
			}
		}
	}
}

// usualEpochs returns l with epochs of two seconds, of which the fewest fit in an appeal.
func usualEpochs(l layout) layout {
	l.interval = 2 * time.Second
	return l
}

// editAttestations lets a node change what it attests.
func (c *cluster) editAttestations(liar wire.Peer, edit func(*wire.Attestation)) {
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == liar {
			for i := range r.Attestations {
				edit(&r.Attestations[i])
			}
		}
	}
}

// putBehind has node 1 order x, but always behind a part that writes a key and is never whole.
func (c *cluster) putBehind(x *txn, key int) {
	c.censor(1)
	decoy, s := c.newTxn(putOp(key), putOp(highKey-20)), c.shard()
	for wire.CompareFingerprints(decoy.Fingerprint(), x.Fingerprint()) > 0 {
		decoy = c.newTxn(putOp(key), putOp(highKey-20))
	}
	c.onSend = func(_, to wire.Peer, m wire.Message) {
		if turns, ok := m.(*wire.Turns); ok && to == 1 {
			turns.Called, turns.Queued, turns.Incomplete = nil, nil, nil
		}
		if notice, ok := m.(*wire.Notice); ok && to == 1 {
			notice.Shards = slices.Clone(notice.Shards)
			for i := range notice.Shards {
				notice.Shards[i].Favoured = nil
			}
		}
	}
	for i := range time.Duration(30) {
		c.After(i*c.interval, func() {
			c.submitPart(1, decoy, decoy.Part(s.Lo, s.Hi))
			c.submitPart(1, x, x.Part(s.Lo, s.Hi))
		})
	}
}

func TestAPrimaryThatCensorsATransactionLosesTheShard(t *testing.T) {
	for name, test := range map[string]struct {
		lie     func(*cluster, *txn)
		appeals int
	}{
		"it ignores the part": {func(c *cluster, _ *txn) { c.censor(1) }, 1},
		"it hides its offers": {func(c *cluster, _ *txn) { c.editAttestations(1, func(a *wire.Attestation) { a.Offers = nil }) }, 1},
		"it spoils its terms": {func(c *cluster, _ *txn) { c.misreport(1, offerLies["about its terms"], false) }, 1},
		"it attests an epoch late": {func(c *cluster, _ *txn) {
			c.editAttestations(1, func(a *wire.Attestation) {
				if a.Offers != nil && a.Offers.Epoch > c.epoch() {
					a.Generation = 0
				}
			})
		}, 1},
		"it puts a decoy first on the page": {func(c *cluster, x *txn) { c.putBehind(x, lowKey-1) }, 1},
		// Each backup can tell that in only every other epoch.
		"it puts a decoy first on the key": {func(c *cluster, x *txn) { c.putBehind(x, lowKey) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, usualEpochs(apart))
			c.justAfterASeal()
			x, partner := c.crossTxn(), c.current[2].Generation
			test.lie(c, x)
			for range test.appeals {
				c.appealTxn(x)
				c.Run(appealWait)
			}
			if t.Logf("it took %d epochs", x.epoch-x.ID.Epoch); x.answer.Outcome != wire.Sealed {
				t.Fatalf("the transaction ended as %+v", x.answer)
			}
			for range 10 {
				if c.Run(10 * time.Second); c.shard().Primary == 1 || c.current[2].Generation != partner {
					t.Fatalf("the censor leads, or its partner lost a shard\n%s", c.describe())
				}
			}
		})
	}
}

func TestACensorGainsNothingByMissingInEachOfItsShardsByTurns(t *testing.T) {
	l := usualEpochs(oneShard)
	l.shards, l.planner = 8, newPlanner
	c := scenario(t, l)
	c.justAfterASeal()
	var ops []wire.Op
	var led []uint32
	for _, s := range c.current {
		if ops = append(ops, wire.Op{Key: c.keyIn(s, '#')}); s.Primary == 1 {
			led = append(led, s.Shard)
		}
	}
	c.editAttestations(1, func(a *wire.Attestation) {
		left := slices.DeleteFunc(slices.Clone(led), func(shard uint32) bool { return c.current[shard].Primary != 1 })
		if a.Offers != nil && len(left) > 0 && a.Shard == left[a.Offers.Epoch%uint64(len(left))] {
			a.Offers = nil
		}
	})
	x := c.newTxn(ops...)
	for range 2 {
		c.appealTxn(x)
		c.Run(appealWait)
	}
	if x.answer.Outcome != wire.Sealed {
		t.Errorf("the transaction ended as %+v", x.answer)
	}
	c.Run(time.Minute)
	for _, s := range c.current {
		if s.Members[0] == 1 && !slices.Contains(led, s.Shard) {
			t.Errorf("the planner has given it shard %d instead", s.Shard)
		}
	}
}

// Every part lists all the keys, and each of three nodes is a backup of most of the shards.
func wideTxn(t *testing.T, memoryBytes int64, keyBytes int) (*cluster, *txn) {
	l := usualEpochs(oneShard)
	l.shards, l.top, l.memoryBytes = keyCount, []int{12, 8}, memoryBytes
	c := scenario(t, l)
	c.justAfterASeal()
	var ops []wire.Op
	for i := range wire.MaxTxnKeys {
		key := fmt.Appendf(nil, "%-*s", keyBytes, fmt.Append(keyName(i%keyCount), i))
		ops = append(ops, wire.Op{Key: key, Value: make([]byte, wire.MaxTxnBytes/wire.MaxTxnKeys-len(key)-tagBytes)})
	}
	return c, c.newTxn(ops...)
}

// leastMemory is about what a node has for its own use under the least budget. It takes keys of fittingKeyBytes in all of wideTxn's shards.
const leastMemory, fittingKeyBytes = 64 << 20, leastMemory / 10 / wire.MaxTxnKeys / keyCount

func TestTheSmallestNodesSealTheWidestAppealThatTheyTake(t *testing.T) {
	c, x := wideTxn(t, leastMemory, fittingKeyBytes)
	if c.appealTxn(x); !c.RunUntil(appealWait, func() bool { return x.answer.Outcome == wire.Sealed }) {
		t.Errorf("the transaction ended as %+v, after %d answers", x.answer, len(x.answers))
	}
}

func TestATransactionThatIsTooWideForANodeIsRefusedAtOnce(t *testing.T) {
	c, x := wideTxn(t, leastMemory, fittingKeyBytes+1)
	for _, send := range []func(*txn, ...uint32){c.submitTxn, c.appealTxn} {
		send(x)
		c.Run(c.interval / 4)
	}
	other := func(r wire.Result) bool { return r != wire.Result{Outcome: wire.Refused, Reason: wire.BadInput} }
	if len(x.answers) != 3*keyCount || slices.ContainsFunc(x.answers, other) {
		t.Errorf("got %d answers, want bad_input from each member for each of %d parts: %v", len(x.answers), keyCount, x.answers)
	}
}

func TestASmallNodePassesOnNoMoreAppealsThanItHasMemoryFor(t *testing.T) {
	c, x := wideTxn(t, leastMemory, fittingKeyBytes)
	for range 4 {
		c.appealTxn(c.newTxn(slices.Clone(x.Ops[1:])...))
	}
	passed, sent := map[wire.Peer]int{}, c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		if a, ok := m.(*wire.Appeal); ok {
			passed[from] += a.Part.Size()
		}
		sent(from, to, m)
	}
	if c.Run(c.genesis.SealGap() / 2); passed[1] == 0 || passed[1] > 7<<20 {
		t.Errorf("node 1 passed on %d bytes", passed[1])
	}
}

func TestAVeryWideTransactionCanBeAppealed(t *testing.T) {
	c, x := wideTxn(t, 256<<20, wire.MaxKeyBytes)
	if c.appealTxn(x); !c.RunUntil(appealWait, func() bool { return x.answer.Outcome == wire.Sealed }) {
		t.Errorf("the transaction ended as %+v", x.answer)
	}
}

func TestAPrimaryThatCensorsAWriteThatKeepsHistoryLosesTheShard(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	c.justAfterASeal()
	c.censor(1)
	w := c.newWrite(keyName(1))
	c.appeal(w, 2, 3)
	if c.Run(appealWait); w.answer.Outcome != wire.Sealed || c.versions == 0 {
		t.Errorf("the write ended as %+v, and left %d versions", w.answer, c.versions)
	}
}

// Otherwise a write that its primary had refused would end as unknown.
func TestAnAppealOfAVersionIsRefused(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	w := c.newWrite(append(keyName(1), 0))
	c.appeal(w, 2)
	if c.await("the answer", func() bool { return w.answers > 0 }); w.last.Outcome != wire.Refused {
		t.Errorf("got %v/%v", w.last.Outcome, w.last.Reason)
	}
}

// Each of these is done in every epoch, and keeps a transaction from being taken for a while or for good.
func TestNoAppealOfAPartUnseatsAnHonestPrimary(t *testing.T) {
	for name, hinder := range map[string]func(*cluster, *txn){
		"its other part is never sent": func(c *cluster, x *txn) { c.appealTxn(x, 2) },
		"plain writes have its key": func(c *cluster, x *txn) {
			c.submit(1, c.newWrite(keyName(lowKey)))
			c.appealTxn(x)
		},
		"each member is brought other rivals": func(c *cluster, x *txn) {
			c.appealTxn(x, 2)
			for _, member := range c.shard().Members {
				rival := c.crossTxn()
				c.submitPartBy((*node.Node).AppealParts, member, rival, rival.Part(c.shard().Lo, c.shard().Hi))
			}
			c.appealTxn(c.crossTxn(), 2)
		},
		"whole rivals are favoured": func(c *cluster, x *txn) {
			c.appealTxn(x, 2)
			c.submitTxn(c.newTxn(putOp(lowKey-1), putOp(highKey-1)))
			c.submitTxn(c.crossTxn())
		},
		"a backup invents misses": func(c *cluster, x *txn) {
			c.onSend = func(from, _ wire.Peer, m wire.Message) {
				if r, ok := m.(*wire.Report); ok && from == 2 {
					r.Misses = []wire.Miss{{Generation: c.shard().Generation, Epoch: c.epoch(), Part: x.Fingerprint()}}
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, usualEpochs(apart))
			x, generation := c.crossTxn(), c.shard().Generation
			for range 30 {
				c.justAfterASeal()
				hinder(c, x)
			}
			if c.shard().Generation != generation {
				t.Errorf("the shard is in generation %d, want %d", c.shard().Generation, generation)
			}
			if c.Run(appealWait); x.epoch == 0 && slices.Max(x.open) > 0 {
				t.Errorf("some appeals were never refused: %+v", x.answers)
			}
		})
	}
}
