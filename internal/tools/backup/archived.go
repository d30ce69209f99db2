package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file finds an epoch among the objects that archives have written, and opens it like an export.

// Archived says how to read archives' objects.
type Archived struct {
	// Epoch, unless nil, is the one wanted. Otherwise it is the newest that they have whole.
	Epoch *uint64
	// Replayed follows the epochs, and Warn is told of each fault that other objects make up for.
	Replayed Progress
	Warn     func(error)
	// Scratch, unless empty, is a folder in which the replay is kept, so that a later one of the same epoch goes on from it.
	Scratch string
}

// OpenAny is Open for a place that has an export, or else the objects of archives. It replays those into a
// temporary folder, and proves that they give exactly the records under a signed root. Close the result.
func OpenAny(ctx context.Context, v *verify.Verifier, dir string, how Archived) (*Export, error) {
	e, noExport := Open(v, dir)
	if noExport == nil && how.Epoch != nil && *how.Epoch != e.Signed.Epoch {
		return nil, fmt.Errorf("%s holds an export of epoch %d, not %d", dir, e.Signed.Epoch, *how.Epoch)
	} else if !errors.Is(noExport, fs.ErrNotExist) {
		return e, noExport
	}
	where, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	found, err := takeStock(ctx, where, v.Key())
	if err != nil {
		return nil, err
	} else if len(found.shelves) == 0 {
		return nil, fmt.Errorf("%w; nor has an archive of this registry written there", noExport)
	}
	if err := found.survey(ctx); err != nil {
		return nil, err
	}
	e = &Export{Dir: dir, verifier: v.WithKey(found.key), place: where}
	if err := e.replayStock(ctx, found, how); err != nil {
		return nil, err
	}
	for _, fault := range found.newest.CharterFaults {
		// An archive that has just joined has none yet.
		if found.charter == nil || !errors.Is(fault, fs.ErrNotExist) {
			how.Warn(fault)
		}
	}
	e.Charter = found.charter
	return e, nil
}

// replayStock takes the survey's newest epoch, or the one that is asked for. To pass over damage to an earlier one is for the operator to choose.
func (e *Export) replayStock(ctx context.Context, s *stock, how Archived) (err error) {
	q, f := s.query(), s.newest
	q.Unsound = map[objects.RunID]uint64{}
	var faults []error
	if q.Epoch = how.Epoch; q.Epoch != nil {
		if f, err = objects.Survey(ctx, e.place, q); err != nil {
			return err
		}
	}
	for _, run := range f.Beyond {
		if run.Fault == nil || q.Epoch != nil {
			continue
		}
		// Other runs make up for a break only if they go past it, and about as far.
		if faults = append(faults, run.Fault); run.BrokenAt >= f.RecordsEnd || s.isFarBeyond(f.RecordsEnd-1, run.End-1) {
			return e.errDamaged(faults, f)
		}
	}
	for wantedEnd := f.RecordsEnd; f.RecordsEnd > 0 && f.RecordsEnd >= wantedEnd; {
		err := e.replay(ctx, f, how)
		if err == nil {
			for _, fault := range faults {
				how.Warn(fault)
			}
			e.stock, e.findings = s, f
			return nil
		}
		spoilt, ok := errors.AsType[*runError](err)
		if !ok {
			return fmt.Errorf("%s: %w", e.Dir, err)
		}
		q.Unsound[spoilt.run], faults = spoilt.epoch, append(faults, err)
		if f, err = objects.Survey(ctx, e.place, q); err != nil {
			return err
		}
	}
	switch {
	case len(faults) == 0 && q.Epoch != nil:
		return fmt.Errorf("%s: the archives' objects do not have epoch %d of every key", e.Dir, *q.Epoch)
	case len(faults) == 0:
		return fmt.Errorf("%s: %w", e.Dir, f.Lack())
	case q.Epoch != nil:
		q.Epoch = nil
		if f, err = objects.Survey(ctx, e.place, q); err != nil {
			return err
		}
	}
	return e.errDamaged(faults, f)
}

// errDamaged names the newest epoch that is left.
func (e *Export) errDamaged(faults []error, left *objects.Findings) error {
	advice := "no other epoch is left to try"
	if left.RecordsEnd > 0 {
		advice = fmt.Sprintf("the newest that is left to try is --epoch %d", left.RecordsEnd-1)
	}
	fault := errors.Join(faults...)
	if errors.Is(fault, bucket.ErrUnreadable) {
		advice = "run this again once the server is well; only if the object is lost for good, " + advice
	}
	return fmt.Errorf("%s: %w", e.Dir, damaged(fmt.Errorf("%w; %s", fault, advice)))
}

// A runError says that a run is of no use from an epoch on.
type runError struct {
	run   objects.RunID
	epoch uint64
	error
}

func (e *runError) Unwrap() error { return e.error }

// blame returns err, which may be nil. Unless it is a fault of the store or of this machine, it is the run's from an epoch on.
func (r *replay) blame(epoch uint64, err error) error {
	if isDamage(err) {
		return &runError{r.ID(), epoch, err}
	}
	return err
}

func isDamage(err error) bool {
	return errors.Is(err, objects.ErrDamaged) || bucket.IsLost(err) || errors.Is(err, verify.ErrInvalid)
}

// CheckKey reads the opening key beside archives' objects, and returns how many of its files are missing or damaged.
func (e *Export) CheckKey(ctx context.Context, progress Progress) (lacking int, _ error) {
	params := e.verifier.Key().Params()
	dir := objects.KeyPrefix(params.ID)
	entries, err := e.place.List(ctx, dir)
	if err != nil {
		return 0, err
	}
	labels, names := []string{objects.ManifestLabel}, map[string]string{}
	for shard := range uint32(params.Shards()) {
		labels = append(labels, objects.SliceLabel(shard))
	}
	for _, entry := range entries {
		names[objects.Label(entry.Name)] = entry.Name
	}
	var sound atomic.Int64
	err = inParallel(ctx, labels, progress, func(ctx context.Context, label string) error {
		if names[label] == "" {
			return nil
		}
		_, err := objects.Read(ctx, e.place, dir+"/"+names[label])
		if err == nil {
			sound.Add(1)
		} else if !isDamage(err) {
			return err
		}
		return nil
	})
	return len(labels) - int(sound.Load()), err
}
