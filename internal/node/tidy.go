package node

import (
	"errors"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A tidier runs the store's background work: one piece after another, for as long as there
// is any. When that is not enough, commits do some too, and so slow the writes down.
type tidier struct {
	env     machine.Env
	store   *store.Store
	running bool
	// again says that something has changed since the running piece began.
	again bool
}

// start is called whenever the store may have work: after a commit, and each epoch.
func (t *tidier) start() {
	if t.again = t.running; t.running {
		return
	}
	t.running = true
	var more bool
	var err error
	t.env.Go(machine.Patient, func() { more, err = t.store.Tidy() }, func() {
		// A failed write has ended the process already (R13). The next epoch tries again.
		if t.running = false; err != nil && !errors.Is(err, store.ErrDiskFull) {
			t.env.Log().Warn("tidying the store failed", "error", err)
		}
		if err == nil && (more || t.again) {
			t.start()
		}
	})
}
