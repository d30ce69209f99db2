package budget

import "testing"

type someRows struct{ pendingBytes, indexBytes int64 }

func (r someRows) MemoryBytes() (pendingBytes, indexBytes int64) { return r.pendingBytes, r.indexBytes }

func TestEveryUserCountsAgainstTheBudget(t *testing.T) {
	b := New(1000, 100)
	b.Rows = someRows{1, 2}
	for i, m := range []*Meter{&b.Pages, &b.History, &b.Indexes, &b.Values} {
		m.Count(4 << i)
	}
	if got := b.Bytes(); got != 63 {
		t.Errorf("got %d bytes, want 63", got)
	}
}

func TestPastsGiveWayBeforeKeptEditsAndPages(t *testing.T) {
	for _, c := range []struct {
		historyBytes, pageBytes int
		pasts, edits            bool
	}{{75, 0, false, false}, {76, 0, true, false}, {101, 0, true, true}, {0, 875, false, false}, {0, 876, true, false}} {
		b := New(1000, 100)
		b.Rows = someRows{}
		b.History.Count(c.historyBytes)
		b.Pages.Count(c.pageBytes)
		if b.ShortOfPasts() != c.pasts || b.ShortOfHistory() != c.edits {
			t.Errorf("%+v: it is short of pasts: %v, and of history: %v", c, b.ShortOfPasts(), b.ShortOfHistory())
		}
	}
}
