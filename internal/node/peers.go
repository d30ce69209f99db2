package node

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Timing and limits among nodes.
const (
	// pulseInterval is how often shards are reviewed. A peer gets every pulse
	// while something is amiss or the node is busy. Otherwise it gets one in calmPulses if
	// it follows this node in a shard, and one in sparsePulses if no failover rests on them.
	pulseInterval = machine.Beat
	calmPulses    = 2
	sparsePulses  = 6
	// Each pulse comes up to maxPulseShift early, until they fall on the beat.
	maxPulseShift = pulseInterval / 8
	// A node is busy if it takes writesPerPulse for each pulse that it would send. That is a mean
	// over busyPulses, since clients send a resting node its writes in a few bursts.
	writesPerPulse = 8
	busyPulses     = 8
	// A peer is taken for dead when its pulse is pulseGrace late, and twice as much
	// more as one has lately been, up to maxPulseGrace. Each pulse in time takes
	// back one part in latenessMemory of that.
	pulseGrace     = 550 * time.Millisecond
	maxPulseGrace  = 3 * time.Second
	latenessMemory = 256
	// doubtMemory is for how long a peer is not believed after it took a living one for dead.
	doubtMemory = 10 * time.Minute
	// maxUnwell is how long a peer that is heard may be stuck, or epochs behind.
	maxUnwell      = 4 * time.Second
	slowDiskMemory = 30 * time.Second
	// peerSilence is how long a peer may be deaf, or take to send its first pulse.
	peerSilence = 1500 * time.Millisecond
	// pauseThreshold is the gap between ticks beyond which this process, and not
	// its peers, is taken to have been silent.
	pauseThreshold = 400 * time.Millisecond
	// maxReplicateBytes is the size at which a message takes no further batch.
	maxReplicateBytes = 1 << 20

	never = time.Duration(math.MaxInt64)
)

// A peer is a node that shares a shard with this one.
type peer struct {
	id           wire.Peer
	pulse        wire.Pulse    // the newest; zero before the first
	heardAt      time.Duration // its last message of any kind
	lateness     time.Duration // the most that one has lately been overdue
	givenUpBy    *peer         // another that has taken it for dead since heardAt
	doubtedUntil time.Duration // it took a living peer for dead, and is not believed in that
	slowUntil    time.Duration // as in peers
	gone         atomic.Bool   // it was silent at the last review; repairs read this
	suspected    bool          // it was failing at the last review
	wellAt       time.Duration // its last healthy pulse, or when it became a peer
	hearsAt      time.Duration // when its pulses turned Deaf, if they are
	broken       bool          // its connection broke after that pulse
	batchAt      time.Duration // when its batches were last being checked
	batchEpoch   uint64        // the epoch that it knew on sending the last one that has been
	unchecked    int           // its batches that have yet to be
	owedPulse    uint64        // the number of the pulse that it was last told to expect
	led          bool          // it follows this node in some shard, or relies on it, as of the last pulse
	reliesUntil  time.Duration // it leaves the attesting of some shard to this node
	out          wire.Replicate
	outSize      int
	terms        outgoingTerms
	aids         outgoingAids
	extractRest  aids.Rest // its link has had no room for extracts
	refunds      owedRefunds
	debt         pace.Debt
	wantsFeed    []uint32      // the shards whose batches it last asked for, as a mirror
	wantsUntil   time.Duration // when that request lapses
}

type peers struct {
	byID    map[wire.Peer]*peer
	ordered []*peer
	pulseAt time.Duration
	pulses  uint64
	writes  uint64 // a fading sum of those taken
	// reviewAt is when the first peer that stays silent will be taken for dead.
	reviewAt time.Duration
	debtsAt  time.Duration // the last review of their debts
	// slowUntil is for how long it is remembered that this node's disk was slow.
	slowUntil time.Duration
	aidBytes  int64 // of the aids that the shards hold, counted afresh at each review
}

func (ps *peers) due() time.Duration { return min(ps.pulseAt, ps.reviewAt) }

