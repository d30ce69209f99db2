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
	path string
	file vfs.File // belongs to the running job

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
	if g.writing || g.failed || len(g.queue) == 0 && len(g.pollers) == 0 && !g.rewrite {
		return
	}
	requests, pollers, owner, before := g.queue, g.pollers, g.raft, g.facts
	g.queue, g.pollers = nil, nil
	r, snap, err := g.absorb(requests)
	if err != nil {
		g.fail(err)
		return
	}
	whole := g.rewrite || snap != nil
	if whole {
		r = g.log.image(g.facts)
		g.rewrite, g.snapshotBytes, g.entryBytes = false, len(r.Snapshot), 0
	}
	last := g.log.last()
	// The commit index can be learnt again, so it alone is not worth an fsync.
	needed := whole || len(r.Entries) > 0 || len(pollers) > 0 || r.Term != before.Term || r.Vote != before.Vote
	g.writing, g.writingSince = true, g.clock
	g.env.Go(machine.Urgent, func() {
		if needed {
			err = g.write(r, whole)
		}
	}, func() {
		g.writing, g.durable = false, last
		if err == nil && snap != nil {
			err = g.restore(snap)
		}
		if err != nil {
			g.fail(fmt.Errorf("sealer log: %w", err)) // R13
			return
		}
		for _, p := range pollers {
			// The answer names only boots that are on the disk.
			g.env.Send(p, &wire.Consensus{Kind: wire.PollAnswer, Boots: r.Boots, Term: r.Term, Last: last})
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
	}
	if g.facts.Learner && g.fromLeader(g.log.last().Term) {
		g.env.Log().Info("the sealer has caught up, and votes again")
		g.facts.Learner = false
	}
	r.facts = g.facts
	return r, snap, nil
}

// write makes r durable, as the whole file or at its end.
func (w *writer) write(r *record, whole bool) error {
	data := frame.Append(nil, r)
	if !whole {
		// A crash here leaves a torn last record, which nobody was told of.
		return durable.Append(w.file, data)
	}
	file, err := durable.Rewrite(w.disk, w.path, data)
	if err != nil {
		return err
	}
	if w.file != nil {
		err = w.file.Close()
	}
	w.file = file
	return err
}
