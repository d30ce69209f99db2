package node

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Timing and limits among nodes.
const (
	// pulseInterval is how often shards are reviewed, and the least time between two pulses.
	pulseInterval = machine.Beat
	// Each pulse comes up to maxPulseShift early, until they fall on the beat.
	maxPulseShift = pulseInterval / 8
	// A node is busy if it takes writesPerPulse for each pulse that it would send. That is a mean
	// over busyPulses, since clients send a resting node its writes in a few bursts.
	writesPerPulse = 8
	busyPulses     = 8
	// pauseThreshold is the gap between ticks beyond which this process, and not
	// its peers, is taken to have been silent.
	pauseThreshold = 400 * time.Millisecond
	// maxReplicateBytes is the size at which a message takes no further batch.
	maxReplicateBytes = 1 << 20

	never = time.Duration(math.MaxInt64)
)

// A peer is a node that shares a shard with this one.
type peer struct {
	liveness.Peer
	id          wire.Peer
	gone        atomic.Bool   // it was silent at the last review; repairs read this
	suspected   bool          // it was failing at the last review
	batchAt     time.Duration // when its batches were last being checked
	batchEpoch  uint64        // the epoch that it knew on sending the last one that has been
	unchecked   int           // its batches that have yet to be
	owedPulse   uint64        // the number of the pulse that it was last told to expect
	led         bool          // it follows this node in some shard, or relies on it, as of the last pulse
	reliesUntil time.Duration // it leaves the attesting of some shard to this node
	out         wire.Replicate
	outSize     int
	terms       outgoingTerms
	aids        outgoingAids
	extractRest aids.Rest // its link has had no room for extracts
	refunds     owedRefunds
	debt        pace.Debt
	wantsFeed   []uint32      // the shards whose batches it last asked for, as a mirror
	wantsUntil  time.Duration // when that request lapses
}

type peers struct {
	byID    map[wire.Peer]*peer
	ordered []*peer
	pulseAt time.Duration
	pulses  uint64
	writes  uint64 // a fading sum of those taken
	// reviewAt is when the first peer that stays silent will be taken for dead.
	reviewAt time.Duration
	debtsAt  time.Duration    // the last review of their debts
	aidBytes int64            // of the aids that the shards hold, counted afresh at each review
	absence  liveness.Absence // this node's own
}

func (ps *peers) due() time.Duration { return min(ps.pulseAt, ps.reviewAt) }

// hearSilent takes p's word that a peer is dead, if p shares a shard with it.
func (n *Node) hearSilent(p *peer, id wire.Peer) {
	other := n.peers.byID[id]
	if other == nil || !p.MayGiveUp(&other.Peer, n.env.Now()) {
		return
	}
	if slices.ContainsFunc(n.ordered, func(s *shard) bool {
		return s.Listed() && slices.Contains(s.State().Members, p.id) && slices.Contains(s.State().Members, id)
	}) {
		p.GiveUp(&other.Peer)
		n.peers.reviewAt = 0
	}
}

// meetPeers brings the list of peers in line with the shards' holders.
func (n *Node) meetPeers() {
	met := map[wire.Peer]*peer{}
	for _, s := range n.ordered {
		if !s.Listed() || !s.Follows() {
			continue
		}
		for _, id := range s.State().Followers() {
			if !neighbours(s.State(), n.config.Self, id) {
				continue
			}
			if met[id] = n.peers.byID[id]; met[id] == nil {
				met[id] = &peer{Peer: liveness.Meet(n.env.Now()), id: id}
			}
		}
	}
	delete(met, n.config.Self)
	n.peers.byID, n.peers.ordered = met, nil
	for _, id := range slices.Sorted(maps.Keys(met)) {
		n.peers.ordered = append(n.peers.ordered, met[id])
	}
}

func (n *Node) silent(p *peer) bool { return p.Silent(n.env.Now()) }

// failing reports whether p seems unable to do its work. Whether anyone would do better is for the sealers to say.
func (n *Node) failing(p *peer) bool { return n.silent(p) || p.Deaf(n.env.Now()) || p.Pulse.Stuck }

