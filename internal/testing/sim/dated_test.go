package sim_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests dated batches, and what follows when one misses its date (H1, H7, H8).
// withHistory keeps the keys with one digit, and the others are plain.

const keptKey, plainKey = 1, 50

// onAttestations has each attestation passed to change as it leaves, and lost if that returns false.
func (c *cluster) onAttestations(change func(from wire.Peer, a *wire.Attestation) bool) {
	c.onReport = func(from wire.Peer, r *wire.Report) {
		var left []wire.Attestation
		for _, a := range r.Attestations {
			if change(from, &a) {
				left = append(left, a)
			}
		}
		r.Attestations = left
	}
}

// spoilDates loses the attestations for a third of each shard's dates, and has one node lie about the others, until writeGap is zero.
func (c *cluster) spoilDates() {
	salt, liar := c.Rand.Uint64(), pick(c, c.nodes).ID
	c.onAttestations(func(from wire.Peer, a *wire.Attestation) bool {
		if a.Date == 0 || c.writeGap == 0 {
			return true
		}
		lost := sha256.Sum256(fmt.Append(nil, salt, a.Shard, a.Date))[0]%3 == 0
		if from == liar && c.Chance(30) {
			a.Date = pick(c, []uint64{0, a.Date - 1, a.Date + 1})
		}
		return !lost
	})
}

// slowBatches has every batch take so long to reach a backup, while pulses do not.
func (c *cluster) slowBatches(delay time.Duration) {
	passing := false
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.Replicate)
		if !ok || passing || len(r.Batches) == 0 {
			return false
		}
		late := &wire.Replicate{Epoch: r.Epoch, Batches: slices.Clone(r.Batches)}
		c.After(delay, func() {
			passing = true
			c.Send(from, to, late)
			passing = false
		})
		return true
	}
}

// writeBoth sends a kept write and a plain one at the start of each of some beats, and returns them.
func (c *cluster) writeBoth(beats int) (kept, plain []*write) {
	for i := range beats {
		c.justAfterASeal()
		kept, plain = append(kept, c.newWrite(keyName(i%10))), append(plain, c.newWrite(keyName(plainKey+i%10)))
		c.submit(1, kept[i])
		c.submit(1, plain[i])
		c.Run(c.interval / 2)
	}
	return kept, plain
}

func (c *cluster) slowest(writes []*write) (longest time.Duration) {
	c.t.Helper()
	c.await("their answers", func() bool { return !slices.ContainsFunc(writes, func(w *write) bool { return w.answers == 0 }) })
	for _, w := range writes {
		if longest = max(longest, w.answeredAt-w.bornAt); w.answer.Outcome != wire.Sealed {
			c.t.Errorf("%v got %+v", w, w.answer)
		}
	}
	return longest
}

func TestH7AMissedDateHoldsUpNoPlainWrite(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	_, plain := c.writeBoth(4)
	usual, spoiled := c.slowest(plain), map[uint64]bool{}
	c.onAttestations(func(_ wire.Peer, a *wire.Attestation) bool {
		if _, known := spoiled[a.Date]; a.Date != 0 && !known {
			spoiled[a.Date] = len(spoiled)%2 == 0
		}
		return !spoiled[a.Date]
	})
	kept, plain := c.writeBoth(12)
	if got := c.slowest(plain); got > usual+c.interval/10 || c.slowest(kept) > usual+c.interval*11/10 || c.rolledBack < 4 {
		t.Errorf("with %d batches rolled back, plain writes took up to %v and kept ones %v; without, %v", c.rolledBack, got, c.slowest(kept), usual)
	}
	c.finish()
}

func TestH7PlainWritesAreSealedThoughNoDateIsEverMet(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	c.onAttestations(func(_ wire.Peer, a *wire.Attestation) bool { return a.Date == 0 })
	_, plain := c.writeBoth(20)
	if got := c.slowest(plain); got > c.genesis.BatchLife()+c.interval || c.versions > 0 {
		t.Errorf("plain writes took up to %v, and there are %d versions", got, c.versions)
	}
	c.onReport = nil
	c.finish()
}

// Each write is sent once, so none needs its client's patience.
func TestH7ASlowShardSealsManyKeptWritesThatComeAtOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2200 * time.Millisecond, 3200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := withHistory(scenario(t, usualEpochs(oneShard)))
			c.slowBatches(delay)
			var writes []*write
			for i := range 300 {
				writes = append(writes, c.newWrite(fmt.Appendf(nil, "k0%d", i)))
				c.submit(1, writes[i])
			}
			c.slowest(writes)
		})
	}
}

