package wire

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// A path that repeats the one before takes a few bytes, however long it is once decoded.
func TestNoPathIsLongerThanTheDeepestGroups(t *testing.T) {
	const longest = MaxGroupDepth * GroupHashBytes
	for pathBytes, want := range map[int]error{longest: nil, longest + 1: codec.ErrMalformed, 30_000: codec.ErrMalformed} {
		group, path, proofs := &Group{Signer: new(Signer), Depth: MaxGroupDepth}, make([]byte, pathBytes), make([]WriteProof, 1000)
		for i := range proofs {
			proofs[i] = WriteProof{Group: group, Path: path}
		}
		data := Append(nil, &Replicate{Batches: []ProvenBatch{{Proofs: proofs}}})
		if _, err := Decode(data); !errors.Is(err, want) {
			t.Errorf("a message of %d bytes with %d of paths: got %v, want %v", len(data), len(proofs)*pathBytes, err, want)
		}
	}
}
