package pages

// RollBack returns the version of the batch seq, which undoes all after to. The last of those has made undone.
//
// They have changed the cached pages in place, so those are recalled. Any that cannot be is read when it is next needed.
func (s *Memory) RollBack(undone, to *Version, seq uint64) (*Version, error) {
	b := s.newApplication(to, seq)
	for i := range to.Dir().Len() {
		slot := to.Dir().Slot(i)
		if digest := to.Values().Get(slot); digest != undone.Values().Get(slot) && s.recall(b.cache, b.checker, to, i, func(entries) {}) {
			b.cache.put(slot, newCachedPage(digest, b.checker.Spare, to.Seq()))
		}
	}
	b.end()
	next, _, err := s.Apply(to, seq, nil)
	return next, err
}
