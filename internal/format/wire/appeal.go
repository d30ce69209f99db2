package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(175, &Appeal{}) }

// MaxAppealed is how many writes and parts a backup holds at most.
const MaxAppealed = 1024

// MaxAppealBytes bounds the sizes of one transaction's parts together. Each lists all the keys, so that is about 19 MiB.
const MaxAppealBytes = MaxTxnKeys*(writeOverheadBytes+MaxTxnKeys*(MaxKeyBytes+opOverheadBytes)) + MaxTxnBytes

// An Appeal is a signed write or part that its publisher has brought to a backup, which passes
// it to the primary once an epoch. The primary must order it, however busy it is (R21).
type Appeal struct {
	Part Txn // a write is as AsPart returns it
	// LastEpoch is the last that may take this copy, if it has to be offered (R22).
	LastEpoch uint64
}

// Walk implements codec.Walker.
func (m *Appeal) Walk(c *codec.C) {
	m.Part.Walk(c)
	c.Bool(&m.Part.IsWrite)
	new(ProofCodec).Walk(c, &m.Part.Proof)
	codec.Uint(c, &m.LastEpoch)
}

// A Miss is a backup's word that its primary had an appealed part in good time for Epoch, which did not take it.
// Only the leading sealer knows whether that was this shard's fault (R22).
type Miss struct {
	Shard             uint32
	Generation, Epoch uint64
	Part              Fingerprint
	// Behind, unless zero, is a part that the primary put first, and that writes one of its keys.
	Behind Fingerprint
}

// Walk implements codec.Walker.
func (m *Miss) Walk(c *codec.C) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Epoch)
	c.Fixed(m.Part[:])
	c.Fixed(m.Behind[:])
}
