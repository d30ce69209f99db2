package sim

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrSync is the error of an fsync that was made to fail.
var ErrSync = errors.New("simulated fsync failure")

// A Disk is a process's files, and what is wrong with the device under them.
type Disk struct {
	// Files may be replaced while the process is down.
	Files *Files
	// An fsync takes SyncTime and up to SyncJitter more. None ends while Stalled is set.
	SyncTime, SyncJitter time.Duration
	Stalled              bool
	// The files whose paths contain SlowPart, unless that is empty, take SlowTime more.
	SlowPart string
	SlowTime time.Duration
	// Full leaves no room for anything.
	Full bool
	// FreeBytes, unless nil, is the room that the disk reports. No write fails for it.
	FreeBytes func() uint64
	// FailSync makes the next fsync fail. As on Linux, its bytes stay readable
	// until the power fails, and no later fsync writes them.
	FailSync bool
	// Fault, unless nil, is asked before each call, which fails with any error that it returns.
	// That harms no byte, except that an fsync fails as with FailSync.
	Fault func(call Call, path string) error

	crashIn int
	crash   func()
}

// A Call is a kind of call to a file system.
type Call string

// The Calls.
const (
	Open   Call = "open"
	Create Call = "create"
	Read   Call = "read"
	Write  Call = "write"
	Sync   Call = "sync"
	Stat   Call = "stat"
	List   Call = "list"
	Rename Call = "rename"
	Remove Call = "remove"
	Link   Call = "link"
)

// CrashAfter has crash end the running boot just before the nth change to the
// disk from now, counting from 1.
func (d *Disk) CrashAfter(n int, crash func()) { d.crashIn, d.crash = n, crash }

// Files is a tree of files that knows which of its changes are durable.
type Files struct {
	mu   sync.Mutex
	root *inode
}

// NewFiles returns an empty disk.
func NewFiles() *Files { return &Files{root: newDir()} }

// FS returns the files as a faultless file system, for use outside any process.
func (f *Files) FS() vfs.FS { return &mount{files: f} }

// An inode is a file or a directory: what a reader sees, what is durable, and the
// changes that lie between the two.
type inode struct {
	data, durable []byte
	writes        []write
	bad           []badSector

	names, durableNames map[string]*inode // nil for a file
	edits               []edit
}

type write struct {
	offset int
	data   []byte
}

// An edit atomically removes one name from a directory and adds another. Either
// may be empty.
type edit struct {
	remove, add string
	inode       *inode
}

func newDir() *inode { return &inode{names: map[string]*inode{}, durableNames: map[string]*inode{}} }

func (w write) applyTo(data []byte) []byte {
	if missing := w.offset + len(w.data) - len(data); missing > 0 {
		data = append(data, make([]byte, missing)...)
	}
	copy(data[w.offset:], w.data)
	return data
}

func (e edit) applyTo(names map[string]*inode) {
	if delete(names, e.remove); e.add != "" {
		names[e.add] = e.inode
	}
}

func (n *inode) write(offset int, data []byte) {
	w := write{offset, bytes.Clone(data)}
	n.data, n.writes = w.applyTo(n.data), append(n.writes, w)
}

func (n *inode) edit(e edit) {
	e.applyTo(n.names)
	n.edits = append(n.edits, e)
}

func (n *inode) sync() {
	for _, w := range n.writes {
		n.durable = w.applyTo(n.durable)
	}
	for _, e := range n.edits {
		e.applyTo(n.durableNames)
	}
	n.writes, n.edits = nil, nil
}

// Clone returns a copy, with the same changes still to be synced.
func (f *Files) Clone() *Files { return &Files{root: f.root.clone(map[*inode]*inode{})} }

func (n *inode) clone(copies map[*inode]*inode) *inode {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	c := &inode{
		data: bytes.Clone(n.data), durable: bytes.Clone(n.durable), writes: slices.Clone(n.writes),
		names: maps.Clone(n.names), durableNames: maps.Clone(n.durableNames), edits: slices.Clone(n.edits),
		bad: slices.Clone(n.bad),
	}
	copies[n] = c
	for _, names := range []map[string]*inode{c.names, c.durableNames} {
		for name, child := range names {
			names[name] = child.clone(copies)
		}
	}
	for i := range c.edits {
		c.edits[i].inode = c.edits[i].inode.clone(copies)
	}
	return c
}

// afterPowerLoss returns what is durable, and some of the rest. Each directory
// keeps a prefix of its edits. Each write is kept, lost, cut short or zeroed in part.
func (f *Files) afterPowerLoss(random *rand.Rand) *Files {
	after := f.Clone()
	after.root.losePower(random, random.IntN(3) == 0)
	return after
}

