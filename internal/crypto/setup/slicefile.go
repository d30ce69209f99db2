package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A slice's file is a header and then its sections, two for each chunk of slots:
//
//	version (1 byte), SHA-256 of section 0, SHA-256 of section 1, ...
//	section 0: h of slots 0 to 63
//	section 1: tag, W_1, ..., W_k of slot 0, the same of slot 1, ... of slot 63
//	section 2: h of slots 64 to 127
//
// A point is x then y, each 32 bytes and big-endian. The manifest has the hash
// of the header, so that any one section can be read and checked alone.
const (
	sliceVersion = 1
	pointBytes   = 2 * fp.Bytes
)

var errDamaged = errors.New("the slice does not match the key's manifest")

// ShardKeys are all of one shard number's part of an opening key.
type ShardKeys struct {
	Deed  []Point // g_s, then W for each top level
	Bases []Point // h for each slot
	Keys  []Point // for each slot its tag, then W for each level
}

// A layout says where things are in the slices of one shape.
type layout struct{ slots, keysPerSlot int }

func layoutOf(shape scheme.Shape) layout { return layout{shape.Slots(), 1 + shape.Levels()} }

func (l layout) sections() int {
	return (l.slots + commitment.ChunkSlots - 1) / commitment.ChunkSlots * commitment.Parts
}

func (l layout) headerBytes() int { return 1 + l.sections()*sha256.Size }

func (l layout) fileBytes() int { return l.headerBytes() + l.slots*(1+l.keysPerSlot)*pointBytes }

// chunkOf returns the slots that a section covers.
func (l layout) chunkOf(section int) (first, slots int) {
	first = section / commitment.Parts * commitment.ChunkSlots
	return first, min(commitment.ChunkSlots, l.slots-first)
}

// extent returns where a section lies in the file.
func (l layout) extent(section int) (offset, size int) {
	first, slots := l.chunkOf(section)
	offset = l.headerBytes() + first*(1+l.keysPerSlot)*pointBytes
	if commitment.Part(section%commitment.Parts) == commitment.Bases {
		return offset, slots * pointBytes
	}
	return offset + slots*pointBytes, slots * l.keysPerSlot * pointBytes
}

// points returns the points of k that a section holds.
func (l layout) points(k *ShardKeys, section int) []Point {
	first, slots := l.chunkOf(section)
	if commitment.Part(section%commitment.Parts) == commitment.Bases {
		return k.Bases[first:][:slots]
	}
	return k.Keys[first*l.keysPerSlot:][:slots*l.keysPerSlot]
}

// encode returns a slice's file, and its hash for the manifest.
func (l layout) encode(k *ShardKeys) ([]byte, [sha256.Size]byte) {
	file := make([]byte, l.fileBytes())
	file[0] = sliceVersion
	for section := range l.sections() {
		offset, size := l.extent(section)
		for i, p := range l.points(k, section) {
			at := file[offset+i*pointBytes:]
			fp.BigEndian.PutElement((*[fp.Bytes]byte)(at), p.X)
			fp.BigEndian.PutElement((*[fp.Bytes]byte)(at[fp.Bytes:]), p.Y)
		}
		sum := sha256.Sum256(file[offset:][:size])
		copy(file[1+section*sha256.Size:], sum[:])
	}
	return file, sha256.Sum256(file[:l.headerBytes()])
}

func checkHeader(header []byte, hash [sha256.Size]byte) error {
	if sha256.Sum256(header) != hash {
		return errDamaged
	}
	if header[0] != sliceVersion {
		return fmt.Errorf("the slice has format version %d, want %d", header[0], sliceVersion)
	}
	return nil
}

// checkSection checks a section's bytes against a header that was checked.
func checkSection(header []byte, section int, data []byte) error {
	if sha256.Sum256(data) != [sha256.Size]byte(header[1+section*sha256.Size:]) {
		return errDamaged
	}
	return nil
}

// check returns nil only if file is the whole slice that has the given hash.
func (l layout) check(file []byte, hash [sha256.Size]byte) error {
	if len(file) != l.fileBytes() {
		return errDamaged
	}
	err := checkHeader(file[:l.headerBytes()], hash)
	for section := 0; err == nil && section < l.sections(); section++ {
		offset, size := l.extent(section)
		err = checkSection(file, section, file[offset:][:size])
	}
	return err
}

// decodePoints fills points from a section.
func decodePoints(points []Point, data []byte) error {
	for i := range points {
		at := data[i*pointBytes:]
		x, errX := fp.BigEndian.Element((*[fp.Bytes]byte)(at))
		y, errY := fp.BigEndian.Element((*[fp.Bytes]byte)(at[fp.Bytes:]))
		points[i] = Point{X: x, Y: y}
		if errX != nil || errY != nil || !points[i].IsOnCurve() {
			return errors.New("the slice holds a point that is not on the curve")
		}
	}
	return nil
}
