package logfile

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile/logfiletest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func ballot(count uint64) wire.Ballot { return wire.Ballot{Count: count} }

// logOf returns a log with a snapshot at index 1, and an entry for each letter.
func logOf(snapshot, entries string) *Log {
	l := new(Log)
	l.Replace(wire.LogMark{Ballot: ballot(1), Index: 1}, []byte(snapshot))
	for i := range entries {
		l.Append(l.Last()+1, []byte(entries[i:i+1]))
	}
	return l
}

// text returns the snapshot and the entries of a log, as in "s:abc".
func text(l *Log) string {
	index, snapshot := l.Snapshot()
	return string(snapshot) + ":" + string(bytes.Join(l.Entries(index, l.Last()), nil))
}

func TestALogReachesOnlyMarksOfItsOwnChain(t *testing.T) {
	l := logOf("s", "abc")
	l.Keep(2)
	later := logOf("s", "ab").Mark(3)
	later.Ballot = ballot(9)
	for name, c := range map[string]struct {
		mark wire.LogMark
		want bool
	}{
		"its end":                        {l.Mark(4), true},
		"a later group's mark of it":     {later, true},
		"the entry that is kept":         {l.Mark(2), true},
		"one before that":                {l.Mark(1), false},
		"one past its end":               {logOf("s", "abcd").Mark(5), false},
		"another last entry":             {logOf("s", "abx").Mark(4), false},
		"the same after another earlier": {logOf("s", "axc").Mark(4), false},
		"none":                           {wire.LogMark{}, false},
	} {
		if got := l.Reaches(c.mark); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
	if new(Log).Reaches(wire.LogMark{}) {
		t.Error("an empty log reaches the zero mark")
	}
}

// Each change is made while the write of the one before has yet to run.
func TestTheFileFollowsTheLog(t *testing.T) {
	f, l := In(vfs.NewMem(), "d"), logOf("s", "")
	var job func() error
	var want Log
	for _, c := range []struct {
		change func()
		text   string
	}{
		{func() { l.Append(2, []byte("a")); l.Append(3, nil); l.Append(4, []byte("b")) }, "s:ab"},
		{func() { l.Keep(2); l.Append(5, []byte("c")) }, "s:abc"},
		{func() { l.Append(4, []byte("x")) }, "s:ax"},
		{func() { l.Continue(wire.LogMark{Ballot: ballot(2), Index: 3}) }, "s:a"},
		{func() { l.Append(4, []byte("y")); l.Append(5, []byte("z")); l.Keep(4); l.Compact(4, []byte("t")) }, "t:z"},
		{func() { l.Compact(3, []byte("old")); l.Append(6, []byte("w")) }, "t:zw"},
		{func() { l.Replace(wire.LogMark{Ballot: ballot(3), Index: 9, Hash: wire.Hash{9}}, []byte("u")) }, "u:"},
		{func() {}, "u:"},
	} {
		if c.change(); text(l) != c.text {
			t.Fatalf("the log is %q, want %q", text(l), c.text)
		}
		if job != nil {
			err := job()
			got, readErr := f.Read(Checks{})
			if err = errors.Join(err, readErr, got.Flaw); err != nil || text(got.Log) != text(&want) || got.Kept() != want.Kept() || got.Mark(got.Last()) != want.Mark(want.Last()) {
				t.Fatalf("the file has %+v, %v; want %+v", got.Log, err, want)
			}
		}
		job, want = f.Save(l, slog.Default()), *l
		want.chain = slices.Clone(l.chain)
	}
	if job != nil {
		t.Error("a log that has not changed is written")
	}
}

// records are a log whose last record replaces an entry of the one before.
func records(snapshot string) []*record {
	l := logOf(snapshot, "")
	first := l.tail(0)
	l = logOf(snapshot, "abc")
	second := l.tail(2)
	l.Append(3, []byte("x"))
	return []*record{first, second, l.tail(3)}
}

type raw []byte

func (r raw) Walk(c *codec.C) { c.Fixed(r) }

func TestLoad(t *testing.T) {
	var file []byte
	var ends []int
	for _, r := range records("s") {
		file = frame.Append(file, r)
		ends = append(ends, len(file))
	}
	flip := func(i int) []byte { b := bytes.Clone(file); b[i] ^= 1; return b }
	for _, c := range []struct {
		name    string
		file    []byte
		want    string
		damaged bool
	}{
		{"whole", file, "s:ax", false},
		{"torn", file[:len(file)-1], "s:abc", false},
		{"garbled at the end", flip(len(file) - 1), "s:abc", false},
		{"rotten in the middle", flip(ends[1] - 1), "s:", true},
		{"a rotten length in the middle", flip(ends[0]), "s:", true},
		{"rotten snapshot", flip(ends[0] - 1), ":", true},
		{"doubled", slices.Concat(file, file), "s:ax", true},
		{"its second record first", file[ends[0]:], ":", true},
		{"its second record missing", slices.Concat(file[:ends[0]], file[ends[1]:]), "s:", true},
		{"another log's last record", frame.Append(bytes.Clone(file[:ends[1]]), logOf("s", "zzz").tail(4)), "s:abc", true},
		{"a WAL's block first", append(frame.Append(nil, raw{}), file[frame.Overhead:]...), ":", true},
		{"an earlier release's record last", frame.Append(bytes.Clone(file), &logfiletest.Earlier{}), "s:ax", true},
		{"empty", nil, ":", true},
	} {
		l, _, err := load(c.file)
		if (err != nil) != c.damaged || err != nil && !errors.Is(err, frame.ErrBroken) || text(l) != c.want {
			t.Errorf("%s: got %q, %v; want %q with damage %v", c.name, text(l), err, c.want, c.damaged)
		}
	}
	if _, _, err := load(frame.Append(nil, raw{diskVersion + 1})); err == nil || errors.Is(err, frame.ErrBroken) {
		t.Error("a log of a later version was dropped without an error")
	}
}

func earlierEntry(term, index uint64, data string) logfiletest.Entry {
	return logfiletest.Entry{LogPosition: wire.LogPosition{Term: term, Index: index}, Data: []byte(data)}
}

func TestLoadOfAnEarlierRelease(t *testing.T) {
	e := earlierEntry
	first := logfiletest.Earlier{Snapshot: e(1, 1, "s"), Entries: []logfiletest.Entry{e(2, 2, "a"), e(2, 3, "b")}}
	for name, c := range map[string]struct {
		next []logfiletest.Entry
		want string
		end  wire.LogPosition
	}{
		"only a vote":                  {nil, "s:ab", wire.LogPosition{Term: 2, Index: 3}},
		"more entries":                 {[]logfiletest.Entry{e(3, 4, ""), e(3, 5, "c")}, "s:abc", wire.LogPosition{Term: 3, Index: 5}},
		"a replaced entry":             {[]logfiletest.Entry{e(3, 2, "x")}, "s:x", wire.LogPosition{Term: 3, Index: 2}},
		"one replaced within a record": {[]logfiletest.Entry{e(2, 4, "c"), e(2, 5, "d"), e(3, 5, "x")}, "s:abcx", wire.LogPosition{Term: 3, Index: 5}},
		"and one from before it":       {[]logfiletest.Entry{e(2, 4, "c"), e(3, 3, "x")}, "s:ax", wire.LogPosition{Term: 3, Index: 3}},
	} {
		l, learner, err := load(logfiletest.File(first, logfiletest.Earlier{Entries: c.next, Learner: true}))
		if err != nil || !learner || text(l) != c.want || l.Earlier() != c.end || l.Kept() != 1 {
			t.Errorf("%s: got %q up to %v, %v; want %q up to %v", name, text(l), l.Earlier(), err, c.want, c.end)
		}
	}
}

func TestEqualLogsOfAnEarlierReleaseEndInOneMark(t *testing.T) {
	e := earlierEntry
	var ends []wire.LogMark
	for _, r := range []logfiletest.Earlier{
		{Snapshot: e(1, 1, "s"), Entries: []logfiletest.Entry{e(2, 2, "a"), e(2, 3, "b")}},
		{Snapshot: e(2, 3, "t")},
		{Snapshot: e(2, 2, "u"), Entries: []logfiletest.Entry{e(3, 3, "x")}},
	} {
		l, _, err := load(logfiletest.File(r))
		if l.Upgrade([]byte("k")); err != nil || In(vfs.NewMem(), "").Save(l, nil) != nil {
			t.Fatalf("the upgrade alone changes the file, or: %v", err)
		}
		ends = append(ends, l.Mark(l.Last()))
	}
	if ends[0] != ends[1] || ends[0] == ends[2] {
		t.Errorf("the logs end in %v, want only the first two equal", ends)
	}
}

func read(t *testing.T, data []byte, cause error, checks Checks) (Reading, error) {
	mem := vfs.NewMem()
	if err := durable.WriteFile(mem, logName, bytes.Clone(data)); err != nil {
		t.Fatal(err)
	}
	return In(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead {
			return cause
		}
		return nil
	})), "").Read(checks)
}

