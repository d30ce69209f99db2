package sealer_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestASealerIsChargedAndGivesWayWhileNothingIsSealed(t *testing.T) {
	t.Parallel()
	w, account := newWorld(t, 3, 1), memory.NewAccount(1<<20)
	w.sealers[0].account = account
	startAll(w.sealers...)
	w.seals(8)
	held := func(use string) int64 {
		for _, c := range account.Claims() {
			if c.Name == use {
				return c.Held()
			}
		}
		return 0
	}
	for _, p := range w.sealers[1:] {
		p.Pause(100 * interval)
	}
	w.run(3 * interval)
	for _, use := range []string{"past_epochs", "log", "backlogs"} {
		if held(use) == 0 {
			t.Errorf("nothing is charged for %s", use)
		}
	}
	before := held("past_epochs")
	account.Settle(-1 << 20)
	if w.run(interval); held("past_epochs") > before/3 {
		t.Errorf("short of memory, it keeps %d of %d bytes of past epochs", held("past_epochs"), before)
	}
}
