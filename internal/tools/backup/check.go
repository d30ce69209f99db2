package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/verify"
)

const (
	// partsPerCore is how many parts are worked on at once for each core, so that
	// the cores have work while replies travel, up to maxPartsAtOnce.
	partsPerCore   = 3
	maxPartsAtOnce = 32
)

// A Progress is told how many of some parts are finished.
type Progress func(done, total int)

// A Report sums up the work on some of an export's parts.
type Report struct {
	Parts   int // that are good
	Records int
	Bytes   int64
	Fetches int     // parts that Fetch did not find in the folder, or found damaged
	Faults  []Fault // by shard number
}

// A Fault says why a part is not good. Err wraps fs.ErrNotExist if the part is
// missing, and verify.ErrInvalid if it is damaged.
type Fault struct {
	Shard uint32
	Err   error
}

// inParallel calls work for each item, and stops at the first error.
func inParallel[T any](ctx context.Context, items []T, progress Progress, work func(context.Context, T) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(min(partsPerCore*runtime.GOMAXPROCS(0), maxPartsAtOnce))
	var mu sync.Mutex
	done := 0
	for _, item := range items {
		group.Go(func() error {
			err := working.Err()
			if err == nil {
				err = work(working, item)
			}
			mu.Lock()
			defer mu.Unlock()
			done++
			progress(done, len(items))
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// eachPart goes on past a shard that fails, so that one costs no other its part.
func eachPart(ctx context.Context, shards []verify.Shard, progress Progress, work func(context.Context, verify.Shard) (Part, error)) (Report, error) {
	var mu sync.Mutex
	var r Report
	err := inParallel(ctx, shards, progress, func(ctx context.Context, shard verify.Shard) error {
		p, err := work(ctx, shard)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			r.Faults = append(r.Faults, Fault{shard.Number, err})
		} else {
			r.Parts, r.Records, r.Bytes = r.Parts+1, r.Records+p.Records, r.Bytes+p.Bytes
		}
		return nil
	})
	slices.SortFunc(r.Faults, func(a, b Fault) int { return cmp.Compare(a.Shard, b.Shard) })
	return r, err
}

// Check checks a share of the parts, without a network. If no share has a
// fault, the export holds exactly the records under its root.
func (e *Export) Check(ctx context.Context, share Share, progress Progress) (Report, error) {
	return eachPart(ctx, share.Of(e.Shards), progress, func(_ context.Context, shard verify.Shard) (Part, error) {
		return e.checkPart(shard)
	})
}

func (e *Export) checkPart(shard verify.Shard) (found Part, err error) {
	if e.replayed != nil {
		return e.replayed.parts[shard.Number], nil
	}
	err = e.withPart(shard, func(p *part) error {
		if found, err = p.check(e.verifier); err == nil && found.Signed.Root != e.Signed.Root {
			err = damaged(fmt.Errorf("it is a part of epoch %d, not %d", found.Signed.Epoch, e.Signed.Epoch))
		}
		return err
	})
	return found, err
}

func (e *Export) withPart(shard verify.Shard, use func(*part) error) error {
	name := partName(shard.Number)
	return e.files().withFile(name, asPart(e.files().path(name), func(p *part) error {
		if !sameShard(p.shard, shard) {
			return damaged(errors.New("it is not the part that the manifest lists under this name"))
		}
		return use(p)
	}))
}

// records yields all of a shard's, each proven under the export's root.
func (e *Export) records(shard verify.Shard) iter.Seq2[[]verify.Record, error] {
	if e.replayed != nil {
		return e.replayed.records(shard)
	}
	return func(yield func([]verify.Record, error) bool) {
		if err := e.withPart(shard, func(p *part) error {
			for records, err := range p.records(e.verifier, e.Signed.Root) {
				if err != nil || !yield(records, nil) {
					return err
				}
			}
			return nil
		}); err != nil {
			yield(nil, err)
		}
	}
}

// lacks returns an error that wraps fs.ErrNotExist for each shard without a part.
func (e *Export) lacks() (func(shard uint32) error, error) {
	if e.replayed != nil {
		return func(uint32) error { return nil }, nil
	}
	entries, err := e.files().List(context.Background(), "")
	has := map[string]bool{}
	for _, entry := range entries {
		has[entry.Name] = true
	}
	return func(shard uint32) error {
		if name := partName(shard); !has[name] {
			return fmt.Errorf("%s: %w", e.files().path(name), fs.ErrNotExist)
		}
		return nil
	}, err
}
