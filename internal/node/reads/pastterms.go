package reads

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps some opening terms of large shards in each epoch's file. After a restart, each
// read of the window would otherwise derive its own (journal/restart-cost.md).

// savedTerms are the second frame of an epoch's file, if it has one.
type savedTerms []shardTerms

// shardTerms stay encoded, since a reader wants those of one shard.
type shardTerms struct {
	shard uint32
	data  []byte
}

// Walk implements codec.Walker.
func (t *savedTerms) Walk(c *codec.C) {
	codec.Each(c, (*[]shardTerms)(t), func(c *codec.C, s *shardTerms) {
		codec.Uint(c, &s.shard)
		c.Bytes(&s.data)
	})
}

func walkSaved(saved *commitment.Saved) codec.Walker {
	return codec.Func(func(c *codec.C) {
		codec.Uint(c, &saved.Span)
		codec.Each(c, &saved.Points, (*codec.C).Point)
	})
}

func (s *Service) termsOf(shard uint32) *commitment.Prover {
	if s.cfg.Terms == nil {
		return s.cfg.Replica(shard)
	}
	return s.cfg.Terms(shard)
}

func (s *Service) saveTerms(shards []wire.SealedShard) (terms savedTerms) {
	for i := range shards {
		sealed := &shards[i]
		if prover := s.termsOf(sealed.Shard); prover != nil {
			if saved, ok := prover.Save(sealed.Cut.Seq, sealed.Data); ok {
				terms = append(terms, shardTerms{sealed.Shard, codec.Append(nil, walkSaved(&saved))})
			}
		}
	}
	sizeBytes := 0
	for i := range terms {
		sizeBytes += len(terms[i].data)
	}
	// A start must derive the terms of each epoch that was not written, which costs far more than a file.
	s.past.termsBytes.Store(uint64(sizeBytes))
	return terms
}

// restoreTerms gives the shards' provers those that they lack, and returns the states whose terms are then due a check.
func (s *Service) restoreTerms(terms savedTerms, shards []wire.SealedShard) (states []commitment.State) {
	for i := range shards {
		var saved commitment.Saved
		sealed := &shards[i]
		prover, k := s.cfg.Replica(sealed.Shard), slices.IndexFunc(terms, func(t shardTerms) bool { return t.shard == sealed.Shard })
		if prover != nil && k >= 0 && !prover.Holds(sealed.Cut.Seq) && codec.Decode(terms[k].data, walkSaved(&saved)) == nil {
			prover.Restore(sealed.Cut.Seq, saved)
			states = append(states, commitment.State{Prover: prover, Seq: sealed.Cut.Seq, Data: sealed.Data})
		}
	}
	return states
}
