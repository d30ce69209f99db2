package objects

import (
	"context"
	"crypto/sha256"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// partsAtOnce are stored while the next is filled.
const partsAtOnce = 2

// A Builder adds epochs in a row to a run. It holds a few megabytes, however large they are. Its last call is Flush or Abandon.
type Builder struct {
	ctx context.Context
	run *Run
	to  side
	// room, unless nil, may refuse each further part.
	room func() error
	// stored, unless nil, is called for each part, from another goroutine.
	stored  func()
	storing errgroup.Group
	failure atomic.Pointer[error]

	epochs  segment
	lacking uint32
	// The last epoch has looseBytes in no part yet, and the others have heldBytes.
	looseBytes, heldBytes int
}

// Build returns a Builder whose objects go to the archive's own disk. It tells stored of each part, which may then be sent on.
func (r *Run) Build(stored func()) *Builder {
	return newBuilder(&Builder{ctx: context.Background(), run: r, to: local, stored: stored})
}

// BuildAtHome returns a Builder whose objects go straight to the bucket, if there is one.
func (r *Run) BuildAtHome(ctx context.Context, room func() error) *Builder {
	return newBuilder(&Builder{ctx: ctx, run: r, to: r.shelf.home(), room: room})
}

func newBuilder(b *Builder) *Builder {
	b.storing.SetLimit(partsAtOnce)
	return b
}

// Full reports whether it is time for a Flush.
func (b *Builder) Full() bool {
	return b.heldBytes+b.looseBytes >= fullBytes || len(b.epochs) == maxSegmentEpochs
}

// Begin starts the next epoch.
func (b *Builder) Begin(epoch uint64, signedRoot []byte, table Table) error {
	if b.Full() || table.Lacking() != b.lacking {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	e := Epoch{Number: epoch, SignedRoot: signedRoot, table: codec.Append(nil, &table)}
	b.heldBytes, b.looseBytes = b.heldBytes+b.looseBytes+len(signedRoot)+len(e.table), 0
	b.epochs, b.lacking = append(b.epochs, e), table.Lacking()
	return nil
}

// AddChange starts the next change of that epoch.
func (b *Builder) AddChange(shard uint32, whole bool, pages *wire.PageEdits) error {
	e, data := &b.epochs[len(b.epochs)-1], codec.Append(nil, pages)
	e.Changes = append(e.Changes, Change{Shard: shard, Whole: whole, Pages: Blob{data: data}})
	return b.spill(len(data))
}

// AddRows gives that change its next rows.
func (b *Builder) AddRows(written []wire.Written) error {
	if len(written) == 0 {
		return nil
	}
	e, data := &b.epochs[len(b.epochs)-1], encodeRows(written)
	c := &e.Changes[len(e.Changes)-1]
	c.Rows = append(c.Rows, Blob{From: append([]byte(nil), written[0].Key...), data: data})
	return b.spill(len(data))
}

// spill moves the last epoch's blobs to a part, once they fill one.
func (b *Builder) spill(addedBytes int) error {
	if b.looseBytes += addedBytes; b.looseBytes < fullBytes {
		return nil
	} else if err := b.failure.Load(); err != nil {
		return *err
	} else if b.room != nil {
		if err := b.room(); err != nil {
			return err
		}
	}
	e, part := &b.epochs[len(b.epochs)-1], append(make([]byte, 0, b.looseBytes+b.looseBytes/16), partMagic...)
	var moved []*Blob
	for c, blob := range e.blobs() {
		if len(blob.data) > 0 {
			part = appendBlob(part, e.Number, c, blob)
			blob.endAt(len(part))
			moved = append(moved, blob)
		}
	}
	hash := sha256.Sum256(part)
	for _, blob := range moved {
		blob.part = hash
	}
	n := e.partName(moved[0])
	b.looseBytes = 0
	b.storing.Go(func() error {
		err := b.run.put(b.ctx, b.to, n, part)
		if err != nil {
			b.failure.CompareAndSwap(nil, &err)
		} else if b.stored != nil {
			b.stored()
		}
		return err
	})
	return nil
}

// Abandon waits for the parts that are on their way, and returns the first failure among all so far.
func (b *Builder) Abandon() error { return b.storing.Wait() }

// Flush stores the epochs so far. Their segment comes after its parts, so a crash leaves each epoch whole or absent.
func (b *Builder) Flush() error {
	epochs := b.epochs
	if b.epochs, b.looseBytes, b.heldBytes = nil, 0, 0; len(epochs) == 0 {
		return nil
	} else if err := b.storing.Wait(); err != nil {
		return err
	}
	_, err := b.run.putSegment(b.ctx, b.to, epochs, b.lacking)
	return err
}