// grace allows for a peer that has lately been late, unless another node, to which it was
// punctual, has given it up. The lateness was then the link's, and a failover needs the word of both backups.
func (p *peer) grace() time.Duration {
	if p.givenUpBy != nil {
		return pulseGrace
	}
	return min(pulseGrace+2*p.lateness, maxPulseGrace)
}

// punctual reports whether the pulses of p come often enough to show a stall, and have shown none.
func (p *peer) punctual() bool {
	return p.pulse.Boot != 0 && p.pulse.Next <= calmPulses*pulseInterval && p.lateness < pulseGrace/2
}

// deadline returns when p will count as silent, unless it is heard from.
func (p *peer) deadline() time.Duration {
	if p.pulse.Boot == 0 {
		return p.wellAt + peerSilence
	}
	quiet := min(p.pulse.Next, sparsePulses*pulseInterval) + p.grace()
	return min(p.heardAt+quiet, p.wellAt+max(quiet, maxUnwell))
}

// hear notes a message from p. One that ends a silence shows how patient to be with it.
func (p *peer) hear(now time.Duration) {
	if late := now - p.heardAt - p.pulse.Next; p.pulse.Boot != 0 && !p.broken && late < maxPulseGrace {
		if p.lateness = max(p.lateness, late); p.givenUpBy != nil {
			p.givenUpBy.doubtedUntil = now + doubtMemory
		}
	}
	p.heardAt, p.givenUpBy = now, nil
}

// hearSilent takes p's word that a peer is dead, if p shares a shard with it and was not lately
// wrong. A liar could otherwise have a primary replaced each time that it is a little late.
func (n *Node) hearSilent(p *peer, id wire.Peer) {
	other := n.peers.byID[id]
	if other == nil || other.givenUpBy != nil || n.env.Now() < p.doubtedUntil {
		return
	}
	if slices.ContainsFunc(n.ordered, func(s *shard) bool {
		return s.Listed() && slices.Contains(s.State().Members, p.id) && slices.Contains(s.State().Members, id)
	}) {
		other.givenUpBy, n.peers.reviewAt = p, 0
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
				met[id] = &peer{id: id, wellAt: n.env.Now(), hearsAt: n.env.Now()}
			}
		}
	}
	delete(met, n.config.Self)
	n.peers.byID, n.peers.ordered = met, nil
	for _, id := range slices.Sorted(maps.Keys(met)) {
		n.peers.ordered = append(n.peers.ordered, met[id])
	}
}

// silent reports whether p has shown no progress for too long.
func (n *Node) silent(p *peer) bool { return p.broken || n.env.Now() >= p.deadline() }

// deaf reports whether p has not heard this node for too long.
func (n *Node) deaf(p *peer) bool { return p.pulse.Deaf && n.env.Now()-p.hearsAt > peerSilence }

// failing reports whether p should give up its shards. A disk that has only just stalled
// counts if it is the only slow one in sight. Otherwise the load is too much for them
// all, or they are one disk, and a failover would only add to the trouble.
func (n *Node) failing(p *peer) bool {
	if n.silent(p) || n.deaf(p) {
		return true
	}
	now := n.env.Now()
	return p.pulse.Stuck && now >= n.peers.slowUntil &&
		!slices.ContainsFunc(n.peers.ordered, func(other *peer) bool { return other != p && now < other.slowUntil })
}

// reviewPeers logs those that have begun to fail, and sets the time of the next review.
func (n *Node) reviewPeers() {
	now := n.env.Now()
	if n.peers.reviewAt = never; n.slowDisk() {
		n.peers.slowUntil = now + slowDiskMemory
	}
	for _, p := range n.peers.ordered {
		if p.pulse.SlowDisk && !n.silent(p) {
			p.slowUntil = now + slowDiskMemory
		}
		if p.unchecked > 0 {
			p.batchAt = now
		}
		failing := n.failing(p)
		if failing && !p.suspected && p.pulse.Boot != 0 {
			n.env.Log().Info("a peer is failing", "peer", p.id, "broken", p.broken, "silent_for", now-p.heardAt, "stuck", p.pulse.Stuck,
				"deaf", n.deaf(p), "epochs_behind", n.epoch-min(n.epoch, p.pulse.Epoch))
		}
		// A repair that waits for a dead peer would keep its shard from having a quorum.
		if silent := n.silent(p); p.gone.Swap(silent) != silent && silent {
			n.env.Abandon(p.id)
			n.peers.pulseAt = min(n.peers.pulseAt, now+machine.TickInterval) // The others may be waiting to hear of it.
		}
		if p.suspected = failing; !failing {
			n.peers.reviewAt = min(n.peers.reviewAt, p.deadline())
		}
	}
}

