package daemon

import (
	"context"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/verify"
)

// This file lets a sealer return whose disk the tables of held epochs have filled. It would delete them once its
// log shows that the hold has ended, but it has no room for that log. See journal/bugs/hold-leaves-a-sealer-full.md.

// crampedBytes is the free room under which a sealer asks another before it starts.
// A disk that takes a probe may still refuse a table.
const crampedBytes = 256 << 20

// makeRoom deletes a sealer's tables that the registry no longer needs, if its disk is short. It needs the locks.
// If no other sealer answers, every table may be needed.
func (p *process) makeRoom(ctx context.Context) {
	if !p.Self.ID.IsSealer() {
		return
	}
	dir := p.Path(registry.DataDir)
	if usage, err := vfs.Default.GetDiskUsage(dir); err == nil && usage.AvailBytes >= crampedBytes && tryWrite(dir) == nil {
		return
	}
	key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
	if err != nil {
		return // The start reports that.
	}
	seats := p.Settings.Sealers
	for _, i := range rand.Perm(len(seats)) {
		if seats[i].ID == p.Self.ID {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, reachTimeout)
		window, err := operator.Window(asking, p.Process, seats[i])
		if cancel(); err != nil {
			continue
		}
		p.window = *window
		if err := chronicler.MakeRoom(vfs.Default, dir, key, p.window); err != nil {
			p.Log.Warn("old shard tables could not be deleted", "err", err)
		}
		return
	}
}
