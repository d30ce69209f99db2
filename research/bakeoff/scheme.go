package main

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Record is a key and its value. In a claim, a nil Value says the key is absent.
type Record struct{ Key, Value []byte }

// A Scheme commits to one shard's records, in memory. None keeps the values.
type Scheme interface {
	// Update puts a batch of records, and leaves the root and all proofs ready to ask for.
	Update(batch []Record) error
	Root() []byte
	// Prove returns the proof of a true claim.
	Prove(claim Record) ([]byte, error)
	// Check returns nil only if proof shows claim under root. It reads nothing of
	// the shard's state.
	Check(root []byte, claim Record, proof []byte) error
}

// A Combiner is a Scheme whose root is the sum of its shards' commitments.
type Combiner interface {
	// Combine adds up the commitments of separate shards. That must give Root.
	Combine() ([]byte, error)
}

// A Preset is a Scheme that needs a trusted setup.
type Preset interface {
	// SetupPoints counts the points of G1 that one shard needs, and all shards.
	SetupPoints() (shard, registry int)
}

// A Ranger is a Scheme that proves the first n records from a key on.
type Ranger interface {
	ProveRange(start []byte, n int, values map[string][]byte) ([]byte, error)
	CheckRange(root, start []byte, n int, proof []byte) ([]Record, error)
}

var errForged = errors.New("the proof does not show the claim")

// An entrant is a Scheme with how to measure it.
type entrant struct {
	name string
	// build takes records in ascending order.
	build func(records []Record) (Scheme, error)
	// proofs is how many records, and how many absences, to prove in a round.
	proofs int
	// sendsValue says that a proof holds the value, which its size must leave out.
	sendsValue bool
}

// entrants returns ours in each shape, and then the rivals. Those that use pages
// get as many slots as the first shape has, which must be a power of two.
func entrants(shapes []scheme.Shape) (all []entrant) {
	for _, shape := range shapes {
		build := func(records []Record) (Scheme, error) { return newOurs(shape, records) }
		all = append(all, entrant{fmt.Sprint("Ours ", shape.Top, shape.Lower), build, 64, true})
	}
	slots := shapes[0].Slots()
	return append(all,
		entrant{name: "PST proof tree", proofs: 32, build: func(r []Record) (Scheme, error) { return newPST(slots, r), nil }},
		entrant{name: "Flat KZG", proofs: 8, build: func(r []Record) (Scheme, error) { return newKZG(slots, r), nil }},
		entrant{name: "Verkle", proofs: 4, build: newVerkle},
		entrant{name: "Lattice hash", proofs: 1, build: newLattice},
		entrant{name: "Binary hash tree", proofs: 64, build: newHashTree},
		entrant{name: "IAVL, ICS-23", proofs: 64, build: newIAVL},
	)
}