func (n *inode) losePower(random *rand.Rand, loseAll bool) {
	if loseAll {
		n.writes, n.edits = nil, nil
	}
	n.edits = n.edits[:random.IntN(len(n.edits)+1)]
	var kept []write
	for _, w := range n.writes {
		switch tear := random.IntN(len(w.data) + 1); random.IntN(4) {
		case 0:
			kept = append(kept, w)
		case 1:
			kept = append(kept, write{w.offset, w.data[:tear]})
		case 2:
			kept = append(kept, write{w.offset + tear, w.data[tear:]})
		}
	}
	n.writes = kept
	n.sync()
	n.data, n.names = bytes.Clone(n.durable), maps.Clone(n.durableNames)
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		n.names[name].losePower(random, loseAll)
	}
}

// durableFiles yields the files that would outlast a power cut, by path.
func (f *Files) durableFiles() iter.Seq2[string, *inode] {
	return func(yield func(string, *inode) bool) { f.root.walk("", yield) }
}

func (n *inode) walk(at string, yield func(string, *inode) bool) bool {
	if n.names == nil {
		return yield(at, n)
	}
	for _, name := range slices.Sorted(maps.Keys(n.durableNames)) {
		if !n.durableNames[name].walk(path.Join(at, name), yield) {
			return false
		}
	}
	return true
}

// HoldsDurably reports whether a file would have the given bytes after any power cut.
func (f *Files) HoldsDurably(data []byte) bool { return f.root.holdsDurably(data) }

func (n *inode) holdsDurably(data []byte) bool {
	for _, child := range n.durableNames {
		if child.holdsDurably(data) {
			return true
		}
	}
	return bytes.Contains(n.durable, data)
}

// Paths returns the durable files that are not empty, in order.
func (f *Files) Paths() (paths []string) {
	for name, n := range f.durableFiles() {
		if len(n.durable) > 0 {
			paths = append(paths, name)
		}
	}
	return paths
}

// Bytes returns the size of all that has been synced and not deleted.
func (f *Files) Bytes() int {
	return f.root.bytes()
}

// bytes leaves out deleted files at once, as a real disk does, though a power cut might bring them back.
func (n *inode) bytes() (total int) {
	for _, child := range n.names {
		total += child.bytes()
	}
	return total + len(n.durable)
}

// FlipBit flips a random bit of one of the Paths, even under a running process.
func (f *Files) FlipBit(name string, random *rand.Rand) {
	f.spoil(name, random, func(data []byte, at int) []byte {
		data[at] ^= 1 << (at % 8)
		return data
	})
}

// Truncate cuts one of the Paths short at a random point.
func (f *Files) Truncate(name string, random *rand.Rand) {
	f.spoil(name, random, func(data []byte, at int) []byte { return data[:at] })
}

func (f *Files) spoil(name string, random *rand.Rand, change func(data []byte, at int) []byte) {
	for other, n := range f.durableFiles() {
		if other == name {
			at := random.IntN(min(len(n.data), len(n.durable)))
			n.data, n.durable = change(n.data, at), change(n.durable, at)
		}
	}
}

// Spoil changes every copy of some bytes in the files whose paths contain part, and returns how many there were.
// It gives change each copy, and a function that makes its reads fail as FailReads does.
func (f *Files) Spoil(part string, text []byte, change func(found []byte, failReads func(error))) (count int) {
	for name, n := range f.durableFiles() {
		for from := 0; strings.Contains(name, part); count++ {
			at := bytes.Index(n.durable[from:], text)
			if at < 0 {
				break
			}
			at, from = from+at, from+at+len(text)
			change(n.durable[at:from], func(err error) {
				n.bad = append(n.bad, badSector{int64(at), int64(from), func() error { return err }})
			})
			copy(n.data[at:], n.durable[at:from])
		}
	}
	return count
}

// A badSector is a part of a file whose reads fail with any error that fault returns.
type badSector struct {
	from, to int64
	fault    func() error
}

// FailReads asks fault before each read that meets a random stretch of one of the Paths, or any of its
// present bytes if sizeBytes is as many. That holds under any link, and not for a file that takes the name.
func (f *Files) FailReads(name string, sizeBytes int64, random *rand.Rand, fault func() error) {
	for other, n := range f.durableFiles() {
		if length := int64(len(n.durable)); other == name {
			from := random.Int64N(max(0, length-sizeBytes) + 1)
			n.bad = append(n.bad, badSector{from, min(length, from+sizeBytes), fault})
		}
	}
}
