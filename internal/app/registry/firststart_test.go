package registry

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func TestTheRightToAFirstStart(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	create := func() (string, *verify.RegistryKey) {
		dir := filepath.Join(t.TempDir(), "reg")
		key, err := Create(t.Context(), dir, smallSpec(), nil)
		check(err)
		return dir, key
	}
	dir, key := create()
	_, otherKey := create()
	folders, err := ReadMachine(new(smallSpec()).MachineDir(dir, 0))
	check(err)
	p := folders[slices.IndexFunc(folders, func(p *Process) bool { return p.Self.ID.IsSealer() })]
	want := func(when string, at time.Time, want wire.FirstStart) {
		t.Helper()
		if got := p.FirstStart(at); got != want {
			t.Errorf("%s, the first start is in state %d, want %d", when, got, want)
		}
	}
	now, late := time.Now(), time.Now().Add(FirstStartLife+time.Minute)
	want("after init", now, wire.FirstStartAllowed)
	want("after a day", late, wire.FirstStartUnallowed)
	want("by a clock that is some hours behind", now.Add(-14*time.Hour), wire.FirstStartAllowed)
	want("by a clock that was reset, or if that of init was far ahead", now.AddDate(0, 0, -2), wire.FirstStartUnallowed)
	check(os.Truncate(p.Path(FirstStartFile), 0))
	want("with an emptied file", now, wire.FirstStartUnallowed)
	check(os.Remove(p.Path(FirstStartFile)))
	want("in a folder of an earlier release", now, wire.FirstStartUnallowed)
	check(p.AllowFirstStart(late))
	want("on the operator's word", late, wire.FirstStartAllowed)

	check(EndFirstStarts(dir, otherKey))
	want("after a root of another registry", late, wire.FirstStartAllowed)
	before := MayKeepFirstStart(dir)
	check(EndFirstStarts(dir, key))
	want("after a root", now, wire.FirstStartOver)
	if err := p.AllowFirstStart(now); !errors.Is(err, ErrStarted) || !before || MayKeepFirstStart(dir) {
		t.Errorf("a new right gives %v; the folder might keep one before: %v, and after: %v", err, before, MayKeepFirstStart(dir))
	}
}
