package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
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
		list := codec.Func(func(c *codec.C) { codec.Each(c, &proofs, new(ProofCodec).Walk) })
		data := codec.Append(nil, list)
		proofs = nil
		if err := codec.Decode(data, list); !errors.Is(err, want) {
			t.Errorf("a message of %d bytes with paths of %d: got %v, want %v", len(data), pathBytes, err, want)
		}
	}
}

func unpack(p PackedProofs, count int) ([]WriteProof, bool) {
	proofs := make([]WriteProof, count)
	return proofs, p.Unpack(new([]byte), count, func(i int) *WriteProof { return &proofs[i] })
}

func sameProof(a, b WriteProof) bool {
	return a.Group == b.Group && a.Index == b.Index && bytes.Equal(a.Path, b.Path)
}

func TestPackedProofsComeBackWholeOrNotAtAll(t *testing.T) {
	random, groups := rand.New(rand.NewPCG(1, 2)), []*Group{{Depth: 0}, {Depth: 3}, {Depth: MaxGroupDepth}}
	for count := 1; count < 200; count++ {
		want := make([]WriteProof, count)
		for i := range want {
			g := groups[random.IntN(len(groups))]
			if want[i] = (WriteProof{g, uint16(random.Uint32()), make([]byte, int(g.Depth)*GroupHashBytes)}); g.Depth > 0 {
				want[i].Path[random.IntN(len(want[i].Path))] = byte(random.IntN(2))
			}
		}
		packed := Pack(want)
		if got, ok := unpack(packed, count); !ok || !slices.EqualFunc(got, want, sameProof) {
			t.Fatalf("got %v (%v), want %v", got, ok, want)
		}
		_, fewer := unpack(packed, count-1)
		_, more := unpack(packed, count+1)
		_, cut := unpack(PackedProofs{packed.Runs, packed.Steps[:len(packed.Steps)-1]}, count)
		if fewer || more || cut {
			t.Fatalf("%d proofs passed for fewer: %v, for more: %v, when cut short: %v", count, fewer, more, cut)
		}
	}
}

func FuzzNoPathIsUnpackedTooLong(f *testing.F) {
	f.Add(slices.Concat([]byte{0, 0, 0, maxPathBytes}, make([]byte, maxPathBytes), []byte{0, 1, maxPathBytes, 1, 7}), uint32(2))
	f.Add([]byte{0, 0, 16, 0}, uint32(1<<32-1))
	f.Fuzz(func(t *testing.T, steps []byte, count uint32) {
		proofs, _ := unpack(PackedProofs{[]ProofRun{{new(Group), count}}, steps}, int(count%16))
		if slices.ContainsFunc(proofs, func(p WriteProof) bool { return len(p.Path) > maxPathBytes }) {
			t.Error("a path is longer than any group is deep")
		}
	})
}
