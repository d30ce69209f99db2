package watchlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/verify"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stateAt(epoch uint64) *client.WatchState {
	header := verify.Header{Epoch: epoch, Time: time.UnixMilli(9)}
	return &client.WatchState{Signed: &verify.SignedRoot{Header: header, Checkpoint: verify.Checkpoint{Size: epoch + 1}}}
}

func put(key string, valueBytes int) []client.Change {
	return []client.Change{{Record: verify.Record{Key: []byte(key), Value: make([]byte, valueBytes)}}}
}

// begun returns a log at epoch 1.
func begun(t testing.TB, path string) *Log {
	l, err := Open(path)
	check(t, err)
	t.Cleanup(l.Close)
	check(t, l.Begin(stateAt(1), false, false))
	return l
}

func step(t testing.TB, l *Log, parts ...[]client.Change) {
	for _, part := range parts {
		check(t, l.Add(part))
	}
	check(t, l.Advance(stateAt(l.State().Signed.Epoch+1), false))
}

// printed returns each change's key, and each step's epoch.
func printed(l *Log, last uint64) (string, error) {
	var words []string
	err := l.Print(last, func(_ *Step, part []client.Change) error {
		for _, c := range part {
			words = append(words, string(c.Key))
		}
		return nil
	}, func(s *Step) error {
		words = append(words, fmt.Sprint(s.To.Epoch))
		return nil
	})
	return strings.Join(words, " "), err
}

func wantPrinted(t *testing.T, l *Log, last uint64, want string) {
	t.Helper()
	if got, err := printed(l, last); err != nil || got != want {
		t.Fatalf("got %q and %v, want %q", got, err, want)
	}
}

func contents(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	check(t, err)
	return data
}

func openCopy(t testing.TB, data []byte) (*Log, error) {
	path := filepath.Join(t.TempDir(), "copy")
	check(t, os.WriteFile(path, data, 0o600))
	l, err := Open(path)
	if err == nil {
		t.Cleanup(l.Close)
	}
	return l, err
}

func afterCrash(t *testing.T, l *Log) *Log {
	t.Helper()
	l, err := openCopy(t, contents(t, l.path))
	check(t, err)
	return l
}

func TestACrashKeepsExactlyTheSavedStepsThatWereNotPrinted(t *testing.T) {
	l := begun(t, filepath.Join(t.TempDir(), "state"))
	step(t, l, put("a", 1), put("b", 1))
	check(t, l.Add(put("abandoned", 5000)))
	l.Abandon()
	step(t, l)
	step(t, l, put("c", 1))
	check(t, l.Save())
	wantPrinted(t, afterCrash(t, l), math.MaxUint64, "a b 2 3 c 4")
	wantPrinted(t, l, 2, "a b 2")
	step(t, l, put("unsaved", 1))

	l = afterCrash(t, l)
	step(t, l, put("d", 1))
	check(t, l.Settle())
	l = afterCrash(t, l)
	wantPrinted(t, l, math.MaxUint64, "3 c 4 d 5")
	check(t, l.Settle())
	if s, err := client.ParseWatchState(contents(t, l.path)); err != nil || s.Signed.Epoch != 5 {
		t.Errorf("the settled file gives %v and %v", s, err)
	}
}

func TestTheFirstRecordsAreSavedWithTheFirstState(t *testing.T) {
	l, err := Open(filepath.Join(t.TempDir(), "state"))
	check(t, err)
	defer l.Close()
	check(t, l.Add(put("early", 1)))
	if l = afterCrash(t, l); l.State() != nil {
		t.Fatal("a watch that never began has a state")
	}
	check(t, l.Add(put("a", 1)))
	check(t, l.Begin(stateAt(7), true, false))
	check(t, l.Save())
	if l = afterCrash(t, l); !l.Unprinted()[0].Initial() {
		t.Error("the first step is not the initial one")
	}
	wantPrinted(t, l, 7, "a 7")
}

func TestAStepIsAppendedUntilTheLogHasOutgrownItsState(t *testing.T) {
	l := begun(t, filepath.Join(t.TempDir(), "state"))
	rewrites := 0
	for range 30 {
		before := contents(t, l.path)
		step(t, l, put("a", slackBytes/10))
		wantPrinted(t, l, math.MaxUint64, fmt.Sprint("a ", l.State().Signed.Epoch))
		if !bytes.HasPrefix(contents(t, l.path)[headBytes:], before[headBytes:]) {
			rewrites++
		}
	}
	if epoch := afterCrash(t, l).Printed().Signed.Epoch; rewrites != 3 || epoch != 31 {
		t.Errorf("got %d rewrites and epoch %d, want 3 and 31", rewrites, epoch)
	}
}

func TestWithoutAFileALargeStepLeavesMemory(t *testing.T) {
	l := begun(t, "")
	step(t, l, put("a", 1), put("b", spoolBytes), put("c", 1))
	if s := l.file.(*spool); len(s.data) > 0 {
		t.Errorf("%d bytes are in memory", len(s.data))
	}
	wantPrinted(t, l, 2, "a b c 2")
	step(t, l, put("d", 1))
	wantPrinted(t, l, 3, "d 3")
}

func TestDamageIsNeverTakenForACrash(t *testing.T) {
	l := begun(t, filepath.Join(t.TempDir(), "state"))
	step(t, l, put("a", 1))
	check(t, l.Save())
	good := contents(t, l.path)
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, data := range [][]byte{flipped, good[:i]} {
			if _, err := openCopy(t, data); err == nil {
				t.Errorf("damage at byte %d passed", i)
			}
		}
	}
}

// The file is from a watch of b9282241 whose reader went away.
func TestTheUnprintedStepsOfFormat3ArePrinted(t *testing.T) {
	l, err := openCopy(t, contents(t, "testdata/format3.watch"))
	check(t, err)
	wantPrinted(t, afterCrash(t, l), math.MaxUint64, "pkg/a 5")
}

func FuzzEntry(f *testing.F) {
	at := placeOf(stateAt(1))
	f.Add(codec.Append(nil, &entry{kind: kindPart, changes: put("a", 1)}))
	start, _ := newLog(stateAt(1))
	f.Add(codec.Append(nil, &entry{kind: kindStep, step: Step{From: at, To: at.Signed, start: len(start), end: len(start)}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		data := frame.Append(bytes.Clone(start), codec.Func(func(c *codec.C) { c.Fixed(payload) }))
		l := &Log{file: &spool{data: data}, marks: marks{saved: len(data)}}
		if l.replay() == nil {
			if _, err := printed(l, math.MaxUint64); err != nil && !errors.Is(err, errDamaged) {
				t.Errorf("got %v, want the steps or damage", err)
			}
		}
	})
}
