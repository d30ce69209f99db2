package objects

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file divides an object into pieces. Each says what it is, and can be found without the ones
// before it. So damage costs only the pieces that it touches, and a part is of use without its segment.

// mostFramingBytes bounds what a piece has beside its body, and a blob's piece beside its key and data.
const mostFramingBytes = 80

type pieceKind uint8

const (
	rootPiece pieceKind = iota + 1
	tablePiece
	// These hold a Blob of a change. Those of a whole change have the kind wholeKinds higher.
	pagesPiece
	rowsPiece
	wholeKinds = 2
)

type piece struct {
	kind  pieceKind
	epoch uint64
	shard uint32
	body  []byte
	end   int // in its object
}

// appendBlob appends the piece of a change's Pages, or of some of its Rows.
func appendBlob(object []byte, epoch uint64, c *Change, b *Blob) []byte {
	p := piece{kind: rowsPiece, epoch: epoch, shard: c.Shard, body: codec.Append(spare.Take(b.mostBytes()), b)}
	defer spare.Give(p.body)
	if b == &c.Pages {
		p.kind = pagesPiece
	}
	if c.Whole {
		p.kind += wholeKinds
	}
	return p.appendTo(object)
}

// headSum covers where the head lies, so that an object which is stored as a record's value passes for no pieces.
func headSum(offset int, head []byte) uint32 {
	return crc32.Update(uint32(offset), castagnoli, head)
}

func (p piece) appendTo(object []byte) []byte {
	offset := len(object)
	object = append(object, byte(p.kind))
	for _, number := range []uint64{p.epoch, uint64(p.shard), uint64(len(p.body))} {
		object = binary.AppendUvarint(object, number)
	}
	return append(binary.BigEndian.AppendUint32(object, headSum(offset, object[offset:])), p.body...)
}

// pieceAt reports false unless a sound head lies at an offset, and all of its body follows.
func pieceAt(object []byte, offset int) (piece, bool) {
	kind, at := pieceKind(object[offset]), offset+1
	if kind < rootPiece || kind > rowsPiece+wholeKinds {
		return piece{}, false
	}
	var numbers [3]uint64
	for i := range numbers {
		n := 0
		if numbers[i], n = binary.Uvarint(object[at:]); n <= 0 {
			return piece{}, false
		}
		at += n
	}
	body := at + crc32.Size
	if body > len(object) || numbers[2] > uint64(len(object)-body) || numbers[1] > math.MaxUint32 ||
		binary.BigEndian.Uint32(object[at:]) != headSum(offset, object[offset:at]) {
		return piece{}, false
	}
	end := body + int(numbers[2])
	return piece{kind, numbers[0], uint32(numbers[1]), object[body:end:end], end}, true
}

// piecesOf yields what can be found from an offset on. Their bodies are unchecked.
func piecesOf(object []byte, offset int) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for offset < len(object) {
			p, ok := pieceAt(object, offset)
			if offset = max(offset+1, p.end); ok && !yield(p) {
				return
			}
		}
	}
}

// blob returns what a piece of a change holds.
func (p piece) blob() (b Blob, ok bool) {
	ok = p.kind >= pagesPiece && codec.Decode(p.body, &b) == nil
	return b, ok
}

// addTo gives the last of some changes a piece's blob, or a new one if that is another shard's.
func (p piece) addTo(changes []Change, b Blob) []Change {
	kind, whole := p.kind, p.kind > rowsPiece
	if whole {
		kind -= wholeKinds
	}
	if len(changes) == 0 || changes[len(changes)-1].Shard != p.shard {
		changes = append(changes, Change{Shard: p.shard, Whole: whole})
	}
	if c := &changes[len(changes)-1]; kind == pagesPiece {
		c.Pages = b
	} else {
		c.Rows = append(c.Rows, b)
	}
	return changes
}
