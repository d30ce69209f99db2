// Package frame wraps the records of a node's log and of a sealer's files in
// checksums.
//
// A frame is its payload's length, the CRC-32C of that length, the CRC-32C of
// the payload, each as four little-endian bytes, and then the payload.
package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// Overhead is how many bytes a frame adds to its payload.
const Overhead = 12

// ErrBroken means that the bytes are not a whole frame as it was written.
var ErrBroken = errors.New("checksum mismatch")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends a frame that holds the encoding of w.
func Append(dst []byte, w codec.Walker) []byte {
	start := len(dst)
	dst = codec.Append(append(dst, make([]byte, Overhead)...), w)
	head, payload := dst[start:], dst[start+Overhead:]
	binary.LittleEndian.PutUint32(head, uint32(len(payload)))
	binary.LittleEndian.PutUint32(head[4:], crc32.Checksum(head[:4], castagnoli))
	binary.LittleEndian.PutUint32(head[8:], crc32.Checksum(payload, castagnoli))
	return dst
}

// Size returns how many bytes the frame that starts data takes, if its length can be trusted.
// It looks at the first Overhead of them.
func Size(data []byte) (sizeBytes int64, ok bool) {
	if len(data) < Overhead || crc32.Checksum(data[:4], castagnoli) != binary.LittleEndian.Uint32(data[4:]) {
		return 0, false
	}
	return Overhead + int64(binary.LittleEndian.Uint32(data)), true
}

// Cut returns the payload of the first frame of data, and what follows it. With
// ErrBroken, rest is set only if the frame's length could be trusted.
func Cut(data []byte) (payload, rest []byte, err error) {
	end, ok := Size(data)
	if !ok || end > int64(len(data)) {
		return nil, nil, ErrBroken
	}
	payload = data[Overhead:end:end]
	if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(data[8:]) {
		return nil, data[end:], ErrBroken
	}
	return payload, data[end:], nil
}

// LabelPrefix starts the payload of a frame that names its file's format in words, and of no record.
const LabelPrefix = "shardroot "

// Next is Cut that decodes the payload into w. Its error is codec.ErrVersion for an intact record of
// another format version, and otherwise ErrBroken. A block that the disk has misplaced may start with an
// intact frame, so one that is no record of this kind is broken too.
func Next(data []byte, w codec.Walker) (rest []byte, err error) {
	payload, rest, err := Cut(data)
	if err != nil {
		return rest, err
	}
	if bytes.HasPrefix(payload, []byte(LabelPrefix)) {
		return rest, fmt.Errorf("%w: a label lies in the place of a record", ErrBroken)
	}
	if err = codec.Decode(payload, w); err != nil && !errors.Is(err, codec.ErrVersion) {
		err = fmt.Errorf("%w: %w", ErrBroken, err)
	}
	return rest, err
}
