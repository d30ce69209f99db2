package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// mergeOf returns a merge of the keys numbered from first up to end, with some puts as its records.
func mergeOf(first, end int, records []wire.Write) *wire.Merge {
	p := wire.WholePage{Lo: numbered(first)}
	for _, w := range records {
		p.Records = append(p.Records, wire.WholeRecord{Key: w.Key, Value: w.Value})
	}
	return &wire.Merge{Hi: numbered(end), Contents: wire.Contents{Pages: []wire.WholePage{p}}}
}

// act applies a batch's action. The upper half of a split is left to other nodes.
func act(t *testing.T, s *store.Store, v *store.Version, action wire.Action) (next *store.Version) {
	var err error
	switch a := action.(type) {
	case *wire.Requests:
		next, _, err = s.Apply(v, v.Seq()+1, a.Writes)
	case *wire.SplitOff:
		next, _, err = s.Split(v, v.Seq()+1, a.At, 1)
	case *wire.Merge:
		next, err = s.Merge(v, v.Seq()+1, a)
	}
	check(t, err)
	return next
}

// An accordion is a shard that keeps splitting and merging, and a store that follows it as a node would.
type accordion struct {
	*testing.T
	rng       *rand.Rand
	fs        vfs.FS
	source, s *store.Store
	end       int // of the shard's keys
	// These are by seq.
	actions  []wire.Action
	versions []*store.Version
	records  []map[string]string

	pins  []uint64 // as the store was last told of them
	floor uint64   // no epoch before it is provable, unless it is pinned
	ended uint64   // and no pin before this
	owed  []uint64
}

func (a *accordion) grow() {
	seq := uint64(len(a.versions))
	records, value := maps.Clone(a.records[seq-1]), fmt.Append(nil, a.rng.IntN(3))
	first := a.rng.IntN(a.end)
	var action wire.Action
	var writes []wire.Write
	switch n := a.rng.IntN(8); {
	case n == 0 && first > 0:
		action, a.end = &wire.SplitOff{At: numbered(first)}, first
		maps.DeleteFunc(records, func(key, _ string) bool { return key >= string(numbered(first)) })
	case n == 1 && a.end < 100:
		for earlier, v := range a.versions { // M2
			if _, hi := v.Range(); page.Below(numbered(a.end), hi) {
				a.ended = uint64(earlier) + 1
			}
		}
		end := a.end + 1 + a.rng.IntN(100-a.end)
		writes = slices.DeleteFunc(puts(a.end, end, value), func(wire.Write) bool { return a.rng.IntN(3) > first%3-1 })
		action, a.end, a.floor = mergeOf(a.end, end, writes), end, max(a.floor, a.ended)
	default:
		writes = puts(first, first+1+a.rng.IntN(a.end-first), [][]byte{value, value, nil}[a.rng.IntN(3)])
		action = &wire.Requests{Writes: writes}
	}
	for _, w := range writes {
		applyToMap(records, w)
	}
	a.actions, a.records = append(a.actions, action), append(a.records, records)
	a.versions = append(a.versions, act(a.T, a.source, a.versions[seq-1], action))
	a.Logf("batch %d is a %T, and ends at %d", seq, action, a.end)
}

func (a *accordion) follow() {
	var edits []store.VersionEdit
	v := a.s.Newest(0)
	for _, action := range a.actions[v.Seq()+1:] {
		_, plain := action.(*wire.Requests)
		if v = act(a.T, a.s, v, action); !plain || a.rng.IntN(3) > 0 {
			edits, a.owed = append(edits, store.VersionEdit{To: v, Epoch: v.Seq()}), append(a.owed, v.Seq())
		}
	}
	a.has(v)
	check(a, a.s.Commit(edits))
}

func (a *accordion) has(v *store.Version) {
	if got, err := contents(a.s, v); err != nil || !maps.Equal(got, a.records[v.Seq()]) {
		a.Fatalf("batch %d: got %v, %v; want %v", v.Seq(), got, err, a.records[v.Seq()])
	}
}

