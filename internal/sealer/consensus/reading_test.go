package consensus

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestAShortageEndsTheStartAndABadSectorMakesALearner(t *testing.T) {
	mem := vfs.NewMem()
	if err := durable.WriteFile(mem, "log", []byte("any")); err != nil {
		t.Fatal(err)
	}
	for cause, fatal := range map[error]bool{syscall.EIO: false, syscall.EMFILE: true} {
		g := new(Group)
		g.path, g.disk = "log", errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead {
				return cause
			}
			return nil
		}))
		if r, err := g.read(); errors.Is(err, cause) != fatal || !fatal && (err != nil || !r.facts.Learner || !errors.Is(r.flaw, cause)) {
			t.Errorf("%v: got %+v, %v", cause, r, err)
		}
	}
}

func TestOnlyAFoundingLogFillsALiveOneAndOnlyBeforeAnyElection(t *testing.T) {
	later, boot := wire.LogPosition{Term: 2, Index: 9}, wire.SealerBoot{Count: 3, ID: 7}
	live := func(term uint64, at wire.LogPosition) []byte {
		return frame.Append(nil, &record{facts: facts{Term: term, Boots: []wire.SealerBoot{boot}, Learner: true}, SnapshotAt: at})
	}
	first := func(at wire.LogPosition) []byte {
		return frame.Append(nil, &record{facts: facts{Term: at.Term}, SnapshotAt: at})
	}
	for name, c := range map[string]struct {
		live, first []byte
		want        wire.LogPosition
	}{
		"empty":                       {live(0, wire.LogPosition{}), first(founding), founding},
		"empty after an election":     {live(2, wire.LogPosition{}), first(founding), wire.LogPosition{}},
		"in use":                      {live(2, later), first(founding), later},
		"beside an earlier release's": {live(0, wire.LogPosition{}), first(later), wire.LogPosition{}},
		"beside an emptied one":       {live(0, wire.LogPosition{}), nil, wire.LogPosition{}},
	} {
		g := &Group{Config: Config{Sealers: []wire.Peer{wire.Sealer(1)}}}
		g.disk, g.path, g.firstPath = vfs.NewMem(), "live", "first"
		if err := errors.Join(durable.WriteFile(g.disk, g.path, c.live), durable.WriteFile(g.disk, g.firstPath, c.first)); err != nil {
			t.Fatal(err)
		}
		if r, err := g.read(); err != nil || r.flaw != nil || r.log.last() != c.want || !r.facts.Learner || r.facts.Boots[0] != boot {
			t.Errorf("%s: got %+v, %v; want a learner that recalls its boot, with a log up to %v", name, r, err, c.want)
		}
	}
}
