package page

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// lanes is how many messages the vector kernel hashes side by side.
	lanes = 16
	// minLanes is the fewest for which it beats hashing them one by one, and minPairedLanes two by two.
	minLanes, minPairedLanes = 3, 10

	laneBytes = 4 * sha256.BlockSize
	// maxMessageBytes leaves a lane room for SHA-256's padding.
	maxMessageBytes = laneBytes - 1 - 8
)

// A laneGroup gathers short messages, and puts their hashes in a Tree.
type laneGroup struct {
	in     [lanes][laneBytes]byte
	sums   [lanes][sha256.Size]byte
	length [lanes]int
	index  [lanes]int // in the tree
	n      int
	pair   pair
}

// next returns the empty buffer for the next message.
func (b *laneGroup) next() []byte { return b.in[b.n][:0] }

// add takes the message of the given length that was appended to next. Its hash
// is in t[index] after the next flush.
func (b *laneGroup) add(t Tree, index, length int) {
	b.length[b.n], b.index[b.n] = length, index
	if b.n++; b.n == lanes {
		b.flush(t)
	}
}

// addCell is add for a cell's input, which may be too long for a lane.
func (b *laneGroup) addCell(t Tree, index int, c *Cell) {
	if cellFixedBytes+len(c.Key)+len(c.Lo)+len(c.Hi) > maxMessageBytes {
		t[index] = c.Hash()
	} else {
		b.add(t, index, len(c.appendInput(b.next())))
	}
}

func (b *laneGroup) flush(t Tree) {
	n := b.n
	b.n = 0
	var blocks [lanes]uint32
	for i, length := range b.length[:n] {
		blocks[i] = pad(&b.in[i], length)
	}
	b.sum(n, &blocks)
	for i, index := range b.index[:n] {
		t[index].set((*Hash)(b.sums[i][:]))
	}
}

// sum sets the sums of the first n messages, which are padded to so many blocks.
func (b *laneGroup) sum(n int, blocks *[lanes]uint32) {
	switch {
	case worthLanes(n):
		sumLanes(&b.sums, &b.in, blocks)
	case haveSHA:
		for i := range n {
			b.pair.add(nil, b.in[i][:blocks[i]*sha256.BlockSize], &b.sums[i])
		}
		b.pair.finish()
	default:
		for i := range n {
			b.sums[i] = sha256.Sum256(b.in[i][:b.length[i]])
		}
	}
}

// worthLanes reports whether the vector kernel is the quickest for n messages of about one length.
func worthLanes(n int) bool { return haveLanes && (n >= minPairedLanes || n >= minLanes && !haveSHA) }

// pad adds SHA-256's padding to a message, and returns how many blocks that makes.
func pad(in *[laneBytes]byte, length int) uint32 {
	count := (length+8)/sha256.BlockSize + 1
	padding := in[length : count*sha256.BlockSize]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(8*length))
	return uint32(count)
}
