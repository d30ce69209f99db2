package node

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// Timing and limits among nodes.
const (
	// pulseInterval is how often shards are reviewed. A peer gets every pulse
	// while something is amiss, and otherwise one in calmPulses.
	pulseInterval = 250 * time.Millisecond
	calmPulses    = 2
	// peerSilence is how long a peer may go without a healthy pulse.
	peerSilence = 1500 * time.Millisecond
	// pauseThreshold is the gap between ticks beyond which this process, and not
	// its peers, is taken to have been silent.
	pauseThreshold = 500 * time.Millisecond
	// maxReplicateBytes is the size at which a message takes no further batch.
	maxReplicateBytes = 1 << 20
)

// A peer is a node that shares a shard with this one.
type peer struct {
	id         wire.Peer
	pulse      wire.Pulse    // the newest; zero before the first
	wellAt     time.Duration // its last healthy pulse, or when it became a peer
	hearsAt    time.Duration // its last pulse that was not Deaf, or when it became a peer
	broken     bool          // its connection broke after that pulse
	batchAt    time.Duration // when its last batch came
	batchEpoch uint64        // and the epoch that it knew on sending it
	calm       bool          // the last pulse to it had nothing amiss
	out        wire.Replicate
	outSize    int
	terms      outgoingTerms
	wantsFeed  []uint32      // the shards whose batches it last asked for, as a mirror
	wantsUntil time.Duration // when that request lapses
}

type peers struct {
	byID    map[wire.Peer]*peer
	ordered []*peer
	pulseAt time.Duration
	pulses  uint64
}

// meetPeers brings the list of peers in line with the shards' holders.
func (n *Node) meetPeers() {
	met := map[wire.Peer]*peer{}
	for _, s := range n.ordered {
		if !s.listed || !s.Follows() {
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
func (n *Node) silent(p *peer) bool { return p.broken || n.env.Now()-p.wellAt > peerSilence }

// deaf reports whether p has not heard this node for too long.
func (n *Node) deaf(p *peer) bool { return n.env.Now()-p.hearsAt > peerSilence }

// able reports whether a peer is known to be up and to hold a shard.
func (n *Node) able(id wire.Peer, shard uint32) bool {
	p := n.peers.byID[id]
	return p != nil && p.pulse.Boot != 0 && !n.silent(p) && !p.lacks(shard)
}

func (p *peer) lacks(shard uint32) bool {
	_, found := slices.BinarySearch(p.pulse.Unready, shard)
	return found
}

// excusePause keeps a process that was itself paused from blaming its peers.
func (n *Node) excusePause(gap time.Duration) {
	if gap > pauseThreshold {
		for _, p := range n.peers.ordered {
			p.wellAt, p.hearsAt = min(p.wellAt+gap, n.env.Now()), min(p.hearsAt+gap, n.env.Now())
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
	if pulse := m.Pulse; pulse != nil && (pulse.Boot != p.pulse.Boot || pulse.Count > p.pulse.Count) {
		p.pulse, p.calm = *pulse, p.calm && pulse.Boot == p.pulse.Boot
		if !pulse.Deaf {
			p.hearsAt = n.env.Now()
		}
		// Progress includes finishing fsyncs and knowing of recent seals (R8).
		if !pulse.Stuck && pulse.Epoch+1+n.epochsIn(pulseInterval) >= n.epoch {
			p.wellAt, p.broken = n.env.Now(), false
		}
	}
	if len(m.Batches) > 0 {
		p.batchAt, p.batchEpoch = n.env.Now(), m.Epoch
	}
	for _, b := range m.Batches {
		// A node without room drops batches, and is repaired later.
		if n.full() || !n.makeRoom() {
			break
		}
		n.writes.heldBytes += int64(len(b.Raw))
		n.signatures.add(from, b)
	}
	for _, r := range m.Resends {
		if s := n.shards[r.Shard]; s != nil && s.listed {
			n.resend(s, p, r.Seq)
		}
	}
	n.soon()
}

// sendBatch sends a batch of s, with its proofs if the peer is one that attests.
func (n *Node) sendBatch(p *peer, s *shard, step *replica.Step) {
	b := wire.ProvenBatch{Raw: step.Raw}
	if slices.Contains(s.State().Members, p.id) {
		b.Proofs = step.Evidence.Proofs
	}
	p.out.Batches = append(p.out.Batches, b)
	if p.outSize += len(b.Raw) + len(b.Proofs)*wire.UsualProofBytes; p.outSize >= maxReplicateBytes {
		n.sendTo(p)
	}
}

func (n *Node) sendTo(p *peer) {
	if m := p.out; m.Pulse != nil || len(m.Batches) > 0 || len(m.Resends) > 0 {
		p.out, p.outSize = wire.Replicate{}, 0
		m.Epoch = n.epoch
		n.env.Send(p.id, &m)
	}
}

func (n *Node) sendToPeers() {
	for _, p := range n.peers.ordered {
		n.sendTo(p)
		n.flushTerms(p)
	}
}

// tickPeers reviews the shards and tells each peer how this node is doing.
func (n *Node) tickPeers() {
	now := n.env.Now()
	if now < n.peers.pulseAt {
		return
	}
	n.peers.pulseAt = now + pulseInterval
	n.peers.pulses++
	n.reportHeat()
	n.askForFeeds()
	n.review()
	// A pulse goes without batches, so that it can overtake them.
	n.sendToPeers()
	defer n.sendToPeers()
	for _, p := range n.peers.ordered {
		p.out.Pulse = &wire.Pulse{Boot: n.boot, Count: n.peers.pulses, Epoch: n.epoch, Stuck: n.stuck(), Deaf: n.silent(p)}
	}
	for _, s := range n.ordered {
		if !s.listed || s.ready() && !s.Abdicated() {
			continue
		}
		for _, id := range s.State().Followers() {
			if p := n.peers.byID[id]; p != nil {
				p.out.Pulse.Unready = append(p.out.Pulse.Unready, s.Shard())
			}
		}
	}
	for _, p := range n.peers.ordered {
		pulse, wasCalm := p.out.Pulse, p.calm
		p.calm = !pulse.Stuck && !pulse.Deaf && len(pulse.Unready) == 0 && p.pulse.Boot != 0 && !p.pulse.Deaf
		if p.calm && wasCalm && pulse.Count%calmPulses != 0 {
			p.out.Pulse = nil
		}
	}
}
