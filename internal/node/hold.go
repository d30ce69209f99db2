package node

// This file says whether the window that is held open for an archive is what takes the node's room (R18).

// measureHold runs once an epoch, and returns wire.Report.HoldIsLight.
func (n *Node) measureHold() (light bool) {
	s, pastBytes := &n.upkeep.space, n.store.Stats().DiskBytes
	for _, shard := range n.ordered {
		if base := shard.Base(); base != nil {
			pastBytes -= base.Version.StoredBytes()
		}
	}
	if n.session.windowStart >= n.session.interims.Back(n.epoch, n.config.Settings.WindowEpochs) {
		s.unheldBytes = pastBytes
	}
	// Under a quota, only a write tells that the room is used up.
	if n.outgrown != nil || n.log.outOfRoom && !s.short {
		return false
	}
	// It has taken less than is left until the disk is short or full, or than would have to be freed to end that.
	distance := func(limitBytes int64) int64 { return max(s.spareBytes-limitBytes, limitBytes-s.spareBytes) }
	return pastBytes-s.unheldBytes < min(distance(shortBytes), distance(fullBytes))
}
