package replication

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file sends each follower its batches.

// Feed sends a batch, unless it is nil, to the followers of a shard that this node leads.
func (ls *Links) Feed(s *shards.Shard, batch *replica.Batch) {
	if batch == nil || !s.Leads() {
		return
	}
	for _, id := range s.State().Followers() {
		if p := ls.peers.Get(id); p != nil {
			ls.sendBatch(p, s, batch)
		}
	}
}

// resend sends a follower the batches after seq, if it may ask this node for them.
func (ls *Links) resend(s *shards.Shard, p *peers.Peer, seq uint64) {
	ls.resendSealed(s, p, seq)
	if s.Leads() && s.State().Follows(p.ID) {
		for _, batch := range s.After(seq) {
			ls.sendBatch(p, s, batch)
		}
	}
}

// AskResend asks for a shard's batches after seq.
func (ls *Links) AskResend(s *shards.Shard, seq uint64) {
	if p := ls.peers.Get(s.State().Primary); p != nil {
		linkTo(p).out.Resends = append(linkTo(p).out.Resends, wire.Resend{Shard: s.Shard(), Seq: seq})
	}
}

// A Newcomer is a learner of a shard that is new, or has a new primary.
type Newcomer struct {
	shard *shards.Shard
	id    wire.Peer
}

// AppendNewcomers appends those that the change from one state of s to the next brings.
func AppendNewcomers(all []Newcomer, s *shards.Shard, was, next *wire.ShardState) []Newcomer {
	for _, id := range next.Learners {
		if !was.Follows(id) || was.Primary != next.Primary {
			all = append(all, Newcomer{s, id})
		}
	}
	return all
}

// Welcome gets newcomers the unsealed batches. Whichever of the two hears of the other
// first speaks in vain, so both do. A batch that was missed would cost another repair.
func (ls *Links) Welcome(list []Newcomer) {
	for _, c := range list {
		state := c.shard.State()
		if p := ls.peers.Get(c.id); p != nil && state.Primary == ls.session.Self() {
			ls.resend(c.shard, p, state.Cut.Seq)
		} else if c.id == ls.session.Self() && !c.shard.Is(recovery.Absent) {
			ls.AskResend(c.shard, state.Cut.Seq)
		}
	}
}

// resendDelay is how long a gap may be a message still on its way.
const resendDelay = 200 * time.Millisecond

// askAt is when to ask for a shard's missing batches, or to repeat its late ones, or zero.
var askAt = shards.NewLocal[time.Duration]()

// ReviewGaps gets batches sent again. A follower asks when it sees a gap. It
// cannot see that the last batch is missing, so a primary repeats batches that
// have missed two seals.
func (ls *Links) ReviewGaps(s *shards.Shard) {
	now := ls.env.Now()
	missed, _ := s.Waited()
	switch lost := s.Missing() || s.Leads() && missed >= 2; {
	case !lost:
		*askAt(s) = 0
	case *askAt(s) == 0:
		*askAt(s) = now + resendDelay
	case now < *askAt(s):
	case s.Leads():
		*askAt(s) = now + ls.session.Interval()
		for _, batch := range s.After(s.State().Cut.Seq) {
			if !ls.inLine(s, batch) {
				ls.Feed(s, batch)
			}
		}
	default:
		*askAt(s) = now + ls.session.Interval()/2
		ls.AskResend(s, s.Head().Seq)
	}
}
