package daemon

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/app/webui"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/admin"
	"github.com/shardroot/shardroot/internal/sealer/planner"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/tools/backup"
)

func (p *process) openNode(ctx context.Context) (machine.Machine, http.Handler, error) {
	data := p.Path(registry.DataDir)
	keys, err := p.env.key.Open(ctx, vfs.Default, filepath.Join(data, registry.KeyDir), p.ManifestHash)
	if err != nil {
		return nil, nil, err
	}
	spares := &backup.Spares{Dir: p.Path(registry.RestoreDir), Params: keys.Manifest().Params, Log: p.Log}
	n, err := node.New(p.env, vfs.Default, data, node.Config{
		Self: p.Self.ID, Settings: p.Settings, Keys: keys, MemoryBytes: p.liveBytes(), LastResort: spares.Repair,
		Crowded: new(crowding).crowded, Busy: (&busyMeter{cores: p.env.Cores()}).busy,
		MaxShardBytes: p.shardBytes(), Outgrown: p.logOutgrown,
	})
	if outgrown, ok := errors.AsType[*node.OutgrownError](err); ok {
		return nil, nil, withAdvice(outgrown)
	} else if err != nil {
		return nil, nil, err
	}
	go p.governMemory(ctx, n)
	p.gate.revoked.Store(n.Revocations())
	go p.watchStanding(ctx, func() bool { return n.Reads().Ready() == nil })
	return n, webui.Wrap(api.New(api.Config{
		Self: p.Self.ID, Reads: n.Reads(), Writer: n, MemoryBytes: p.MemoryBytes, Revoked: n.Revocations().Covers,
		Metrics: func() []api.Metric {
			return slices.Concat(p.metrics(), nodeMetrics(n.Status()), storeMetrics(n.StoreStats()))
		},
	})), nil
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func storeMetrics(s store.Stats) []api.Metric {
	return []api.Metric{
		{Name: "store_disk_bytes", Help: "Room that the store takes on disk.", Value: float64(s.DiskBytes)},
		{Name: "store_compaction_debt_bytes", Help: "Bytes flushed and not yet compacted. About 16 flushes are let gather.", Value: float64(s.CompactionDebtBytes)},
		{Name: "store_page_cache_bytes", Help: "Pages held in memory.", Value: float64(s.PageCacheBytes)},
		{Name: "store_page_reads_total", Help: "Pages that memory lacked, each read from disk.", Counter: true, Value: float64(s.PageReads)},
		{Name: "store_value_seeks_total", Help: "Values sought in every level because their place on disk was not known.", Counter: true, Value: float64(s.ValueSeeks)},
	}
}

func nodeMetrics(s node.Status) []api.Metric {
	return []api.Metric{
		{Name: "replicas", Help: "Replicas that the node holds.", Value: float64(s.Replicas)},
		{Name: "replicas_unready", Help: "Replicas that are recovering or being repaired.", Value: float64(s.Unready)},
		{Name: "primaries", Help: "Shards that the node leads.", Value: float64(s.Primaries)},
		{Name: "disk_stuck", Help: "1 while the disk is full or does not finish fsyncs, or the shards have outgrown the memory budget.", Value: oneIf(s.Stuck)},
		{Name: "memory_short", Help: "1 while the node takes fewer writes, or none, for lack of memory.", Value: oneIf(s.ShortOfMemory)},
		{Name: "unsealed_bytes", Help: "Writes that are held and not yet sealed.", Value: float64(s.UnsealedBytes)},
		{Name: "compute_delay_seconds", Help: "How long batches wait for curve work.", Value: s.ComputeDelay.Seconds()},
		{Name: "write_limit", Help: "The writes a second that an overloaded node takes; 0 while it takes all.", Value: s.WriteLimit},
		{Name: "sealed_writes_total", Help: "Writes acknowledged.", Counter: true, Value: float64(s.Sealed)},
		{Name: "refused_writes_total", Help: "Writes refused before they reached a batch.", Counter: true, Value: float64(s.Refused)},
		{Name: "batches_total", Help: "Batches closed.", Counter: true, Value: float64(s.Batches)},
		{Name: "late_batches_total", Help: "Batches that missed the seal they were closed for.", Counter: true, Value: float64(s.LateBatches)},
		{Name: "damaged_replicas_total", Help: "Times a replica was found damaged.", Counter: true, Value: float64(s.Damaged)},
		{Name: "repairs_total", Help: "Repairs finished.", Counter: true, Value: float64(s.Repairs)},
		{Name: "failed_recoveries_total", Help: "Attempts to load or repair a replica that failed.", Counter: true, Value: float64(s.FailedRecoveries)},
		{Name: "scrubbed_bytes_total", Help: "Bytes checked by the background scrub.", Counter: true, Value: float64(s.ScrubbedBytes)},
	}
}

func (p *process) openSealer(ctx context.Context) (machine.Machine, http.Handler, error) {
	signer, err := p.Signer()
	if err != nil {
		return nil, nil, err
	}
	keys, err := p.env.key.Open(ctx, vfs.Default, p.Path(registry.KeyDir), p.ManifestHash)
	if err != nil {
		return nil, nil, err
	}
	deputy, err := os.ReadFile(p.Path(registry.DeputyFile))
	if err != nil {
		return nil, nil, err
	}
	desk := &admin.Desk{Log: p.Log, Welcome: wire.Welcome{Settings: p.Settings, ManifestHash: p.ManifestHash, Authority: []byte(p.Authority), Issuer: deputy}}
	s, err := sealer.New(p.env, vfs.Default, p.Path(registry.DataDir), sealer.Config{
		Self: p.Self.ID, Settings: p.Settings, Signer: signer, Deeds: keys.Manifest().DeedKeys, Override: p.TrustDisk,
		Amended: desk.Amended,
		Planner: planner.New(p.Settings, keys.Manifest().Params.Shape),
	})
	if err != nil {
		return nil, nil, err
	}
	desk.Sealer = s
	p.gate.revoked.Store(s.Revocations())
	p.gate.desk.Store(desk)
	go p.watchStanding(ctx, s.Ready)
	go p.env.key.Complete(ctx)
	epoch := func() uint64 {
		if state := s.State(); state != nil {
			return state.Epoch
		}
		return 0
	}
	return s, api.NewProcess(api.Process{
		Self: p.Self.ID, Epoch: epoch,
		Metrics: func() []api.Metric {
			return append(p.metrics(),
				api.Metric{Name: "sealed_epoch", Help: "The newest epoch that this sealer knows.", Value: float64(epoch())},
				api.Metric{Name: "sealer_leading", Help: "1 while this sealer leads.", Value: oneIf(s.Leading())})
		},
		Ready: func() error {
			if !s.Ready() {
				return errors.New("the sealer has not caught up with the others")
			}
			return nil
		},
	}), nil
}
