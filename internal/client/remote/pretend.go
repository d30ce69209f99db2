package remote

import "time"

// This file lets the tests of other packages describe a node without running one.

// PretendBacklog makes so many reads of the latest epoch, and of named ones, seem to wait for n.
func (n *Node) PretendBacklog(latest, named int32) {
	n.latestReads.length.Store(latest)
	n.namedReads.length.Store(named)
}

// PretendSilence makes n seem to have owed a reply for so long.
func (n *Node) PretendSilence(length time.Duration) {
	n.latestReads.awaitedSince.Store(int64(Now() - length))
}

// PretendDistance makes n seem to have been measured at that round trip.
func (n *Node) PretendDistance(roundTrip time.Duration) { n.settle(roundTrip) }

// PretendStalling makes n seem to have kept all its readers waiting until just now.
func (n *Node) PretendStalling() {
	n.stalls.stalled.Store(int64(stallMemory))
	n.stalls.notedAt.Store(int64(Now()))
}

// PretendReplies makes n seem to have given so many replies, each after that silence and 100 ms after the last.
func (n *Node) PretendReplies(count int, silence time.Duration) {
	for range count {
		n.stalls.note(silence, time.Duration(n.stalls.notedAt.Load())+100*time.Millisecond)
	}
}

// PretendLatency makes so many reads of n's machine seem to have taken that long.
func (n *Node) PretendLatency(count int, took time.Duration) {
	for range count {
		n.machine.note(took)
	}
}
