package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file reads the log. A file that is missing, unreadable or damaged may be whole
// a moment later, and may be the last copy. So the sealer spares it: it goes on as a
// learner that writes nothing, until a leader has given it a whole log or the file can
// be read. To its peers that is a disk that forgets at the next start, which R14 covers.

// rereadInterval is how often a sealer without a leader reads a spared file again.
const rereadInterval = time.Second

// blockBytes is the least that a disk misplaces.
const blockBytes = 4096

// ErrForeign refuses a log that another registry may still need.
var ErrForeign = errors.New("this is the log of another registry: mount this sealer's own volume there, or an empty one, or delete the file if that registry is gone")

// A reading is as much of the log as one attempt could read.
type reading struct {
	path  string
	log   memory
	facts facts
	flaw  error // why that is not the whole of it
}

type sparing struct {
	flaw      error // the file is spared while this is set
	rereading bool
	rereadAt  time.Duration
}

// read may run in a job. An error means that the file is not for this process to judge.
func (g *Group) read() (*reading, error) {
	r := &reading{path: g.path, log: newMemory(g.Sealers)}
	data, flaw := durable.ReadFile(g.disk, r.path)
	if errors.Is(flaw, fs.ErrNotExist) {
		r.path = g.firstPath
		data, flaw = durable.ReadFile(g.disk, r.path)
	}
	if flaw != nil && !errors.Is(flaw, fs.ErrNotExist) && !durable.IsUnreadable(flaw) {
		return nil, flaw
	}
	var err error
	if r.facts, err = r.log.load(data); err != nil && !errors.Is(err, frame.ErrBroken) {
		return nil, fmt.Errorf("%s: %w", r.path, err)
	}
	// A reused disk that loses a write leaves what it had there before. Such a file breaks off, and a whole log does not.
	if g.Foreign != nil && g.Foreign(must(r.log.Snapshot()).GetData()) {
		if err == nil && !breaksInFirstBlock(data) {
			return nil, fmt.Errorf("%s: %w", r.path, ErrForeign)
		}
		r.log, r.facts, err = newMemory(g.Sealers), facts{}, fmt.Errorf("%w: it starts as another registry's log", frame.ErrBroken)
	}
	if r.flaw = flaw; flaw == nil && err != nil {
		r.flaw = fmt.Errorf("%s: %w", r.path, err)
	}
	r.facts.Learner = r.facts.Learner || r.flaw != nil
	r.facts.Boots = append(r.facts.Boots, make([]wire.SealerBoot, len(g.Sealers))...)[:len(g.Sealers)]
	for _, e := range r.log.image(r.facts).Entries {
		if g.CheckEntry == nil || len(e.GetData()) == 0 {
			continue
		}
		if err := g.CheckEntry(e.GetData()); err != nil {
			return nil, fmt.Errorf("%s: entry %d: %w", r.path, e.GetIndex(), err)
		}
	}
	return r, nil
}

// breaksInFirstBlock reports whether a broken frame starts there. In a short log that looks like a torn end.
func breaksInFirstBlock(data []byte) bool {
	for rest := data; len(rest) > 0 && len(data)-len(rest) <= blockBytes; {
		var err error
		if _, rest, err = frame.Cut(rest); err != nil {
			return true
		}
	}
	return false
}

// adopt starts afresh from r.
func (g *Group) adopt(r *reading) error {
	g.log, g.facts, g.flaw = r.log, r.facts, r.flaw
	// The operator may give up what is known to be gone, but not what nobody has seen.
	if g.TrustDisk && !durable.IsUnreadable(r.flaw) {
		g.flaw = nil
	}
	// Only the operator can tell first folders that stand for lost disks from a first start.
	if g.TrustDisk && g.log.last() == founding {
		g.facts.Learner = true
	}
	snap := must(g.log.Snapshot())
	if !raft.IsEmptySnap(snap) && g.log.snapshotIndex() > g.applied.Index {
		if err := g.restore(snap); err != nil {
			return fmt.Errorf("%s: %w", r.path, err)
		}
	}
	g.snapshotBytes, g.durable = len(snap.GetData()), g.log.last()
	if g.askAgain(); !g.nameless() {
		g.newBoot()
	}
	return nil
}

// reread tries a spared file again, unless a leader is about to replace it.
func (g *Group) reread() {
	if g.flaw == nil || g.rereading || g.clock < g.rereadAt || g.Leader() != 0 && g.clock-g.leaderHeard < rereadInterval {
		return
	}
	var r *reading
	var err error
	g.rereading = true
	g.env.Go(machine.Urgent, func() { r, err = g.read() }, func() {
		g.rereading, g.rereadAt = false, g.clock+rereadInterval
		if g.flaw == nil || g.writing || g.failed || err == nil && r.flaw != nil && !g.TrustDisk {
			return
		}
		if err == nil && !durable.IsUnreadable(r.flaw) {
			err = g.readopt(r)
		}
		if err != nil {
			g.fail(err)
		}
	})
}

// readopt goes on from a file that was spared.
func (g *Group) readopt(r *reading) error {
	g.env.Log().Info("the sealer's log has been read", "path", r.path)
	// A leader may have come and gone meanwhile. If the file lacks what that one
	// committed, memory has every committed entry of the file's.
	if term, _ := r.log.Term(g.applied.Index); term != g.applied.Term && g.applied.Index >= r.log.snapshotIndex() {
		r.log, r.facts = g.log, g.facts
	}
	r.facts.Learner = r.facts.Learner || g.returned && r.facts.Boots[g.seat()].Count == 0
	r.facts.Term, r.facts.Boots = max(r.facts.Term, g.facts.Term), slices.Clone(r.facts.Boots)
	for seat, boot := range g.facts.Boots {
		if boot.After(r.facts.Boots[seat]) {
			r.facts.Boots[seat] = boot
		}
	}
	defer g.flush()
	g.rewrite = true
	return g.adopt(r)
}
