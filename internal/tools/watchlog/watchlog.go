// Package watchlog keeps a watch's state, and the changes that it has proven and not yet printed.
//
// A step is saved before any of it is printed. After a long absence it could not be proven again, and the net
// difference from an earlier epoch would not fit the reader's copy. Saving costs the step's bytes, and no step has
// to fit in memory.
package watchlog

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

const (
	// slackBytes is by how much a log may outgrow twice what it needs before it is written afresh.
	slackBytes = 1 << 20
	// maxCarriedBytes bounds the memory of that. With more that is unprinted it waits.
	maxCarriedBytes = 256 << 20
)

// A Place is an epoch, and how many records the prefix had in it.
type Place struct {
	Signed  *verify.SignedRoot
	Records int
}

func placeOf(s *client.WatchState) Place { return Place{s.Signed, s.Records()} }

// A Step is all that is printed for one move of a watcher.
type Step struct {
	From     Place
	To       *verify.SignedRoot
	Changes  int
	KeysOnly bool

	start, end int // of its parts in the log
}

// Initial reports whether the step's changes are the records with which the watch began.
func (s *Step) Initial() bool { return s.From.Signed.Epoch == s.To.Epoch }

// A medium is a file, or what stands in for one.
type medium interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// A Log is one watch's own until it is closed. After an error it may only be closed.
type Log struct {
	path string
	lock *lockfile.Held
	file medium // nil while the file is no log, or there is none

	state     *client.WatchState
	unprinted []Step // they lead to state, oldest first
	shown     int    // how many of those this run has shown
	marks     marks  // as they are in the file
	// The steps end at recorded. After them lie the parts of the next one, up to end.
	recorded, end int
	partChanges   int
	stateBytes    int // of the whole state in the file
	buffer        []byte
	feed          feed
}

// Open locks and reads the file at path, which need not exist. With an empty path nothing outlasts the Log.
func Open(path string) (l *Log, err error) {
	if l = (&Log{path: path}); path == "" {
		return l, nil
	}
	if l.lock, err = lockfile.LockFile(userfile.Target(path)); err != nil {
		return nil, err
	}
	_ = userfile.Tidy(path) // What stays costs only room.
	if err := l.load(); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close saves nothing.
func (l *Log) Close() {
	if l.closeFile(); l.lock != nil {
		_ = l.lock.Close()
	}
}

func (l *Log) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // All that matters was synced.
		l.file = nil
	}
}

// State returns the state that was recorded last, or nil.
func (l *Log) State() *client.WatchState { return l.state }

// Unprinted returns the steps that lead to State and are yet to be printed, oldest first.
func (l *Log) Unprinted() []Step { return l.unprinted }

// Printed returns where a copy is that has had every printed step.
func (l *Log) Printed() Place { return l.before(0) }

// Shown is Printed, but counts the steps that wait for their reader.
func (l *Log) Shown() Place { return l.before(l.shown) }

func (l *Log) before(step int) Place {
	if step < len(l.unprinted) {
		return l.unprinted[step].From
	}
	return placeOf(l.state)
}

// Add appends some changes of the next step.
func (l *Log) Add(part []client.Change) error {
	l.partChanges += len(part)
	return l.append(&entry{kind: kindPart, changes: part})
}

// Abandon forgets what was added since the last step.
func (l *Log) Abandon() { l.end, l.partChanges = l.recorded, 0 }

// Begin records the first state. With initial, what was added is its records, and is to be printed.
func (l *Log) Begin(state *client.WatchState, initial, keysOnly bool) error {
	var entries []*entry
	var size int
	if l.path != "" {
		entries, size = stateEntries(state)
	}
	if initial {
		if err := l.endStep(Step{From: placeOf(state), To: state.Signed, KeysOnly: keysOnly}, nil); err != nil {
			return err
		}
	}
	err := l.append(entries...)
	l.state, l.stateBytes, l.recorded = state, size, l.end
	return err
}

// Advance records a step to state, whose changes are all that was added.
func (l *Log) Advance(state *client.WatchState, keysOnly bool) error {
	var delta []byte
	if l.path != "" {
		delta = state.BytesSince(l.state)
	}
	err := l.endStep(Step{From: placeOf(l.state), To: state.Signed, KeysOnly: keysOnly}, delta)
	l.state = state
	return err
}

func (l *Log) endStep(step Step, delta []byte) error {
	if err := l.append(); err != nil { // The offsets are those of an open log.
		return err
	}
	step.Changes, step.start, step.end = l.partChanges, l.recorded, l.end
	err := l.append(&entry{kind: kindStep, step: step, data: delta})
	l.unprinted, l.recorded, l.partChanges = append(l.unprinted, step), l.end, 0
	return err
}

func (l *Log) append(entries ...*entry) error {
	if l.file == nil {
		if err := l.create(); err != nil {
			return err
		}
	}
	for _, e := range entries {
		l.buffer = frame.Append(l.buffer[:0], e)
		if _, err := l.file.WriteAt(l.buffer, int64(l.end)); err != nil {
			return err
		}
		l.end += len(l.buffer)
	}
	return nil
}

