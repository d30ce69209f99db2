package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file says what a place can bring back. Reports, deletions and recoveries all go by it, so they cannot disagree.
// It goes by the objects' names, which show no damage.

// A RunID names a run in a place.
type RunID struct {
	Log     uint64
	Archive wire.Peer
	Name    string
}

func (id RunID) String() string { return fmt.Sprintf("run %s of %v", id.Name, id.Archive) }

// compareRuns is the one order in which runs replace each other, whoever has written them.
func compareRuns(a, b RunID) int {
	aFirst, aNumber, _ := ParseRunName(a.Name)
	bFirst, bNumber, _ := ParseRunName(b.Name)
	return cmp.Or(cmp.Compare(aFirst, bFirst), cmp.Compare(aNumber, bNumber), cmp.Compare(a.Archive, b.Archive), cmp.Compare(a.Log, b.Log))
}

// A Query says what is wanted of a place.
type Query struct {
	// Key has every succession that is known.
	Key *verify.RegistryKey
	// Keys are the wanted ones, or nil for all. They may overlap.
	Keys []wire.KeyRange
	// Ranges has what some archives of the last root log keep. For any other, a segment is read to find out.
	Ranges map[wire.Peer]wire.KeyRange
	// EarlierLogs lets the runs of ended root logs count, up to their bases.
	EarlierLogs bool
	// Epoch, unless nil, is the only one wanted. It may have been declared lost.
	Epoch *uint64
	// RootsGone are the epochs whose roots not even the sealers have, and which are not looked for.
	RootsGone wire.EpochSet
	// Unsound has the epoch from which a run is known to be of no use.
	Unsound map[RunID]uint64
}

// Findings are what a place has of a Query.
type Findings struct {
	// End is the epoch after the newest that is whole, or zero. For that one, unbroken runs have every wanted key,
	// the charter is recent enough, the opening key is complete, and no root up to it is lacking.
	End uint64
	// RecordsEnd is the epoch after the newest of which unbroken runs have every wanted key, or zero.
	RecordsEnd uint64
	// Sources give that epoch, in key order.
	Sources []Source
	// Beyond has the runs with objects of later epochs, the latest run first.
	Beyond []Surplus
	// Reach is the epoch after the last that any segment, block or charter shows to have been sealed.
	Reach uint64

	// Charter is the newest that can be read, or nil. It does for the epochs before CharterEnd.
	Charter    *wire.SignedCharter
	CharterEnd uint64
	// CharterFaults has an error for each archive that has runs, and whose newest charter cannot be read.
	CharterFaults []error
	// LackedKeyFiles has labels of the opening key's files.
	LackedKeyFiles []string
	// LackedRoots are the epochs before RecordsEnd whose roots are in no block and no segment.
	LackedRoots wire.EpochSet

	runs []*Run // the latest first
}

// A Source is a run, and the keys to take from it. Unless the Query has Ranges or Keys, those are whole shards.
type Source struct {
	Run  *Run
	Keys wire.KeyRange
}

// A Surplus is a run that has objects up to an End.
type Surplus struct {
	Run RunID
	End uint64
	// Fault, unless nil, says that the object of the epoch BrokenAt is lost or damaged.
	// Otherwise the run is only ahead of other keys, or lacks some shard.
	Fault    error
	BrokenAt uint64
}

// Lack returns what keeps the newest records from being a whole backup, or nil.
func (f *Findings) Lack() error {
	switch {
	case f.RecordsEnd == 0:
		return errors.New("the archives' objects have no epoch of every key yet")
	case f.Charter == nil:
		return errors.New("the backup has no charter")
	case len(f.LackedKeyFiles) > 0:
		return fmt.Errorf("the backup lacks %d of the opening key's files", len(f.LackedKeyFiles))
	case len(f.LackedRoots) > 0:
		return fmt.Errorf("the backup lacks the roots of epochs %d to %d", f.LackedRoots[0].First, f.LackedRoots[0].End-1)
	case f.End < f.RecordsEnd:
		return fmt.Errorf("the backup has the records of epoch %d, but its charter will do only up to epoch %d", f.RecordsEnd-1, f.CharterEnd-1)
	}
	return nil
}

// Survey lists a place, and returns what it can bring back. A request that fails gives an error, and never a lesser answer.
func Survey(ctx context.Context, store bucket.Store, q Query) (*Findings, error) {
	return newSurveyor(store, nil).survey(ctx, q)
}

