package rows

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

func TestAddAfreshAgreesWithAdd(t *testing.T) {
	rng, h, params := rand.New(rand.NewPCG(1, 2)), NewHasher(), new(scheme.Params)
	for range 500 {
		// Keys of few letters are often prefixes of each other, and long ones do not fit a lane.
		common, keys := bytes.Repeat([]byte{1}, 1+rng.IntN(220)), make([][]byte, rng.IntN(40))
		for i := range keys {
			keys[i] = slices.Clone(common)
			for range rng.IntN(12) {
				keys[i] = append(keys[i], byte(rng.IntN(2)))
			}
		}
		slices.SortFunc(keys, bytes.Compare)
		var e Entries
		for _, key := range slices.CompactFunc(keys, bytes.Equal) {
			e = e.AddChange(&Change{Record: page.Record{Key: key, ValueHash: [32]byte{31: byte(rng.Uint32())}}, Value: key[1:]})
		}
		other := slices.Clone(e)
		for rest := other; len(rest) > 0; rest = rest.Rest() {
			rest.Leaf()[0] = 1
		}
		h.Reset()
		h.Add(7, common[:1], []byte{2}, e)
		want := h.Digests(params, 3)[0]
		h.GiveLeaves()
		wantSum := h.Sums[0]
		wantRecords, wantBytes := e.Totals()

		h.Reset()
		records, sizeBytes := h.AddAfresh(7, common[:1], []byte{2}, other)
		if got := h.Digests(params, 3)[0]; got != want || records != wantRecords || sizeBytes != wantBytes {
			t.Fatalf("the keys %x have another digest or other totals", keys)
		}
		if other.TakeLeaves(h.Forest.Tree(0)); !bytes.Equal(other, e) || records > 0 && LeafSum(h.Forest.Tree(0)) != wantSum {
			t.Fatalf("the keys %x have other leaves", keys)
		}
	}
}
