package volume

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file serves readers the epochs that a damaged index has lost, until those have been copied.
// It passes over what the objects have lost too, so that fails only the pages whose digests or records it changed.

// maxReplayBytes bounds the objects that a read goes through for a page. It is about what a damaged log can cost an index.
const maxReplayBytes = 2 * maxMemTableBytes

// A Replay gives an epoch from an earlier one that an index has, and the objects since. The methods are those of Volume.
type Replay struct {
	Objects
	from uint64  // the first epoch to take from the objects
	base *Volume // has the one before that, unless it is nil
}

// Replay refuses at once an epoch that is too far from what the index has.
func (v *Volume) Replay(epoch uint64) (*Replay, error) {
	r := &Replay{Objects: v.Remains(), from: v.first}
	_ = v.use(func(db *pebble.DB) error { // Without an index it begins at the first epoch.
		found, err := v.findProgress(db)
		if err == nil && v.first < found.End && found.End <= epoch {
			r.from, r.base = found.End, v
		}
		return err
	})
	if err := v.run.List(r.ctx()); err != nil {
		return nil, err
	} else if segments, parts := v.run.Cost(wire.Epochs{First: r.from, End: epoch + 1}); segments+parts > maxReplayBytes {
		return nil, errOnlyChanges(epoch)
	}
	return r, nil
}

// ReplayOn is Replay from what another volume has just before the epoch from. It returns nil if that is too far.
func (v *Volume) ReplayOn(base *Volume, from, epoch uint64) *Replay {
	if segmentBytes, _ := v.run.Cost(wire.Epochs{First: from, End: epoch}); from < epoch && segmentBytes > maxReplayBytes {
		return nil
	}
	return &Replay{Objects: v.Remains(), from: from, base: base}
}

// Unchecked returns what seem to be the records of some keys, in order.
func (r *Replay) Unchecked(epoch uint64, keys wire.KeyRange) (records []wire.Written, _ error) {
	all, err := r.values(epoch, keys)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		records = append(records, wire.Written{Key: []byte(key), Value: all[key]})
	}
	return records, err
}

// List returns a shard's pages, which the caller must check against its data.
func (r *Replay) List(epoch uint64, shard *wire.SealedShard) (*List, error) {
	v, slots := r.volume, map[uint32]wire.PageInfo{}
	underlay := func(p wire.PageInfo) {
		if _, newer := slots[p.Slot]; !newer {
			slots[p.Slot] = p
		}
	}
	whole := false
	for end := epoch + 1; end > r.from && !whole; end-- {
		e, err := r.epoch(end - 1)
		if err != nil {
			return nil, err
		} else if c := e.Change(shard.Shard); c != nil && c.HasPages() {
			edits, err := v.run.Pages(r.ctx(), e, c)
			if err != nil {
				return nil, err
			}
			for _, p := range edits.Pages {
				underlay(p)
			}
			whole = edits.Whole
		}
	}
	if !whole {
		older, err := r.indexedList(shard.Shard)
		if err != nil {
			return nil, err
		}
		for i := range older.SlotsUsed() {
			underlay(older.PageInfo(i))
		}
	}
	return NewList(v.library.cfg.Params.Shape, shard, slices.Collect(maps.Values(slots)))
}

func (r *Replay) indexedList(shard uint32) (*List, error) {
	if v := r.base; v != nil {
		layout, err := v.Layout(r.from - 1)
		if err != nil {
			return nil, err
		} else if i := slices.IndexFunc(layout, func(s wire.SealedShard) bool { return s.Shard == shard }); i >= 0 {
			if lacks, err := v.Lacks(r.from-1, shard); err != nil {
				return nil, err
			} else if !lacks {
				return v.List(r.from-1, &layout[i])
			}
		}
	}
	return nil, errOnlyChanges(r.from)
}

// A shardChange is one in its epoch.
type shardChange struct {
	*objects.Change
	epoch *objects.Epoch
	keys  wire.KeyRange
}

