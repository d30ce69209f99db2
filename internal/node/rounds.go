package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/replica"
	"github.com/shardroot/shardroot/internal/wire"
	"github.com/shardroot/shardroot/verify"
)

// roundPercents are the points of an epoch, from its seal, at which primaries
// close their batches. Fewer batches cost less, but the curve work has to be
// spread over the epoch, and the last batch must be attested before the next
// seal. So the rounds shorten toward the end.
var roundPercents = [...]time.Duration{10, 47, 72, 90}

const (
	// lightWritesPerSecond is the most with which a node is lightly loaded. A
	// round then costs mostly its pairing, fsyncs and messages, so the node skips
	// the first. It alone uses the last, which leaves time for little work.
	lightWritesPerSecond = 256
)

// rounds is the node's clock for closing batches.
type rounds struct {
	sealedAt time.Duration // the last seal, or when one was due
	next     int           // index into roundPercents
	writes   int           // taken since sealedAt
	before   int           // and in the epoch before
}

func (r *rounds) restart(sealedAt time.Duration) { *r = rounds{sealedAt: sealedAt, before: r.writes} }

// closing reports whether a busy node's last round of the epoch has passed.
func (r *rounds) closing() bool { return r.next >= len(roundPercents)-1 }

// phaseRounds lines the rounds up with a seal. The notice took some time to
// come, which the clocks tell if they agree; if not, the error is bounded.
func (n *Node) phaseRounds(m *wire.Notice) {
	var age time.Duration
	if root, err := verify.ParseSignedRoot(m.SignedRoot); err == nil {
		age = max(0, min(n.env.Wall().Sub(root.Time), n.config.Settings.EpochInterval*2/5))
	}
	n.rounds.restart(n.env.Now() - age)
}

// roundDue returns the time of the next round, or else when to begin the rounds
// again although the notice is late.
func (n *Node) roundDue() time.Duration {
	r, interval := &n.rounds, n.config.Settings.EpochInterval
	if r.next == len(roundPercents) {
		return r.sealedAt + interval + interval/4
	}
	return r.sealedAt + interval*roundPercents[r.next]/100
}

func (n *Node) tickRounds() {
	r, interval := &n.rounds, n.config.Settings.EpochInterval
	if n.env.Now() < n.roundDue() {
		return
	}
	if r.next == len(roundPercents) {
		r.restart(n.env.Now() - interval/4)
		return
	}
	r.next++
	light := float64(max(r.writes, r.before)) <= lightWritesPerSecond*interval.Seconds()
	skip := light && r.next == 1 || !light && r.next == len(roundPercents)
	for _, s := range n.routes {
		if !s.Leads() {
			continue
		}
		// A split ends its generation, so it comes after the epoch's last writes.
		splitting := s.State().SplitTo != 0
		if splitting && r.next == len(roundPercents)-2 {
			n.chooseSplit(s)
		}
		if skip {
			continue
		}
		s.due = s.IntakeBytes() > 0
		s.splitDue = splitting && (s.splitDue || r.next >= len(roundPercents)-1)
		if s.due || s.splitDue {
			n.touch(s)
		}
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
		closed = step != nil
		n.replicate(s, step)
		s.due = s.IntakeBytes() > 0
	}
	// A split does not wait for the intake to empty, which under a flood it never does.
	if s.splitDue && s.splitAt != nil && (!s.due || closed) {
		n.replicate(s, s.CloseSplit(s.splitAt))
	}
}

func (n *Node) replicate(s *shard, step *replica.Step) {
	if step == nil {
		return
	}
	for _, id := range s.State().Followers() {
		if p := n.peers.byID[id]; p != nil {
			n.sendBatch(p, step.Raw)
		}
	}
}
