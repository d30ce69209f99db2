package pages_test

import "testing"

func TestAShardIsNotReadAheadOfItsCheck(t *testing.T) {
	d := newDenseStore(t)
	s := openStore(t, d.fs, d.options)
	_, _, err := s.Head(5)
	check(t, err)
	s.Lead(func(shard uint32) bool { return shard == 5 })
	s.Squeeze(-1<<30, 0)
	b := s.Cache(5)
	if tidy(t, s); b.Len() > 0 {
		t.Errorf("%d pages were read ahead", b.Len())
	}
	v, _, err := s.Load(5)
	if check(t, err); b.Len() != v.SlotsUsed() {
		t.Errorf("the check cached %d of its %d pages", b.Len(), v.SlotsUsed())
	}
}

func TestABackupsCheckCachesNothing(t *testing.T) {
	d := newDenseStore(t)
	s := openStore(t, d.fs, d.options)
	s.Squeeze(-1<<30, 0)
	v, _, err := s.Load(5)
	b := s.Cache(5)
	if check(t, err); b.Len() > 0 {
		t.Errorf("the check cached %d pages", b.Len())
	}
	s.Lead(func(shard uint32) bool { return shard == 5 })
	if tidy(t, s); b.Len() != v.SlotsUsed() {
		t.Errorf("once it leads it has %d of its %d pages", b.Len(), v.SlotsUsed())
	}
}