// changes returns those of some keys up to an epoch, in order. One that has lost its table is taken to have the shards of the last.
func (r *Replay) changes(epoch uint64, keys wire.KeyRange) (all []shardChange, _ error) {
	_, last, err := r.at(epoch)
	for at := r.from; at <= epoch && err == nil; at++ {
		var e *objects.Epoch
		if e, err = r.epoch(at); err != nil || len(e.Changes) == 0 {
			continue
		}
		table, lost := e.Table()
		if lost != nil {
			table = last
		}
		for i := range table {
			if s := &table[i]; keys.Overlaps(s.Lo, s.Hi) && e.Change(s.Number) != nil {
				all = append(all, shardChange{e.Change(s.Number), e, wire.KeyRange{Lo: s.Lo, Hi: s.Hi}})
			}
		}
	}
	return all, err
}

// values returns the unchecked records of some keys.
func (r *Replay) values(epoch uint64, keys wire.KeyRange) (map[string][]byte, error) {
	changes, err := r.changes(epoch, keys)
	if err != nil {
		return nil, err
	}
	return r.valuesAfter(changes, keys)
}

func (r *Replay) valuesAfter(changes []shardChange, keys wire.KeyRange) (map[string][]byte, error) {
	all := map[string][]byte{}
	apply := func(w *wire.Written) bool {
		if all[string(w.Key)] = bytes.Clone(w.Value); w.Deleted {
			delete(all, string(w.Key))
		}
		return true
	}
	for rest, more := keys, r.base != nil; more; {
		reply, err := r.base.Records(&wire.RecordsRequest{Pull: wire.Pull{Cut: wire.Mark{Epoch: r.from - 1}}, Ranges: []wire.KeyRange{rest}})
		if err != nil {
			return nil, err
		}
		for i := range reply.Written {
			apply(&reply.Written[i])
		}
		rest.Lo, more = reply.Next, len(reply.Next) > 0
	}
	for _, c := range changes {
		if c.Whole {
			maps.DeleteFunc(all, func(key string, _ []byte) bool { return c.keys.Has([]byte(key)) })
		}
		if err := r.volume.run.EachRow(r.ctx(), c.epoch, c.Change, keys, apply); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// Page returns the i'th page of l, checked against its digest.
func (r *Replay) Page(epoch uint64, l *List, i int) (*page.Page, error) {
	keys, info := l.Keys(i), l.PageInfo(i)
	all, err := r.values(epoch, keys)
	if err != nil {
		return nil, err
	}
	p := &page.Page{Lo: keys.Lo, Hi: keys.Hi}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		p.Records = append(p.Records, page.Record{Key: []byte(key), ValueHash: sha256.Sum256(all[key])})
	}
	if page.Digest(r.volume.library.cfg.Params, l.Shard, info.Slot, p) != info.Digest {
		return nil, fmt.Errorf("%w: page %d of shard %d at epoch %d does not match its digest", ErrDamaged, i, l.Shard, epoch)
	}
	return p, nil
}

// EachValue lends yield the values of some records, each checked against its hash, until it returns false.
func (r *Replay) EachValue(epoch uint64, records []page.Record, yield func(value []byte) bool) error {
	if len(records) == 0 {
		return nil
	}
	byKey := func(a, b page.Record) int { return bytes.Compare(a.Key, b.Key) }
	all, err := r.values(epoch, wire.KeyRange{Lo: slices.MinFunc(records, byKey).Key, Hi: slices.Concat(slices.MaxFunc(records, byKey).Key, []byte{0})})
	if err != nil {
		return err
	}
	for _, record := range records {
		if value := all[string(record.Key)]; sha256.Sum256(value) != record.ValueHash {
			return fmt.Errorf("%w: the value of %q at epoch %d does not match its hash", ErrDamaged, record.Key, epoch)
		} else if !yield(value) {
			break
		}
	}
	return nil
}
