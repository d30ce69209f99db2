package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file sends each follower its batches, from the node that peers.Feeder names.

// AskForFeeds runs at each pulse. Only a mirror knows that it is cut off, since the
// primary may well hear both it and its feeder.
func (ls *Links) AskForFeeds() {
	wanted := map[wire.Peer][]uint32{}
	for _, s := range ls.shards.All() {
		if !s.Listed() || !s.Mirrored() {
			continue
		}
		if id := ls.peers.LiveFeeder(s.State()); id != peers.Feeder(s.State(), ls.session.Self()) {
			wanted[id] = append(wanted[id], s.Shard())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		ls.env.Send(id, &wire.WantFeed{Shards: wanted[id]})
	}
}

// FeedMirror feeds a mirror until it has stopped asking, starting with the unsealed batches.
func (ls *Links) FeedMirror(from wire.Peer, m *wire.WantFeed) {
	p := ls.peers.Get(from)
	if p == nil {
		return
	}
	var begun []*shards.Shard
	for _, number := range m.Shards {
		if s := ls.shards.Get(number); s != nil && s.Listed() && !ls.feeds(s, p) {
			begun = append(begun, s)
		}
	}
	linkTo(p).wantsFeed, linkTo(p).wantsUntil = m.Shards, ls.env.Now()+liveness.Silence
	for _, s := range begun {
		ls.resend(s, p, s.State().Cut.Seq)
	}
	ls.shards.Soon()
}

// feeds reports whether this node is to send p the batches of s.
func (ls *Links) feeds(s *shards.Shard, p *peers.Peer) bool {
	state := s.State()
	if peers.Feeder(state, p.ID) == ls.session.Self() {
		return state.Follows(p.ID) && (s.Leads() || s.Mirrored())
	}
	return ls.env.Now() < linkTo(p).wantsUntil && slices.Contains(linkTo(p).wantsFeed, s.Shard()) && slices.Contains(state.Mirrors, p.ID)
}

// Feed sends a batch, unless it is nil, to the followers that get theirs from this node.
func (ls *Links) Feed(s *shards.Shard, batch *replica.Batch) {
	if batch == nil || !s.Leads() && len(s.State().Mirrors) == 0 {
		return
	}
	for _, id := range s.State().Followers() {
		if p := ls.peers.Get(id); p != nil && ls.feeds(s, p) {
			ls.sendBatch(p, s, batch)
		}
	}
}

// resend sends a follower the batches after seq, if it may ask this node for them.
func (ls *Links) resend(s *shards.Shard, p *peers.Peer, seq uint64) {
	ls.resendSealed(s, p, seq)
	switch {
	case s.Leads() && s.State().Follows(p.ID):
		for _, batch := range s.After(seq) {
			ls.sendBatch(p, s, batch)
		}
	case ls.feeds(s, p):
		// A mirror that is still copying has batches, but no chain.
		s.Batches(func(batch *replica.Batch) {
			if batch.Seq > seq {
				ls.sendBatch(p, s, batch)
			}
		})
	}
}

// AskResend asks for a shard's batches after seq.
func (ls *Links) AskResend(s *shards.Shard, seq uint64) {
	if p := ls.peers.Get(ls.peers.LiveFeeder(s.State())); p != nil {
		linkTo(p).out.Resends = append(linkTo(p).out.Resends, wire.Resend{Shard: s.Shard(), Seq: seq})
	}
}

// A Newcomer is a learner or mirror of a shard that has just got a feeder, or another.
type Newcomer struct {
	shard *shards.Shard
	id    wire.Peer
}

// AppendNewcomers appends those that the change from one state of s to the next brings.
func AppendNewcomers(all []Newcomer, s *shards.Shard, was, next *wire.ShardState) []Newcomer {
	for _, id := range slices.Concat(next.Learners, next.Mirrors) {
		if !was.Follows(id) || peers.Feeder(was, id) != peers.Feeder(next, id) {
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
		if p := ls.peers.Get(c.id); p != nil && peers.Feeder(state, c.id) == ls.session.Self() {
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