// reviewPeers logs those that have begun to fail, and sets the time of the next review.
func (n *Node) reviewPeers() {
	now := n.env.Now()
	n.peers.reviewAt = never
	for _, p := range n.peers.ordered {
		if p.unchecked > 0 {
			p.batchAt = now
		}
		failing := n.failing(p)
		if failing && !p.suspected && p.Pulse.Boot != 0 {
			n.env.Log().Info("a peer is failing", "peer", p.id, "broken", p.Broken(), "silent_for", p.Unheard(now), "stuck", p.Pulse.Stuck,
				"deaf", p.Deaf(now), "epochs_behind", n.epoch-min(n.epoch, p.Pulse.Epoch))
		}
		// A repair that waits for a dead peer would keep its shard from having a quorum.
		if silent := n.silent(p); p.gone.Swap(silent) != silent && silent {
			n.env.Abandon(p.id)
			n.peers.pulseAt = min(n.peers.pulseAt, now+machine.TickInterval) // The others may be waiting to hear of it.
		}
		if p.suspected = failing; !failing {
			n.peers.reviewAt = min(n.peers.reviewAt, p.Deadline())
		}
	}
}

// able reports whether a peer is known to be up and to hold a shard.
func (n *Node) able(id wire.Peer, shard uint32) bool {
	p := n.peers.byID[id]
	return p != nil && p.Pulse.Boot != 0 && !n.silent(p) && !p.lacks(shard)
}

func (p *peer) lacks(shard uint32) bool { return lists(p.Pulse.Unready, shard) }

// noteGap takes the time between two ticks. A process that was paused blames itself, and not its peers or its disk.
func (n *Node) noteGap(gap time.Duration) {
	if gap <= pauseThreshold {
		n.peers.absence.Run(gap)
		return
	}
	n.peers.absence.Pause(gap)
	n.log.waitingSince = min(n.log.waitingSince+gap, n.env.Now())
	for _, p := range n.peers.ordered {
		p.Excuse(gap, n.env.Now())
	}
}

// PeerDown implements machine.Machine.
func (n *Node) PeerDown(id wire.Peer) {
	if p := n.peers.byID[id]; p != nil && p.Break() {
		n.review()
	} else if n.session.link.PeerDown(id, n.env.Now()) {
		n.reattest()
	}
	n.soon()
}

func (n *Node) onReplicate(from wire.Peer, m *wire.Replicate) {
	p := n.peers.byID[from]
	if p == nil {
		return
	}
	p.Hear(n.env.Now())
	boot, recent := p.Pulse.Boot, n.epoch-min(n.epoch, 1+n.epochsIn(pulseInterval))
	if pulse := m.Pulse; pulse != nil && p.TakePulse(pulse, recent, n.env.Now()) {
		if pulse.Boot != boot {
			p.owedPulse = 0
		}
		for _, id := range pulse.Silent {
			n.hearSilent(p, id)
		}
		if pulse.Stuck && !p.suspected {
			n.peers.reviewAt = 0
		}
	}
	for i := range m.Batches {
		// A node without room drops batches, and is repaired later.
		if n.full() || !n.makeRoom() {
			break
		}
		b := &m.Batches[i]
		n.writes.HeldBytes += int64(len(b.Raw))
		p.unchecked++
		n.signatures.add(arrival{ProvenBatch: *b, from: p, epoch: m.Epoch})
	}
	n.onRefunds(p, m.Refunds)
	for _, r := range m.Resends {
		if s := n.shards[r.Shard]; s != nil && s.Listed() {
			n.answerResend(s, p, r.Seq, m.Epoch)
		}
	}
	n.soon()
}

// sendBatch sends a batch of s, with its proofs if the peer is one that attests.
func (n *Node) sendBatch(p *peer, s *shard, batch *replica.Batch) {
	b := wire.ProvenBatch{Raw: batch.Raw, Promise: n.promise(p, s, batch)}
	if slices.Contains(s.State().Members, p.id) {
		b.Proofs = batch.Evidence.Proofs
		p.outSize += batch.Evidence.ProofBytes
	}
	p.out.Batches = append(p.out.Batches, b)
	if p.outSize += len(b.Raw); p.outSize >= maxReplicateBytes {
		n.sendTo(p)
	}
}

