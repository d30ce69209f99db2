package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is what a node does at each pulse.

// tickPeers reviews the shards and tells each peer how this node is doing.
func (n *Node) tickPeers() {
	if n.peers.TellAlive(); !n.peers.PulseDue() {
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
	n.review()
	// A pulse goes without batches, so that it can overtake them.
	n.sendToPeers()
	n.peers.DraftPulses(wire.Pulse{
		MaxShardBytes: n.config.MaxShardBytes,
		BusyPercent:   n.meter.Pace().BusyPercent, SlowDisk: n.log.Slow(), Behind: n.delay.Behind(), Stuck: n.room.Stuck(), Lack: n.room.Lack(),
	}, n.room.Declines)
	n.aids.AskInPulses()
	n.room.TellPeers()
	n.peers.SpacePulses(peers.Repose{
		Busy: !n.intake.Idle() || n.recovery.Busy() || n.appeals.Pending() || n.log.Waited() > 0 || n.heat.Any(), Dormant: n.log.Dormant(),
	})
	n.sendToPeers()
}

// review looks at every shard a few times a second, for what no event
// announces: a silent primary, a lost quorum, a gap, a replica left behind.
func (n *Node) review() {
	n.intake.CountHeld()
	n.ids.Review()
	n.upkeep.EraseOutlived()
	n.run(n.recovery.AskMissed())
	n.session.Report().Complaints = nil
	n.peers.Review()
	n.reads.PeersAgree(n.peers.Agree())
	n.delay.Wait(n.log.Waited())
	n.queue.Review(n.peers.FewBehind(true))
	n.reads.SetStarting(n.recovery.Starting() && n.config.Gate != nil) // Simulated reads take no time.
	if n.log.Slow() || n.delay.Behind() || n.recovery.Starting() || !n.peers.AllWell() {
		n.schedule.Hurry()
	}
	n.links.Review()
	n.aids.Review()
	n.config.Gate.Press(n.allowance.Pressed(n.env.Now()) || n.delay.Behind())
	n.config.Gate.Rush(n.recovery.Rushing())
	n.allowance.SealLate = n.session.SinceNotice() > n.session.Interval()*3/2
	n.memory.Review(n.room.Review(), n.allowance)
	n.appeals.Review()
	if n.recovery.Starting() {
		n.terms.Warm()
	}
	status := Status{Counts: n.totals(), Epoch: n.session.Epoch(), Informed: n.session.Informed(), Stuck: n.room.Unfit()}
	for _, s := range n.shards.All() {
		if s.Leads() {
			status.Primaries++
		}
		n.links.ReviewSealed(s)
		n.recovery.Review(s.Copy)
		if !s.Listed() || !s.Follows() {
			if !s.Is(recovery.Absent) {
				status.Strays++
			}
			continue
		}
		status.Replicas++
		if !s.Whole() {
			status.Unready++
		}
		if !n.session.Informed() {
			continue // It goes by hearsay, and only serves reads.
		}
		n.links.ReviewGaps(s)
		if n.peers.ReviewQuorum(s); !s.Quorum && s.QueuedBytes() > 0 {
			n.shards.Touch(s)
		}
		if s.Member() {
			n.complaints.Complain(s)
		}
	}
	status.UnsealedBytes, status.ComputeDelay = n.allowance.HeldBytes, n.queue.Delay()
	status.Delay = n.delay.Usual()
	status.ReadsFailingFor, status.FoldersAside = n.disk.FailingFor(), n.disk.FoldersAside()
	status.ShortOfMemory = n.memory.Short() || n.room.OutgrownBytes() > 0 || n.room.HoldFillsMemory()
	if n.allowance.Full() {
		status.WriteLimit = n.allowance.Speed.PerSecond()
	}
	n.status.Store(&status)
}
