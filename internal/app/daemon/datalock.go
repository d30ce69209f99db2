package daemon

import (
	"context"
	"fmt"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// watchDataLock ends the process once its data folder is no longer the one that it locked, as
// when a volume is mounted late. It would create new files among another folder's. Nothing is
// confirmed meanwhile, since each log looks for its own file after a sync.
func (p *process) watchDataLock(ctx context.Context, lock *registry.DataLock) {
	step := machine.Beat
	if !p.Self.ID.IsSealer() && !p.Self.ID.IsArchive() {
		step = watchInterval
	}
	for wait.For(ctx, untilChores(p.Self.ID, step)) {
		if lock.Lost() {
			p.env.Fail(fmt.Errorf("%s was removed, replaced or mounted over while in use", p.Path(registry.DataDir)))
		}
	}
}

// label marks the data folder as the process's own. A node's folder from a release without labels may be another's
// volume, which its owner would then refuse. So that waits until the node has no shards but its own replicas.
func (p *process) label(ctx context.Context, lock *registry.DataLock, m machine.Machine) error {
	n, isNode := m.(*node.Node)
	if !isNode || !lock.Unclaimed {
		return lock.Label()
	}
	go func() {
		for wait.For(ctx, machine.Beat) {
			if status := n.Status(); status.Ready() && status.Strays == 0 && !lock.Lost() && lock.Label() == nil {
				return
			}
		}
	}()
	return nil
}
