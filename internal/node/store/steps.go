package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// A link says how a step came after the one before it.
type link uint8

const (
	origin  link = iota // it is the shard's first: empty, or split off
	applied             // by batches applied to the step previousSeq
	rebuilt             // by a repair, which skips the batches between
)

// A storedStep is the value of a step row.
type storedStep struct {
	epoch       uint64
	link        link
	previousSeq uint64
	lo, hi      []byte
	totals
	meta, note []byte
	// pages is a list of storedPage: all the pages if whole, and otherwise the
	// slots that changed since the step previousSeq.
	whole bool
	pages []byte
}

// Walk implements codec.Walker.
func (r *storedStep) Walk(c *codec.C) {
	c.Version(formatVersion)
	codec.Uint(c, &r.epoch)
	codec.Uint(c, &r.link)
	codec.Uint(c, &r.previousSeq)
	c.Bytes(&r.lo)
	c.Bytes(&r.hi)
	codec.Int(c, &r.records)
	codec.Int(c, &r.bytes)
	codec.Int(c, &r.garbageBytes)
	c.Bytes(&r.meta)
	c.Bytes(&r.note)
	c.Bool(&r.whole)
	c.Bytes(&r.pages)
}

const stepKeyBytes = 1 + 4 + seqBytes

func stepKey(shard uint32, seq uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, stepKeyBytes), stepRow), shard)
	return binary.BigEndian.AppendUint64(key, seq)
}

// parseStep decodes a step row. The result aliases value.
func parseStep(key, value []byte) (shard uint32, seq uint64, r storedStep, err error) {
	if len(key) != stepKeyBytes || codec.Decode(value, &r) != nil {
		return 0, 0, r, errBadRow
	}
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:]), r, nil
}

// readVersion returns a committed version and its step, without reading records.
func (s *Store) readVersion(shard uint32, seq uint64) (*Version, storedStep, error) {
	// Asked before reading as well as after, or a step committed in between would seem damaged.
	had := s.hasStep(shard, seq)
	var chain []storedStep // from seq back to a step with a whole page list
	err := s.db.Read(stepKey(shard, 0), stepKey(shard, seq+1), func(it *pebble.Iterator) error {
		want := seq
		for it.Last(); it.Valid(); it.Prev() {
			_, got, r, err := parseStep(it.Key(), slices.Clone(it.Value()))
			if err != nil {
				return err
			}
			if got != want {
				break
			}
			if chain, want = append(chain, r), r.previousSeq; r.whole {
				return nil
			}
		}
		return fmt.Errorf("%w: step %d is missing", ErrDamaged, want)
	})
	var v *Version
	if err == nil {
		v, err = s.replay(shard, seq, chain)
	}
	if err != nil {
		if errors.Is(err, ErrDamaged) && (!had || !s.hasStep(shard, seq)) {
			err = ErrNotKept
		}
		return nil, storedStep{}, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, err)
	}
	return v, chain[0], nil
}

// At returns the version that a Commit or a repair brought the shard to, or
// ErrNotKept. Its pages are checked as they are read.
func (s *Store) At(shard uint32, seq uint64) (*Version, error) {
	if v := s.inMemory(shard, seq); v != nil {
		return v, nil
	}
	// Each reader of a replica that is late asks for a cut that it has yet to commit.
	if head, _ := s.head(shard); seq > head.seq {
		return nil, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, ErrNotKept)
	}
	if chain := s.keptChain(shard, seq); chain != nil {
		return s.replay(shard, seq, chain)
	}
	v, _, err := s.readVersion(shard, seq)
	return v, err
}

// Load returns a shard's last committed version and the Meta of that step. It
// recomputes every page's digest from the stored keys and value hashes (R10).
func (s *Store) Load(shard uint32) (v *Version, meta []byte, err error) {
	head, ok := s.head(shard)
	if !ok {
		return nil, nil, fmt.Errorf("store: shard %d: %w", shard, ErrNotFound)
	}
	var step storedStep
	err = s.readSalvaging(func() (err error) {
		if v, step, err = s.readVersion(shard, head.seq); err == nil {
			_, err = s.verify(v)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return v, slices.Clone(step.meta), nil
}

// verify reads, checks, counts and caches all the pages of v.
func (s *Store) verify(v *Version) (found totals, err error) {
	b, h := s.shelf.binder(v.shard), newHasher()
	defer h.release()
	b.empty()
	err = s.readPages(h, v, 0, v.dir.len(), false, func(_ *scanner, i int, e entries) bool {
		b.put(v.dir.slots[i], newSheet(v.values.Get(v.dir.slots[i]), e, v.Seq()))
		found.add(e.totals())
		return true
	})
	return found, err
}

// Notes returns, oldest first, the notes of the shard's steps in sinceEpoch and
// later. Steps may have been skipped by a repair, pruned or lost: no note is
// missing from the epoch completeFrom on, which is at least sinceEpoch.
func (s *Store) Notes(shard uint32, sinceEpoch uint64) (notes [][]byte, completeFrom uint64, err error) {
	completeFrom = sinceEpoch
	err = s.db.Read(stepKey(shard, s.seqBefore(shard, sinceEpoch)), stepKey(shard+1, 0), func(it *pebble.Iterator) error {
		previousSeq := uint64(math.MaxUint64)
		for it.First(); it.Valid(); it.Next() {
			_, seq, r, err := parseStep(it.Key(), it.Value())
			if err != nil {
				return err
			}
			if r.link == rebuilt || r.link == applied && r.previousSeq != previousSeq {
				completeFrom = max(completeFrom, r.epoch+1)
			}
			if previousSeq = seq; r.epoch >= sinceEpoch && len(r.note) > 0 {
				notes = append(notes, slices.Clone(r.note))
			}
		}
		return nil
	})
	if err != nil {
		return nil, 0, fmt.Errorf("store: shard %d: %w", shard, err)
	}
	return notes, completeFrom, nil
}
