package store

import "testing"

func TestAShardIsNotReadAheadOfItsCheck(t *testing.T) {
	d := newDenseStore(t)
	s := openStore(t, d.asideDir.fs, d.asideDir.options)
	_, _, err := s.Head(5)
	check(t, err)
	s.Lead(func(shard uint32) bool { return shard == 5 })
	s.Squeeze(-1<<30, 0)
	b := s.cache.shard(5)
	if tidy(t, s); b.count > 0 {
		t.Errorf("%d pages were read ahead", b.count)
	}
	v, _, err := s.Load(5)
	if check(t, err); b.count != v.SlotsUsed() {
		t.Errorf("the check cached %d of %d pages", b.count, v.SlotsUsed())
	}
}

func TestAHurriedCheckLeavesTheCachingForLater(t *testing.T) {
	d := newDenseStore(t)
	s := openStore(t, d.asideDir.fs, d.asideDir.options)
	s.Lead(func(shard uint32) bool { return shard == 5 })
	s.Squeeze(-1<<30, 0)
	s.Hurry(true)
	v, _, err := s.Load(5)
	check(t, err)
	b := s.cache.shard(5)
	if tidy(t, s); b.count > 0 {
		t.Errorf("%d pages were cached in a hurry", b.count)
	}
	s.Hurry(false)
	if tidy(t, s); b.count != v.SlotsUsed() {
		t.Errorf("afterwards it has %d of its %d pages", b.count, v.SlotsUsed())
	}
}
