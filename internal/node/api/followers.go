package api

import "time"

const (
	// maxHeadStart is about how far apart the nodes of a busy registry make an epoch readable.
	maxHeadStart = 100 * time.Millisecond
	// A head start adds at most one part in waitShare to a wait. Whoever waited only briefly knew of the epoch already.
	waitShare = 16
)

// headStart returns for how long a new root of some age is kept from a client that has waited for it.
//
// That client's reads will ask every node for this epoch, and those that it reaches a little later would
// hold them all up. The others are seldom later than twice this node's own time (journal/tails.md).
func headStart(waited, age time.Duration) time.Duration {
	return max(0, min(waited/waitShare, age, maxHeadStart)).Truncate(time.Millisecond)
}
