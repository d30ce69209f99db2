package logfile

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// The file is a row of framed records, each written by one fsync. The first starts with the
// snapshot, and each later one replaces the entries from some index on:
//
//	version, ballot, kept, whether it starts with a snapshot, the first index,
//	the hash before that, and a hash and data for each index
const earlierVersion, diskVersion = 1, 2

type record struct {
	ballot   wire.Ballot
	kept     uint64
	snapshot bool
	from     uint64
	after    wire.Hash // of the entry before from, unless that is the snapshot's index
	links    []link

	// A record of the earlier version has the term of each link, and no hashes.
	terms   []uint64
	earlier bool
	// learner says that the earlier release knew the log to have lost entries.
	learner bool
}

func (r *record) Walk(c *codec.C) {
	version := uint8(diskVersion)
	if c.Versions(&version, diskVersion); version == earlierVersion {
		r.readEarlier(c)
		return
	}
	r.ballot.Walk(c)
	codec.Uint(c, &r.kept)
	c.Bool(&r.snapshot)
	codec.Uint(c, &r.from)
	r.after.Walk(c)
	codec.List(c, &r.links)
}

// readEarlier reads a record of the releases in which Raft restarted from the file.
func (r *record) readEarlier(c *codec.C) {
	var term, vote, commit uint64
	var boots []wire.LogPosition // Each was two numbers too.
	codec.Uint(c, &term)
	codec.Uint(c, &vote)
	codec.Uint(c, &commit)
	codec.List(c, &boots)
	c.Bool(&r.learner)
	type entry struct {
		wire.LogPosition
		data []byte
	}
	walk := func(c *codec.C, e *entry) {
		e.Walk(c)
		c.Bytes(&e.data)
	}
	var snapshot entry
	var entries []entry
	walk(c, &snapshot)
	codec.Each(c, &entries, walk)
	r.earlier = true
	if r.snapshot = snapshot.Index != 0; r.snapshot {
		entries = append([]entry{snapshot}, entries...)
	}
	// One write could hold several of Raft's requests, of which a later replaced entries of an earlier.
	for i, e := range entries {
		if i == 0 || e.Index < r.from && !r.snapshot {
			r.from = e.Index
		}
		at := e.Index - r.from
		if at > uint64(len(r.links)) || at == 0 && i > 0 && r.snapshot {
			c.Fail("an entry is out of place")
			return
		}
		r.links, r.terms = append(r.links[:at], link{data: e.data}), append(r.terms[:at], e.Term)
	}
}

// tail returns the record that has the log from an index on. From the snapshot's on, that is the whole file.
func (l *Log) tail(from uint64) *record {
	from = max(from, l.first)
	r := &record{ballot: l.ballot, kept: l.kept, snapshot: from == l.first, from: from, links: l.chain[from-l.first:]}
	if !r.snapshot {
		r.after = l.chain[from-1-l.first].hash
	}
	return r
}

// replay adds a record that was read from the file, and reports whether it fits there.
func (l *Log) replay(r *record) bool {
	end := r.from + uint64(len(r.links))
	switch {
	case r.earlier && !l.Empty() && l.earlier.Index == 0, !r.earlier && l.earlier.Index != 0:
		return false
	case r.earlier && len(r.links) == 0: // It has only a term or a vote.
		return true
	case r.from == 0 || end < r.from || r.snapshot && (len(r.links) == 0 || r.from <= l.first):
		return false
	case !r.earlier && (r.kept >= end || r.snapshot && r.kept < r.from):
		return false
	case r.snapshot:
		*l = Log{first: r.from, kept: r.from}
	case l.Empty() || r.from <= l.kept || r.from > l.Last()+1:
		return false
	case !r.earlier && r.after != l.chain[r.from-1-l.first].hash:
		// A disk that loses a write may show what an earlier file had in that place.
		return false
	}
	l.chain = append(l.chain[:r.from-l.first], r.links...)
	if l.ballot, l.kept = r.ballot, max(l.kept, r.kept); r.earlier {
		l.earlier = wire.LogPosition{Term: r.terms[len(r.terms)-1], Index: l.Last()}
	}
	return true
}

// load replays a file up to its first broken record. Dropping the rest is safe whatever broke it, as the result
// is an old disk. The error is frame.ErrBroken for a break that no crash explains.
func load(data []byte) (l *Log, learner bool, _ error) {
	l = new(Log)
	for first := true; first || len(data) > 0; first = false {
		var r record
		rest, err := frame.Next(data, &r)
		if errors.Is(err, frame.ErrBroken) && !first && len(rest) == 0 && !holdsFrame(data) {
			break
		}
		if err != nil {
			return l, learner, err
		}
		if !l.replay(&r) {
			return l, learner, fmt.Errorf("%w: a record is out of place", frame.ErrBroken)
		}
		learner, data = r.learner, rest
	}
	return l, learner, nil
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
