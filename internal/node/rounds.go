package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// A seal that more than one in missedPart of a node's batches missed moves the main round.
const missedPart = 50

// A batcher picks the shards whose waiting writes are closed into batches.
type batcher struct {
	*pace.Rounds
	// These are of the round that is on its way through the shards.
	turn      pace.Turn
	startedAt time.Duration
	shards    []*shard
	done      int
}

// phaseRounds lines the rounds up with a seal. The notice took some time to come,
// which this node's clock tells if it is right; if not, the error is bounded.
func (n *Node) phaseRounds(m *wire.Notice) {
	age := min(max(m.Age, 0), n.config.Settings.EpochInterval)
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(age, min(n.env.Wall().Sub(root.Time), age+n.config.Settings.EpochInterval/10))
	}
	now := n.env.Now()

	expected, missed, unsealed := 0, 0, 0
	for _, s := range n.ordered {
		if s.Leads() {
			for _, step := range s.After(s.State().Cut.Seq) {
				unsealed += len(step.Batch.Writes)
			}
		}
		if s.expectedSeq == 0 {
			continue
		}
		if expected++; s.State().Cut.Seq < s.expectedSeq {
			missed++
		}
		s.expectedSeq = 0
	}
	n.counts.LateBatches += uint64(missed)
	if missed*missedPart > expected {
		n.rounds.Missed()
	}
	n.rounds.Sealed(now-age, now)
	n.writes.window.Sealed(unsealed, now)
}

// due returns when tickRounds will have something to do.
func (b *batcher) due() time.Duration {
	if len(b.shards) > 0 {
		return 0
	}
	return b.Due()
}

// begin starts the round that has come, if one has and the last is over.
func (b *batcher) begin(routes []*shard, now time.Duration) (began bool) {
	if len(b.shards) > 0 {
		return false
	}
	if b.turn, began = b.Next(now); began {
		b.startedAt, b.shards, b.done = now, fullest(routes, b.turn.Share), 0
	}
	return began
}

// take returns the shards whose turn in the round has come.
func (b *batcher) take(now time.Duration) []*shard {
	end := len(b.shards)
	if passed := now - b.startedAt + machine.TickInterval; passed < b.turn.Spread {
		end = int(time.Duration(end) * passed / b.turn.Spread)
	}
	shards := b.shards[b.done:end]
	if b.done = end; end == len(b.shards) {
		b.shards, b.done = nil, 0
	}
	return shards
}

func (n *Node) tickRounds() {
	b, now := &n.rounds, n.env.Now()
	if b.begin(n.routes, now) && b.turn.Round == pace.Second {
		n.chooseSplits()
	}
	for _, s := range b.take(now) {
		if s.Leads() {
			n.takeTurn(s, b.turn.Round)
		}
	}
}

// fullest returns as few shards as have the given share of the waiting writes.
func fullest(routes []*shard, share float64) []*shard {
	switch share {
	case 0:
		return nil
	case 1:
		return routes
	}
	total := 0
	shards := slices.DeleteFunc(slices.Clone(routes), func(s *shard) bool {
		total += s.IntakeBytes()
		return s.IntakeBytes() == 0
	})
	slices.SortStableFunc(shards, func(a, b *shard) int { return b.IntakeBytes() - a.IntakeBytes() })
	taken := 0
	for left := int(share * float64(total)); left > 0; taken++ {
		left -= shards[taken].IntakeBytes()
	}
	return shards[:taken]
}

func (n *Node) chooseSplits() {
	for _, s := range n.routes {
		if s.Leads() && s.State().SplitTo != 0 {
			n.chooseSplit(s)
		}
	}
}

// takeTurn has the next pass close what a shard has gathered.
func (n *Node) takeTurn(s *shard, round pace.Round) {
	s.due = s.IntakeBytes() > 0
	if s.due && round == pace.Main && s.Head() != nil {
		s.expectedSeq = s.Head().Seq + 1
	}
	// A split ends its generation, so it comes after the epoch's last writes.
	s.split.due = s.State().SplitTo != 0 && (s.split.due || round >= pace.Main)
	if s.due || s.split.due {
		n.touch(s)
	}
}

// closeBatches closes what is due on a shard that this node leads.
func (n *Node) closeBatches(s *shard) {
	if !s.quorum {
		s.Evict()
		return
	}
	closed := false
	if s.due {
		step := n.closeBatch(s)
		if closed = step != nil; closed {
			n.counts.Batches++
		}
		n.feed(s, step)
		s.due = s.IntakeBytes() > 0
	}
	// A split does not wait for the intake to empty, which under a flood it never does.
	if s.split.due && s.split.at != nil && (!s.due || closed) {
		n.feed(s, s.CloseSplit(s.split.at))
	}
}
