package sim_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file holds the model's rules for kept history. It makes each version from the difference
// between two epochs, whatever wrote the key, and the readers then require those very records.

// inEffect returns the batches of a cut that is sealed in an epoch, without those that it rolls back (H1, H7).
func (c *cluster) inEffect(batches []*batch, epoch uint64) (left []*batch) {
	for _, b := range batches {
		for rollback := b.Rollback(); rollback != nil && len(left) > 0 && left[len(left)-1].Seq > rollback.To; left = left[:len(left)-1] {
			if c.rolledBack++; left[len(left)-1].Date() == 0 {
				c.Failf("H7: batch %d of shard %d rolls back one without a date", b.Seq, b.Shard)
			}
		}
		left = append(left, b)
	}
	for _, b := range left {
		if c.checkJudged(b); b.Date() != 0 && b.Date() != epoch {
			c.Failf("H1: batch %d of shard %d has the date %d, and is sealed in epoch %d", b.Seq, b.Shard, b.Date(), epoch)
		}
	}
	return left
}

func versionName(key string, era uint8, epoch uint64, kind byte) string {
	return string(append(binary.BigEndian.AppendUint64(append([]byte(key), 0, ^era), ^epoch), kind))
}

// addVersions gives e the versions of what has changed since last.
func (c *cluster) addVersions(last, e *sealedEpoch) {
	either, epoch := maps.Clone(last.records), e.header.Epoch
	maps.Copy(either, e.records)
	for _, h := range c.histories {
		for _, key := range slices.Sorted(maps.Keys(either)) {
			old, was := last.records[key]
			value, is := e.records[key]
			switch {
			case !strings.HasPrefix(key, h.Prefix.Prefix) || epoch <= h.Still || was == is && bytes.Equal(old, value):
			case epoch <= h.From:
				c.Failf("H4: %q changes in epoch %d, while its prefix is closed", key, epoch)
			case strings.Contains(key, "\x00"):
				c.Failf("H1: a publisher has written the version %q in epoch %d", key, epoch)
			case is:
				e.records[versionName(key, h.Era, epoch, 0)], c.versions = value, c.versions+1
			default:
				e.records[versionName(key, h.Era, epoch, 1)], c.versions = nil, c.versions+1
			}
		}
	}
}

// keyIn returns a key at the start of a shard. If that is among versions, it is the first that can be written after them.
func (c *cluster) keyIn(s *ledger.Shard, last byte) []byte {
	if key, _, among := bytes.Cut(s.Lo, []byte{0}); among && c.histories.Of(key, wire.NoEpoch) != nil {
		return append(slices.Clone(key), 1, '0'+byte(s.Shard), last)
	}
	return append(slices.Clone(s.Lo), last)
}

// keepHistory is an operator who closes a prefix and then keeps it, whatever it holds, and repeats what faults lose.
func (c *cluster) keepHistory(prefix string, era uint8) {
	change := &wire.HistoryChange{Prefix: prefix, Era: era, JudgedLag: c.genesis.JudgedLag()}
	if i := c.histories.Index(prefix); i >= 0 && c.histories[i].IsKept() {
		return
	} else if i >= 0 {
		change.Action, change.Closed = wire.KeepPrefix, c.histories[i].Closed
	}
	if s := pick(c, c.sealers).sealer(); s != nil {
		s.Amend(wire.Amendment{History: change})
	}
	c.After(c.interval/2, func() { c.keepHistory(prefix, era) })
}

func (c *cluster) awaitKept(prefix string) {
	c.t.Helper()
	c.await("the history of "+prefix, func() bool {
		i := c.histories.Index(prefix)
		return i >= 0 && c.histories[i].From < c.epoch()
	})
}

// forgeVersions has a publisher try to make, change and delete versions in every way, until writeGap is zero.
func (c *cluster) forgeVersions() {
	if c.writeGap == 0 {
		return
	}
	c.After(c.UpTo(c.interval), c.forgeVersions)
	name := keyName(c.Rand.IntN(keyCount))
	key := versionName(string(name), 0, c.before(c.epoch()+2), 0)
	if held := slices.Sorted(maps.Keys(c.epochs[c.epoch()].records)); len(held) > 0 && c.Chance(70) {
		key = pick(c, held)
	}
	switch deletes := c.Chance(50); {
	case !strings.Contains(key, "\x00"):
		// This put changes nothing unless another comes first, and then leaves no version.
		if value, ok := c.epochs[c.epoch()].records[string(name)]; ok {
			c.persist(c.newWrite(name, func(w *wire.Write) { w.Value = value }))
		}
	case c.Chance(50):
		c.persist(c.newWrite([]byte(key), func(w *wire.Write) {
			if deletes {
				w.Delete, w.Value = true, nil
			}
		}))
	case deletes:
		c.persistTxn(c.newTxn(wire.Op{Key: name}, wire.Op{Kind: wire.OpDelete, Key: []byte(key)}))
	default:
		c.persistTxn(c.newTxn(wire.Op{Key: name}, wire.Op{Key: []byte(key)}))
	}
}
