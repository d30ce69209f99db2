package pipeline

import (
	"errors"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A tidier runs the store's background work: one piece after another, or a few at once, for as long
// as there is any. When that is not enough, commits do some too, and so slow the writes down.
type tidier struct {
	env     machine.Env
	store   *store.Store
	running int
	// again says that something has changed since the last piece began.
	again bool
	// behind says that one piece after another was not keeping up, when the last ended.
	behind bool
}

// start is called whenever the store may have work: after a commit, and each epoch.
func (t *tidier) start() {
	if t.again = t.running > 0; !t.again {
		t.run()
	}
}

func (t *tidier) run() {
	t.running, t.again = t.running+1, false
	var more bool
	var err error
	var wanted int
	class := machine.Upkeep
	if t.behind {
		class = machine.Batch
	}
	t.env.Go(class, func() {
		more, err = t.store.Tidy()
		wanted = t.store.Tidiers()
	}, func() {
		// A failed write has ended the process already (R13). The next epoch tries again.
		t.behind = wanted > 1
		if t.running--; err != nil && !errors.Is(err, store.ErrDiskFull) {
			t.env.Log().Warn("tidying the store failed", "error", err)
		}
		for err == nil && (more && t.running < wanted || t.again && t.running == 0) {
			t.run()
		}
	})
}
