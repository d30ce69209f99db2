// Package logfile is a sealer's copy of the log: a snapshot and a hash chain of entries, in memory and in a file.
//
// It has no term and no vote. Raft never starts from it, so an old, torn or copied file can break none of Raft's
// rules. It serves only to give the entries that lead to a mark, which the hashes prove.
package logfile

import (
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A log wants a snapshot when its entries take compactFactor times the space of the last, and at least minCompactBytes.
const (
	compactFactor   = 4
	minCompactBytes = 64 << 10
)

// A link is an entry, with the hash of the log that ends with it. Raft's own entries have no data.
type link struct {
	hash wire.Hash
	data []byte
}

func (l *link) Walk(c *codec.C) {
	l.hash.Walk(c)
	c.Bytes(&l.data)
}

// A Log may be one write ahead of its File. The zero Log is empty.
type Log struct {
	ballot wire.Ballot // of the group that last wrote it
	kept   uint64
	first  uint64 // the index of chain[0], whose data is the snapshot
	chain  []link

	// earlier is where the log ends, if a release without keepers wrote it. Its hashes then prove nothing.
	earlier wire.LogPosition

	// unsaved is the first index that the file does not have as it is here, or zero if there is none.
	unsaved uint64
}

// Empty reports whether the log lacks even a snapshot.
func (l *Log) Empty() bool { return len(l.chain) == 0 }

// Ballot returns that of the group whose log this is.
func (l *Log) Ballot() wire.Ballot { return l.ballot }

// Earlier returns where the log ended, if it is still that of a release without keepers.
func (l *Log) Earlier() wire.LogPosition { return l.earlier }

// Snapshot returns the state at an index that was kept.
func (l *Log) Snapshot() (index uint64, state []byte) {
	if l.Empty() {
		return 0, nil
	}
	return l.first, l.chain[0].data
}

// Kept returns the last index that is known to be kept.
func (l *Log) Kept() uint64 { return l.kept }

// Last returns the last index.
func (l *Log) Last() uint64 { return l.first + uint64(max(len(l.chain), 1)) - 1 }

// Mark returns the mark of an index, or zero if the log does not have that.
func (l *Log) Mark(index uint64) wire.LogMark {
	if l.Empty() || index < l.first || index > l.Last() {
		return wire.LogMark{}
	}
	return wire.LogMark{Ballot: l.ballot, Index: index, Hash: l.chain[index-l.first].hash}
}

// Trail returns that of the mark of an index.
func (l *Log) Trail(index uint64) wire.Trail {
	var trail []byte
	for i := max(l.kept+1, index-min(index, wire.MaxTrail)); i < index; i++ {
		hash := l.Mark(i).Hash
		trail = append(trail, hash[:]...)
	}
	return wire.Trail(trail)
}

// Reaches reports whether the entries after the last that was kept lead to m, under whatever ballot.
func (l *Log) Reaches(m wire.LogMark) bool {
	own := l.Mark(m.Index)
	return m.Index >= l.kept && own.Index != 0 && own.Hash == m.Hash
}

// Entry returns the data at an index after the snapshot's.
func (l *Log) Entry(index uint64) []byte { return l.chain[index-l.first].data }

// Entries returns the data of the entries after one index and up to another, without Raft's own.
func (l *Log) Entries(after, last uint64) (entries [][]byte) {
	for index := after + 1; index <= last; index++ {
		if data := l.Entry(index); len(data) > 0 {
			entries = append(entries, data)
		}
	}
	return entries
}

// Keep notes that the log is kept up to index. That alone is not worth a write.
func (l *Log) Keep(index uint64) { l.kept = max(l.kept, min(index, l.Last())) }

// Append puts an entry in place of those from its index on. That must be after the snapshot's, and leave no gap.
func (l *Log) Append(index uint64, data []byte) {
	h := sha256.New()
	h.Write(l.chain[index-1-l.first].hash[:])
	h.Write(data)
	l.cut(index - 1)
	l.chain = append(l.chain, link{wire.Hash(h.Sum(nil)), data})
}

// cut drops the entries after last. A job that is writing them goes on seeing them.
func (l *Log) cut(last uint64) {
	if last < l.Last() {
		l.chain = slices.Clip(l.chain[:last-l.first+1])
	}
	l.touch(last + 1)
}

func (l *Log) touch(index uint64) {
	if l.unsaved == 0 || index < l.unsaved {
		l.unsaved = index
	}
}

// Continue makes this the log of m's group, ending with m, which it Reaches and which is kept.
func (l *Log) Continue(m wire.LogMark) {
	l.cut(m.Index)
	l.ballot, l.kept, l.earlier = m.Ballot, m.Index, wire.LogPosition{}
}

// Replace makes this the log of m's group, with nothing but the state at m, which is kept.
func (l *Log) Replace(m wire.LogMark, state []byte) {
	*l = Log{ballot: m.Ballot, kept: m.Index, first: m.Index, chain: []link{{m.Hash, state}}, unsaved: m.Index}
}

// WantsSnapshot reports whether the log has grown enough to call Compact.
func (l *Log) WantsSnapshot() bool {
	_, state := l.Snapshot()
	return l.EntryBytes() > max(minCompactBytes, compactFactor*len(state))
}

// EntryBytes returns the size of the entries after the snapshot.
func (l *Log) EntryBytes() (size int) {
	for i := 1; i < len(l.chain); i++ {
		size += len(l.chain[i].hash) + len(l.chain[i].data)
	}
	return size
}

// Compact replaces the entries up to a kept index with the state there, unless the snapshot is as new.
func (l *Log) Compact(index uint64, state []byte) {
	if index > l.first {
		l.chain = slices.Clone(l.chain[index-l.first:])
		l.first, l.chain[0].data = index, state
		l.touch(index)
	}
}

// Upgrade ends an earlier release's log with the entry that names its first keepers. Raft has made logs that end
// at one position equal, so that entry's hash follows from the position, wherever each sealer has its snapshot.
// The file stays as it is until a group continues the log.
func (l *Log) Upgrade(entry []byte) {
	text := append(codec.Append([]byte("upgrade at "), &l.earlier), entry...)
	hash := wire.Hash(sha256.Sum256(text))
	clear(hash[:upgradeZeros])
	l.chain = append(l.chain, link{hash, entry})
}

// upgradeZeros is how many zero bytes start the hash of an Upgrade's entry, so that it is known for one without the log.
const upgradeZeros = 8

// IsUpgrade reports whether m is the mark of an Upgrade's entry.
func IsUpgrade(m wire.LogMark) bool {
	return m.Index != 0 && [upgradeZeros]byte(m.Hash[:]) == [upgradeZeros]byte{}
}

// IsFirst reports whether m is the mark of the entry that names a registry's first keepers, which no group has made.
func IsFirst(m wire.LogMark) bool { return m.Index == 1 || IsUpgrade(m) }
