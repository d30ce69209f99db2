package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// A seal that more than one in missedPart of a node's batches missed is a surprise.
const missedPart = 50

// A sweep is a round on its way through the shards.
type sweep struct {
	pace.Turn
	startedAt time.Duration
	shards    []*shard
	done      int
}

// phaseRounds lines the rounds up with a seal. The notice took some time to
// come, which the clocks tell if they agree; if not, the error is bounded.
func (n *Node) phaseRounds(m *wire.Notice) {
	var age time.Duration
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(0, min(n.env.Wall().Sub(root.Time), n.config.Settings.EpochInterval*2/5))
	}
	now := n.env.Now()
	n.rounds.Sealed(now-age, now)
	n.throttle.Sealed(now)

	expected, missed := 0, 0
	for _, s := range n.ordered {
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
		n.rounds.ResetEstimate()
	}
}

// roundDue returns when tickRounds will have something to do.
func (n *Node) roundDue() time.Duration {
	if len(n.sweep.shards) > 0 {
		return 0
	}
	return n.rounds.Due()
}

func (n *Node) tickRounds() {
	now, w := n.env.Now(), &n.sweep
	if len(w.shards) == 0 {
		turn, ok := n.rounds.Next(now)
		if !ok {
			return
		}
		if turn.Round == pace.Second {
			n.chooseSplits()
		}
		*w = sweep{Turn: turn, startedAt: now, shards: n.fullest(turn.Share)}
	}
	end := len(w.shards)
	if passed := now - w.startedAt + machine.TickInterval; passed < w.Spread {
		end = int(time.Duration(end) * passed / w.Spread)
	}
	for ; w.done < end; w.done++ {
		if s := w.shards[w.done]; s.Leads() {
			n.takeTurn(s, w.Round)
		}
	}
	if w.done == len(w.shards) {
		*w = sweep{}
	}
}

// fullest returns as few shards as have the given share of the waiting writes.
func (n *Node) fullest(share float64) []*shard {
	switch share {
	case 0:
		return nil
	case 1:
		return n.routes
	}
	total := 0
	shards := slices.DeleteFunc(slices.Clone(n.routes), func(s *shard) bool {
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
	s.splitDue = s.State().SplitTo != 0 && (s.splitDue || round >= pace.Main)
	if s.due || s.splitDue {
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
	if s.splitDue && s.splitAt != nil && (!s.due || closed) {
		n.feed(s, s.CloseSplit(s.splitAt))
	}
}
