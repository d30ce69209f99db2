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
	// Stale says that a node has had no statement from a sealer since it started. Its disk may have gone back, so this gives no lease.
	Stale bool
}

// Walk implements codec.Walker.
func (m *Stated) Walk(c *codec.C) {
	c.Bytes(&m.Statement)
	c.Bytes(&m.Annex)
	codec.List(c, &m.Shards)
	c.Bool(&m.Stale)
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

// ArchivedFrom returns the oldest epoch that a watcher should still count on. Archives have let more expire than
// they have reported, and a watcher that went by their reports would for ever arrive just too late.
func (d *Archives) ArchivedFrom() uint64 {
	if d.Expired() == 0 {
		return 0
	}
	return min(d.Expired()+(&Settings{EpochInterval: d.EpochInterval}).EpochsFor(2*ReportEpochs), d.mayExpire())
}

// Annex returns what a statement's annex says of d.
func (d *Archives) Annex() *verify.Annex {
	a := &verify.Annex{EpochInterval: d.EpochInterval, Retention: d.Retention.For}
	for _, r := range d.Shorter {
		a.Shorter = append(a.Shorter, verify.PastRetention(r))
	}
	for _, leased := range d.Leased {
		a.Leased = append(a.Leased, verify.Run(leased))
	}
	if len(d.All) == 0 {
		return a
	}
	// A run that reaches either end of what counts is left open there, so it stays the same from epoch to epoch.
	counted := Epochs{First: d.ArchivedFrom(), End: d.WindowStart}
	for _, keys := range d.Pieces(KeyRange{}) {
		var kept []Epochs
		for i := range d.All {
			if d.All[i].Keys.Has(keys.Lo) {
				kept = append(kept, d.All[i].Complete()...)
			}
		}
		piece := verify.Piece{Lo: keys.Lo}
		for _, run := range SetOf(kept...).Within(counted) {
			if run.First == counted.First {
				run.First = 0
			}
			if run.End == counted.End {
				run.End = 0
			}
			piece.Runs = append(piece.Runs, verify.Run(run))
		}
		a.Archived = append(a.Archived, piece)
	}
	return a
}
