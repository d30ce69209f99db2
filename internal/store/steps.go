package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/wire"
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
	// pages is an encoded pageList: all the pages if whole, and otherwise the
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

// What an entry of a pageList takes: at least, and with a short fence.
const minPageInfoBytes, pageInfoBytes = 34, 40

type pageList []wire.PageInfo

// Walk implements codec.Walker.
func (l *pageList) Walk(c *codec.C) { codec.List(c, (*[]wire.PageInfo)(l)) }

func (r *storedStep) setPages(list pageList, whole bool) {
	r.whole, r.pages = whole, codec.Append(make([]byte, 0, len(list)*pageInfoBytes), &list)
}

func (r *storedStep) encode() []byte {
	const numbersBytes = 64
	size := len(r.lo) + len(r.hi) + len(r.meta) + len(r.note) + len(r.pages) + numbersBytes
	return codec.Append(make([]byte, 0, size), r)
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

// replay returns the version after a chain of steps, given newest first.
func (s *Store) replay(shard uint32, seq uint64, chain []storedStep) (*Version, error) {
	// Only the newest entry for each slot counts. Those from the oldest step come
	// last and in order, so only the others need sorting.
	seen, size := make([]bool, s.params.Slots()), len(chain[len(chain)-1].pages)/minPageInfoBytes
	edits, newer := make(pageList, 0, size), make([]wire.PageInfo, 0, size)
	for i, r := range chain {
		if edits = edits[:0]; codec.Decode(r.pages, &edits) != nil {
			return nil, errBadRow
		}
		for k, p := range slices.Backward(edits) {
			if int(p.Slot) >= len(seen) {
				return nil, errBadRow
			}
			if seen[p.Slot] {
				edits[k].Digest.SetZero()
			}
			seen[p.Slot] = true
		}
		if edits = slices.DeleteFunc(edits, func(p wire.PageInfo) bool { return p.Digest.IsZero() }); i < len(chain)-1 {
			newer = append(newer, edits...)
		}
	}
	slices.SortFunc(newer, func(a, b wire.PageInfo) int { return bytes.Compare(a.Lo, b.Lo) })
	list := make([]wire.PageInfo, 0, len(edits)+len(newer))
	for _, p := range edits {
		for ; len(newer) > 0 && bytes.Compare(newer[0].Lo, p.Lo) < 0; newer = newer[1:] {
			list = append(list, newer[0])
		}
		list = append(list, p)
	}
	list = append(list, newer...)
	if err := s.checkList(chain[0].lo, chain[0].hi, list); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	v := fromList(shard, seq, chain[0].hi, list)
	v.totals = chain[0].totals
	return v, nil
}

// checkList returns why list cannot be the pages of a shard that owns [lo, hi).
func (s *Store) checkList(lo, hi []byte, list []wire.PageInfo) error {
	if len(list) == 0 || len(hi) > wire.MaxKeyBytes || !bytes.Equal(list[0].Lo, lo) || !page.Below(list[len(list)-1].Lo, hi) {
		return errors.New("the pages do not cover the shard's range")
	}
	used := make([]bool, s.params.Slots())
	for i, p := range list {
		if int(p.Slot) >= len(used) || used[p.Slot] || p.Digest.IsZero() {
			return fmt.Errorf("page %d cannot be in slot %d", i, p.Slot)
		}
		if len(p.Lo) > wire.MaxKeyBytes || i > 0 && bytes.Compare(list[i-1].Lo, p.Lo) >= 0 {
			return fmt.Errorf("page %d has an impossible fence", i)
		}
		used[p.Slot] = true
	}
	return nil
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