func (n *Node) sendTo(p *peer) {
	leaving := p.out.Pulse != nil || len(p.out.Batches) > 0 || len(p.out.Resends) > 0
	n.attachRefunds(p, leaving)
	if m := p.out; leaving || len(m.Refunds) > 0 {
		p.out, p.outSize = wire.Replicate{}, 0
		m.Epoch = n.epoch
		n.env.Send(p.id, &m)
	}
}

func (n *Node) sendToPeers() {
	for _, p := range n.peers.ordered {
		n.sendTo(p)
		n.flushAids(p)
		n.flushTerms(p)
	}
}

// tickPeers reviews the shards and tells each peer how this node is doing.
func (n *Node) tickPeers() {
	now := n.env.Now()
	if now < n.peers.pulseAt {
		if now >= n.peers.reviewAt {
			n.review()
		}
		return
	}
	n.peers.writes += n.heat.writes - n.peers.writes/busyPulses
	busy := n.peers.writes >= busyPulses*writesPerPulse*uint64(len(n.peers.ordered))
	n.peers.pulseAt = now + pulseInterval - min(machine.SinceBeat(n.env.Wall()), maxPulseShift)
	if n.log.running && !n.log.stalled() { // If the disk has stalled, the peers hear of it at once.
		n.peers.pulseAt = min(n.peers.pulseAt, now+stuckAppend-n.log.waited()+machine.TickInterval)
	}
	n.peers.pulses++
	n.reportHeat()
	n.askForFeeds()
	n.review()
	// A pulse goes without batches, so that it can overtake them.
	n.sendToPeers()
	defer n.sendToPeers()
	var silent []wire.Peer
	for _, p := range n.peers.ordered {
		if n.silent(p) && p.Punctual() {
			silent = append(silent, p.id)
		}
	}
	for _, p := range n.peers.ordered {
		p.led, p.out.Pulse = now < p.reliesUntil, &wire.Pulse{
			Boot: n.boot, Count: n.peers.pulses, Epoch: n.epoch, MaxShardBytes: n.config.MaxShardBytes, Starting: n.strain.starting,
			BusyPercent: n.meter.pace.BusyPercent, SlowDisk: n.slowDisk(), Stuck: n.stuck(), Lack: n.lack(), Deaf: n.silent(p), Silent: silent,
			Stutters: n.peers.absence.Stutters(),
		}
	}
	for _, s := range n.ordered {
		if !s.Listed() {
			continue
		}
		n.askForAids(s)
		unready, leads := !s.Ready() || s.Abdicated() || n.declines(s), s.State().Primary == n.config.Self || n.mirrors(s)
		if !unready && (busy || !leads) {
			continue
		}
		for _, id := range s.State().Followers() {
			if p := n.peers.byID[id]; p != nil {
				if p.led = p.led || leads; unready {
					p.out.Pulse.Unready = append(p.out.Pulse.Unready, s.Shard())
				}
			}
		}
	}
	n.tellOfRoom()
	for _, p := range n.peers.ordered {
		p.spacePulse(busy)
	}
}

// spacePulse says in the pulse for p when the next will come, or drops it if p
// expects none yet and it has no news. Waking for pulses is much of a small node's work.
func (p *peer) spacePulse(busy bool) {
	pulse, every := p.out.Pulse, uint64(liveness.SparsePulses)
	switch {
	case busy || pulse.Stuck || pulse.Deaf || pulse.SlowDisk || pulse.Lack != wire.NoReason || len(pulse.Unready)+len(pulse.Silent)+len(pulse.SplitRoom) > 0 ||
		p.Pulse.Boot == 0 || p.Pulse.Deaf:
		every = 1
	case p.led:
		every = liveness.CalmPulses
	}
	// Pulses for different peers fall together, so that fewer ticks have any to send.
	next := pulse.Count - pulse.Count%every + every
	if pulse.Count < p.owedPulse && p.owedPulse <= next {
		p.out.Pulse = nil
		return
	}
	p.owedPulse, pulse.Next = next, time.Duration(next-pulse.Count)*pulseInterval
}
