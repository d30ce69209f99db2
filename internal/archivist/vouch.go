package archivist

import (
	"context"
	"errors"
	"sync"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file vouches for an archive's epochs before another is removed. Damage may have come since the last
// scrub, and afterwards there would be no copy to mend it from, so every volume is read again.

type vouching struct {
	mu sync.Mutex
	// asked is the latest epoch that a sealer has named, and read the latest that had been when the last reading began.
	asked, read uint64
	err         error // of that reading
}

// Vouch answers a sealer's request.
func (a *Archive) Vouch(r *wire.VouchRequest) (*wire.ArchiveReport, error) {
	v := &a.vouching
	v.mu.Lock()
	defer v.mu.Unlock()
	a.reportSoon() // The sealers' log needs a fresh report too.
	if v.asked = max(v.asked, r.Since); v.read < r.Since {
		select {
		case a.reread <- struct{}{}:
		default:
		}
		return nil, wire.Failf(wire.Waiting, "%v is reading its volumes", a.cfg.Self)
	} else if v.err != nil {
		return nil, wire.Failf(wire.Unavailable, "%v cannot read its volumes: %v", a.cfg.Self, v.err)
	}
	sound := func(v *volume.Volume) bool { return !v.Damaged() }
	kept := a.shelf.Complete(sound).Within(wire.Epochs{First: a.oldest.Load(), End: wire.NoEpoch})
	return &wire.ArchiveReport{Expired: a.expiredBefore.Load(), Kept: kept[max(0, len(kept)-wire.MaxReportedParts):]}, nil
}

func (a *Archive) rereadWhenAsked(ctx context.Context) {
	for v := &a.vouching; ; {
		select {
		case <-ctx.Done():
			return
		case <-a.reread:
		}
		v.mu.Lock()
		asked, read := v.asked, v.read
		if v.mu.Unlock(); asked == read {
			continue
		}
		err := a.rereadVolumes(ctx)
		v.mu.Lock()
		v.read, v.err = asked, err
		v.mu.Unlock()
	}
}

// rereadVolumes returns nil if each volume has been found whole, or now counts as damaged.
func (a *Archive) rereadVolumes(ctx context.Context) error {
	for _, v := range a.shelf.All() {
		if has := v.Epochs(); has.First == has.End || v.Damaged() {
			continue
		}
		if err := v.Reread(ctx); err != nil && !errors.Is(err, volume.ErrDeleted) && !v.Damaged() {
			return err
		}
	}
	return nil
}
