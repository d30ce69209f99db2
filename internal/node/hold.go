package node

// This file says whether the window that is held open for an archive is what takes the node's room (R18).

// measureHold runs once an epoch, and returns wire.Report.HoldIsLight.
func (n *Node) measureHold() (light bool) {
	s := &n.upkeep.space
	// Under a quota, only a write tells that the room is used up.
	if n.outgrown != nil || n.log.outOfRoom && !s.short {
		return false
	}
	// It has taken less than is left until the disk is short or full, or than would have to be freed to end that.
	distance := func(below bool, limitBytes int64) int64 {
		overBytes := s.spareBytes - limitBytes
		if below && overBytes > 0 {
			return min(overBytes, fullBytes-overBytes)
		}
		return max(overBytes, -overBytes)
	}
	return s.heldBytes < min(distance(s.short, shortBytes), distance(s.full, fullBytes))
}

// heldPast returns where the window starts, where it would without a hold, and during one whether each shard has left the node.
func (n *Node) heldPast() (start, usualStart uint64, hasLeft map[uint32]bool) {
	start, usualStart = n.session.windowStart, n.session.interims.Back(n.epoch, n.config.Settings.WindowEpochs)
	if start < usualStart {
		hasLeft = map[uint32]bool{}
		for _, s := range n.ordered {
			hasLeft[s.Shard()] = s.Listed() && (!s.Follows() || s.State().AbsorbedEpoch != 0)
		}
	}
	return start, usualStart, hasLeft
}
