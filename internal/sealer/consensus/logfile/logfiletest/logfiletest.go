// Package logfiletest writes the sealer's log of a release without keepers, for tests of the upgrade.
package logfiletest

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// An Entry is an entry or a snapshot.
type Entry struct {
	wire.LogPosition
	Data []byte
}

// Walk implements codec.Walker.
func (e *Entry) Walk(c *codec.C) {
	e.LogPosition.Walk(c)
	c.Bytes(&e.Data)
}

// Earlier is one record. It has no term, vote, commit index or boots, since the upgrade ignores those.
type Earlier struct {
	Learner  bool
	Snapshot Entry // zero but in the first record
	Entries  []Entry
}

// Walk implements codec.Walker.
func (r *Earlier) Walk(c *codec.C) {
	c.Version(1)
	for range 4 {
		codec.Uint(c, new(uint64))
	}
	c.Bool(&r.Learner)
	r.Snapshot.Walk(c)
	codec.List(c, &r.Entries)
}

// File returns the file that has the records.
func File(records ...Earlier) (file []byte) {
	for i := range records {
		file = frame.Append(file, &records[i])
	}
	return file
}
