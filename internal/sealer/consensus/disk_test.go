package consensus

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// The group as a whole is tested with the sealers, in package sealer.

func emptyLog() memory { return memory{raft.NewMemoryStorage(), &raftpb.ConfState{}} }

// records are a log whose last record replaces an entry of the one before.
func records() []*record {
	entry := func(term, index uint64) *raftpb.Entry {
		return &raftpb.Entry{Term: &term, Index: &index, Data: []byte("x")}
	}
	return []*record{
		{facts: facts{Term: 1}, SnapshotAt: wire.LogPosition{Term: 1, Index: 1}, Snapshot: []byte("genesis")},
		{facts: facts{Term: 2}, Entries: []*raftpb.Entry{entry(2, 2), entry(2, 3), entry(2, 4)}},
		{facts: facts{Term: 3}, Entries: []*raftpb.Entry{entry(3, 3)}},
	}
}

func TestLoad(t *testing.T) {
	var file []byte
	var ends []int
	for _, r := range records() {
		file = frame.Append(file, r)
		ends = append(ends, len(file))
	}
	flip := func(i int) []byte { b := bytes.Clone(file); b[i] ^= 1; return b }
	for _, c := range []struct {
		name    string
		file    []byte
		last    wire.LogPosition
		damaged bool
	}{
		{"whole", file, wire.LogPosition{Term: 3, Index: 3}, false},
		{"torn", file[:len(file)-1], wire.LogPosition{Term: 2, Index: 4}, false},
		{"garbled at the end", flip(len(file) - 1), wire.LogPosition{Term: 2, Index: 4}, false},
		{"rotten in the middle", flip(ends[1] - 1), wire.LogPosition{Term: 1, Index: 1}, true},
		{"a rotten length in the middle", flip(ends[0]), wire.LogPosition{Term: 1, Index: 1}, true},
		{"rotten snapshot", flip(ends[0] - 1), wire.LogPosition{}, true},
		{"doubled", slices.Concat(file, file), wire.LogPosition{Term: 3, Index: 3}, true},
		{"its second record first", file[ends[0]:], wire.LogPosition{}, true},
		{"a WAL's block first", append(frame.Append(nil, raw{}), file[frame.Overhead:]...), wire.LogPosition{}, true},
		{"empty", nil, wire.LogPosition{}, true},
	} {
		log := emptyLog()
		f, err := log.load(c.file)
		if (err != nil) != c.damaged || err != nil && !errors.Is(err, frame.ErrBroken) || log.last() != c.last || f.Term != c.last.Term {
			t.Errorf("%s: got %+v up to %v, %v; want it up to %v with damage %v", c.name, f, log.last(), err, c.last, c.damaged)
		}
	}
}

type raw []byte

func (r raw) Walk(c *codec.C) { c.Fixed(r) }

func TestAnotherFormatIsNotTakenForDamage(t *testing.T) {
	if _, err := emptyLog().load(frame.Append(nil, raw{diskVersion + 1})); err == nil || errors.Is(err, frame.ErrBroken) {
		t.Error("a log of a later version was dropped without an error")
	}
}

func FuzzLoad(f *testing.F) {
	r := records()
	f.Add(codec.Append(nil, r[0]), codec.Append(nil, r[1]))
	f.Add(codec.Append(nil, r[0]), codec.Append(nil, r[2]))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		log, again := emptyLog(), emptyLog()
		facts, err := log.load(frame.Append(frame.Append(nil, raw(first)), raw(second)))
		if err != nil {
			return
		}
		if _, err := again.load(frame.Append(nil, log.image(facts))); err != nil || again.last() != log.last() {
			t.Errorf("the log ends at %v, and its image at %v: %v", log.last(), again.last(), err)
		}
	})
}
