package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has a hot shard's holders ready each state for its readers before it is sealed.
//
// That takes a tenth of an epoch, and is wasted on any state but the cut. So the primary closes
// the epoch's last batch that much earlier, names it, and closes no other until the seal.

// followerLag allows for the followers, which get to a state later than its primary does.
const followerLag = 2

// An outlook is what a node expects of a hot shard's next seal.
type outlook struct {
	likelySeq uint64 // the cut, as the primary last said
	// These are the primary's.
	naming bool // it is to name the batch that empties the intake
	named  bool // it has, in this epoch's main round
	missed bool // the last main round missed its seal, so no time is to be left unused
}

// closeHot has the main round take each hot shard that this node leads, with writes or without.
func (n *Node) closeHot() {
	for _, s := range n.routes {
		if s.Leads() && s.State().SplitTo == 0 && (n.reads.Hot(s.Shard()) || len(s.State().Mirrors) > 0) {
			s.turn.outlook.naming = true
			n.takeTurn(s, true)
			n.touch(s)
		}
	}
}

// nameCut follows the closing of a shard's batches.
func (n *Node) nameCut(s *shard) {
	if !s.turn.outlook.naming || s.due || s.Head() == nil {
		return
	}
	s.turn.outlook.naming, s.turn.outlook.named = false, true
	if s.Offering() {
		return // The cut depends on which offers the sealers take.
	}
	m := &wire.LikelyCut{Shard: s.Shard(), Seq: s.Head().Seq}
	for _, id := range s.State().Followers() {
		if p := n.peers.byID[id]; p != nil && !n.silent(p) {
			n.env.Send(id, m)
		}
	}
	n.onLikelyCut(n.config.Self, m)
}

// rests reports whether a shard's writes are to wait for the next epoch.
func (s *shard) rests() bool { return s.turn.outlook.named && !s.turn.outlook.missed && !s.split.due }

// reopen ends a shard's part in the main round.
func (n *Node) reopen(s *shard) {
	if s.rests() {
		n.touch(s)
	}
	s.turn.outlook.naming, s.turn.outlook.named = false, false
}

func (n *Node) onLikelyCut(from wire.Peer, m *wire.LikelyCut) {
	if s := n.shards[m.Shard]; s != nil && s.Ready() && s.State().Primary == from {
		s.turn.outlook.likelySeq = m.Seq
		n.anticipate(s)
	}
}

// anticipate readies a shard's newest state for its readers, if it is hot and that is its likely cut.
func (n *Node) anticipate(s *shard) {
	head, began := s.Head(), n.env.Now()
	if !s.Ready() || head.Seq != s.turn.outlook.likelySeq || head.Version == nil {
		return
	}
	for _, job := range n.reads.Anticipate(head.Version, head.Data) {
		n.repeat(job, func() {
			if s.Leads() {
				n.rounds.Reserve(followerLag * (n.env.Now() - began))
			}
		})
	}
}

// repeat runs a job until it reports that there is no more to do, behind the others that wait each time.
func (n *Node) repeat(job func() (more bool), done func()) {
	var more bool
	n.env.Go(machine.Bulk, func() { more = job() }, func() {
		if more {
			n.repeat(job, done)
		} else {
			done()
		}
	})
}
