package objects

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file reads what is left of an epoch whose objects fail their hashes, or are missing.

// rows is what a blob of a change's Rows has. A page's digest cannot say which of its records is
// wrong, so each row has a sum. That only tells where another copy must go on, and proves nothing.
type rows struct {
	wire.Records
	sums []byte
}

const sumBytes = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(w *wire.Written) uint16 {
	sum := uint16(crc32.Update(crc32.Checksum(w.Key, castagnoli), castagnoli, w.Value))
	if w.Deleted {
		return ^sum
	}
	return sum
}

func encodeRows(written []wire.Written) []byte {
	r := &rows{wire.Records{Written: written}, make([]byte, 0, sumBytes*len(written))}
	for i := range written {
		r.sums = binary.BigEndian.AppendUint16(r.sums, sumOf(&written[i]))
	}
	return codec.Append(make([]byte, 0, new(wire.Delta{Written: written}).Bytes()), r)
}

func (r *rows) Walk(c *codec.C) {
	r.Records.Walk(c)
	if c.Bytes(&r.sums); len(r.sums) != sumBytes*len(r.Written) {
		c.Fail("the rows and their sums differ in number")
	}
}

func (r *rows) seemsSound(i int) bool {
	return binary.BigEndian.Uint16(r.sums[sumBytes*i:]) == sumOf(&r.Written[i])
}

// Remains returns what is left of an epoch, even if its segment or its parts are damaged or missing. It may lack its
// root, its table, and any blob. EachRow stops at a row that fails its sum. Anything else in it may be false.
func (r *Run) Remains(ctx context.Context, epoch uint64) (*Epoch, error) {
	epochs, err := r.Epochs(ctx, epoch)
	if err == nil {
		e := epochs[0]
		e.unchecked = true
		return &e, nil
	} else if !isGone(err) {
		return nil, err
	}
	left := &Epoch{Number: epoch, unchecked: true}
	changes, err := r.inParts(ctx, epoch)
	if err != nil {
		return nil, err
	}
	for _, e := range r.covering(epoch) {
		got, err := r.shelf.load(e.asUnchecked(), func() (l loaded, _ error) {
			data, err := r.readUnchecked(ctx, e.side, e.name)
			l.epochs, _ = decodeSegment(data, e.epochs())
			return l, err
		})
		if isGone(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		some := &got.epochs[epoch-e.first]
		if changes = append(changes, some.Changes...); left.table == nil {
			left.SignedRoot, left.table = some.SignedRoot, some.table
		}
	}
	left.Changes = joined(changes)
	return left, nil
}

func isGone(err error) bool {
	return errors.Is(err, ErrDamaged) || bucket.IsLost(err) || errors.Is(err, bucket.ErrTooLarge)
}

// inParts returns the changes of an epoch as each of its parts has them. It reads a part only once.
func (r *Run) inParts(ctx context.Context, epoch uint64) (all []Change, _ error) {
	r.orphansMu.Lock()
	defer r.orphansMu.Unlock()
	for _, n := range slices.Concat(r.partsAt(local, epoch), r.partsAt(remote, epoch)) {
		changes, known := r.orphans[n]
		if !known {
			data, err := r.readPart(ctx, n.asUnchecked())
			if err != nil && !isGone(err) {
				return nil, err
			}
			for p := range piecesOf(data, len(partMagic)) {
				if b, ok := p.blob(); ok {
					b.From, b.part = bytes.Clone(b.From), n.hash
					b.endAt(p.end)
					changes = p.addTo(changes, b)
				}
			}
			if r.orphans == nil {
				r.orphans = map[name][]Change{}
			}
			r.orphans[n] = changes
		}
		all = append(all, changes...)
	}
	return all, nil
}

func (r *Run) partsAt(s side, epoch uint64) (some []name) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n := range r.parts[s] {
		if n.first == epoch {
			some = append(some, n)
		}
	}
	return some
}

// joined returns one change for each shard, with each blob that some have once. It reorders those.
func joined(some []Change) (all []Change) {
	slices.SortStableFunc(some, func(a, b Change) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, c := range some {
		if len(all) == 0 || all[len(all)-1].Shard != c.Shard {
			all = append(all, Change{Shard: c.Shard, Whole: c.Whole})
		}
		last := &all[len(all)-1]
		if last.Rows = append(last.Rows, c.Rows...); !last.HasPages() {
			last.Pages = c.Pages
		}
	}
	for i := range all {
		c := &all[i]
		slices.SortStableFunc(c.Rows, func(a, b Blob) int { return bytes.Compare(a.From, b.From) })
		c.Rows = slices.CompactFunc(c.Rows, func(a, b Blob) bool { return bytes.Equal(a.From, b.From) })
	}
	return all
}

// HasPages is false only for a change from Remains.
func (c *Change) HasPages() bool { return len(c.Pages.data) > 0 || c.Pages.end > 0 }

func (n name) asUnchecked() name {
	n.unchecked = true
	return n
}

func (r *Run) readUnchecked(ctx context.Context, s side, n name) ([]byte, error) {
	return bucket.Get(ctx, r.shelf.stores[s], r.path(n.String()), maxObjectBytes)
}

// requestBytes take about as long to read as a bucket's round trip.
const requestBytes = 1 << 20

// Cost returns what it takes to read the segments of some epochs, and their parts, in bytes. It knows only the objects that have been listed.
func (r *Run) Cost(epochs wire.Epochs) (segmentBytes, partBytes int64) {
	within := func(n name) bool { return n.first < epochs.End && n.last >= epochs.First }
	least := [...]int64{remote: requestBytes}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.segments {
		if within(e.name) {
			segmentBytes += max(e.bytes, least[e.side])
		}
	}
	for _, parts := range r.parts {
		for n, size := range parts {
			if within(n) {
				partBytes += size
			}
		}
	}
	return segmentBytes, partBytes
}