// create replaces the file by a log that holds just the state.
func (l *Log) create() error {
	if l.path == "" {
		l.file, l.recorded, l.end, l.stateBytes = new(spool), headBytes, headBytes, 0
		return nil
	}
	var data []byte
	data, l.stateBytes = l.fresh()
	return l.replace(data)
}

// replace makes data, whose head is yet to be filled in, the file.
func (l *Log) replace(data []byte) error {
	l.marks, l.recorded, l.end = marks{saved: len(data)}, len(data), len(data)
	copy(data, l.marks.head())
	if err := userfile.Write(l.path, data, 0o666); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err == nil {
		l.file = file
	}
	return err
}

// Save makes all that was recorded durable.
func (l *Log) Save() error {
	if l.file == nil || l.marks.saved == l.recorded {
		return nil
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.marks.saved = l.recorded
	return l.writeMarks()
}

func (l *Log) writeMarks() error {
	_, err := l.file.WriteAt(l.marks.head(), 0)
	return cmp.Or(err, l.file.Sync())
}

// Peek shows the parts that Print would, and leaves them unprinted.
func (l *Log) Peek(last uint64, part func(*Step, []client.Change) error) error {
	for i := 0; i < len(l.unprinted) && l.unprinted[i].To.Epoch <= last; i++ {
		if err := l.showParts(&l.unprinted[i], part); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) showParts(step *Step, part func(*Step, []client.Change) error) error {
	return l.scan(step.start, step.end, func(e *entry) error { return part(step, e.changes) })
}

// Print saves the steps, and shows those up to the epoch last: each part of a step, and then its end.
// A crash may make it show the last of them again, which leaves a copy as it is.
func (l *Log) Print(last uint64, part func(*Step, []client.Change) error, end func(*Step) error) error {
	return l.show(last, part, end, func() error { return l.pass(l.shown, math.MaxUint64, new(mark)) })
}

// show is Print for the steps that have not been shown. It leaves it to after, which follows each, to pass them.
func (l *Log) show(last uint64, part func(*Step, []client.Change) error, end func(*Step) error, after func() error) error {
	if err := l.Save(); err != nil {
		return err
	}
	for l.shown < len(l.unprinted) && l.unprinted[l.shown].To.Epoch <= last {
		step := &l.unprinted[l.shown]
		if err := l.showParts(step, part); err != nil {
			return err
		}
		if err := end(step); err != nil {
			return err
		}
		l.shown++
		if err := after(); err != nil {
			return err
		}
	}
	return l.shrink()
}

// pass durably counts as printed those of the first n steps that lead to an epoch before end.
// confirmed is what a reader has said of them. One write of the marks moves both the state and its feed.
func (l *Log) pass(n int, end uint64, confirmed *mark) error {
	n = sort.Search(n, func(i int) bool { return l.unprinted[i].To.Epoch >= end })
	if n == 0 {
		return nil
	}
	if err := l.setFeed(l.feed.after(l.unprinted[:n], confirmed)); err != nil {
		return err
	}
	l.marks.printed = l.unprinted[n-1].end + 1
	l.unprinted, l.shown = slices.Delete(l.unprinted, 0, n), max(0, l.shown-n)
	if l.marks.saved != l.recorded {
		return l.Save()
	}
	return l.writeMarks()
}

// shrink writes the log afresh once most of it is spent. A reader that confirms is always a step or two behind,
// so those are carried over. All must be saved.
func (l *Log) shrink() error {
	carriedBytes := 0
	for _, step := range l.unprinted {
		carriedBytes += step.end - step.start
	}
	if l.file == nil || l.recorded <= 2*(l.stateBytes+carriedBytes)+slackBytes || carriedBytes > maxCarriedBytes {
		return nil
	}
	if l.path == "" {
		if len(l.unprinted) > 0 {
			return nil
		}
		l.closeFile()
		return l.create()
	}
	data, stateBytes := l.fresh()
	data = slices.Grow(data, carriedBytes)
	for i := range l.unprinted {
		step, start := &l.unprinted[i], len(data)
		data = append(data, make([]byte, step.end-step.start)...)
		if _, err := l.file.ReadAt(data[start:], int64(step.start)); err != nil {
			return err
		}
		step.start, step.end = start, len(data)
		data = frame.Append(data, &entry{kind: kindStep, step: *step})
	}
	l.closeFile()
	l.stateBytes = stateBytes
	return l.replace(data)
}

// Settle leaves a file that client.ParseWatchState reads, unless steps are yet to be printed or the state has a feed.
func (l *Log) Settle() error {
	if l.path == "" || l.file == nil || len(l.unprinted) > 0 {
		return l.Save()
	}
	if l.closeFile(); l.feed != (feed{}) {
		return l.create()
	}
	return userfile.Write(l.path, l.state.Bytes(), 0o666)
}

var errDamaged = errors.New("the state file is damaged")
