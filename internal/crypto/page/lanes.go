package page

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// lanes is how many messages the vector kernel hashes side by side.
	lanes = 16
	// minLanes is the fewest for which it beats hashing them one by one.
	minLanes = 3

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
	if !haveLanes || n < minLanes {
		for i := range n {
			t[b.index[i]] = hash(b.in[i][:b.length[i]])
		}
		return
	}
	var blocks [lanes]uint32
	for i, length := range b.length[:n] {
		blocks[i] = pad(&b.in[i], length)
	}
	sumLanes(&b.sums, &b.in, &blocks)
	for i, index := range b.index[:n] {
		t[index].set((*Hash)(b.sums[i][:]))
	}
}

// pad adds SHA-256's padding to a message, and returns how many blocks that makes.
func pad(in *[laneBytes]byte, length int) uint32 {
	count := (length+8)/sha256.BlockSize + 1
	padding := in[length : count*sha256.BlockSize]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(8*length))
	return uint32(count)
}
