package objects

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// DiscardLeft is Discard for a run in a former home, which goes in favour of later runs in the present one.
// So it is safe even if the two are one bucket under two names.
func (s *Shelf) DiscardLeft(ctx context.Context, q Query, former bucket.Store, id RunID, due wire.EpochSet) error {
	return discardFrom(ctx, former, q, id, func(t *tally) error {
		v := newSurveyor(s.Home(), s)
		f, err := v.begin(ctx, q)
		if err != nil {
			return err
		} else if f.Charter == nil || len(f.LackedKeyFiles) > 0 {
			return fmt.Errorf("%v in %v: %w, since %v has no whole backup yet", id, former, ErrNeeded, s.Home())
		}
		v.runs = append(slices.DeleteFunc(v.runs, func(other *tally) bool { return other.run.ID() == id }), t)
		slices.SortFunc(v.runs, func(a, b *tally) int { return compareRuns(b.run.ID(), a.run.ID()) })
		return v.replaces(ctx, id, due, f.CharterEnd, true)
	})
}
