package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync"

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
	memTableBytes = 64 << 20
)

// A replay takes one run to an epoch.
type replay struct {
	*chain
	signed *verify.SignedRoot
	shards objects.Table // those that are wanted of it
	lists  map[uint32]*volume.List
	// Its records lie in db, with a prefix before each key.
	db     *pebble.DB
	prefix []byte
}

// replayed is an epoch's records, all of which have been checked.
type replayed struct {
	dir   string
	db    *pebble.DB
	from  map[uint32]*replay
	parts map[uint32]Part
	pages map[uint32][]wire.PageInfo
}

func (r *replayed) close() error { return errors.Join(r.db.Close(), os.RemoveAll(r.dir)) }

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// replay reports whether the chains have all of an epoch, which e is then an export of.
func (e *Export) replay(ctx context.Context, chains []*chain, epoch uint64, how Archived) (whole bool, err error) {
	replays, err := e.cover(ctx, chains, epoch)
	if replays == nil {
		return false, err
	}
	done := &replayed{from: map[uint32]*replay{}, parts: map[uint32]Part{}, pages: map[uint32][]wire.PageInfo{}}
	if done.dir, err = os.MkdirTemp(how.Scratch, "shardroot-replay-"); err != nil {
		return false, err
	}
	if done.db, err = pebble.Open(done.dir, &pebble.Options{DisableWAL: true, MemTableSize: memTableBytes, Logger: quiet{pebble.DefaultLogger}}); err != nil {
		return false, errors.Join(err, os.RemoveAll(done.dir))
	}
	defer func() {
		if !whole {
			_ = done.close() // It is only scratch.
		}
	}()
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
		return false, err
	}
	claims := map[uint32]commitment.Claim{}
	if err := inParallel(ctx, shards, silent, func(_ context.Context, shard verify.Shard) error {
		r := done.from[shard.Number]
		part, pages, data, err := r.commit(params, shard)
		mu.Lock()
		defer mu.Unlock()
		done.pages[shard.Number] = pages
		done.parts[shard.Number], claims[shard.Number] = part, commitment.Claim{Shard: shard.Number, Lo: shard.Lo, Hi: shard.Hi, Data: data}
		return r.blame(r.First(), err)
	}); err != nil {
		return false, err
	}
	var inOrder []commitment.Claim
	for _, shard := range shards {
		inOrder = append(inOrder, claims[shard.Number])
	}
	if err := commitment.CheckSum(params, replays[0].signed.Root, inOrder); err != nil {
		return false, damaged(fmt.Errorf("the objects do not give the root of epoch %d: %w", epoch, err))
	}
	e.Signed, e.Shards, e.replayed = replays[0].signed, shards, done
	return true, nil
}

func (r *replay) run(ctx context.Context, shape scheme.Shape, last uint64, passed func(epochs int)) error {
	if err := r.List(ctx); err != nil {
		return err
	}
	r.lists = map[uint32]*volume.List{}
	batch, starts := r.db.NewBatch(), r.Starts(last)
	defer batch.Close()
	ahead := map[uint64]func() ([]objects.Epoch, error){}
	for next := r.First(); next <= last; {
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
				passed(1)
			}
		}
		if err != nil {
			return r.blame(next, err)
		}
	}
	return batch.Commit(pebble.NoSync)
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
	for i := 0; i < len(e.Changes) && err == nil; i++ {
		c := &e.Changes[i]
		s := byNumber[c.Shard]
		if err := r.applyPages(ctx, shape, e, c, s); err != nil {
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
		err = errors.Join(err, failed)
	}
	return err
}

func (r *replay) applyPages(ctx context.Context, shape scheme.Shape, e *objects.Epoch, c *objects.Change, s *objects.Shard) error {
	pages, err := r.Pages(ctx, e, c)
	if err != nil {
		return err
	}
	older := r.lists[c.Shard]
	if s == nil || older == nil && !pages.Whole {
		return damaged(fmt.Errorf("in run %s, epoch %d changes shard %d, which it does not have", r.Name(), e.Number, c.Shard))
	} else if pages.Whole {
		older = &volume.List{Shard: c.Shard}
	}
	r.lists[c.Shard], err = older.With(shape, &wire.SealedShard{ShardState: wire.ShardState{Shard: s.Number, Lo: s.Lo, Hi: s.Hi}}, pages.Pages)
	return damaged(err)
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
