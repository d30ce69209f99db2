package daemon

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/upgrade"
	"github.com/shardroot/shardroot/verify"
)

// checkConvertible leaves an earlier release a folder whose store cannot be converted, since it can salvage that.
func (p *process) checkConvertible(ctx context.Context) error {
	key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
	if err != nil {
		return err
	}
	return upgrade.Check(ctx, vfs.Default, p.Path(registry.DataDir), key.Params(), p.Log)
}

// convertStore converts the node's store if an earlier release wrote it. The new store gets
// half of the memory, and the conversion the rest.
func (p *process) convertStore(ctx context.Context, params scheme.Params) error {
	data := p.Path(registry.DataDir)
	return upgrade.Run(ctx, vfs.Default, data, filepath.Join(data, node.StoreDir), store.Options{
		Params: params, PageRecords: p.Settings.PageRecords, MemoryBytes: p.liveBytes() / 2, Log: p.Log,
	})
}
