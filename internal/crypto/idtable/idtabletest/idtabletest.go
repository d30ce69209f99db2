// Package idtabletest makes proofs of outcomes for shards that exist only in a test.
package idtabletest

import (
	"math"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/verify"
)

// A Shard is a range of keys, and what it has decided. The zero value has every key, and no cut.
// A copy with another range is one half of a split.
type Shard struct {
	Lo, Hi []byte
	End    idtable.Link
	Cuts   []*idtable.Cut // oldest first
}

// Seal adds a cut with the given entries, in any order, and with some parts taken.
func (s *Shard) Seal(epoch uint64, entries []idtable.Entry, taken ...idtable.Fingerprint) {
	cut := &idtable.Cut{Before: s.End, Epoch: epoch, Attested: idtable.NewTable(idtable.Sorted(entries)), Taken: idtable.Taken(taken)}
	s.End = s.End.Next(epoch, idtable.CutHash(cut.Attested.Hash(), cut.Taken.Hash()))
	s.Cuts = append(s.Cuts[:len(s.Cuts):len(s.Cuts)], cut)
}

// Prove returns the proof of a search that has had all the cuts that it needs, or all that s has.
func (s *Shard) Prove(absenceBytes int, questions ...idtable.Question) []byte {
	search := idtable.NewSearch(s.End, append([]idtable.Question(nil), questions...), absenceBytes)
	for i := len(s.Cuts) - 1; i >= 0; i-- {
		if _, needed := search.Next(); needed {
			search.Add(s.Cuts[i])
		}
	}
	return search.Proof()
}

// Prove puts the shards, which are in key order, into a statement that is yet to be signed.
// It returns what an honest node would prove of the requests under that.
func Prove(statement *verify.Statement, shards []Shard, requests ...verify.Request) (proof verify.OutcomeProof) {
	leaves := make([]verify.ShardLeaf, len(shards))
	for i, s := range shards {
		leaves[i] = verify.ShardLeaf{Shard: verify.Shard{Number: uint32(i), Lo: s.Lo, Hi: s.Hi}, IDs: s.End.Hash, CutEpoch: s.End.Epoch}
	}
	tree := shardtree.New(leaves)
	statement.ShardSlots, statement.Shards = tree.Root()
	for i, s := range shards {
		var questions []idtable.Question
		for _, r := range requests {
			if page.Within(r.Key, s.Lo, s.Hi) {
				questions = append(questions, idtable.Question{ID: r.Fingerprint, IDEpoch: r.IDEpoch})
			}
		}
		if len(questions) > 0 {
			proof = append(proof, verify.ShardChain{Leaf: leaves[i], Path: tree.Path(uint32(i)), Cuts: s.Prove(math.MaxInt, questions...)})
		}
	}
	return proof
}
