package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// EvenBounds divides the key space evenly. Shard s has the keys from bound s up
// to bound s+1, and the first and last bounds are empty.
func EvenBounds(shards int) [][]byte {
	bounds := make([][]byte, shards+1)
	for s := 1; s < shards; s++ {
		bound := binary.BigEndian.AppendUint32(nil, uint32(uint64(s)<<32/uint64(shards)))
		bounds[s] = bytes.TrimRight(bound, "\x00")
	}
	return bounds
}

// SampleBounds is like EvenBounds, but gives each shard an equal part of a
// sample of keys, which it reorders.
func SampleBounds(shards int, sample [][]byte) ([][]byte, error) {
	// A version counts as its key, so that no shard starts between the two (H3).
	for i := range sample {
		if key, _, isVersion := kept.Parse(sample[i]); isVersion && len(key) > 0 {
			sample[i] = key
		}
	}
	slices.SortFunc(sample, bytes.Compare)
	sample = slices.CompactFunc(sample, bytes.Equal)
	if len(sample) < shards {
		return nil, fmt.Errorf("the sample has %d different keys, too few for %d shards", len(sample), shards)
	}
	bounds := make([][]byte, shards+1)
	for s := 1; s < shards; s++ {
		first := s * len(sample) / shards
		bounds[s] = page.Fence(sample[first-1], sample[first])
	}
	return bounds, nil
}
