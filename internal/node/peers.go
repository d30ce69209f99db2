package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A link is what passes between this node and one peer.
type link struct {
	batchAt    time.Duration // when its batches were last being checked
	batchEpoch uint64        // the epoch that it knew on sending the last one that has been
	unchecked  int           // its batches that have yet to be
	out        wire.Replicate
	outSize    int
	refunds    owedRefunds
	debt       pace.Debt
	wantsFeed  []uint32      // the shards whose batches it last asked for, as a mirror
	wantsUntil time.Duration // when that request lapses
}

var linkTo = peers.NewLocal[link]()

// PeerDown implements machine.Machine.
func (n *Node) PeerDown(id wire.Peer) {
	if n.peers.Down(id) {
		n.review()
	} else if n.session.PeerDown(id) {
		n.reattest()
	}
	n.shards.Soon()
}

func (n *Node) onReplicate(from wire.Peer, m *wire.Replicate) {
	p := n.peers.Get(from)
	if p == nil {
		return
	}
	n.peers.Hear(p, m.Pulse)
	for i := range m.Batches {
		// A node without room drops batches, and is repaired later.
		if n.room.Full() || !n.makeRoom() {
			break
		}
		b := &m.Batches[i]
		n.allowance.HeldBytes += int64(len(b.Raw))
		linkTo(p).unchecked++
		n.signatures.Add(intake.Arrival{ProvenBatch: *b, From: p, Epoch: m.Epoch})
	}
	n.onRefunds(p, m.Refunds)
	for _, r := range m.Resends {
		if s := n.shards.Get(r.Shard); s != nil && s.Listed() {
			n.answerResend(s, p, r.Seq, m.Epoch)
		}
	}
	n.shards.Soon()
}

// sendBatch sends a batch of s, with its proofs if the peer is one that attests.
func (n *Node) sendBatch(p *peer, s *shard, batch *replica.Batch) {
	b := wire.ProvenBatch{Raw: batch.Raw, Promise: n.aids.Promise(p, s, batch)}
	if slices.Contains(s.State().Members, p.ID) {
		b.Proofs = batch.Evidence.Proofs
		linkTo(p).outSize += batch.Evidence.ProofBytes
	}
	linkTo(p).out.Batches = append(linkTo(p).out.Batches, b)
	if linkTo(p).outSize += len(b.Raw); linkTo(p).outSize >= peers.MaxMessageBytes {
		n.sendTo(p)
	}
}

func (n *Node) sendTo(p *peer) {
	linkTo(p).out.Pulse, p.Draft = p.Draft, nil
	leaving := linkTo(p).out.Pulse != nil || len(linkTo(p).out.Batches) > 0 || len(linkTo(p).out.Resends) > 0
	n.attachRefunds(p, leaving)
	if m := linkTo(p).out; leaving || len(m.Refunds) > 0 {
		linkTo(p).out, linkTo(p).outSize = wire.Replicate{}, 0
		m.Epoch = n.session.Epoch()
		n.env.Send(p.ID, &m)
	}
}

func (n *Node) sendToPeers() {
	for _, p := range n.peers.All() {
		n.sendTo(p)
		n.aids.Flush(p)
		n.terms.Flush(p)
	}
}

// tickPeers reviews the shards and tells each peer how this node is doing.
func (n *Node) tickPeers() {
	if !n.peers.PulseDue() {
		if n.peers.ReviewDue() {
			n.review()
		}
		return
	}
	n.peers.BeginPulse(n.heat.Unmeasured(n.intake.Taken()))
	if at, running := n.log.StallsAt(); running { // If the disk has stalled, the peers hear of it at once.
		n.peers.PulseBy(at + machine.TickInterval)
	}
	if n.heat.Pulse(n.intake.Taken()) {
		n.terms.MakeLeaves()
	}
	n.askForFeeds()
	n.review()
	// A pulse goes without batches, so that it can overtake them.
	n.sendToPeers()
	n.peers.DraftPulses(wire.Pulse{
		MaxShardBytes: n.config.MaxShardBytes, Starting: n.strain.Starting(),
		BusyPercent: n.meter.Pace().BusyPercent, SlowDisk: n.log.Slow(), Stuck: n.room.Stuck(), Lack: n.room.Lack(),
	}, n.room.Declines)
	n.aids.AskInPulses()
	n.room.TellPeers()
	n.peers.SpacePulses()
	n.sendToPeers()
}

// onChecked gives a peer's batch to its shard.
func (n *Node) onChecked(a *intake.Arrival) {
	// Only now can the shard tell that a batch from before this one is missing.
	p := a.From
	linkTo(p).batchAt, linkTo(p).batchEpoch, linkTo(p).unchecked = n.env.Now(), a.Epoch, linkTo(p).unchecked-1
	if a.Err != nil {
		// There is no telling which shard it was meant for.
		for _, s := range n.shards.Routes() {
			s.Accuse(a.From.ID, 0, a.Err)
		}
		return
	}
	if s := n.shards.Get(a.Batch.Body.Shard); s != nil && s.Listed() && !s.Outrun() && !n.room.Declines(s) {
		n.allowance.HeldBytes += a.Batch.MemoryBytes() - int64(len(a.Raw))
		n.heat.Follow(a.Batch.Requests())
		if a.Batch.Promise = a.Promise; s.Receive(a.Batch) && !s.Leads() {
			n.feed(s, a.Batch)
			n.appeals.ChargeRates(p.ID, a.Batch, a.Rated)
		}
		n.shards.Touch(s)
	}
}
