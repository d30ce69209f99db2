package repair

import (
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/node/store"
)

// This file is the content of a wire.RepairWhole or a wire.RepairChanges: pages, each a list
// of keys and then a zero. A key comes with its value or its deletion, as
//
//	the key's length, the key, one more than the value's length or else zero, the value
//
// with the lengths as uvarints. The number of pages comes last, in four bytes. A wipe sends all of a node's records this way, so a
// reply is encoded as it is read, with no list of its own.

// A pageWriter encodes the pages that fit in ChunkBytes.
type pageWriter struct {
	data  []byte
	ended int // the length of the pages that are complete
	count uint32
	full  bool
}

func (w *pageWriter) add(c store.Change) {
	const lengthsBytes = 2*binary.MaxVarintLen32 + 1
	if w.full = w.full || len(w.data)+len(c.Key)+len(c.Value)+lengthsBytes > ChunkBytes; w.full {
		return
	}
	if w.data = append(binary.AppendUvarint(w.data, uint64(len(c.Key))), c.Key...); c.Deleted {
		w.data = append(w.data, 0)
	} else {
		w.data = append(binary.AppendUvarint(w.data, uint64(len(c.Value))+1), c.Value...)
	}
}

// endPage reports whether all of the page has fitted.
func (w *pageWriter) endPage() bool {
	if w.full = w.full || len(w.data) >= ChunkBytes; !w.full {
		w.data = append(w.data, 0)
		w.ended, w.count = len(w.data), w.count+1
	}
	return !w.full
}

func (w *pageWriter) pages() []byte {
	return binary.LittleEndian.AppendUint32(w.data[:w.ended], w.count)
}

// A pageReader decodes replies. Each overwrites the lists of the last.
type pageReader struct {
	changes []store.Change
	ends    []int
}

// read returns the pages in data, whose bytes they share.
func (r *pageReader) read(data []byte) ([][]store.Change, error) {
	end := len(data) - 4
	if end < 0 || end > ChunkBytes {
		return nil, errBadReply
	}
	count, bad := binary.LittleEndian.Uint32(data[end:]), false
	data = data[:end]
	// take returns as many bytes as a length says, less bias, and whether that length is not zero.
	take := func(bias uint64) (field []byte, present bool) {
		length, n := binary.Uvarint(data)
		if bad = bad || n <= 0 || length > uint64(len(data)-n)+bias; bad {
			return nil, false
		}
		end := n + int(length-min(length, bias))
		field, data = data[n:end:end], data[end:]
		return field, length > 0
	}
	r.changes, r.ends = r.changes[:0], r.ends[:0]
	for len(data) > 0 && !bad {
		if key, ok := take(0); ok {
			value, present := take(1)
			r.changes, bad = append(r.changes, store.Change{Key: key, Value: value, Deleted: !present}), bad || len(data) == 0
		} else {
			r.ends = append(r.ends, len(r.changes))
		}
	}
	if bad || int(count) != len(r.ends) {
		return nil, errBadReply
	}
	pages, start := make([][]store.Change, len(r.ends)), 0
	for i, end := range r.ends {
		pages[i], start = r.changes[start:end:end], end
	}
	return pages, nil
}