func TestH7AShardThatIsTooSlowForOneEpochSealsBothKinds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1200 * time.Millisecond, 1950 * time.Millisecond, 2200 * time.Millisecond, 3200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := withHistory(scenario(t, usualEpochs(oneShard)))
			kept, _ := c.writeBoth(3)
			usual, generation := c.slowest(kept), c.shard().Generation
			c.slowBatches(delay)
			kept, plain := c.writeBoth(40)
			c.slowest(plain)
			if c.slowest(kept); c.shard().Generation != generation || c.rolledBack == 0 && delay > c.interval || c.rolledBack > 10 {
				t.Errorf("%d batches were rolled back, and the generation went from %d to %d", c.rolledBack, generation, c.shard().Generation)
			}
			c.Blocked = nil
			c.writeBoth(80)
			if kept, _ = c.writeBoth(3); c.slowest(kept) > usual+c.interval/10 {
				t.Errorf("kept writes still take %v, and took %v at first", c.slowest(kept), usual)
			}
			c.finish()
		})
	}
}

// Each round then begins before the notice of the seal that it follows.
func TestH7LateNoticesCostNoDates(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	c.Further = func(from, to wire.Peer) time.Duration {
		if from.IsSealer() && !to.IsSealer() {
			return c.interval / 5
		}
		return 0
	}
	var kept []*write
	for i := range 200 {
		kept = append(kept, c.newWrite(fmt.Appendf(nil, "k0%d", i), func(w *wire.Write) { w.ID.Epoch-- }))
		c.submit(1, kept[i])
		c.Run(c.interval / 10)
	}
	if got := c.slowest(kept[50:]); got > 3*time.Second || c.rolledBack > 2 {
		t.Errorf("the writes took up to %v, and %d batches were rolled back", got, c.rolledBack)
	}
	c.finish()
}

func TestH7NoBackupAttestsAFalseChainOfDates(t *testing.T) {
	t.Parallel()
	const sameKey = "k01"
	dated := func(c *cluster, after wire.Position, date uint64, keys ...string) *batch {
		r, proofs := &wire.Requests{Date: date}, []wire.WriteProof(nil)
		for _, key := range keys {
			w := c.newWrite([]byte(key))
			r.Writes, proofs = append(r.Writes, w.Write), append(proofs, w.Proof)
		}
		if date != 0 {
			r.Kept = kept.Prefixes{c.histories[0].Prefix}
		}
		return c.sendForged(c.shard(), after, r, proofs...)
	}
	at := func(b *batch) wire.Position { return wire.Position{Seq: b.Seq, Hash: sha256.Sum256(b.raw)} }
	missed := func(c *cluster) wire.Position {
		b := dated(c, c.shard().Cut, c.epoch()+1, sameKey)
		c.justAfterASeal()
		return at(b)
	}
	for name, forge := range map[string]func(c *cluster, cut wire.Position) *batch{
		"nothing": func(c *cluster, cut wire.Position) *batch {
			return dated(c, at(c.sendForged(c.shard(), missed(c), &wire.Rollback{To: cut.Seq})), c.epoch()+2, sameKey)
		},
		"a key twice in a batch": func(c *cluster, cut wire.Position) *batch { return dated(c, cut, c.epoch()+2, sameKey, sameKey) },
		"a key twice in a cut": func(c *cluster, cut wire.Position) *batch {
			return dated(c, at(dated(c, cut, c.epoch()+2, sameKey)), c.epoch()+2, sameKey)
		},
		"a plain batch after a dated one": func(c *cluster, cut wire.Position) *batch {
			return dated(c, at(dated(c, cut, c.epoch()+2, sameKey)), 0, "k50")
		},
		"a plain batch after a missed one": func(c *cluster, _ wire.Position) *batch { return dated(c, missed(c), 0, "k50") },
		"an earlier date after a later": func(c *cluster, cut wire.Position) *batch {
			return dated(c, at(dated(c, cut, c.epoch()+3, sameKey)), c.epoch()+2, "k02")
		},
		"a rollback before the date": func(c *cluster, cut wire.Position) *batch {
			return c.sendForged(c.shard(), at(dated(c, cut, c.epoch()+2, sameKey)), &wire.Rollback{To: cut.Seq})
		},
		"a rollback of a plain batch": func(c *cluster, cut wire.Position) *batch {
			return c.sendForged(c.shard(), at(dated(c, cut, 0, "k50")), &wire.Rollback{To: cut.Seq})
		},
		"a rollback of a sealed batch": func(c *cluster, cut wire.Position) *batch {
			return c.sendForged(c.shard(), missed(c), &wire.Rollback{To: cut.Seq - 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withHistory(scenario(t, oneShard))
			c.put(keyName(keptKey))
			c.justAfterASeal()
			b := forge(c, c.shard().Cut)
			c.seals(3)
			if honest := name == "nothing"; (len(b.attested) > 0) != honest || !honest && c.shard().Primary == 1 {
				t.Errorf("%d backups attest it, and %v leads", len(b.attested), c.shard().Primary)
			} else if !honest {
				c.finish()
			}
		})
	}
}

// The attestations come after the date. The model fails if the cut is then sealed.
func TestH1NoMembersWordMovesADate(t *testing.T) {
	t.Parallel()
	for _, liar := range []wire.Peer{1, 2} {
		for name, lie := range map[string]func(uint64) uint64{"none": func(uint64) uint64 { return 0 }, "later": func(d uint64) uint64 { return d + 1 }} {
			t.Run(fmt.Sprint(liar, " ", name), func(t *testing.T) {
				c := withHistory(scenario(t, oneShard))
				var first uint64
				c.onAttestations(func(from wire.Peer, a *wire.Attestation) bool {
					if first == 0 {
						first = a.Date
					}
					if a.Date == first && from == liar {
						a.Date = lie(a.Date)
					}
					return a.Date != first || from == 3-liar
				})
				if w := c.put(keyName(keptKey))[0]; w.answer.Epoch <= first || c.rolledBack == 0 {
					t.Errorf("the write got %+v, and its first date was %d", w.answer, first)
				}
				c.finish()
			})
		}
	}
}

func TestAPrimaryThatLetsAnAppealedWriteMissEveryDateLosesTheShard(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	c.onAttestations(func(from wire.Peer, a *wire.Attestation) bool { return from != 1 || a.Date == 0 })
	c.justAfterASeal()
	w, began := c.newWrite(keyName(keptKey)), c.Now()
	for c.appeal(w, 2, 3); !w.decided() && c.Now()-began < appealWait; c.seals(1) {
		c.submit(1, c.newWrite(keyName(plainKey)))
	}
	if w.answer.Outcome != wire.Sealed {
		t.Errorf("the write ended as %+v\n%s", w.answer, c.describe())
	}
}

func TestAppealsThatWaitForOneKeyUnseatNoPrimary(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(oneShard)))
	generation := c.shard().Generation
	var appealed []*write
	for range 40 {
		if appealed = slices.DeleteFunc(appealed, (*write).decided); len(appealed) < 4 {
			appealed = append(appealed, c.newWrite(keyName(keptKey), func(w *wire.Write) { w.ID.Epoch-- }))
			c.appeal(appealed[len(appealed)-1], 2, 3)
		}
		c.submit(1, c.newWrite(keyName(keptKey)))
		c.Run(c.interval / 4)
	}
	if c.slowest(appealed); c.shard().Generation != generation {
		t.Errorf("the shard has moved\n%s", c.describe())
	}
}

