package disk

import (
	"hash/crc32"
	"math/bits"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum returns the CRC-32C of data.
func Sum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// SumOn returns the Sum of some bytes, whose Sum is given, and of the data after them.
func SumOn(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// Mend reports whether data has the checksum want, after undoing one flipped bit in
// either if that is all that is wrong.
// Worse damage passes for one bit with a chance of 8*len(data) in 2^32, so what
// the bytes say must still be checked against a digest.
func Mend(data []byte, want uint32) bool {
	difference := Sum(data) ^ want
	if bits.OnesCount32(difference) <= 1 {
		return true
	}
	// A CRC is linear, so a flipped bit changes it by what depends only on the
	// number of bits that follow.
	effect := uint32(1)
	for bit := 8*len(data) - 1; bit >= 0; bit-- {
		if effect = effect>>1 ^ crc32.Castagnoli&-(effect&1); effect == difference {
			data[bit/8] ^= 1 << (bit % 8)
			return true
		}
	}
	return false
}
