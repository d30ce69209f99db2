package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file replays runs of objects into a scratch database. It trusts none of them, and checks only the end:
// that the records give each shard's commitment, and those the signed root. That needs no opening key.

const (
	// segmentsAhead hides a bucket's round trips.
	segmentsAhead = 8
	batchBytes    = 4 << 20
)

// A replay takes one run to an epoch.
type replay struct {
	*objects.Run
	signed *verify.SignedRoot
	shards objects.Table // those that are wanted of it
	lists  map[uint32]*volume.List
	// Its records lie in db, with a prefix before each key.
	db     *pebble.DB
	prefix []byte
	// applied is how far it has come. unsaved has the shards whose lists have changed since the last bookmark.
	applied     mark
	unsaved     map[uint32]bool
	bookmarkDue time.Time
}

// replayed is an epoch's records, all of which have been checked.
type replayed struct {
	*scratch
	from  map[uint32]*replay
	parts map[uint32]Part
	pages map[uint32][]wire.PageInfo
}

var errWrongRecords = errors.New("the replayed records are not the sealed ones")

// replay makes e an export of the newest records that a survey has found.
func (e *Export) replay(ctx context.Context, f *objects.Findings, how Archived) error {
	epoch := f.RecordsEnd - 1
	var replays []*replay
	for _, source := range f.Sources {
		r := &replay{Run: source.Run}
		if err := r.open(ctx, e.verifier.Key(), epoch, source.Keys); err != nil {
			return r.blame(epoch, err)
		}
		replays = append(replays, r)
	}
	for {
		s, err := openScratch(how.Scratch, f)
		if err != nil {
			return err
		} else if err = e.replayInto(ctx, s, replays, epoch, how); err == nil {
			return nil
		}
		// If the records are wrong, what an earlier replay has left may be at fault, and not the objects.
		wrong := errors.Is(err, errWrongRecords)
		s.kept = s.kept && !wrong
		if closing := s.close(); closing != nil || !s.resumed || !wrong {
			return errors.Join(err, closing)
		}
	}
}

// open reads the root of an epoch, and its shards with some keys.
func (r *replay) open(ctx context.Context, key *verify.RegistryKey, epoch uint64, keys wire.KeyRange) error {
	epochs, err := r.Epochs(ctx, epoch)
	if err == nil {
		r.shards, err = epochs[0].Table()
	}
	if err == nil {
		r.signed, err = key.CheckSignedRoot(epochs[0].SignedRoot)
	}
	if err == nil && r.signed.Epoch != epoch {
		err = damaged(fmt.Errorf("run %s has another epoch's root for epoch %d", r.Name(), epoch))
	}
	r.shards = slices.DeleteFunc(slices.Clone(r.shards), func(s objects.Shard) bool { return !keys.Overlaps(s.Lo, s.Hi) })
	return err
}

func (e *Export) replayInto(ctx context.Context, s *scratch, replays []*replay, epoch uint64, how Archived) error {
	done := &replayed{scratch: s, from: map[uint32]*replay{}, parts: map[uint32]Part{}, pages: map[uint32][]wire.PageInfo{}}
	var mu sync.Mutex
	var shards []verify.Shard
	var passed, total int
	for i, r := range replays {
		r.db, r.prefix, total = done.db, []byte{byte(i >> 8), byte(i)}, total+int(epoch+1-r.First())
		for _, s := range r.shards {
			shards, done.from[s.Number] = append(shards, verify.Shard{Number: s.Number, Lo: s.Lo, Hi: s.Hi}), r
		}
	}
	params, silent := e.verifier.Key().Params(), func(int, int) {}
	if err := inParallel(ctx, replays, silent, func(ctx context.Context, r *replay) error {
		return r.run(ctx, params.Shape, epoch, func(epochs int) {
			mu.Lock()
			defer mu.Unlock()
			passed += epochs
			how.Replayed(passed, total)
		})
	}); err != nil {
		return err
	}
	claims := map[uint32]commitment.Claim{}
	if err := inParallel(ctx, shards, silent, func(_ context.Context, shard verify.Shard) error {
		r := done.from[shard.Number]
		part, pages, data, err := r.commit(params, shard)
		mu.Lock()
		defer mu.Unlock()
		done.pages[shard.Number] = pages
		done.parts[shard.Number], claims[shard.Number] = part, commitment.Claim{Shard: shard.Number, Lo: shard.Lo, Hi: shard.Hi, Data: data}
		if isDamage(err) {
			err = fmt.Errorf("%w: %w", errWrongRecords, err)
		}
		return r.blame(r.First(), err)
	}); err != nil {
		return err
	}
	var inOrder []commitment.Claim
	for _, shard := range shards {
		inOrder = append(inOrder, claims[shard.Number])
	}
	if err := commitment.CheckSum(params, replays[0].signed.Root, inOrder); err != nil {
		return damaged(fmt.Errorf("the objects do not give the root of epoch %d: %w", epoch, err))
	}
	e.Signed, e.Shards, e.replayed = replays[0].signed, shards, done
	return nil
}

