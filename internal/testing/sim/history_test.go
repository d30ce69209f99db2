package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Most of these seeds keep some prefixes before the faults begin. All close and keep others amid the faults.
func TestHistorySeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := randomLayout(seed)
			if seed%3 == 1 {
				l.memoryBytes = noRoomBytes // Its backups get aids.
			}
			l.prelude = func(c *cluster) {
				c.forgeVersions()
				if seed%2 == 0 {
					c.spoilDates()
				}
				prefixes := pick(c, [][]string{{"k"}, {"k"}, {"k3", "k0", "k1", "k4", "k6", "k90"}})
				c.keepHistory(prefixes[0], uint8(seed%3))
				for _, later := range prefixes[1:] {
					c.After(c.UpTo(16*c.interval), func() { c.keepHistory(later, 0) })
				}
				if seed%4 != 0 {
					c.awaitKept(prefixes[0])
				}
			}
			c := runLayout(t, seed, l)
			t.Logf("%d epochs, %d shards, %d versions, %d batches rolled back", c.epoch(), len(c.current), c.versions, c.rolledBack)
		})
	}
}

func withHistory(c *cluster) *cluster {
	c.keepHistory("k0", 0)
	c.awaitKept("k0")
	return c
}

func TestH8WritesToOneKeyTakeTurns(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	var writes []*write
	for range 6 {
		writes = append(writes, c.newWrite(keyName(1)))
		c.submit(1, writes[len(writes)-1])
	}
	c.await("their answers", func() bool { return !slices.ContainsFunc(writes, func(w *write) bool { return w.answers == 0 }) })
	epochs := map[uint64]bool{}
	for _, w := range writes {
		if w.last.Outcome == wire.Sealed {
			epochs[w.last.Epoch] = true
		} else if w.last.Reason != wire.Overloaded {
			t.Errorf("%v got %v/%v", w, w.last.Outcome, w.last.Reason)
		}
	}
	if len(epochs) != 4 || c.versions != 4 {
		t.Errorf("they were sealed in the epochs %v, with %d versions; want 4 of each", epochs, c.versions)
	}
	c.finish()
}

func TestAKeptWriteIsReportedAsOneWrite(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	c.seals(2)
	var reported uint64
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok {
			for _, load := range r.Loads {
				reported += load.Writes
			}
		}
	}
	for range 6 {
		c.submit(1, c.newWrite(keyName(1)))
	}
	if c.seals(8); reported != 6 {
		t.Errorf("the nodes reported %d writes, want the 6 that were sent", reported)
	}
	c.finish()
}

func TestH1AKeyMustLeaveRoomForItsVersions(t *testing.T) {
	c := withHistory(scenario(t, oneShard))
	longest := append([]byte("k0"), bytes.Repeat([]byte{'x'}, kept.MaxKeyBytes-2)...)
	for _, key := range [][]byte{append(slices.Clip(longest), 'x'), []byte("k0\x00")} {
		if got := c.attempt(1, c.newWrite(key)); got.Reason != wire.BadInput {
			t.Errorf("%.10q got %v/%v", key, got.Outcome, got.Reason)
		}
	}
	c.put(longest, []byte("k1\x00"))
	c.finish()
}

func TestH3AShardSplitsAmongTheVersionsOfOneKey(t *testing.T) {
	c, split := splitting(t)
	c.keepHistory("z", 0)
	c.awaitKept("z")
	key := []byte("z")
	among := func(s *ledger.Shard) bool { return bytes.HasPrefix(s.Lo, kept.Start(key)) }
	for range 40 {
		c.put(key)
	}
	for !slices.ContainsFunc(c.current, among) {
		split()
		c.put(key)
	}
	c.finish()
}

func TestH4NoBackupAttestsABatchThatCheatsHistory(t *testing.T) {
	t.Parallel()
	dated := func(c *cluster, key string, change func(*wire.Requests)) (*wire.Requests, wire.WriteProof) {
		w := c.newWrite([]byte(key))
		r := &wire.Requests{Writes: []wire.Write{w.Write}, Date: c.epoch() + 2, Kept: kept.Prefixes{c.histories[0].Prefix}}
		change(r)
		return r, w.Proof
	}
	plain := func(key string) func(*cluster) (*wire.Requests, wire.WriteProof) {
		return func(c *cluster) (*wire.Requests, wire.WriteProof) {
			w := c.newWrite([]byte(key))
			return &wire.Requests{Writes: []wire.Write{w.Write}}, w.Proof
		}
	}
	unnamed := func(key string) func(*cluster) (*wire.Requests, wire.WriteProof) {
		return func(c *cluster) (*wire.Requests, wire.WriteProof) {
			x := c.newTxn(wire.Op{Key: []byte(key)})
			return &wire.Requests{Parts: []wire.Txn{x.Txn}, CutSeq: c.shard().Cut.Seq}, x.Proof
		}
	}
	for name, forge := range map[string]func(*cluster) (*wire.Requests, wire.WriteProof){
		"nothing": func(c *cluster) (*wire.Requests, wire.WriteProof) {
			return dated(c, "k01", func(*wire.Requests) {})
		},
		"a plain write":                  plain("k01"),
		"a plain write of the prefix":    plain("k0"),
		"a plain write of a version":     plain(versionName("k01", 0, 3, 0)),
		"a transaction without versions": unnamed("k01"),
		"a transaction on a version":     unnamed(versionName("k01", 0, 3, 0)),
		"another era": func(c *cluster) (*wire.Requests, wire.WriteProof) {
			return dated(c, "k01", func(r *wire.Requests) { r.Kept[0].Era++ })
		},
		"a prefix of its own": func(c *cluster) (*wire.Requests, wire.WriteProof) {
			return dated(c, "k11", func(r *wire.Requests) { r.Kept[0].Prefix = "k1" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withHistory(scenario(t, oneShard))
			c.Run(c.interval / 4)
			requests, proof := forge(c)
			b := c.sendForged(c.shard(), c.shard().Cut, requests, proof)
			c.seals(3)
			if honest := name == "nothing"; (len(b.attested) > 0) != honest || !honest && c.shard().Primary == 1 {
				t.Errorf("%d backups attest it, and %v leads", len(b.attested), c.shard().Primary)
			} else if !honest {
				c.finish()
			}
		})
	}
}

// The primary and a backup agree on a write from before the prefix was closed, and the sealers hear of it too late.
func TestH4NoBatchFromBeforeAClosingIsSealedAfterIt(t *testing.T) {
	c := scenario(t, oneShard)
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		r, ok := m.(*wire.Report)
		if ok && (len(c.histories) == 0 || c.epoch() < c.histories[0].Still) {
			r.Attestations = nil
		}
		if ok && (len(c.histories) == 0 || c.epoch() < c.histories[0].Still+3) {
			r.Complaints = nil // A new generation would end the batch.
		}
	}
	w := c.newWrite(keyName(1))
	c.submit(1, w)
	withHistory(c).finish()
	if w.fate.Epoch != 0 && w.fate.Epoch <= c.histories[0].From {
		t.Errorf("it is in epoch %d, with %+v", w.fate.Epoch, c.histories[0])
	}
}