// able reports whether a peer is known to be up and to hold a shard.
func (n *Node) able(id wire.Peer, shard uint32) bool {
	p := n.peers.byID[id]
	return p != nil && p.pulse.Boot != 0 && !n.silent(p) && !p.lacks(shard)
}

func (p *peer) lacks(shard uint32) bool { return lists(p.pulse.Unready, shard) }

// excusePause keeps a process that was itself paused from blaming its peers, or its disk.
func (n *Node) excusePause(gap time.Duration) {
	if gap > pauseThreshold {
		n.log.waitingSince = min(n.log.waitingSince+gap, n.env.Now())
		for _, p := range n.peers.ordered {
			p.wellAt, p.hearsAt = min(p.wellAt+gap, n.env.Now()), min(p.hearsAt+gap, n.env.Now())
			p.heardAt = min(p.heardAt+gap, n.env.Now())
		}
	}
}

// PeerDown implements machine.Machine.
func (n *Node) PeerDown(id wire.Peer) {
	if p := n.peers.byID[id]; p != nil && !p.broken && p.pulse.Boot != 0 {
		p.broken = true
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
	p.hear(n.env.Now())
	if pulse := m.Pulse; pulse != nil && (pulse.Boot != p.pulse.Boot || pulse.Count > p.pulse.Count) {
		if !p.pulse.Deaf {
			p.hearsAt = n.env.Now()
		}
		if pulse.Boot != p.pulse.Boot {
			p.owedPulse = 0
		}
		p.pulse = *pulse
		for _, id := range pulse.Silent {
			n.hearSilent(p, id)
		}
		if p.lateness -= p.lateness / latenessMemory; pulse.Stuck && !p.suspected {
			n.peers.reviewAt = 0
		}
		// Progress includes finishing fsyncs and knowing of recent seals (R8).
		if !pulse.Stuck && pulse.Epoch+1+n.epochsIn(pulseInterval) >= n.epoch {
			p.wellAt, p.broken = n.env.Now(), false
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
		if n.silent(p) && p.punctual() {
			silent = append(silent, p.id)
		}
	}
	for _, p := range n.peers.ordered {
		p.led, p.out.Pulse = now < p.reliesUntil, &wire.Pulse{
			Boot: n.boot, Count: n.peers.pulses, Epoch: n.epoch, MaxShardBytes: n.config.MaxShardBytes,
			BusyPercent: n.meter.pace.BusyPercent, SlowDisk: n.slowDisk(), Stuck: n.stuck(), Lack: n.lack(), Deaf: n.silent(p), Silent: silent,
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
	pulse, every := p.out.Pulse, uint64(sparsePulses)
	switch {
	case busy || pulse.Stuck || pulse.Deaf || pulse.SlowDisk || pulse.Lack != wire.NoReason || len(pulse.Unready)+len(pulse.Silent)+len(pulse.SplitRoom) > 0 ||
		p.pulse.Boot == 0 || p.pulse.Deaf:
		every = 1
	case p.led:
		every = calmPulses
	}
	// Pulses for different peers fall together, so that fewer ticks have any to send.
	next := pulse.Count - pulse.Count%every + every
	if pulse.Count < p.owedPulse && p.owedPulse <= next {
		p.out.Pulse = nil
		return
	}
	p.owedPulse, pulse.Next = next, time.Duration(next-pulse.Count)*pulseInterval
}