func (r *replay) run(ctx context.Context, shape scheme.Shape, last uint64, passed func(epochs int)) error {
	if err := r.List(ctx); err != nil {
		return err
	} else if err := r.resume(shape); err != nil {
		return err
	}
	passed(int(r.applied.epoch - r.First()))
	batch, starts := r.db.NewBatch(), r.Starts(last)
	defer batch.Close()
	ahead := map[uint64]func() ([]objects.Epoch, error){}
	for next := r.applied.epoch; next <= last; {
		for ; len(starts) > 0 && len(ahead) < segmentsAhead; starts = starts[1:] {
			if start := starts[0]; start >= next {
				get := sync.OnceValues(func() ([]objects.Epoch, error) { return r.Epochs(ctx, start) })
				ahead[start] = get
				go func() { _, _ = get() }()
			}
		}
		get := ahead[next]
		if get == nil { // An archive has joined some segments meanwhile.
			get = func() ([]objects.Epoch, error) { return r.Epochs(ctx, next) }
		}
		epochs, err := get()
		for i := 0; err == nil && i < len(epochs) && next <= last; i++ {
			if err = r.apply(ctx, shape, &epochs[i], batch); err == nil {
				delete(ahead, next)
				next++
				r.applied = mark{epoch: next}
				passed(1)
			}
		}
		if err != nil {
			return errors.Join(r.blame(next, err), r.bookmark(batch))
		}
	}
	return r.bookmark(batch)
}

func (r *replay) bounds(lo, hi []byte) (lower, upper []byte) {
	if len(hi) == 0 {
		hi = bytes.Repeat([]byte{0xff}, wire.MaxKeyBytes+1)
	}
	return slices.Concat(r.prefix, lo), slices.Concat(r.prefix, hi)
}

func (r *replay) apply(ctx context.Context, shape scheme.Shape, e *objects.Epoch, batch *pebble.Batch) error {
	if len(e.Changes) == 0 {
		return ctx.Err()
	}
	table, err := e.Table()
	byNumber := make(map[uint32]*objects.Shard, len(table))
	for i := range table {
		byNumber[table[i].Number] = &table[i]
	}
	var key []byte
	for i := r.applied.changes; i < len(e.Changes) && err == nil; i++ {
		c := &e.Changes[i]
		s := byNumber[c.Shard]
		var list *volume.List
		if list, err = r.listAfter(ctx, shape, e, c, s); err != nil {
			return err
		}
		if lower, upper := r.bounds(s.Lo, s.Hi); c.Whole {
			_ = batch.DeleteRange(lower, upper, nil) // Only an indexed batch can fail.
		}
		var failed error
		err = r.EachRow(ctx, e, c, wire.KeyRange{Lo: s.Lo, Hi: s.Hi}, func(w *wire.Written) bool {
			if key = append(append(key[:0], r.prefix...), w.Key...); w.Deleted {
				_ = batch.Delete(key, nil)
			} else {
				_ = batch.Set(key, w.Value, nil)
			}
			if batch.Len() >= batchBytes {
				failed = batch.Commit(pebble.NoSync)
				batch.Reset()
			}
			return failed == nil
		})
		if err = errors.Join(err, failed); err != nil {
			return err
		}
		if r.lists[c.Shard], r.unsaved[c.Shard], r.applied.changes = list, true, i+1; time.Now().After(r.bookmarkDue) {
			err = r.bookmark(batch)
		}
	}
	return err
}

