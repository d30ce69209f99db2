package rootlog

// Kept returns how many hashes t holds.
func (t *Tail) Kept() int { return len(t.hashes) }
