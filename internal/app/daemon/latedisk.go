package daemon

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// A start whose reads fail is made again after lateDiskRest, for up to lateDiskWait.
const (
	lateDiskWait = 10 * time.Second
	lateDiskRest = time.Second
)

// newNode is node.New, but gives a disk that fails reads some time. Storage that is only late
// then costs neither repairs nor another start, and a bad sector costs that time.
func (p *process) newNode(ctx context.Context, disk vfs.FS, dir string, config node.Config) (*node.Node, error) {
	for began := time.Now(); ; {
		n, err := node.New(p.env, disk, dir, config)
		if err != nil || n.Unread() == nil || time.Since(began) >= lateDiskWait {
			return n, err
		}
		p.Log.Warn("the disk fails reads, so the node waits for it", "error", n.Unread())
		if err := n.Close(); err != nil {
			return nil, err
		}
		if !wait.For(ctx, lateDiskRest) {
			return nil, ctx.Err()
		}
	}
}
