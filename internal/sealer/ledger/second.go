package ledger

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is the ledger's part in transactions (T6 and T7).

// An Outcome is what a Cut comes to with some of its offers taken.
type Outcome struct {
	Taken wire.Bitmap
	Sums
	IDs wire.Hash // in place of the Cut's
}

// Walk implements codec.Walker.
func (o *Outcome) Walk(c *codec.C) {
	o.Taken.Walk(c)
	o.Sums.Walk(c)
	o.IDs.Walk(c)
}

func (e *Seal) walkOffers(c *codec.C) {
	for i := range e.Cuts {
		cut := &e.Cuts[i]
		codec.Optional(c, &cut.Second)
		cut.Favoured.Walk(c)
		cut.Doomed.Walk(c)
	}
}

func (s *State) walkOffers(c *codec.C) {
	for _, shard := range s.Shards {
		if shard != nil {
			c.Bytes(&shard.Commit)
			shard.Favoured.Walk(c)
			shard.Doomed.Walk(c)
		}
	}
}

// secondsFit reports whether every cut that has a second outcome will be sealed. The log does not
// say which transactions join which shards, so without one of them any other could show half of one.
func (l *Ledger) secondsFit(cuts []*Cut) bool {
	for i, cut := range cuts {
		if i > 0 && cut.Shard <= cuts[i-1].Shard {
			return false
		}
		if s := l.Shard(cut.Shard); cut.Second != nil &&
			(s == nil || !l.fits(s, cut) || cut.Split != nil || cut.Merges || len(cut.Second.Top) != len(s.Top)) {
			return false
		}
	}
	return true
}

// withSecond returns cut as it is with its second outcome, and the commit batch that it then ends in.
func (l *Ledger) withSecond(cut Cut) (_ *Cut, commit []byte) {
	commit, cut.Head = wire.CommitBatch(cut.Shard, cut.Generation, cut.Head, l.Epoch, cut.Second.Taken)
	cut.Sums, cut.IDs = cut.Second.Sums, cut.Second.IDs
	return &cut, commit
}
