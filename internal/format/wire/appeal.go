package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(175, &Appeal{}) }

// An Appeal is a signed write that its publisher has brought to a backup, which passes
// it to the primary once an epoch. The primary must order it, however busy it is (R21).
type Appeal struct{ Write Write }

// Walk implements codec.Walker.
func (m *Appeal) Walk(c *codec.C) {
	m.Write.Walk(c)
	new(ProofCodec).Walk(c, &m.Write.Proof)
}
