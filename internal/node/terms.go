package node

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
)

// This file passes a primary's opening terms to the other members, so that a reader
// who turns to one of them is answered about as quickly.

// pointBytes is the size of a term in a message.
const pointBytes = 64

// An outgoingTerms gathers the terms for one peer until the end of the loop's pass.
type outgoingTerms struct {
	wire.Terms
	points int
}

// sendTerms follows the computing of a shard's batches.
func (n *Node) sendTerms(s *shard, seq uint64) {
	if !s.Leads() {
		return
	}
	c, prepared := s.Prover.Copy(seq)
	for _, id := range s.State().Members {
		if p := n.peers.Get(id); prepared && p != nil && !n.peers.Silent(p) {
			linkTo(p).terms.Shards = append(linkTo(p).terms.Shards, wire.ShardTerms{Shard: s.Shard(), Copy: wire.TermsCopy(c)})
			if linkTo(p).terms.points += len(c.Points); linkTo(p).terms.points*pointBytes >= peers.MaxMessageBytes {
				n.flushTerms(p)
			}
		}
	}
}

func (n *Node) flushTerms(p *peer) {
	if m := linkTo(p).terms.Terms; len(m.Shards) > 0 {
		linkTo(p).terms = outgoingTerms{}
		n.env.Send(p.ID, &m)
	}
}

// onTerms keeps what a shard's primary sends. Nothing is served from it until the
// read path has checked it (R15).
func (n *Node) onTerms(from wire.Peer, m *wire.Terms) {
	for i := range m.Shards {
		t := &m.Shards[i]
		if s := n.shards.Get(t.Shard); s != nil && s.Ready() && s.State().Primary == from {
			s.Prover.Receive((*commitment.Copy)(&t.Copy))
		}
	}
}

// readSteadily reports whether a backup serves so many of a shard's reads, as it does of a hot one or in another site than
// its primary, that terms of its own cost less. A backup without room for the shard's pages would lose its extracts.
func (n *Node) readSteadily(s *shard) bool {
	if s.Cold || s.Prover == nil || !s.Prover.WorthPreparing() {
		return false
	}
	// Under a flood, the work must stay with the readers, who can be held back. In a batch it would delay the seal.
	return len(n.heat.overrun) == 0 || !n.reads.Paced() && s.Prover.Ready(true)
}
