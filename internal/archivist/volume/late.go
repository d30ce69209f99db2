package volume

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file adds shards to epochs that were stored without them. That is sound only
// in the order of the epochs, and while every later one lacks those keys too.

// lateState is what the last late epoch leaves for the next.
type lateState struct {
	exporter exporter
	lists    map[uint32]*List
	// unexported says that the exporter's next epoch has shards in the index that its objects may lack.
	unexported bool
}

// recallLate has the last late epoch exported again. If that still lacks another shard, no name shows that a crash came first.
func (w *Writer) recallLate() error {
	return w.use(func(db *pebble.DB) error {
		w.late.exporter.volume = w.Volume
		err := get(db, []byte{lateKind}, codec.Func(func(c *codec.C) { codec.Uint(c, &w.late.exporter.next) }))
		if w.late.unexported = err == nil && w.Partial().Has(w.late.exporter.next); errors.Is(err, pebble.ErrNotFound) {
			return nil
		}
		return err
	})
}

// exportLate takes any rows that are at hand, by shard.
func (w *Writer) exportLate(rows map[uint32][]wire.Written) error {
	if !w.late.unexported {
		return nil
	}
	err := w.export(&w.late.exporter, known{lists: w.late.lists, rows: rows})
	w.late.unexported = err != nil
	w.Touch()
	return err
}

// Behind returns a Writer of an epoch that w has stored, for the shards in some ranges. It also returns the shards
// of the epoch before that overlap those. Its Commit adds the changed shards. It needs no Close, and w must rest meanwhile.
func (w *Writer) Behind(epoch uint64, overlaps func(lo, hi []byte) bool) (*Writer, []wire.SealedShard, error) {
	if err := w.exportLate(nil); err != nil {
		return nil, nil, err
	} else if w.late.exporter.next != epoch || w.late.lists == nil {
		w.late = lateState{exporter: exporter{volume: w.Volume, next: epoch}}
	}
	behind := &Writer{Volume: w.Volume, heads: w.heads, staged: w.staged, ahead: w, epoch: epoch, lists: map[uint32]*List{}}
	if epoch == w.first {
		return behind, nil, nil
	}
	shards, err := w.Layout(epoch - 1)
	if shards = slices.DeleteFunc(shards, func(s wire.SealedShard) bool { return !overlaps(s.Lo, s.Hi) }); err == nil {
		err = w.Fill(epoch-1, shards)
	}
	for i := 0; i < len(shards) && err == nil; i++ {
		number, lacks := shards[i].Shard, false
		if behind.lists[number] = w.late.lists[number]; behind.lists[number] != nil {
			continue
		} else if lacks, err = w.Lacks(epoch-1, number); err == nil && !lacks {
			behind.lists[number], err = w.List(epoch-1, &shards[i])
		}
	}
	return behind, shards, err
}

// commitLate is Commit for a Writer from Behind. changed has each shard to add, even if it is as in the epoch before.
func (w *Writer) commitLate(shards []wire.SealedShard, changed map[uint32]*List) error {
	ahead, next, lists := w.ahead, *w.summary.Load(), map[uint32]*List{}
	table, err := w.table(w.epoch)
	for i := 0; i < len(shards) && err == nil && w.epoch+1 == ahead.Next(); i++ {
		// The writer ahead goes on from here, and an earlier process may have begun to copy the shard.
		if s := &shards[i]; changed[s.Shard] != nil {
			err = ahead.Undo(wire.KeyRange{Lo: s.Lo, Hi: s.Hi})
		}
	}
	if err != nil {
		return err
	}
	err = w.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		defer b.Close()
		for i := range shards {
			if number := shards[i].Shard; changed[number] != nil {
				var s *step
				s, lists[number] = stepTo(&shards[i], w.lists[number], changed[number])
				_ = b.Set(binary.BigEndian.AppendUint32(stepPrefix(number), w.offset(w.epoch)), codec.Append(nil, s), nil) // Only an indexed batch can fail.
				table.Find(number).Lacked = false
			}
		}
		if next.Bytes += w.addedBytes.Swap(0) + int64(b.Len()); table.Lacking() == 0 {
			next.Partial = next.Partial.Without(wire.EpochSet{{First: w.epoch, End: w.epoch + 1}}).Joined(maxPartialRuns)
		}
		_ = b.Set([]byte{progressKind}, codec.Append(nil, &next), nil)
		_ = b.Set([]byte{lateKind}, codec.Append(nil, codec.Func(func(c *codec.C) { codec.Uint(c, &w.epoch) })), nil)
		return b.Commit(pebble.Sync)
	})
	if err != nil {
		return err
	}
	if ahead.late.lists, ahead.late.unexported = lists, true; w.epoch+1 == ahead.Next() {
		maps.Copy(ahead.lists, lists)
		ahead.exporter.table = nil
	}
	_ = ahead.exportLate(w.staged.rowsOf(changed)) // After a failure, it comes before any other Commit.
	w.summary.Store(&next)
	w.staged.clear()
	return nil
}

// An Absence is a run of epochs, up to a volume's last, that lack some keys.
type Absence struct {
	Keys  wire.KeyRange
	Since uint64
}

// Absences returns those that began with an epoch or later. The earliest come first.
func (v *Volume) Absences(from uint64) (all []Absence, err error) {
	var later objects.Table // the shards whose keys every epoch lacks, from the one after this on
	for epoch, last := v.Epochs().End-1, v.Epochs().End-1; epoch == last && v.Partial().Has(last) || len(later) > 0; epoch-- {
		var table objects.Table // Before the volume's first epoch, nothing is lacked.
		if epoch+1 != v.first {
			if table, err = v.table(epoch); err != nil {
				return nil, err
			}
		}
		absent := slices.DeleteFunc(table, func(s objects.Shard) bool { return !s.Lacked || epoch != last && !covers(later, &s) })
		for i := range later {
			if s := &later[i]; len(absent.Over(s.Lo, s.Hi)) != 1 || !covers(absent, s) {
				all = append(all, Absence{wire.KeyRange{Lo: s.Lo, Hi: s.Hi}, epoch + 1})
			}
		}
		if later = absent; epoch+1 == v.first || epoch < from {
			break
		}
	}
	slices.Reverse(all)
	return all, nil
}

// covers reports whether some shards, which need not be neighbours, have all the keys of another.
func covers(some objects.Table, s *objects.Shard) bool {
	over := some.Over(s.Lo, s.Hi)
	for i := 1; i < len(over); i++ {
		if !slices.Equal(over[i-1].Hi, over[i].Lo) {
			return false
		}
	}
	return len(over) > 0
}
