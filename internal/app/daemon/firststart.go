package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// firstStartPoll is how often a sealer that knows of no root looks at its right to a first start.
const firstStartPoll = 250 * time.Millisecond

// claimPause is the rest after a claim that has failed.
const claimPause = 5 * time.Second

// A firstStart has what a sealer's folder says of a first start, so that the loop need not read the disk.
type firstStart struct {
	folder *registry.Process
	state  atomic.Uint32
	// unclaimed, unless nil, says why it has not claimed its seat.
	unclaimed atomic.Pointer[error]
}

func readFirstStart(folder *registry.Process) *firstStart {
	f := &firstStart{folder: folder}
	f.state.Store(uint32(folder.FirstStart(time.Now())))
	return f
}

func (f *firstStart) get() wire.FirstStart { return wire.FirstStart(f.state.Load()) }

// watch follows the folder until the sealer has sealed an epoch, and then ends the right there for good.
func (f *firstStart) watch(ctx context.Context, log *slog.Logger, epoch func() uint64) {
	for f.get() != wire.FirstStartOver && wait.For(ctx, firstStartPoll) {
		if !wire.IsSealed(epoch()) {
			f.state.Store(uint32(f.folder.FirstStart(time.Now())))
			continue
		}
		f.state.Store(uint32(wire.FirstStartOver))
		if err := f.folder.EndFirstStart(); err != nil {
			log.Warn("cannot record in the sealer's folder that the registry has had a root", "err", err)
		}
	}
}

// claimFirstStart has a recovered sealer claim its seat, if it must (B14). One that fails can still join a group that others have founded.
func (p *process) claimFirstStart(ctx context.Context, f *firstStart) {
	defer f.unclaimed.Store(nil)
	for f.get() != wire.FirstStartOver && p.MustClaim() {
		// A bucket that hangs takes a while to fail.
		f.unclaimed.CompareAndSwap(nil, new(fmt.Errorf("it must claim the first start in the backup that %s names, which has yet to answer", p.Path(registry.ClaimFile))))
		switch err := p.ClaimFirstStart(ctx); {
		case err == nil || ctx.Err() != nil:
			return
		case errors.Is(err, registry.ErrNoArbiter):
			p.Log.Warn("starting without a claim", "err", err)
		case errors.Is(err, registry.ErrHandedOver):
			p.markHandedOver()
			p.stopAfterHandover(err)
		default:
			if !errors.Is(err, registry.ErrClaimed) {
				err = fmt.Errorf("it must claim the first start in the backup: %w; if that cannot be, and no other copy of these folders ever starts, delete %s", err, p.Path(registry.ClaimFile))
			}
			if last := f.unclaimed.Swap(&err); last == nil || (*last).Error() != err.Error() {
				p.Log.Error("this sealer has no right to a first start", "err", err)
			}
			wait.For(ctx, claimPause)
		}
	}
}

// explain adds to the reason why a sealer is not ready.
func (f *firstStart) explain(unready error) error {
	if unclaimed := f.unclaimed.Load(); unready != nil && unclaimed != nil {
		return fmt.Errorf("%w; %w", unready, *unclaimed)
	}
	return unready
}
