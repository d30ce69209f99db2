package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The log is one file of framed records, each written by one fsync. The first
// record holds the snapshot. Compaction replaces the whole file.
//
// A sealer writes it in liveDir, which no first folder has, so that unpacking one
// again replaces nothing. The log beside liveDir is the founding one, or that of
// an earlier release. It is read only while there is no other.
const (
	logName     = "log"
	liveDir     = "raft"
	diskVersion = 1
)

// founding is where a new registry's log ends.
var founding = wire.LogPosition{Term: 1, Index: 1}

// facts are what a sealer remembers beside its entries. Each record has them all.
type facts struct {
	Term, Vote, Commit uint64
	Boots              []wire.SealerBoot // the newest known boot of each sealer
	// Learner is set while the sealer knows that it has lost entries.
	Learner bool
}

type record struct {
	facts
	SnapshotAt wire.LogPosition // zero without a snapshot
	Snapshot   []byte
	Entries    []*raftpb.Entry // each replaces those at and after its index
}

func (r *record) Walk(c *codec.C) {
	c.Version(diskVersion)
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Vote)
	codec.Uint(c, &r.Commit)
	codec.List(c, &r.Boots)
	c.Bool(&r.Learner)
	r.SnapshotAt.Walk(c)
	c.Bytes(&r.Snapshot)
	codec.Each(c, &r.Entries, func(c *codec.C, e **raftpb.Entry) {
		if c.Decoding() {
			*e = &raftpb.Entry{Term: new(uint64), Index: new(uint64), Type: raftpb.EntryNormal.Enum()}
		}
		codec.Uint(c, (*e).Term)
		codec.Uint(c, (*e).Index)
		c.Bytes(&(*e).Data)
	})
}

// Create writes the log of a founding sealer, whose state is snapshot (R13). It
// refuses to replace a log.
func Create(disk vfs.FS, dir string, snapshot []byte) error {
	path := disk.PathJoin(dir, logName)
	for _, taken := range []string{path, disk.PathJoin(dir, liveDir)} {
		if _, err := disk.Stat(taken); err == nil {
			return fmt.Errorf("%s: %w", taken, fs.ErrExist)
		}
	}
	if err := durable.MakeDir(disk, dir); err != nil {
		return err
	}
	first := record{facts: facts{Term: 1, Commit: 1}, SnapshotAt: founding, Snapshot: snapshot}
	return durable.WriteFile(disk, path, frame.Append(nil, &first))
}

// A memory is the log as raft reads it. It may be one write ahead of the disk.
type memory struct {
	*raft.MemoryStorage
	voters *raftpb.ConfState
}

func newMemory(sealers []wire.Peer) memory {
	m := memory{raft.NewMemoryStorage(), &raftpb.ConfState{}}
	for _, p := range sealers {
		m.voters.Voters = append(m.voters.Voters, raftID(p))
	}
	return m
}

// The methods of a MemoryStorage fail only for indexes out of range.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("consensus: %v", err))
	}
	return v
}

func (m memory) last() wire.LogPosition {
	index := must(m.LastIndex())
	return wire.LogPosition{Term: must(m.Term(index)), Index: index}
}

func (m memory) snapshotIndex() uint64 { return must(m.Snapshot()).GetMetadata().GetIndex() }

// image returns one record that holds the whole log.
func (m memory) image(f facts) *record {
	snap := must(m.Snapshot())
	at := wire.LogPosition{Term: snap.GetMetadata().GetTerm(), Index: snap.GetMetadata().GetIndex()}
	r := &record{facts: f, SnapshotAt: at, Snapshot: snap.GetData()}
	if last := m.last().Index; last > at.Index {
		r.Entries = must(m.Entries(at.Index+1, last+1, math.MaxUint64))
	}
	return r
}

// replay adds a record read from the disk.
func (m memory) replay(r *record) error {
	if at := r.SnapshotAt; at.Index != 0 {
		meta := &raftpb.SnapshotMetadata{ConfState: m.voters, Index: &at.Index, Term: &at.Term}
		if err := m.ApplySnapshot(&raftpb.Snapshot{Data: r.Snapshot, Metadata: meta}); err != nil {
			return err
		}
	}
	for i, e := range r.Entries {
		if e.GetIndex() > m.last().Index+1 {
			return fmt.Errorf("entry %d follows a gap", e.GetIndex())
		}
		if err := m.Append(r.Entries[i : i+1]); err != nil {
			return err
		}
	}
	return nil
}

// load replays a log file up to its first broken record. Dropping the rest is
// safe whatever broke it: the result is an old disk, and every start is treated
// as one (R14). It returns frame.ErrBroken for a break that no crash explains.
func (m memory) load(data []byte) (f facts, err error) {
	for first := true; first || len(data) > 0; first = false {
		var r record
		rest, err := frame.Next(data, &r)
		if errors.Is(err, frame.ErrBroken) && !first && len(rest) == 0 && !holdsFrame(data) {
			break
		}
		if err != nil {
			return f, err
		}
		if err := m.replay(&r); err != nil {
			return f, fmt.Errorf("%w: a record is out of place: %w", frame.ErrBroken, err)
		}
		f, data = r.facts, rest
	}
	return f, nil
}

// holdsFrame reports whether an intact frame starts anywhere in data. None follows a torn one.
func holdsFrame(data []byte) bool {
	for at := range data {
		if _, _, err := frame.Cut(data[at:]); err == nil {
			return true
		}
	}
	return false
}
