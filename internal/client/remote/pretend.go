package remote

// This file lets the tests of other packages describe a node without running one.

// PretendBacklog makes so many reads of the latest epoch, and of named ones, seem to wait for n.
func (n *Node) PretendBacklog(latest, named int32) {
	n.latestReads.length.Store(latest)
	n.namedReads.length.Store(named)
}