func TestAShortageEndsTheStartAndABadSectorIsAFlaw(t *testing.T) {
	for cause, fatal := range map[error]bool{syscall.EIO: false, syscall.EMFILE: true} {
		if r, err := read(t, []byte("any"), cause, Checks{}); errors.Is(err, cause) != fatal || !fatal && (err != nil || !r.Partial || !errors.Is(r.Flaw, cause)) {
			t.Errorf("%v: got %+v, %v", cause, r, err)
		}
	}
}

func TestAnEntryOfALaterReleaseEndsTheStart(t *testing.T) {
	file := frame.Append(nil, logOf("s", "ab").tail(0))
	if _, err := read(t, file, nil, Checks{Entry: func([]byte) error { return codec.ErrVersion }}); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("got %v, want ErrVersion", err)
	}
}

func TestAnotherRegistrysLogIsRefusedAndItsBlocksAreDamage(t *testing.T) {
	fileOf := func(snapshot string) []byte {
		l := logOf(snapshot, "")
		file := frame.Append(nil, l.tail(0))
		for len(file) < 3*blockBytes {
			l.Append(l.Last()+1, []byte(snapshot))
			file = frame.Append(file, l.tail(l.Last()))
		}
		return file
	}
	own, other := fileOf("this one"), fileOf("the other")
	founded, _ := frame.Size(other)
	for name, c := range map[string]struct {
		file    []byte
		refused bool
	}{
		"a whole log":            {other, true},
		"a first log":            {other[:founded], true},
		"a log with a torn end":  {other[:len(other)-1], true},
		"one block":              {slices.Concat(other[:blockBytes], own[blockBytes:]), false},
		"two blocks":             {slices.Concat(other[:2*blockBytes], own[2*blockBytes:]), false},
		"one block of a short":   {other[:founded+frame.Overhead], false},
		"one block and a little": {slices.Concat(other[:blockBytes], own[blockBytes:blockBytes+1]), false},
	} {
		r, err := read(t, c.file, nil, Checks{Foreign: func(snapshot []byte) bool { return strings.Contains(string(snapshot), "other") }})
		if errors.Is(err, ErrForeign) != c.refused || !c.refused && (err != nil || !errors.Is(r.Flaw, frame.ErrBroken) || !r.Empty()) {
			t.Errorf("%s: got %+v, %v", name, r, err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	r := records("s")
	f.Add(codec.Append(nil, r[0]), codec.Append(nil, r[1]))
	f.Add(codec.Append(nil, r[0]), codec.Append(nil, r[2]))
	entries := []logfiletest.Entry{earlierEntry(2, 2, "a"), earlierEntry(2, 3, "b")}
	f.Add(codec.Append(nil, &logfiletest.Earlier{Snapshot: earlierEntry(1, 1, "s"), Entries: entries}), codec.Append(nil, &logfiletest.Earlier{Entries: entries}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		l, _, err := load(frame.Append(frame.Append(nil, raw(first)), raw(second)))
		if l.Empty() {
			return
		}
		if l.Mark(l.Kept()).Index == 0 {
			t.Fatalf("the log does not have entry %d, which it calls kept", l.Kept())
		}
		if again, _, _ := load(frame.Append(nil, l.tail(0))); err == nil && (text(again) != text(l) || again.Mark(again.Last()) != l.Mark(l.Last())) {
			t.Errorf("the log is %+v, and its image %+v", l, again)
		}
	})
}
