package httpwire

import (
	"hash/crc32"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// The versions of Writes.
const unsignedWrites, signedWrites, signedParts = 1, 2, 3

// Writes is a batch of at most MaxBatchWrites writes, for shards that the
// receiving node leads. The others are refused with wire.NotPrimary. Either all
// have a Proof, or none has.
type Writes struct {
	Writes []wire.Write
	// Parts are those of transactions, each with a Proof. A batch with any has no Writes.
	Parts []wire.Txn
}

// Len returns how many results the batch gets.
func (m *Writes) Len() int { return len(m.Writes) + len(m.Parts) }

// Size returns the credit that one write or part takes.
func (m *Writes) Size(i int) int {
	if len(m.Parts) > 0 {
		return m.Parts[i].Size()
	}
	return m.Writes[i].Size()
}

// Walk implements codec.Walker. An unsigned write carries a checksum in place of
// a proof. If that is wrong the write is decoded without its key, so that it is
// refused and the others are not.
func (m *Writes) Walk(c *codec.C) {
	version := uint8(unsignedWrites)
	if len(m.Parts) > 0 {
		version = signedParts
	} else if len(m.Writes) > 0 && m.Writes[0].Proof.Group != nil {
		version = signedWrites
	}
	c.Versions(&version, signedParts)
	var proofs wire.ProofCodec
	if version == signedParts {
		walkAtMost(c, &m.Parts, MaxBatchWrites, func(t *wire.Txn, c *codec.C) {
			t.Walk(c)
			proofs.Walk(c, &t.Proof)
		})
		if len(m.Parts) == 0 {
			c.Fail("the batch is empty")
		}
		return
	}
	walkAtMost(c, &m.Writes, MaxBatchWrites, func(w *wire.Write, c *codec.C) {
		if w.Walk(c); version == signedWrites {
			proofs.Walk(c, &w.Proof)
			return
		}
		want := checksum(w)
		got := want
		if codec.Uint(c, &got); got != want {
			w.Key = nil
		}
	})
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(w *wire.Write) uint32 {
	seed := uint32(len(w.Key))<<8 | uint32(w.Condition)<<1
	if w.Delete {
		seed |= 1
	}
	sum := crc32.Update(seed, castagnoli, w.ID.Nonce[:])
	if w.Condition == wire.IfValueHash {
		sum = crc32.Update(sum, castagnoli, w.ValueHash[:])
	}
	sum = crc32.Update(sum, castagnoli, w.Key)
	return crc32.Update(sum, castagnoli, w.Value) ^ uint32(w.ID.Epoch)
}
