package page

import (
	"crypto/sha256"
	"sync"
)

// Lanes is how many messages a LaneHasher takes at once.
const Lanes = lanes

// A LaneHasher computes the SHA-256 of several short messages of one length, side by
// side if the processor can. Messages stay in place, so a caller that hashes many
// similar ones writes only the bytes that differ.
type LaneHasher struct {
	group  laneGroup
	blocks [lanes]uint32
	length int
}

var laneHashers = sync.Pool{New: func() any { return new(LaneHasher) }}

// NewLaneHasher returns a hasher for messages of the given length, of at most 247
// bytes. Release it after use.
func NewLaneHasher(length int) *LaneHasher {
	h := laneHashers.Get().(*LaneHasher)
	if h.length != length {
		h.length = length
		for i := range lanes {
			h.blocks[i], h.group.length[i] = pad(&h.group.in[i], length), length
		}
	}
	return h
}

// Release lets the hasher's memory be used again.
func (h *LaneHasher) Release() { laneHashers.Put(h) }

// Message returns the place of message i.
func (h *LaneHasher) Message(i int) []byte { return h.group.in[i][:h.length] }

// Hash hashes the first n messages.
func (h *LaneHasher) Hash(n int) { h.group.sum(n, &h.blocks) }

// Sum returns what the last Hash made of message i.
func (h *LaneHasher) Sum(i int) *[sha256.Size]byte { return &h.group.sums[i] }
