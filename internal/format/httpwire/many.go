package httpwire

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// This file holds the bodies of a read of many keys at one epoch.

// Keys asks for at most MaxBatchKeys keys, with Query.Shared.
type Keys struct{ Keys [][]byte }

// Walk implements codec.Walker.
func (k *Keys) Walk(c *codec.C) {
	c.Version(Version)
	walkAtMost(c, &k.Keys, MaxBatchKeys, func(key *[]byte, c *codec.C) { c.Bytes(key) })
}

// Parts answers Keys, for at least one of them. Ask again for those that no part
// is about, at Head.Epoch.
type Parts struct {
	Head
	Parts []verify.Part
}

// Walk implements codec.Walker.
func (p *Parts) Walk(c *codec.C) {
	p.Head.Walk(c)
	walkAtMost(c, &p.Parts, MaxBatchKeys, func(part *verify.Part, c *codec.C) {
		walkAtMost(c, &part.Indexes, MaxBatchKeys, func(i *int, c *codec.C) { codec.Int(c, i) })
		c.Bytes(&part.Proof)
	})
}

// Fits reports whether p is about some of n keys, and about none of them twice.
func (p *Parts) Fits(n int) bool {
	shown := make([]bool, n)
	for _, part := range p.Parts {
		for _, i := range part.Indexes {
			if i < 0 || i >= n || shown[i] {
				return false
			}
			shown[i] = true
		}
		if len(part.Indexes) == 0 {
			return false
		}
	}
	return len(p.Parts) > 0
}

// ItemJSON is what a node claims of one key of many, or else why it cannot.
type ItemJSON struct {
	RecordJSON
	Present *bool `json:"present,omitempty"`
	Code    Code  `json:"error,omitempty"`
}

// PartJSON is a verify.Part.
type PartJSON struct {
	Indexes []int  `json:"indexes"`
	Proof   []byte `json:"proof"`
}

// PartsJSON is Parts, with an item for each key in order.
type PartsJSON struct {
	Items    []ItemJSON `json:"items"`
	Complete bool       `json:"complete"` // no item has a Code
	RootJSON
	Parts []PartJSON `json:"parts"`
}
