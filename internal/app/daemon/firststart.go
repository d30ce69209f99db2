package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// firstStartPoll is how often a sealer that knows of no root looks at its right to a first start.
const firstStartPoll = 250 * time.Millisecond

// A firstStart has what a sealer's folder says of a first start, so that the loop need not read the disk.
type firstStart struct {
	folder *registry.Process
	state  atomic.Uint32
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
