package recovery

// This file tells a copy of an earlier shard from one of the shard that now has its number (M6). All of
// the earlier one's cuts are lower, so until it is deleted it only seems to be far behind.

// LearnFirstSeq takes the sealers' word that this number is spare or about to be split to,
// and that its next shard starts at seq or above.
func (c *Copy) LearnFirstSeq(seq uint64) { c.firstSeq = max(c.firstSeq, seq) }

// Precedes reports whether c holds, or is fetching, a shard that ended below firstSeq.
func (m *Manager) Precedes(c *Copy, firstSeq uint64) bool {
	switch {
	case firstSeq == 0:
		return false
	case c.state == Absent:
		return !c.Idle() && c.choreSeq < firstSeq
	case c.Base() != nil:
		return c.Base().Seq < firstSeq
	}
	seq, _ := m.store.StoredSeq(c.Shard())
	return seq < firstSeq
}

// Outlived reports whether c is of an earlier shard, and is to be erased. Like one that is Gone,
// it stays while its replay may split off a half.
func (m *Manager) Outlived(c *Copy) bool {
	return c.state != Absent && m.Precedes(c, m.firstSeqOf(c)) && (c.Splits() == nil || !m.replays(c))
}

// mixes reports whether a repair of c would begin from an earlier shard, or lead to one.
func (m *Manager) mixes(c *Copy) bool {
	return m.Precedes(c, m.firstSeqOf(c)) || c.State().Cut.Seq < c.firstSeq
}

// firstSeqOf returns the seq below which c is of an earlier shard. One that is only in a folder which is set aside may be of any.
func (m *Manager) firstSeqOf(c *Copy) uint64 {
	present := c.State().FirstSeq
	if present <= c.firstSeq {
		return c.firstSeq
	} else if _, stored := m.store.StoredSeq(c.Shard()); !stored && c.Base() == nil {
		return c.firstSeq
	}
	return present
}