func TestH8AllWhoVieForOneKeyAreAnsweredAtOnce(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	sent := c.justAfterASeal()
	var rivals []*write
	for range 50 {
		rivals = append(rivals, c.newWrite([]byte("k0new"), func(w *wire.Write) { w.Condition = wire.IfAbsent }))
		c.submit(1, rivals[len(rivals)-1])
	}
	c.seals(3)
	for i, w := range rivals {
		if (w.answer.Outcome == wire.Sealed) != (i == 0) || w.answer.Epoch != sent+1 {
			t.Errorf("write %d after epoch %d got %+v", i, sent, w.answer)
		}
	}
	c.finish()
}

func TestH8AChainOfConditionsOnOneKeyHoldsInTurn(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	last := c.put(keyName(keptKey))[0]
	var chain []*write
	for range 4 {
		last = c.newWrite(keyName(keptKey), func(w *wire.Write) { w.Condition, w.ValueHash = wire.IfValueHash, sha256.Sum256(last.Value) })
		chain = append(chain, last)
		c.submit(1, last)
	}
	c.slowest(chain)
	c.finish()
}

// The shard is so slow that some date is always open.
func TestKeptWritesStarveNoSplit(t *testing.T) {
	c, split := splitting(t)
	withHistory(c)
	var writes []*write
	var next func()
	next = func() {
		if len(c.current) == 1 {
			writes = append(writes, c.newWrite(fmt.Appendf(nil, "k0%d", len(writes))))
			c.persist(writes[len(writes)-1])
			c.After(c.interval/8, next)
		}
	}
	next()
	c.slowBatches(c.interval * 5 / 2)
	c.Run(40 * c.interval)
	began := c.Now()
	if split(); c.Now() > began+10*c.interval {
		t.Errorf("the split took %v, in epochs of %v", c.Now()-began, c.interval)
	}
	c.Blocked = nil
	c.await("the writes", func() bool { return !slices.ContainsFunc(writes, func(w *write) bool { return !w.decided() }) })
	c.finish()
}

func TestBackupsWithoutRoomReadNoPagesForVersions(t *testing.T) {
	c := withHistory(coldScenario(t, oneShard))
	c.put(keyName(0))
	reads := func(i int) uint64 { return c.nodes[i].node().StoreStats().PageReads }
	before, counts := reads(2), c.counts()
	for i := range 8 {
		c.put(keyName(i))
	}
	if now := c.counts(); reads(2) > before || now.FailedAids > 0 || now.MultiproofBatches < counts.MultiproofBatches+8 || c.versions != 9 {
		t.Errorf("the counts went from %+v to %+v, with %d pages read and %d versions", counts, now, reads(2)-before, c.versions)
	}
	c.finish()
}