func (a *accordion) step() {
	newest, stored := a.versions[len(a.versions)-1], a.s.Newest(0).Seq()
	n := a.rng.IntN(20)
	switch a.Log("step", n); {
	case n < 8:
		a.grow()
	case n < 11:
		a.follow()
	case n < 12:
		repairTo(a.T, a.s, a.source, newest)
		a.owed = append(a.owed, newest.Seq())
	case n < 13:
		_, err := copyRows(a.s, a.s.Rebuild, a.source, newest) // a repair that is cut short
		check(a, err)
	case n < 15:
		pin := a.floor + a.rng.Uint64N(newest.Seq()+1-a.floor)
		a.pins = append(a.pins, pin)
		if a.s.Pin(0, a.pins); pin < stored && !a.s.Has(0, pin) && copyVersion(a.s, a.s.Backfill, a.source, a.versions[pin]) == nil {
			a.owed = append(a.owed, pin)
		}
		a.Log("pin", pin)
	case n < 16:
		a.floor += a.rng.Uint64N(newest.Seq() + 1 - a.floor)
		a.pins = slices.DeleteFunc(slices.Clone(a.pins), func(pin uint64) bool { return pin < a.ended && a.rng.IntN(2) == 0 })
		a.s.Pin(0, a.pins)
		a.s.Prune(0, a.floor, nil)
	case n < 19:
		tidy(a, a.s)
	default:
		a.s = openStore(a, a.fs, smallFiles())
		a.s.Pin(0, a.pins)
	}
}

func TestNoRecordReturnsOrGoesWhenAShardSplitsAndMerges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*sagaSeeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := &accordion{T: t, rng: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMem(), end: 100, floor: 1}
			a.source, a.s = openStore(t, vfs.NewMem(), smallFiles()), openStore(t, a.fs, smallFiles())
			a.actions, a.versions, a.records = []wire.Action{nil}, []*store.Version{a.source.Empty(0, nil, numbered(100))}, []map[string]string{{}}
			a.grow()
			repairTo(t, a.s, a.source, a.versions[1])
			for range 20 {
				for range 10 {
					a.step()
				}
				for _, seq := range a.owed {
					if seq >= a.floor || seq >= a.ended && slices.Contains(a.pins, seq) {
						check(t, a.s.Check(0, seq))
					}
				}
				a.has(a.s.Newest(0))
			}
		})
	}
}

// splitAndMerge are the batches of a shard that gives keys away, and gets them back unchanged.
func splitAndMerge() []wire.Action {
	value := make([]byte, 100)
	return []wire.Action{
		&wire.Requests{Writes: puts(0, 20, value)}, &wire.SplitOff{At: numbered(10)}, mergeOf(10, 20, puts(10, 20, value)),
	}
}

// compactAll has every row of shard 0 compacted.
func compactAll(t *testing.T, s *store.Store) {
	s.DB().Limit(1, 1)
	for more := true; more; {
		var err error
		more, err = s.DB().Tidy()
		check(t, err)
	}
}

func beforeTheMerge(t *testing.T, fs vfs.FS) (s *store.Store, merged *store.Version) {
	s = openStore(t, fs, smallFiles())
	v := s.Empty(0, nil, nil)
	for _, action := range splitAndMerge()[:2] {
		v = act(t, s, v, action)
		check(t, s.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}}))
	}
	s.Prune(0, 2, nil)
	return s, act(t, s, v, splitAndMerge()[2])
}

func TestACompactionKeepsTheRowsOfAMergeThatLacksItsEdit(t *testing.T) {
	full := false
	s, merged := beforeTheMerge(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, store.EditsSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})))
	full = true
	if err := s.Commit([]store.VersionEdit{{To: merged, Epoch: 3}}); !errors.Is(err, store.ErrDiskFull) {
		t.Fatalf("got %v, want ErrDiskFull", err)
	}
	full = false
	compactAll(t, s)
	check(t, s.Commit([]store.VersionEdit{{To: merged, Epoch: 3}}))
	check(t, s.Check(0, 3))
}

func TestARepairPastAMergeWaitsForACompaction(t *testing.T) {
	var meanwhile func()
	source, merged := beforeTheMerge(t, vfs.NewMem())
	s, _ := beforeTheMerge(t, beforeTables(&meanwhile))
	var err error
	meanwhile = func() { err = copyVersion(s, s.Rebuild, source, merged) }
	if compactAll(t, s); errors.Is(err, store.ErrCompacting) {
		repairTo(t, s, source, merged)
	}
	check(t, s.Check(0, 3))
}

func TestAReusedNumberHasNothingOfAnUnfinishedRepair(t *testing.T) {
	s, source := openStore(t, vfs.NewMem(), smallFiles()), openStore(t, vfs.NewMem(), smallFiles())
	_, err := copyRows(s, s.Rebuild, source, seal(t, source, source.Empty(1, nil, nil), puts(10, 30, []byte("earlier"))))
	check(t, err)
	left, right, err := s.Split(seal(t, s, s.Empty(0, nil, nil), puts(0, 20, []byte("later"))), 2, numbered(10), 1)
	check(t, err)
	check(t, s.Commit([]store.VersionEdit{{To: left}, {To: right.Reusing(9)}}))
	check(t, s.Check(1, 9))
}
