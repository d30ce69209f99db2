package spare

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestItemsOutlastCollectionsButNotTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l List[int]
		l.Put(l.Get()) // The first starts the clock.
		a, b := l.Get(), l.Get()
		l.Put(a)
		l.Put(b)
		runtime.GC()
		runtime.GC()
		if got := l.Get(); got != b || a == b {
			t.Error("the item that was put back last did not come first")
		}
		time.Sleep(keepTime)
		if l.Put(b); len(l.items) != 0 {
			t.Errorf("%d items are kept past their time", len(l.items))
		}
	})
}

func TestAnItemThatIsSeldomUsedLastsForItsUses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made := 0
		l := List[int]{Uses: 5, New: func() *int { made++; return new(int) }}
		for range 1 + 2*l.Uses {
			l.Put(l.Get())
			time.Sleep(keepTime)
		}
		if made != 3 {
			t.Errorf("%d items were made, want the first and one for each %d uses", made, l.Uses)
		}
	})
}

func TestShedLetsGoOfIdleItems(t *testing.T) {
	var l List[int]
	l.Put(l.Get()) // The first Put starts the list afresh.
	item := l.Get()
	l.Put(item)
	if Shed(); l.Get() == item {
		t.Error("the list has kept its item")
	}
}
