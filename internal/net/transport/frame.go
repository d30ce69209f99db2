package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A connection carries frames. Each starts with a big-endian uint32:
//
//	0           a ping, with no body
//	0xffffffff  the next piece of the long message in progress
//	n           a message of n bytes, and its first piece
//
// A piece is pieceBytes long, or what is left of its message. Short messages
// may come between the pieces of a long one, which is how a heartbeat gets
// past a batch. The format's version is in the ALPN protocol name.
const (
	pingFrame   = 0
	moreFrame   = 1<<32 - 1
	headerBytes = 4
	pieceBytes  = 64<<10 - headerBytes

	maxPayloadBytes = wire.MaxMessageBytes + callIDBytes
	// maxSnapshotBytes takes its place between two sealers, who send their whole ledger as one message.
	// With every shard number in use, bounds of the longest keys and all revocations, that is 200 MB.
	maxSnapshotBytes = 1 << 30
	// maxPreallocBytes bounds what a length alone can make a reader allocate.
	maxPreallocBytes = 4 << 20
)

// appendFrame appends the frame that carries payload from offset on, and
// returns the offset of the next.
func appendFrame(dst, payload []byte, offset int) ([]byte, int) {
	header := uint32(len(payload))
	if offset > 0 {
		header = moreFrame
	}
	end := min(offset+pieceBytes, len(payload))
	return append(binary.BigEndian.AppendUint32(dst, header), payload[offset:end]...), end
}

// A frameReader puts messages back together.
type frameReader struct {
	r        io.Reader
	maxBytes uint32              // of a long message
	recycled bool                // the caller recycles the messages
	began    func(header uint32) // unless nil, is told of each frame before its body is read
	header   [headerBytes]byte
	long     []byte // the long message in progress
	missing  int    // how many bytes it lacks
}

func (f *frameReader) room(n int) []byte {
	if f.recycled || n > pieceBytes {
		return spare.Take(n)
	}
	return make([]byte, 0, n)
}

// next reads one frame, and returns the message that it completes or nil. The
// caller owns the message.
func (f *frameReader) next() ([]byte, error) {
	if _, err := io.ReadFull(f.r, f.header[:]); err != nil {
		return nil, err
	}
	n := binary.BigEndian.Uint32(f.header[:])
	if f.began != nil {
		f.began(n)
	}
	switch {
	case n == pingFrame:
		return nil, nil
	case n <= pieceBytes:
		payload := f.room(int(n))[:n]
		_, err := io.ReadFull(f.r, payload)
		return payload, err
	case (n == moreFrame) != (f.missing > 0):
		return nil, errors.New("a long message's pieces are out of order")
	case n == moreFrame:
	case n > f.maxBytes:
		return nil, fmt.Errorf("a message of %d bytes is over the limit", n)
	default:
		f.long, f.missing = f.room(min(int(n), maxPreallocBytes)), int(n)
	}
	have, size := len(f.long), min(f.missing, pieceBytes)
	f.long = slices.Grow(f.long, size)[:have+size]
	if _, err := io.ReadFull(f.r, f.long[have:]); err != nil {
		return nil, err
	}
	if f.missing -= size; f.missing > 0 {
		return nil, nil
	}
	payload := f.long
	f.long = nil
	return payload, nil
}
