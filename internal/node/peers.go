package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// PeerDown implements machine.Machine.
func (n *Node) PeerDown(id wire.Peer) {
	if n.peers.Down(id) {
		n.review()
	} else if n.session.PeerDown(id) {
		n.reattest()
	}
	n.shards.Soon()
}

func (n *Node) sendToPeers() {
	for _, p := range n.peers.All() {
		n.links.Flush(p)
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
	n.links.AskForFeeds()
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

// onChecked follows the check of a peer's batch.
func (n *Node) onChecked(a *intake.Arrival) {
	followed, fresh := n.links.Checked(a)
	if followed {
		n.heat.Follow(a.Batch.Requests())
	}
	if fresh {
		n.appeals.ChargeRates(a.From.ID, a.Batch, a.Rated)
	}
}
