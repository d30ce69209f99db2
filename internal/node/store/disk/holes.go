package disk

import (
	"encoding/binary"
	"path"
	"slices"
)

// This file remembers what a start could not read. The store's picture of itself then lacks
// whatever those bytes say, and only another start can take that in.

// A hole is a read that failed at the start.
type hole struct {
	file   *File
	at     int64
	length int
}

// RunAtStart is Run for the reads from which a start learns what the folder holds.
func (b *ReadGroup) RunAtStart() error {
	if err := b.Run(); err != nil || b.failure == nil {
		return err
	}
	for t, r := range b.reads {
		if err := b.failureOf(Ticket(t)); err != nil {
			f := b.requests[r.request].file
			if f.dir.holes = append(f.dir.holes, hole{f, r.at, r.length}); f.dir.unread == nil {
				f.dir.unread = err
			}
		}
	}
	return nil
}

// Unread returns the error of the first read that failed at the start, or nil.
func (d *Dir) Unread() error { return d.unread }

// UnreadIn reports whether any of those reads was of a file with one of the suffixes.
func (d *Dir) UnreadIn(suffixes ...string) bool {
	return slices.ContainsFunc(d.holes, func(h hole) bool { return slices.Contains(suffixes, path.Ext(h.file.name)) })
}

// UnreadFiles counts the files with a suffix in which such a read failed.
func (d *Dir) UnreadFiles(suffix string) int {
	files := map[*File]bool{}
	for _, h := range d.holes {
		if path.Ext(h.file.name) == suffix {
			files[h.file] = true
		}
	}
	return len(files)
}

// ReadsAgain repeats one of the reads that failed at the start, each in its turn,
// and reports whether it now succeeds.
func (d *Dir) ReadsAgain(turn int) bool {
	if len(d.holes) == 0 {
		return false
	}
	defer d.Leave(d.Visit())
	h, b := d.holes[turn%len(d.holes)], NewReadGroup()
	defer b.Release()
	t := b.Add(h.file, h.at, h.length)
	return !h.file.retired.Load() && b.Run() == nil && b.Bytes(t) != nil
}

// NamesHash returns a hash of the names of the files at the start, which are known even if no byte is.
func (d *Dir) NamesHash() uint32 { return binary.LittleEndian.Uint32(d.namesHash[:]) }
