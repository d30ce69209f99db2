package volume

import (
	"encoding/binary"
	"math/bits"

	storedisk "github.com/shardroot/shardroot/internal/node/store/disk"
)

// This file undoes flipped bits in a damaged volume's manifest, which names its tables. Pebble stops at the first
// bad chunk, and so forgets every later table. The chunks are like those of a log, with a shorter header:
//
//	checksum (4) | length of the payload (2) | kind (1) | payload

const (
	manifestPrefix      = "MANIFEST"
	manifestHeaderBytes = 7
	logBlockBytes       = 32 << 10
)

// mendManifest undoes one flipped bit in each chunk, up to the first that is worse. It reports whether it found any.
func mendManifest(data []byte) (mended bool) {
	for ; len(data) > 0; data = data[min(len(data), logBlockBytes):] {
		for block := data[:min(len(data), logBlockBytes)]; len(block) >= manifestHeaderBytes; {
			end, flipped := mendChunk(block)
			if end == 0 {
				return mended
			}
			block, mended = block[end:], mended || flipped
		}
	}
	return mended
}

// mendChunk returns where the chunk that block starts with ends, or zero.
func mendChunk(block []byte) (end int, flipped bool) {
	sum, length := binary.LittleEndian.Uint32(block), binary.LittleEndian.Uint16(block[4:])
	// The checksum does not cover the length. The first try leaves that as it is.
	for bit := 16; bit >= 0; bit-- {
		tried := length ^ 1<<bit
		if end = manifestHeaderBytes + int(tried); end <= len(block) && checksum(block[6:end]) == sum {
			binary.LittleEndian.PutUint16(block[4:], tried)
			return end, tried != length
		}
	}
	if end = manifestHeaderBytes + int(length); end > len(block) {
		return 0, false
	}
	if bits.OnesCount32(checksum(block[6:end])^sum) != 1 && !storedisk.Mend(block[6:end], bits.RotateLeft32(sum-checksumOffset, 15)) {
		return 0, false
	}
	binary.LittleEndian.PutUint32(block, checksum(block[6:end]))
	return end, true
}
