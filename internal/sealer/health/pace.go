package health

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file compares the nodes' paces. A node is slow only beside the others: when
// all are busy, or share one disk, moving shards among them would help nobody.

const (
	// LeadCost is the work of leading a shard, reads included, when holding it is 1.
	LeadCost = 2.4
	// A processor is slow if it is busy for over minBusyPercent of the time, and
	// for over busyFactor times as long as the median one.
	minBusyPercent = 65
	busyFactor     = 1.25
	// Near the peak all are busy, and a slow one shows only by falling behind. That counts if at most one node
	// in behindPart has. Of more, it counts for as many as the others can relieve before they are busy for fullPercent.
	behindPart, fullPercent = 8, 85
	// A disk is slow if its wait passes wire.SlowLogWait, and waitFactor times the median.
	waitFactor = 4
	// Below minComparedPercent a node's time goes mostly to fixed costs, and says little of its speed.
	minComparedPercent = 5
	// helpEpochs after a node's recovery it has its shards back, and its peers' reports show that.
	helpEpochs = 5
	// A node helps if over one in borrowedPart of the shards that it leads are such peers'.
	borrowedPart = 4
)

// paces are a node's last three reports, newest first.
type paces [3]wire.Pace

// usual returns their median, so that one bad epoch counts for nothing and two do.
func (p *paces) usual() wire.Pace {
	return wire.Pace{
		BusyPercent:    median([]uint8{p[0].BusyPercent, p[1].BusyPercent, p[2].BusyPercent}),
		MachinePercent: median([]uint8{p[0].MachinePercent, p[1].MachinePercent, p[2].MachinePercent}),
		LogWait:        median([]time.Duration{p[0].LogWait, p[1].LogWait, p[2].LogWait}),
		StalledPercent: median([]uint8{p[0].StalledPercent, p[1].StalledPercent, p[2].StalledPercent}),
		Lagging:        p[0].Lagging, // which the node has judged over time
		Behind:         p[0].Behind && (p[1].Behind || p[2].Behind) || p[1].Behind && p[2].Behind,
	}
}

// median returns the middle value, or the lower of two. It reorders values.
func median[T uint8 | time.Duration | float64](values []T) (middle T) {
	if slices.Sort(values); len(values) > 0 {
		middle = values[(len(values)-1)/2]
	}
	return middle
}

// Nodes returns the pace of each node that is up, and is a member of some shard or has closed
// ports, by ascending number. It also returns the median of the members' BusyPercents.
func (t *Tracker) Nodes(s *ledger.State) (nodes []wire.NodeStatus, medianBusy uint8) {
	work, leads := make([]float64, len(s.Nodes)), make([]float64, len(s.Nodes))
	for _, shard := range s.Shards {
		if shard != nil {
			work[shard.Primary.Number()] += LeadCost
			leads[shard.Primary.Number()]++
			for _, p := range shard.Members {
				work[p.Number()]++
			}
		}
	}
	helping := t.helpers(s)
	var busy []uint8
	var waits []time.Duration
	var costs []float64
	behind, roomPercent := 0, 0.0
	for i, record := range s.Nodes {
		if record == nil {
			continue
		}
		if n, up := t.up(s, record.ID); up && n.known && (work[i] > 0 || n.closed != 0) {
			pace := n.paces.usual()
			nodes = append(nodes, wire.NodeStatus{Node: record.ID, Pace: pace, Closed: n.closed, Unreachable: n.missedProbes >= unreachableProbes})
			if work[i] == 0 {
				continue
			}
			if pace.Behind {
				behind++
			} else {
				roomPercent += max(0, fullPercent-float64(pace.BusyPercent))
			}
			busy, waits, costs = append(busy, pace.BusyPercent), append(waits, pace.LogWait), append(costs, float64(pace.BusyPercent)/work[i])
		}
	}
	medianBusy = median(busy)
	medianWait, medianCost := median(waits), median(costs)
	t.mu.Lock()
	obstacles := t.obstacles
	t.mu.Unlock()
	for i := range nodes {
		n := &nodes[i]
		n.Obstacle = obstacles[n.Node]
		if n.Behind && behind*behindPart > len(busy) {
			needPercent := leads[n.Node.Number()] * LeadCost * medianCost
			if n.Behind = needPercent < roomPercent; n.Behind {
				roomPercent -= needPercent
			}
		}
		n.SlowProcessor = n.Behind || n.BusyPercent > minBusyPercent && float64(n.BusyPercent) > busyFactor*float64(medianBusy) && !helping[n.Node.Number()]
		n.SlowDisk = n.LogWait > max(wire.SlowLogWait, waitFactor*medianWait)
		if medianBusy >= minComparedPercent && work[n.Node.Number()] > 0 {
			n.CostPercent = uint32(100 * float64(n.BusyPercent) / work[n.Node.Number()] / medianCost)
		}
	}
	return nodes, medianBusy
}

// helpers says, by number, which nodes send copies to a peer that recovers, or lead many of its shards. That passes soon,
// so being busy does not make them slow. Being behind does, since writes are late meanwhile. A peer that only has checks to make is no such
// load. After a power cut nearly every node has one, and the slow would keep their shards until the last check had ended.
func (t *Tracker) helpers(s *ledger.State) []bool {
	recovering, copying, helping := make([]bool, len(s.Nodes)), make([]bool, len(s.Nodes)), make([]bool, len(s.Nodes))
	lately := func(epoch uint64) bool { return epoch > 0 && s.BeatsSince(epoch) <= helpEpochs }
	for i, record := range s.Nodes {
		if record != nil {
			n, up := t.up(s, record.ID)
			recovering[i], copying[i] = up && lately(n.recoveringAt), up && lately(n.copyingAt)
		}
	}
	leads, borrowed := make([]int, len(s.Nodes)), make([]int, len(s.Nodes))
	for _, shard := range s.Shards {
		if shard == nil {
			continue
		}
		if leads[shard.Primary.Number()]++; shard.Primary != shard.Members[0] && recovering[shard.Members[0].Number()] {
			borrowed[shard.Primary.Number()]++
		}
		for _, p := range shard.Members {
			for _, other := range shard.Members {
				helping[other.Number()] = helping[other.Number()] || other != p && copying[p.Number()]
			}
		}
	}
	for i := range helping {
		helping[i] = helping[i] || borrowed[i]*borrowedPart > leads[i]
	}
	return helping
}
