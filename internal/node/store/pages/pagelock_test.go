package pages

import (
	"runtime"
	"sync"
	"testing"
)

func TestAPageLockKeepsReadersFromAWriter(t *testing.T) {
	var l pageLock
	var first, second int
	var all sync.WaitGroup
	for kind := range 6 {
		all.Go(func() {
			for range 2000 {
				switch {
				case kind < 2:
					l.Lock()
					first++
					runtime.Gosched()
					second++
					l.Unlock()
					continue
				case kind < 4:
					l.RLock()
				case !l.TryRLock():
					continue
				}
				seen := first
				if runtime.Gosched(); second != seen {
					t.Errorf("a reader saw %d, and then %d", seen, second)
				}
				l.RUnlock()
			}
		})
	}
	all.Wait()
}
