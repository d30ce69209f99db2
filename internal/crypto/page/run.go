package page

import (
	"crypto/sha256"
	"encoding/binary"
)

// This file adds cells whose fences both follow from the keys beside them, which is nearly all
// the work of hashing a page from nothing.

// AddBetween is AddCell for the cell of key, given the key after it and the length of its lower
// fence, which is a prefix of key. It returns the length of its upper fence, a prefix of next.
func (f *Forest) AddBetween(loBytes int, key, next []byte, valueHash *[sha256.Size]byte) (hiBytes int) {
	const keyAt = 1 + sha256.Size + 2
	shared, length := Shared(key, next), cellFixedBytes+len(key)+1
	if shared == len(next) || length > maxMessageBytes {
		hi := Fence(key, next)
		f.AddCell(&Cell{Lo: key[:loBytes], Hi: hi, Record: Record{Key: key, ValueHash: *valueHash}})
		return len(hi)
	}
	i, in := f.newCell(), &f.messages.in[f.messages.n]
	in[0] = cellTag
	*(*[16]byte)(in[1:]), *(*[16]byte)(in[17:]) = [16]byte(valueHash[:]), [16]byte(valueHash[16:])
	binary.BigEndian.PutUint16(in[keyAt-2:], uint16(len(key)))
	fences := in[keyAt+copy(in[keyAt:], key):]
	binary.BigEndian.PutUint64(fences, uint64(loBytes)<<48|uint64(shared)<<16|1)
	fences[8] = next[shared]
	f.messages.add(f.nodes, i, length)
	return shared + 1
}
