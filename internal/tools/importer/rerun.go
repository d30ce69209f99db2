package importer

import (
	"hash/maphash"
	"os"
	"path/filepath"
	"sync"

	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// This file keeps an import that was killed from spoiling the one that repeats it. A write stays valid
// until its deadline, and a relay may deliver it late. That matters only for a key that a later line writes too.

// A Trace is a folder that shows an import to have writes under way. It outlives one that does not see them end.
type Trace struct {
	dir  string
	lock *lockfile.Held // nil if no trace could be left, and so perhaps none before
	// earlier has the traces of imports that are over.
	earlier []string
}

// LeaveTrace makes a Trace of an import into a registry, under a folder that may be empty if there is none.
func LeaveTrace(folder, registry string) *Trace {
	t, traces := new(Trace), filepath.Join(folder, "running", registry)
	if folder == "" || os.MkdirAll(traces, 0o700) != nil {
		return t
	}
	entries, err := os.ReadDir(traces)
	for _, entry := range entries {
		if dir := filepath.Join(traces, entry.Name()); lockfile.Holder(dir) == 0 {
			t.earlier = append(t.earlier, dir)
		}
	}
	if err == nil {
		t.dir, err = os.MkdirTemp(traces, "")
	}
	if err == nil {
		t.lock, _ = lockfile.LockUsers(t.dir)
	}
	return t
}

// End removes the Trace, unless some write's outcome is unknown.
func (t *Trace) End(s Summary) {
	if t.lock == nil {
		return
	}
	if s.Unknown == 0 {
		_ = os.RemoveAll(t.dir) // One that stays costs a later import only time.
	}
	_ = t.lock.Close()
}

// Guard returns source, but has a key's second line wait until the writes of earlier imports can no longer be applied.
// outlast returns when those that were signed before its call cannot. waits is called if a line has to wait.
func (t *Trace) Guard(source Source, outlast func() error, waits func()) Source {
	if t.lock != nil && len(t.earlier) == 0 {
		return source
	}
	g := &guard{Source: source, waits: waits, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}, over: make(chan struct{})}
	g.outlast = sync.OnceValue(func() error {
		defer close(g.over)
		err := outlast()
		for i := 0; err == nil && i < len(t.earlier); i++ {
			_ = os.RemoveAll(t.earlier[i])
		}
		return err
	})
	go func() { _ = g.outlast() }() // A line that waits gets the error.
	return g
}

// maxSeenKeys bounds a guard's memory. Past it every line waits.
const maxSeenKeys = 1 << 22

type guard struct {
	Source
	outlast func() error
	over    chan struct{} // closed when that has returned
	waits   func()
	seed    maphash.Seed
	seen    map[uint64]struct{} // nil once no line has to wait
}

func (g *guard) Next() (Record, error) {
	r, err := g.Source.Next()
	if err != nil || g.seen == nil {
		return r, err
	}
	select {
	case <-g.over:
	default:
		key := maphash.Bytes(g.seed, r.Key)
		if _, again := g.seen[key]; !again && len(g.seen) < maxSeenKeys {
			g.seen[key] = struct{}{}
			return r, nil
		}
		g.waits()
	}
	g.seen = nil
	return r, g.outlast()
}
