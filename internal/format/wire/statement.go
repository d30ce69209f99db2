package wire

import (
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// This file carries the statement that the sealers sign with each root (S1).

func init() { register(157, &StatementRequest{}, &Stated{}) }

// MaxStatedKeys bounds StatementRequest.Keys.
const MaxStatedKeys = 4096

// A StatementRequest asks a sealer or a node for the newest statement that it has with its annex.
type StatementRequest struct {
	// Annex is the hash of the one that the sender has, which is then not sent again.
	Annex Hash
	// Keys asks a sealer for the shards that have these keys.
	Keys [][]byte
}

// Walk implements codec.Walker.
func (m *StatementRequest) Walk(c *codec.C) {
	m.Annex.Walk(c)
	if codec.Each(c, &m.Keys, (*codec.C).Bytes); len(m.Keys) > MaxStatedKeys {
		c.Fail("too many keys")
	}
}

// Stated answers a StatementRequest.
type Stated struct {
	Statement []byte // a verify.SignedStatement
	Annex     []byte
	Shards    []StatedShard // by ascending number
}

// Walk implements codec.Walker.
func (m *Stated) Walk(c *codec.C) {
	c.Bytes(&m.Statement)
	c.Bytes(&m.Annex)
	codec.List(c, &m.Shards)
}

// A StatedShard is what verify.Statement.CheckShard takes.
type StatedShard struct {
	verify.ShardLeaf
	Path []tlog.Hash
}

// Walk implements codec.Walker.
func (s *StatedShard) Walk(c *codec.C) {
	s.ShardLeaf.Walk(c)
	codec.Hashes(c, &s.Path)
}

// Leaf returns what a statement says of s, which is not absorbed.
func (s *ShardState) Leaf() verify.ShardLeaf {
	return verify.ShardLeaf{Shard: verify.Shard{Number: s.Shard, Lo: s.Lo, Hi: s.Hi}, IDs: s.IDs, CutEpoch: s.CutEpoch}
}

// BeatOf returns the beat of an epoch up to n's. That is exact as far back as Interims reaches, and too low before.
func (n *Notice) BeatOf(epoch uint64) uint64 { return n.Interims.BeatOf(epoch, n.Epoch, n.Beat) }

// BeatOf returns the beat of an epoch from that of a later one, which is the last that the list covers.
func (list Interims) BeatOf(epoch, later, itsBeat uint64) uint64 {
	epoch = min(epoch, later)
	return itsBeat - min(itsBeat, later-epoch-uint64(len(list.From(epoch+1))))
}

// ShardPaths has a notice's statement, and the paths of its shards. It does not change, and is safe for
// concurrent use. It computes nothing until it is asked for a path.
type ShardPaths struct {
	Epoch     uint64
	Statement []byte // a verify.SignedStatement
	graft     func() (map[uint32]verify.ShardLeaf, *shardtree.Tree)
}

// ShardPaths returns those of n.
func (n *Notice) ShardPaths() *ShardPaths {
	signed, shards, branches := n.Statement, n.Shards, n.Branches
	return &ShardPaths{Epoch: n.Epoch, Statement: signed, graft: sync.OnceValues(func() (map[uint32]verify.ShardLeaf, *shardtree.Tree) {
		s, err := verify.ParseStatement(signed)
		if err != nil {
			return nil, nil
		}
		leaves, byNumber := make([]verify.ShardLeaf, 0, len(shards)), make(map[uint32]verify.ShardLeaf, len(shards))
		for i := range shards {
			if leaf := shards[i].Leaf(); !shards[i].Absorbed() {
				leaves, byNumber[leaf.Number] = append(leaves, leaf), leaf
			}
		}
		tree, err := shardtree.Graft(&s.Statement, leaves, branches)
		if err != nil {
			return nil, nil
		}
		return byNumber, tree
	})}
}

// Of returns one of the notice's shards that own keys. It has none if the notice does not fit its own statement.
func (p *ShardPaths) Of(number uint32) (_ StatedShard, ok bool) {
	leaves, tree := p.graft()
	leaf, ok := leaves[number]
	if !ok {
		return StatedShard{}, false
	}
	return StatedShard{leaf, tree.Path(number)}, true
}
