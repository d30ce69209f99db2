package remote

import (
	"cmp"
	"sync/atomic"
	"time"
)

// This file remembers which machines are slow. Among thousands of nodes a client asks each too seldom to know that it stalls,
// but the nodes of one machine stall together (journal/thirty-thousand-nodes.md).

const (
	// A machine with fewer than crowdedNodes is judged by each of them. Those are also large, and a read costs their backups much.
	crowdedNodes = 8
	// A machine's latency is the mean of about the last machineReplies, none of which counts for more than maxMachineLatency.
	machineReplies, maxMachineLatency = 32, 50 * time.Millisecond
	// It is slow beside another if that is over half as long again, and slowMargin more.
	slowMargin = 2 * time.Millisecond
)

// A machine is the nodes that have one host name. Racing updates may be lost, which does no harm.
type machine struct {
	nodes   atomic.Int32
	latency atomic.Int64 // zero until one has replied
}

// note takes the latency of a read of the latest epoch. It does nothing to a nil machine.
func (m *machine) note(took time.Duration) {
	if m != nil {
		sample := int64(min(took, maxMachineLatency))
		mean := cmp.Or(m.latency.Load(), sample)
		m.latency.Store(mean + (sample-mean)/machineReplies)
	}
}

// OnSlowerMachine reports whether n is one of a crowd whose replies take clearly longer than those from other's machine.
func (n *Node) OnSlowerMachine(other *Node) bool {
	if n.machine == nil || other.machine == nil || n.machine.nodes.Load() < crowdedNodes {
		return false
	}
	usual := other.machine.latency.Load()
	return usual > 0 && n.machine.latency.Load() > usual+usual/2+int64(slowMargin)
}
