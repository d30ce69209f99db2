package diskfault

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides when reads of the store have failed for long enough to set it aside.

// failures is what the node knows of the store's files that fail now.
type failures struct {
	since map[string]time.Duration // by name
	// The newest spell of failures, of any files, began at spellAt, and the last of them was at failedAt.
	spellAt, failedAt time.Duration
	// wellAt is when in that spell every replica last served.
	wellAt  time.Duration
	running bool
	dueAt   time.Duration
}

// spell returns when the spell began to which a failure at the given time belongs.
func (f *failures) spell(now time.Duration) time.Duration {
	if f.failedAt == 0 || now-f.failedAt > calmTime {
		return now
	}
	return f.spellAt
}

// lastedFor returns the length of the spell so far, or zero if no file has failed of late.
func (f *failures) lastedFor(now time.Duration) time.Duration {
	if len(f.since) == 0 && (f.spell(now) == now || f.failedAt == f.spellAt) {
		return 0
	}
	return max(f.failedAt-f.spellAt, probeInterval)
}

// HasLasted reports whether the store in storeDir is to be set aside, now that its reads have failed for some time.
func HasLasted(files vfs.FS, storeDir string, failingFor time.Duration) bool {
	return failingFor >= store.Fleeting && failingFor >= store.Patience(files, storeDir)
}

func (w *Watch) tickFailures() {
	f, now := &w.failures, w.env.Now()
	if f.running || now < f.dueAt || len(f.since) == 0 && !w.store.HasFailed() {
		return
	}
	f.running = true
	lasted, since, spellAt, aside := false, f.since, f.spell(now), w.unread.folders > 0
	if w.host.Well() || spellAt == now {
		f.wellAt = now
	}
	heldUpFor := now - f.wellAt
	var failing []*store.ReadError
	var err error
	w.env.Go(machine.Urgent, func() {
		failing = w.store.Failing()
		var names []string
		for _, failure := range failing {
			age := now - cmp.Or(since[failure.Name], now)
			// No wait brings back a deleted file. And a repair stops at the first file that fails, so each of several would cost a whole wait.
			lasted = lasted || (failure.Gone || aside) && age >= store.Fleeting
			names = append(names, failure.Name)
		}
		// A restart interrupts every replica, so a failure that holds none up gets the longest wait.
		if w.store.Clogged() {
			heldUpFor = now - spellAt
		}
		lasted = lasted || len(failing) > 0 && (now-spellAt >= store.Lasting || HasLasted(w.fs, w.storeDir, heldUpFor))
		// Files that began to fail later go too, or each would cost a start and a folder of its own.
		if lasted {
			err = w.store.GiveUp(names)
		}
	}, func() {
		f.running, f.dueAt, f.since = false, w.env.Now()+probeInterval, map[string]time.Duration{}
		for _, failure := range failing {
			f.since[failure.Name], f.spellAt, f.failedAt = cmp.Or(since[failure.Name], now), spellAt, now
		}
		switch {
		case lasted && (err == nil || errors.Is(err, fs.ErrNotExist)): // The whole folder may be gone.
			w.env.Fail(fmt.Errorf("%w, to set aside a store whose reads go on failing: %w", ErrMustRestart, failing[0]))
		case lasted && !durable.IsFull(err) && !durable.IsShortage(err):
			w.env.Fail(fmt.Errorf("giving up files whose reads go on failing: %w", err)) // It may be an fsync (R13).
		case lasted:
			f.dueAt += warnInterval
			w.env.Log().Warn("the store cannot be set aside, and its compactions and repairs go on waiting", "error", err)
		case len(since) == 0 && len(failing) > 0:
			w.env.Log().Warn("the disk fails reads, so compactions and repairs wait for it; if that lasts, the store is set aside", "error", failing[0])
		case len(since) > 0 && len(failing) == 0:
			w.env.Log().Info("the disk's reads succeed again")
		}
	})
}
