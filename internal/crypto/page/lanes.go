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
	b.sum(t, n, &blocks)
}

// sum hashes the first n messages, which are padded.
func (b *laneGroup) sum(t Tree, n int, blocks *[lanes]uint32) {
	sumLanes(&b.sums, &b.in, blocks)
	for i, index := range b.index[:n] {
		t[index].set((*Hash)(b.sums[i][:]))
	}
}

// nodeLanes is a group of inner nodes. They are of one length, so their
// padding is written once.
type nodeLanes struct {
	laneGroup
	blocks [lanes]uint32
}

func (b *nodeLanes) pad() {
	for i := range lanes {
		b.blocks[i] = pad(&b.in[i], nodeBytes)
	}
}

// join makes t[index] the parent of t[left] and t[right], by the next flush.
func (b *nodeLanes) join(t Tree, index, left, right int) {
	putNode((*[nodeBytes]byte)(b.in[b.n][:]), &t[left], &t[right])
	b.index[b.n] = index
	if b.n++; b.n == lanes {
		b.flush(t)
	}
}

func (b *nodeLanes) flush(t Tree) {
	n := b.n
	if b.n = 0; haveLanes && n >= minLanes {
		b.sum(t, n, &b.blocks)
		return
	}
	for i := range n {
		t[b.index[i]] = hash(b.in[i][:nodeBytes])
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
