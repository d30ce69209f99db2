package watchlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/verify"
)

// A log is logMagic, a frame with the marks, and a frame for each entry. The marks are rewritten in place, within
// the disk's first sector. So whatever lies before marks.saved must be intact, and whatever lies after is ignored.
const (
	logMagic  = "shardroot watch 3\n"
	headBytes = len(logMagic) + frame.Overhead + 16
	// pieceBytes is the most of a state that one entry holds.
	pieceBytes = 1 << 20
)

type marks struct {
	saved   int // where the durable entries end
	printed int // the steps whose entries start before this were printed
}

func (m *marks) Walk(c *codec.C) {
	for _, offset := range []*int{&m.saved, &m.printed} {
		fixed := binary.LittleEndian.AppendUint64(nil, uint64(*offset))
		c.Fixed(fixed)
		*offset = int(binary.LittleEndian.Uint64(fixed))
	}
}

func (m *marks) head() []byte { return frame.Append([]byte(logMagic), m) }

const (
	kindState = iota // data is the next piece of the log's first state
	kindPart         // changes are some of the next step's
	kindStep         // data is how the step changes the state, or empty if the first state has that already
	kindFeed         // feed replaces the one before
)

type entry struct {
	kind    uint8
	data    []byte
	changes []client.Change
	step    Step
	feed    feed
}

func (e *entry) Walk(c *codec.C) {
	switch codec.Uint(c, &e.kind); e.kind {
	case kindState:
		c.Bytes(&e.data)
	case kindPart:
		walkChanges(c, &e.changes)
	case kindStep:
		walkStep(c, &e.step)
		for _, n := range []*int{&e.step.Changes, &e.step.start, &e.step.end} {
			codec.Int(c, n)
		}
		c.Bytes(&e.data)
	case kindFeed:
		e.feed.Walk(c)
	default:
		c.Fail("unknown kind of entry")
	}
}

func walkStep(c *codec.C, s *Step) {
	walkSignedRoot(c, &s.From.Signed)
	codec.Int(c, &s.From.Records)
	walkSignedRoot(c, &s.To)
	c.Bool(&s.KeysOnly)
}

func walkChanges(c *codec.C, changes *[]client.Change) {
	codec.Each(c, changes, func(c *codec.C, change *client.Change) {
		c.Bytes(&change.Key)
		c.Bool(&change.Deleted)
		c.Fixed(change.ValueHash[:])
		c.Bytes(&change.Value)
	})
}

func walkSignedRoot(c *codec.C, signed **verify.SignedRoot) {
	var data []byte
	if !c.Decoding() {
		data = (*signed).Bytes()
	}
	if c.Bytes(&data); c.Decoding() {
		var err error
		if *signed, err = verify.ParseSignedRoot(data); err != nil {
			c.Fail("not a signed root")
		}
	}
}

func stateEntries(state *client.WatchState) (entries []*entry, size int) {
	data := state.Bytes()
	for piece := range slices.Chunk(data, pieceBytes) {
		entries = append(entries, &entry{kind: kindState, data: piece})
	}
	return entries, len(data)
}

// newLog returns room for a head, followed by state unless that is nil.
func newLog(state *client.WatchState) (data []byte, stateBytes int) {
	var entries []*entry
	if state != nil {
		entries, stateBytes = stateEntries(state)
	}
	data = make([]byte, headBytes, headBytes+stateBytes+2*frame.Overhead*len(entries))
	for _, e := range entries {
		data = frame.Append(data, e)
	}
	return data, stateBytes
}

// scan visits the entries between two offsets. Each has memory of its own.
func (l *Log) scan(start, end int, visit func(*entry) error) error {
	in := bufio.NewReader(io.NewSectionReader(l.file, int64(start), int64(end-start)))
	for start < end {
		head, err := in.Peek(frame.Overhead)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		size, ok := frame.Size(head)
		if !ok || size > int64(end-start) {
			return errDamaged
		}
		data, e := make([]byte, size), new(entry)
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		if _, err := frame.Next(data, e); err != nil || e.kind == kindStep && (e.step.end != start || e.step.start < headBytes) {
			return errDamaged
		}
		if err := visit(e); err != nil {
			return err
		}
		start += len(data)
	}
	return nil
}

func (l *Log) load() error {
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	l.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	head := make([]byte, headBytes)
	if _, err := file.ReadAt(head, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if head, isLog := bytes.CutPrefix(head, []byte(logMagic)); !isLog {
		err = l.loadWhole()
	} else if _, err = frame.Next(head, &l.marks); err != nil || l.marks.saved < headBytes || int64(l.marks.saved) > info.Size() {
		err = errDamaged
	} else {
		err = l.replay()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", l.path, err)
	}
	return nil
}

func (l *Log) replay() error {
	var pieces, deltas [][]byte
	l.recorded, l.end = l.marks.saved, l.marks.saved
	err := l.scan(headBytes, l.end, func(e *entry) error {
		if e.kind == kindState {
			pieces = append(pieces, e.data)
		} else if e.kind == kindFeed {
			l.feed = e.feed
		} else if len(e.data) > 0 {
			deltas = append(deltas, e.data)
		}
		if e.kind == kindStep && e.step.end >= l.marks.printed {
			l.unprinted = append(l.unprinted, e.step)
		}
		return nil
	})
	if err != nil || l.end == headBytes { // A watch that never began leaves an empty log.
		return err
	}
	state := slices.Concat(pieces...)
	l.stateBytes = len(state)
	l.state, err = client.ParseWatchState(state, deltas...)
	return err
}
