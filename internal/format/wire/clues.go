package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// This file holds what replicas tell each other of a page that none of them has whole.

// A ClueKind is what a Clue says of its Key.
type ClueKind uint8

// The kinds of clue.
const (
	CluePut    ClueKind = iota // it has a value with the hash ValueHash
	ClueDelete                 // it has no record
	ClueEmpty                  // no key from it up to End has a record, but for the clues that follow
)

// A Clue is a trace of some keys' state after the batch Seq. Nothing vouches for it but the digest of the page that it helps to make.
type Clue struct {
	Kind      ClueKind
	Key, End  []byte
	ValueHash Hash
	Seq       uint64
	// Written is the batch that wrote a stored row, which the store takes to hold until Seq.
	Written uint64
	// Former says that Seq counts the batches of another shard than the one that was asked about.
	Former bool

	// Logged says that the clue is a write of a batch that may never have been sealed. That
	// is made only if the key meets Condition, and with IfChanged only if the write before it changed a record.
	Logged, IfChanged bool
	Condition         Condition
	ConditionHash     Hash
}

// Walk implements codec.Walker.
func (k *Clue) Walk(c *codec.C) {
	codec.Uint(c, &k.Kind)
	c.Bytes(&k.Key)
	c.Bytes(&k.End)
	c.Fixed(k.ValueHash[:])
	codec.Uint(c, &k.Seq)
	codec.Uint(c, &k.Written)
	c.Bool(&k.Former)
	c.Bool(&k.Logged)
	c.Bool(&k.IfChanged)
	if codec.Uint(c, &k.Condition); k.Condition == IfValueHash {
		c.Fixed(k.ConditionHash[:])
	}
}

// RepairClues is a piece of the list that answers a request for CluesPart.
type RepairClues struct {
	Clues []Clue
	More  bool
}

// Walk implements codec.Walker.
func (r *RepairClues) Walk(c *codec.C) {
	codec.List(c, &r.Clues)
	c.Bool(&r.More)
}