// listAfter returns a shard's pages after a change.
func (r *replay) listAfter(ctx context.Context, shape scheme.Shape, e *objects.Epoch, c *objects.Change, s *objects.Shard) (*volume.List, error) {
	pages, err := r.Pages(ctx, e, c)
	if err != nil {
		return nil, err
	}
	older := r.lists[c.Shard]
	if s == nil || older == nil && !pages.Whole {
		return nil, damaged(fmt.Errorf("in run %s, epoch %d changes shard %d, which it does not have", r.Name(), e.Number, c.Shard))
	} else if pages.Whole {
		older = &volume.List{Shard: c.Shard}
	}
	list, err := older.With(shape, &wire.SealedShard{ShardState: wire.ShardState{Shard: s.Number, Lo: s.Lo, Hi: s.Hi}}, pages.Pages)
	return list, damaged(err)
}

// each lends yield the records in a range.
func (r *replay) each(lo, hi []byte, yield func(key, value []byte) bool) error {
	var o pebble.IterOptions
	o.LowerBound, o.UpperBound = r.bounds(lo, hi)
	it, err := r.db.NewIter(&o)
	if err != nil {
		return err
	}
	for ok := it.First(); ok && yield(it.Key()[len(r.prefix):], it.Value()); {
		ok = it.Next()
	}
	return it.Close()
}

// commit returns the commitment that a shard's records have, cut into pages as its list says.
func (r *replay) commit(params scheme.Params, shard verify.Shard) (_ Part, pages []wire.PageInfo, _ scheme.Point, _ error) {
	var data [1]scheme.Point
	part, list := Part{Shard: shard, Signed: r.signed}, r.lists[shard.Number]
	if list == nil || !list.HasRange(&wire.SealedShard{ShardState: wire.ShardState{Lo: shard.Lo, Hi: shard.Hi}}) {
		return part, nil, data[0], damaged(fmt.Errorf("run %s has no pages for shard %d", r.Name(), shard.Number))
	}
	fields := make([][2]fp.Element, list.SlotsUsed())
	sum := curve.Sum{Points: make([]scheme.Point, len(fields))}
	for i := range fields {
		keys, slot := list.Keys(i), list.PageInfo(i).Slot
		p := page.Page{Lo: keys.Lo, Hi: keys.Hi}
		if err := r.each(keys.Lo, keys.Hi, func(key, value []byte) bool {
			p.Records = append(p.Records, page.Record{Key: bytes.Clone(key), ValueHash: sha256.Sum256(value)})
			part.Records, part.Bytes = part.Records+1, part.Bytes+int64(len(key)+len(value))
			return true
		}); err != nil {
			return part, nil, data[0], err
		}
		fields[i], sum.Scalars = params.SlotField(shard.Number, slot), append(sum.Scalars, page.Digest(params, shard.Number, slot, &p))
		pages = append(pages, wire.PageInfo{Slot: slot, Lo: keys.Lo, Digest: sum.Scalars[i]})
	}
	curve.MapToG1(sum.Points, fields)
	if curve.Sums(data[:], []curve.Sum{sum}); data[0].Bytes() != r.shards.Find(shard.Number).Data {
		return part, nil, data[0], damaged(fmt.Errorf("in run %s, the records of shard %d do not give its commitment", r.Name(), shard.Number))
	}
	return part, pages, data[0], nil
}

// records yields a shard's, one at a time.
func (r *replayed) records(shard verify.Shard) iter.Seq2[[]verify.Record, error] {
	return func(yield func([]verify.Record, error) bool) {
		if err := r.from[shard.Number].each(shard.Lo, shard.Hi, func(key, value []byte) bool {
			return yield([]verify.Record{{Key: bytes.Clone(key), Value: append([]byte{}, value...), ValueHash: sha256.Sum256(value)}}, nil)
		}); err != nil {
			yield(nil, err)
		}
	}
}
