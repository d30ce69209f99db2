package terms

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file passes a primary's opening terms to the other members, so that a reader
// who turns to one of them is answered about as quickly.

// pointBytes is the size of a term in a message.
const pointBytes = 64

// An outgoing gathers the terms for one peer until the end of the loop's pass.
type outgoing struct {
	wire.Terms
	points int
}

var outgoingTo = peers.NewLocal[outgoing]()

// firstSent is the first batch whose terms this node has sent in a generation.
var firstSent = shards.NewLocal[struct{ generation, seq uint64 }]()

// guessSent is the last guess whose terms this node has sent.
var guessSent = shards.NewLocal[guess]()

type guess struct {
	generation, seq uint64
	data            commitment.Point
}

// Computed follows the computing of a shard's batches, of which this is the last. A commit batch is computed only after
// its seal, and by a slow primary much later, which is when readers turn to the backups. So its likely terms go ahead of it.
func (u *Supply) Computed(s *shards.Shard, last *replica.Batch) {
	sent := guessSent(s)
	if *sent != (guess{s.State().Generation, last.Seq, last.Data}) {
		u.Send(s, last.Seq)
	}
	if g := last.Guess; g != nil && s.Leads() {
		*sent = guess{s.State().Generation, g.Version.Seq(), g.Data}
		u.Send(s, sent.seq)
	}
}

// Send passes on the terms after a batch, if the node leads s.
func (u *Supply) Send(s *shards.Shard, seq uint64) {
	if !s.Leads() {
		return
	}
	// After a start the backups have nothing to amend, until a batch of the generation is sealed.
	first, copyOf := firstSent(s), s.Prover.Copy
	if first.generation != s.State().Generation {
		first.generation, first.seq = s.State().Generation, seq
	}
	if s.State().Cut.Seq < first.seq {
		copyOf = s.Prover.WholeCopy
	}
	c, prepared := copyOf(seq)
	for _, id := range s.State().Members {
		if p := u.peers.Get(id); prepared && p != nil && !u.peers.Silent(p) {
			outgoingTo(p).Shards = append(outgoingTo(p).Shards, wire.ShardTerms{Shard: s.Shard(), Copy: wire.TermsCopy(c)})
			if outgoingTo(p).points += len(c.Points); outgoingTo(p).points*pointBytes >= peers.MaxMessageBytes {
				u.Flush(p)
			}
		}
	}
}

// Flush sends p what has gathered for it.
func (u *Supply) Flush(p *peers.Peer) {
	if out := outgoingTo(p); len(out.Shards) > 0 {
		u.env.Send(p.ID, new(out.Terms))
		*out = outgoing{}
	}
}

// Receive keeps what a shard's primary sends. Nothing is served from it until the
// read path has checked it (R15).
func (u *Supply) Receive(from wire.Peer, m *wire.Terms) {
	for i := range m.Shards {
		t := &m.Shards[i]
		if s := u.shards.Get(t.Shard); s != nil && s.Ready() && s.State().Primary == from {
			s.Prover.Receive((*commitment.Copy)(&t.Copy))
		}
	}
}
