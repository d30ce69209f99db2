package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The log is compacted when its entries take compactFactor times the space of
// its snapshot, and at least minCompactBytes.
const (
	compactFactor   = 4
	minCompactBytes = 64 << 10
)

// quietLogger drops raft's commentary; the Group logs what an operator needs.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// A writer moves the log to the disk, one job at a time.
type writer struct {
	disk vfs.FS
	// path is that of the live log, and firstPath that of the one that it takes over from.
	path, firstPath string
	// file and its size belong to the running job.
	file      vfs.File
	fileBytes int64

	queue   []*raftpb.Message // raft's requests to store
	pollers []wire.Peer       // they are answered after the next write
	rewrite bool              // the next write replaces the file

	writing      bool
	writingSince time.Duration
	failed       bool
	durable      wire.LogPosition

	snapshotBytes, entryBytes int
}

// WantsSnapshot reports whether the log has grown enough to call Compact.
func (g *Group) WantsSnapshot() bool {
	return g.entryBytes > max(minCompactBytes, compactFactor*g.snapshotBytes)
}

// Compact replaces the entries up to index, which was once Applied, with a
// snapshot of the state at that index.
func (g *Group) Compact(index uint64, snapshot []byte) {
	previous := g.log.snapshotIndex()
	if index <= previous {
		return
	}
	must(g.log.CreateSnapshot(index, g.log.voters, snapshot))
	// Memory keeps one more stretch, so that a slow follower needs no snapshot.
	if err := g.log.Compact(previous); err != nil && !errors.Is(err, raft.ErrCompacted) {
		g.fail(err)
	}
	g.rewrite = true
	g.flush()
}

// flush starts one write of everything that waits.
func (g *Group) flush() {
	if g.writing || g.failed || len(g.queue) == 0 && len(g.pollers) == 0 && (!g.rewrite || g.flaw != nil) {
		return
	}
	requests, pollers, owner, before := g.queue, g.pollers, g.raft, g.facts
	g.queue, g.pollers = nil, nil
	r, snap, err := g.absorb(requests)
	if err != nil {
		g.fail(err)
		return
	}
	whole := (g.rewrite || snap != nil) && g.flaw == nil
	if whole {
		r = g.log.image(g.facts)
		g.rewrite, g.snapshotBytes, g.entryBytes = false, len(r.Snapshot), 0
	}
	last, indispensable := g.log.last(), g.indispensable(r.Boots)
	// The commit index can be learnt again, so it alone is not worth an fsync.
	needed := whole || len(r.Entries) > 0 || len(pollers) > 0 || r.Term != before.Term || r.Vote != before.Vote
	g.writing, g.writingSince = true, g.clock
	g.store(r, whole, needed && g.flaw == nil, func(err error) {
		g.writing, g.durable = false, last
		if err == nil && snap != nil {
			err = g.restore(snap)
		}
		if err != nil {
			g.fail(fmt.Errorf("sealer log: %w", err)) // R13
			return
		}
		for _, p := range pollers {
			// The answer names only boots that are on the disk, unless that is spared.
			g.env.Send(p, &wire.Consensus{Kind: wire.PollAnswer, Boots: r.Boots, Term: r.Term, Last: last, Indispensable: indispensable})
		}
		for _, request := range requests {
			for _, response := range request.GetResponses() {
				if g.raft == owner {
					g.deliver(response)
				}
			}
		}
		g.admit()
		g.advance()
	})
}

// store writes r in a job if that is needed, and then calls done. If the file has been
// taken from under the process, it writes the whole log anew.
func (g *Group) store(r *record, whole, needed bool, done func(error)) {
	var err error
	g.env.Go(machine.Urgent, func() {
		if needed {
			err = g.write(r, whole)
		}
	}, func() {
		if !errors.Is(err, errDisplaced) {
			done(err)
			return
		}
		g.env.Log().Warn("the sealer's log was removed or replaced while in use; it is written anew", "path", g.path)
		g.store(g.log.image(r.facts), true, true, done)
	})
}

// absorb puts raft's requests into memory. It returns the record that would
// put them on the disk, and the last snapshot among them.
func (g *Group) absorb(requests []*raftpb.Message) (r *record, snap *raftpb.Snapshot, err error) {
	r = new(record)
	for _, m := range requests {
		if !raft.IsEmptySnap(m.GetSnapshot()) {
			snap = m.GetSnapshot()
			if err := g.log.ApplySnapshot(snap); err != nil {
				return nil, nil, err
			}
		}
		if err := g.log.Append(m.GetEntries()); err != nil {
			return nil, nil, err
		}
		for _, e := range m.GetEntries() {
			g.entryBytes += frame.Overhead + len(e.GetData())
		}
		r.Entries = append(r.Entries, m.GetEntries()...)
		if m.GetTerm() != 0 {
			g.facts.Term, g.facts.Vote, g.facts.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
		}
		// A leader counts on an entry of its own term, and all that is committed comes before it.
		if g.flaw != nil && (snap != nil || len(m.GetEntries()) > 0) && g.log.last().Term == g.facts.Term {
			g.flaw, g.rewrite = nil, true
		}
	}
	if g.facts.Learner && g.fromLeader(g.log.last().Term) {
		g.env.Log().Info("the sealer has caught up, and votes again")
		g.facts.Learner = false
	}
	r.facts = g.facts
	return r, snap, nil
}

// errDisplaced means that the log's name no longer leads to the file that is being written.
var errDisplaced = errors.New("the log has been displaced")

// write makes r durable, as the whole file or at its end.
func (w *writer) write(r *record, whole bool) error {
	data := frame.Append(nil, r)
	if whole {
		return w.replace(data)
	}
	// A crash here leaves a torn last record, which nobody was told of.
	if err := durable.Append(w.file, data); err != nil {
		return err
	}
	if w.fileBytes += int64(len(data)); durable.Displaced(w.disk, w.path, w.file, w.fileBytes) {
		return errDisplaced
	}
	return nil
}

func (w *writer) replace(data []byte) error {
	if err := durable.MakeDir(w.disk, w.disk.PathDir(w.path)); err != nil {
		return err
	}
	file, err := durable.Rewrite(w.disk, w.path, data)
	if err != nil {
		return err
	}
	if w.file != nil {
		err = w.file.Close()
	} else {
		_ = w.disk.Remove(w.firstPath) // If it stays, or comes back, it is not read.
	}
	w.file, w.fileBytes = file, int64(len(data))
	return err
}
