package objects

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file reads what is left of an object that fails its hash.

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

func rowsOf(written []wire.Written) *rows {
	r := &rows{wire.Records{Written: written}, make([]byte, 0, sumBytes*len(written))}
	for i := range written {
		r.sums = binary.BigEndian.AppendUint16(r.sums, sumOf(&written[i]))
	}
	return r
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

// Remains returns an epoch even if its segment or its parts are damaged, as long as those can be
// decoded. EachRow then stops at a row that fails its sum. Anything else in it may be false.
func (r *Run) Remains(ctx context.Context, epoch uint64) (*Epoch, error) {
	epochs, err := r.Epochs(ctx, epoch)
	if errors.Is(err, ErrDamaged) {
		for _, e := range r.covering(epoch) {
			got, failed := r.shelf.load(e.asUnchecked(), func() (l loaded, _ error) {
				data, err := r.readUnchecked(ctx, e.side, e.name)
				if err == nil {
					l.epochs, err = r.decodeSegment(e, data)
				}
				return l, err
			})
			if failed == nil {
				epochs, err = got.epochs[epoch-e.first:], nil
				break
			}
		}
	}
	if err != nil {
		return nil, err
	}
	e := epochs[0]
	e.unchecked = true
	return &e, nil
}

func (n name) asUnchecked() name {
	n.unchecked = true
	return n
}

func (r *Run) readUnchecked(ctx context.Context, s side, n name) ([]byte, error) {
	return bucket.Get(ctx, r.shelf.stores[s], r.path(n.String()), maxObjectBytes)
}

// requestBytes take about as long to read as a bucket's round trip.
const requestBytes = 1 << 20

// Cost returns what it takes to read some epochs, in bytes. It knows only the objects that have been listed.
func (r *Run) Cost(epochs wire.Epochs) (bytes int64) {
	within := func(n name) bool { return n.first < epochs.End && n.last >= epochs.First }
	least := [...]int64{remote: requestBytes}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.segments {
		if within(e.name) {
			bytes += max(e.bytes, least[e.side])
		}
	}
	for _, parts := range r.parts {
		for n, size := range parts {
			if within(n) {
				bytes += size
			}
		}
	}
	return bytes
}
