package archivist

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lets a purge reach a damaged volume that can never be copied whole. The pages that are left of the shards which
// the sound volumes lack go into remnants, one for each run of epochs that can be begun. A remnant counts as damaged, so
// it gives only what passes a check, and the filler goes on looking for the rest.

// purgeDamaged replaces one volume by its remnants. It is called when the filler has tried all that it wants.
func (f *filler) purgeDamaged(ctx context.Context) (busy bool, err error) {
	all := f.library.All()
	i := slices.IndexFunc(all, func(v *volume.Volume) bool {
		return v.Damaged() && !v.BeingWritten() && v.Unopened() == nil && v != f.library.Last() && v.Epochs().End <= f.heldFrom() &&
			slices.ContainsFunc(all, func(other *volume.Volume) bool { return f.holdsPurged(other) && (other == v || f.isBase(other, v)) })
	})
	if i < 0 || f.unsure {
		return false, nil
	}
	s := &salvage{filler: f, from: all[i], sums: map[uint32]bool{}, keys: f.directory.Load().Find(f.cfg.Self).Keys}
	if err := s.run(ctx); err != nil {
		for _, v := range s.made {
			err = errors.Join(err, f.retire(v))
		}
		f.unsure, f.passedAt = true, time.Now()
		return true, err
	}
	// A crash here leaves both, and the work is done again.
	f.cfg.Log.Warn("deleting a damaged volume for a purge, and keeping what can be proven of it", "volume", s.from.Run().Name(), "remnants", len(s.made))
	return true, f.retire(s.from)
}

// A salvage makes the remnants of one volume.
type salvage struct {
	*filler
	from *volume.Volume
	keys wire.KeyRange

	made   []*volume.Volume
	writer *volume.Writer
	last   map[uint32]wire.SealedShard // of the writer's last epoch
	// sums has the shards whose last list gave their commitment.
	sums map[uint32]bool
	// passing is an error that says nothing of the data, and so ends the salvage.
	passing error
}

// ok reports whether err is nil.
func (s *salvage) ok(err error) bool {
	if err != nil && (failureOf(err).Code == wire.Waiting || mayPass(err) || errors.Is(err, volume.ErrDeleted)) {
		s.passing = err
	}
	return err == nil
}

func (s *salvage) run(ctx context.Context) (err error) {
	if err := s.from.Run().List(ctx); err != nil {
		return err
	}
	s.from.Reconcile()
	for _, run := range s.onlyIn(s.from).Among(s.due()) {
		for epoch := run.First; epoch < run.End && err == nil; epoch++ {
			err = errors.Join(s.add(epoch), s.passing, ctx.Err())
		}
		err = errors.Join(err, s.closeWriter())
	}
	return err
}

func (s *salvage) closeWriter() (err error) {
	if s.writer != nil {
		err = s.writer.Close()
	}
	s.writer, s.last = nil, nil
	return err
}

// add stores what is left of an epoch.
func (s *salvage) add(epoch uint64) (err error) {
	root, shards, unknown := s.table(epoch)
	if shards == nil {
		return s.closeWriter()
	} else if s.writer == nil {
		if s.writer, err = s.library.CreateRemnant(epoch); err != nil {
			return err
		}
		s.made = append(s.made, s.writer.Volume)
	}
	var stores []epochStore
	if _, err := s.from.Layout(epoch); s.ok(err) {
		stores = append(stores, s.from)
	}
	if replay, err := s.from.Replay(epoch); s.ok(err) {
		stores = append(stores, replay)
	}
	lists, now := map[uint32]*volume.List{}, map[uint32]wire.SealedShard{}
	for i := range shards {
		shard := &shards[i]
		older, wanted := s.writer.LastList(shard.Shard), !unknown[shard.Shard] && !s.isKept(epoch, shard.Shard)
		before, had := s.last[shard.Shard]
		if now[shard.Shard] = *shard; had && before.Data == shard.Data && wanted == (older != nil) && (older == nil || older.HasRange(shard)) {
			continue
		} else if lists[shard.Shard] = nil; wanted {
			if lists[shard.Shard], err = s.addShard(epoch, shard, older, stores); err != nil {
				return err
			}
		}
	}
	s.last = now
	return s.writer.Commit(root, shards, lists)
}

