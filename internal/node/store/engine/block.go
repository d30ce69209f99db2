package engine

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A table is a run of blocks, each followed by a zero, which says "not
// compressed", and a checksum of both. A block of rows is
//
//	for each row: bytes shared with the last key, other key bytes, value bytes
//	              (three varints), the other key bytes, the value
//	offsets of some rows (4 bytes each), and their count (4)
//
// and a key ends in 8 bytes of sequence number and kind. Pebble's own reader
// follows those lengths with unchecked pointers, so it is not used on a block
// that may be of another type, or wrongly mended.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

const (
	checksumOffset   = 0xa282ead8
	checksumRotation = 15
	// maxMendedBytes keeps the chance that worse damage passes for one flipped
	// bit at about one in 4,000 or less.
	maxMendedBytes = 128 << 10
	// obsoleteBit is a mark that tables add to a key's kind.
	obsoleteBit = 64
)

// masked returns a checksum as tables store it.
func masked(sum uint32) uint32 { return bits.RotateLeft32(sum, -checksumRotation) + checksumOffset }

// mend checks data against its stored checksum, and puts one flipped bit right.
// It reports whether data was whole, and whether it is now.
func mend(data []byte, stored uint32) (whole, usable bool) {
	sum := crc32.Checksum(data, castagnoli)
	if wrong := bits.OnesCount32(masked(sum) ^ stored); wrong <= 1 || len(data) > maxMendedBytes {
		return wrong == 0, wrong <= 1
	}
	// The checksum is linear: flipping a bit changes it by the checksum of that
	// bit and the zeros after it.
	change := sum ^ bits.RotateLeft32(stored-checksumOffset, checksumRotation)
	for bit := range 8 {
		effect := castagnoli[1<<bit]
		for at := len(data) - 1; at >= 0; at-- {
			if effect == change {
				data[at] ^= 1 << bit
				return false, true
			}
			effect = castagnoli[byte(effect)] ^ effect>>8
		}
	}
	return false, false
}

// splitBlocks finds the blocks of a table by their checksums, up to the first
// damaged one.
func splitBlocks(data []byte) (blocks []block.Handle) {
	start, sum := 0, uint32(0)
	for at := 0; ; {
		zero := bytes.IndexByte(data[at:], 0)
		if zero < 0 || at+zero+block.TrailerLen > len(data) {
			return blocks
		}
		sum = crc32.Update(sum, castagnoli, data[at:at+zero+1])
		if at += zero + 1; binary.LittleEndian.Uint32(data[at:]) == masked(sum) {
			blocks = append(blocks, block.Handle{Offset: uint64(start), Length: uint64(at - 1 - start)})
			at += crc32.Size
			start, sum = at, 0
		}
	}
}

type row struct {
	key   pebble.InternalKey
	value []byte
}

// blockRows returns the part of a block that has its rows.
func blockRows(data []byte) []byte {
	if len(data) < 4 {
		return nil
	}
	end := int64(len(data)) - 4 - 4*int64(binary.LittleEndian.Uint32(data[len(data)-4:]))
	return data[:max(end, 0)]
}

// A rowHeader says where a row's parts lie, counted from its start.
type rowHeader struct {
	shared              int
	keyAt, valueAt, end int
}

// maxRowPartBytes keeps the sum of a header's lengths from overflowing.
const maxRowPartBytes = 1 << 28

func parseRowHeader(data []byte) (r rowHeader, ok bool) {
	var lengths [3]int
	for i := range lengths {
		length, n := binary.Uvarint(data[r.keyAt:])
		if n <= 0 || length > maxRowPartBytes {
			return r, false
		}
		lengths[i], r.keyAt = int(length), r.keyAt+n
	}
	r.shared, r.valueAt = lengths[0], r.keyAt+lengths[1]
	r.end = r.valueAt + lengths[2]
	return r, true
}

// value returns the value of the row that starts data. A row of the kind Set,
// and no other, has a byte before its value to say where the value is. The kind
// is the first of the key's last 8 bytes, which a row never shares.
func (r rowHeader) value(data []byte) []byte {
	if kindAt := r.valueAt - 8; kindAt >= r.keyAt && r.end > r.valueAt &&
		pebble.InternalKeyKind(data[kindAt]&^obsoleteBit) == pebble.InternalKeyKindSet {
		return data[r.valueAt+1 : r.end]
	}
	return data[r.valueAt:r.end]
}

// parseBlock returns the rows of a block, or nil if it is not a block of rows.
func parseBlock(data []byte) (rows []row) {
	var key []byte
	for data = blockRows(data); len(data) > 0; {
		r, ok := parseRowHeader(data)
		if !ok || r.shared > len(key) || r.end > len(data) || r.valueAt-r.keyAt < 8 {
			return nil
		}
		key = append(key[:r.shared:r.shared], data[r.keyAt:r.valueAt]...)
		trailer := pebble.InternalKeyTrailer(binary.LittleEndian.Uint64(key[len(key)-8:]) &^ obsoleteBit)
		rows = append(rows, row{pebble.InternalKey{UserKey: key[:len(key)-8], Trailer: trailer}, r.value(data)})
		data = data[r.end:]
	}
	return rows
}