// Survey is that for the shelf's home, without the objects that this process has found damaged. It lists only what may
// have been added since the last call, unless that shows that something has gone.
func (s *Shelf) Survey(ctx context.Context, q Query) (*Findings, error) {
	s.surveying.Lock()
	defer s.surveying.Unlock()
	f, err := s.lastSurveyor().survey(ctx, q)
	if errors.Is(err, errShrunk) {
		s.Doubt()
		f, err = s.lastSurveyor().survey(ctx, q)
	}
	return f, err
}

// Doubt has the next survey list all that it relies on.
func (s *Shelf) Doubt() { s.doubted.Store(true) }

// lastSurveyor needs s.surveying.
func (s *Shelf) lastSurveyor() *surveyor {
	if s.doubted.Swap(false) || s.surveyor == nil {
		s.surveyor = newSurveyor(s.Home(), s)
	}
	return s.surveyor
}

func (v *surveyor) survey(ctx context.Context, q Query) (*Findings, error) {
	f, err := v.begin(ctx, q)
	if err != nil {
		return nil, err
	}
	within, wanted := wire.Epochs{End: wire.NoEpoch}, []demand{{keys: v.wanted()}}
	if q.Epoch != nil {
		within = wire.Epochs{First: *q.Epoch, End: *q.Epoch + 1}
	}
	if f.RecordsEnd, f.Sources, err = v.newest(ctx, within, wanted); err != nil {
		return nil, err
	} else if f.LackedRoots, err = v.lackedRoots(ctx, wire.EpochSet{{End: f.RecordsEnd}}, nil); err != nil {
		return nil, err
	}
	for _, t := range v.runs {
		f.runs = append(f.runs, t.run)
		if x := v.reachOf(t); t.current && x.end > 0 {
			if f.Reach = max(f.Reach, x.end); x.end > f.RecordsEnd {
				f.Beyond = append(f.Beyond, t.surplus(x))
			}
		}
	}
	if within.End = min(f.RecordsEnd, f.CharterEnd); len(f.LackedRoots) > 0 {
		within.End = min(within.End, f.LackedRoots[0].First)
	}
	switch {
	case len(f.LackedKeyFiles) > 0 || within.End <= within.First:
	case within.End == f.RecordsEnd:
		f.End = f.RecordsEnd
	default:
		if f.End, _, err = v.newest(ctx, within, wanted); err != nil {
			return nil, err
		}
	}
	assert.That((f.Lack() == nil) == (f.End > 0 && f.End == f.RecordsEnd), "a survey names a lack unless its newest records are whole")
	return f, nil
}

func (t *tally) surplus(x reach) Surplus {
	s := Surplus{Run: t.run.ID(), End: x.end}
	if x.unbrokenEnd < x.end {
		s.BrokenAt = x.unbrokenEnd
		s.Fault = fmt.Errorf("%v goes on to epoch %d, but lacks a sound object of epoch %d: %w", s.Run, x.end-1, s.BrokenAt, fs.ErrNotExist)
		if t.fault != nil && t.faultAt == s.BrokenAt {
			s.Fault = t.fault
		}
	}
	return s
}

// EachRoot gives use the signed roots of some epochs, unchecked, from the segments of any run. It passes
// over what is damaged, and over a root for which use returns verify.ErrInvalid, since another run may have that.
func (f *Findings) EachRoot(ctx context.Context, epochs wire.EpochSet, use func(signedRoot []byte) error) error {
	for _, r := range f.runs {
		wanted := epochs.Within(wire.Epochs{First: r.first, End: verify.LogStart(r.first) + verify.LogEpochs})
		if len(wanted) == 0 {
			continue
		}
		segments, err := r.segmentsHaving(ctx, wanted[0].First)
		if err != nil {
			return err
		}
		for _, n := range segments {
			if len(epochs.Within(n.epochs())) == 0 {
				continue
			}
			all, err := r.readSegment(ctx, entry{name: n, side: remote})
			if err != nil && !isLoss(err, local) {
				return err
			}
			var used []wire.Epochs
			for _, e := range slices.DeleteFunc(all, func(e Epoch) bool { return !epochs.Has(e.Number) }) {
				if err := use(e.SignedRoot); err == nil {
					used = append(used, wire.Epochs{First: e.Number, End: e.Number + 1})
				} else if !errors.Is(err, verify.ErrInvalid) && !errors.Is(err, ErrDamaged) {
					return err
				}
			}
			epochs = epochs.Without(wire.SetOf(used...))
		}
	}
	return nil
}
