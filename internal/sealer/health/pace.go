package health

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file compares the nodes' paces. A node is slow only beside the others: when
// all are busy, or share one disk, moving shards among them would help nobody.

// Delays are given as shares of wire.Settings.MostDelay.
const (
	// Slow is the delay from which a node's batches begin to miss their seals.
	Slow = 0.65
	// Behind is that from which it needs more time than there is.
	Behind = 1
)

const (
	// LeadCost is the work of leading a shard, reads included, when holding it is 1.
	LeadCost = 2.4
	// A node is slow only with over delayFactor times the median delay.
	delayFactor = 1.25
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

// delayOf returns the delay in a node's last report. A node of release 17d23150 sends none, but
// its rounds take about as long as its cores are busy.
func (t *Tracker) delayOf(n *node) time.Duration {
	if last := len(n.lags) - 1; last >= 0 && n.lags[last].Shard == wire.WholeNode {
		return n.lags[last].For
	}
	pace := n.paces.usual()
	if pace.Behind {
		return 3 * t.mostDelay // It does not say by how much.
	}
	return t.mostDelay * time.Duration(pace.BusyPercent) / 100
}

// Delay returns how long p usually takes over the work for one seal.
func (t *Tracker) Delay(p wire.Peer) float64 { return float64(t.last(p).delay) / float64(t.mostDelay) }

// median returns the middle value, or the lower of two. It reorders values.
func median[T uint8 | time.Duration | float64](values []T) (middle T) {
	if slices.Sort(values); len(values) > 0 {
		middle = values[(len(values)-1)/2]
	}
	return middle
}

// NoteSlow takes the nodes that the planner holds to be slow, which it judges over a longer time.
func (t *Tracker) NoteSlow(slow map[wire.Peer]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slow = slow
}

// Nodes is Paces for operators, who are not to be told of each moment in which some node has a long delay.
func (t *Tracker) Nodes(s *ledger.State) []wire.NodeStatus {
	nodes, _ := t.Paces(s)
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range nodes {
		nodes[i].SlowProcessor = t.slow[nodes[i].Node]
	}
	return nodes
}

// Paces returns the pace of each node that is up, and is a member of some shard or has closed
// ports, by ascending number. It also returns the median of the members' delays.
func (t *Tracker) Paces(s *ledger.State) (nodes []wire.NodeStatus, medianDelay float64) {
	work := make([]float64, len(s.Nodes))
	for _, shard := range s.Shards {
		if shard != nil {
			work[shard.Primary.Number()] += LeadCost
			for _, p := range shard.Members {
				work[p.Number()]++
			}
		}
	}
	helping := t.helpers(s)
	var busy []uint8
	var waits []time.Duration
	var costs, delays []float64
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
			delays = append(delays, t.Delay(record.ID))
			busy, waits, costs = append(busy, pace.BusyPercent), append(waits, pace.LogWait), append(costs, float64(pace.BusyPercent)/work[i])
		}
	}
	medianDelay = median(delays)
	medianBusy, medianWait, medianCost := median(busy), median(waits), median(costs)
	t.mu.Lock()
	obstacles := t.obstacles
	t.mu.Unlock()
	for i := range nodes {
		n := &nodes[i]
		n.Obstacle = obstacles[n.Node]
		delay := t.Delay(n.Node)
		n.SlowProcessor = delay > max(Slow, delayFactor*medianDelay) && (delay > Behind || !helping[n.Node.Number()])
		n.Behind = n.SlowProcessor && delay > Behind
		n.SlowDisk = n.LogWait > max(wire.SlowLogWait, waitFactor*medianWait)
		if medianBusy >= minComparedPercent && work[n.Node.Number()] > 0 {
			n.CostPercent = uint32(100 * float64(n.BusyPercent) / work[n.Node.Number()] / medianCost)
		}
	}
	return nodes, medianDelay
}

// helpers says, by number, which nodes recover, send copies to a peer that does, or lead many of its shards. That passes soon,
// so a long delay does not make them slow. Being behind does, since writes are late meanwhile. A peer that only has checks to make is no such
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
		helping[i] = helping[i] || recovering[i] || borrowed[i]*borrowedPart > leads[i]
	}
	return helping
}