// table returns nil shards if nothing of an epoch can be proven. Those that are unknown have another's commitment.
func (s *salvage) table(epoch uint64) (root []byte, shards []wire.SealedShard, unknown map[uint32]bool) {
	if told, err := s.archivedAt(epoch, s.keys); s.ok(err) {
		return told.root.Bytes(), told.shards, nil
	}
	shards, err := s.from.Layout(epoch)
	if !s.ok(err) {
		return nil, nil, nil
	}
	signed, err := s.Root(epoch)
	if err != nil {
		// Only the word of every sealer shows that a root is gone.
		if !noneHolds(askSealers(s.Archive, &wire.RootRequest{Epoch: epoch}, func(*wire.RootReply) error { return nil })) {
			s.passing = err
		}
		return nil, nil, nil
	}
	var known *wire.SealedShard
	unknown = map[uint32]bool{}
	for i := range shards {
		if one := shards[i : i+1]; s.ok(s.from.Fill(epoch, one)) && s.checkTops(signed.Root, one) == nil {
			known = &shards[i]
		} else {
			unknown[shards[i].Shard] = true
		}
	}
	if known == nil {
		return nil, nil, nil
	}
	for i := range shards {
		if shard := &shards[i]; unknown[shard.Shard] {
			shard.Data, shard.TopA, shard.TopB = known.Data, known.TopA, known.TopB
		}
	}
	return signed.Signed, shards, unknown
}

// isKept reports whether a sound volume has a shard whole.
func (s *salvage) isKept(epoch uint64, shard uint32) bool {
	return slices.ContainsFunc(s.library.Having(epoch, epoch), func(v *volume.Volume) bool {
		if v.Damaged() {
			return false
		}
		lacks, err := v.Lacks(epoch, shard)
		return err == nil && !lacks
	})
}

// addShard stores the pages that have changed, and returns the shard's list, or nil if there is none. A page or a list that nothing
// proves is kept as the objects have changed it, since later writes may make it right. But that could bring back a purged value,
// if a lost epoch had deleted it. So it is done only from an epoch that is due.
func (s *salvage) addShard(epoch uint64, shard *wire.SealedShard, older *volume.List, stores []epochStore) (*volume.List, error) {
	slice, err := s.cfg.Keys.Slice(shard.Shard)
	if err != nil {
		return nil, err
	}
	var unchecked *volume.Replay
	if base, from := s.baseFor(epoch, shard); base != nil {
		if replay := s.from.ReplayOn(base, from, epoch); replay != nil {
			if stores = append(slices.Clone(stores), replay); s.due().Has(from - 1) {
				unchecked = replay
			}
		}
	}
	c := &change{SealedShard: shard, slice: slice}
	if before := s.last[shard.Shard]; older != nil && s.sums[shard.Shard] {
		c.before, c.older = &before, older
	}
	for i := 0; i < len(stores) && c.list == nil; i++ {
		if list, err := stores[i].List(epoch, shard); s.ok(err) && c.checkList(list) == nil {
			c.list = list
		}
	}
	if c.list != nil && !s.sums[shard.Shard] {
		older = nil // A list that was wrong may have hidden a change.
	}
	if s.sums[shard.Shard] = c.list != nil; c.list == nil && unchecked != nil {
		c.list, err = unchecked.List(epoch, shard)
		s.ok(err)
	}
	if c.list == nil {
		return nil, nil
	}
	changed := c.list.Unlike(older)
	for _, i := range changed {
		records, proven := s.records(epoch, c.list, i, stores)
		if !proven && unchecked != nil {
			records, err = unchecked.Unchecked(epoch, c.list.Keys(i))
			s.ok(err)
		}
		if err := s.writer.Replace(c.list.Keys(i), records); err != nil {
			return nil, err
		}
	}
	_, err = s.writer.Check(c.list, older, changed) // It notes where reads can skip deleted rows.
	return c.list, err
}

// baseFor returns the volume that has a shard's first key at the latest epoch before one, and the epoch after that.
func (s *salvage) baseFor(epoch uint64, shard *wire.SealedShard) (base *volume.Volume, from uint64) {
	for _, v := range s.library.All() {
		end := min(v.Epochs().End, epoch)
		if end <= max(from, v.Epochs().First) || v.Damaged() && !slices.Contains(s.made, v) {
			continue
		}
		layout, _ := v.Layout(end - 1) // One that fails is no base.
		if i := slices.IndexFunc(layout, func(was wire.SealedShard) bool { return was.Covers(shard.Lo) }); i >= 0 {
			if lacks, err := v.Lacks(end-1, layout[i].Shard); err == nil && !lacks {
				base, from = v, end
			}
		}
	}
	return base, from
}

// records returns those of a page from the first store that proves them.
func (s *salvage) records(epoch uint64, list *volume.List, i int, stores []epochStore) (records []wire.Written, proven bool) {
	for _, store := range stores {
		p, err := store.Page(epoch, list, i)
		if records = nil; s.ok(err) && s.ok(store.EachValue(epoch, p.Records, func(value []byte) bool {
			records = append(records, wire.Written{Key: p.Records[len(records)].Key, Value: slices.Clone(value)})
			return true
		})) {
			return records, true
		}
	}
	return nil, false
}
