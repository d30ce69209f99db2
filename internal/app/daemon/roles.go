package daemon

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/app/webui"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/reads"
	storedisk "github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/admin"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sealer/planner"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/tools/backup"
)

func (p *process) openNode(ctx context.Context) (machine.Machine, http.Handler, error) {
	data := p.Path(registry.DataDir)
	disk := newTimedDisk(withBudget(vfs.Default, data, p.DiskBytes), data)
	storedisk.LogRefusals(p.Log)
	keeper, err := p.startKeeper(ctx, disk)
	if err != nil {
		return nil, nil, err
	}
	keys, err := p.env.key.Open(ctx, vfs.Default, filepath.Join(data, registry.KeyDir), p.ManifestHash)
	if err != nil {
		return nil, nil, err
	}
	if err := p.convertStore(ctx, keys.Manifest().Params); err != nil {
		return nil, nil, err
	}
	spares := &backup.Spares{Dir: p.Path(registry.RestoreDir), Params: keys.Manifest().Params, PageRecords: p.Settings.PageRecords, Log: p.Log}
	sealed, grown := make(chan struct{}), make(signal, 1)
	n, err := p.newNode(ctx, disk, node.Config{
		Self: p.Self.ID, Settings: p.Settings, Keys: keys, Authority: []byte(p.Authority), MemoryBytes: p.liveBytes(), LastResort: p.lastResort(spares),
		Gate: p.env.sched.Gate(), Crowded: p.env.sched.Gate().Crowded, Busy: (&busyMeter{cores: p.env.Cores()}).busy, Stalled: p.env.stalledFor,
		Account: p.claims.account, MaxShardBytes: p.shardBytes(), Outgrown: p.logOutgrown, Sealed: sealed, Keeper: keeper, Within: wait.Within, Grown: grown.raise,
		Waited: priority.Waited,
	})
	if outgrown, ok := errors.AsType[*node.OutgrownError](err); ok {
		return nil, nil, withAdvice(outgrown)
	} else if err != nil {
		return nil, nil, err
	}
	go p.governMemory(ctx, n, grown)
	go func() {
		for rest := n.Reads().FirstMapDelay(); wait.For(ctx, rest) && n.Reads().AwaitOldMap(ctx); {
			rest = n.Reads().KeepMap()
		}
	}()
	go func() {
		for rest := n.Reads().FirstMapDelay(); wait.For(ctx, rest) && n.Reads().AwaitArchives(ctx); {
			rest = n.Reads().KeepArchives()
		}
	}()
	go p.keepPast(ctx, n.Reads())
	go collectAfterSeals(ctx, sealed, n.FixedBaseBytes)
	p.gate.revoked.Store(n.Revocations())
	p.gate.reads.Store(n.Reads())
	go p.watchStanding(ctx, func() bool { return n.Reads().Ready() == nil })
	opened := time.Now()
	site := api.New(api.Config{
		Self: p.Self.ID, Reads: n.Reads(), Writer: n, Outcomes: n.Outcomes(), RoundGap: p.Settings.SealGap(),
		Replies: p.claims.replies, Revoked: n.Revocations().Covers, MustSign: n.MustSign,
		Stuck: func() bool { return n.Status().Stuck }, Reach: p.env.reach.Load, Handover: p.meetHandovers(ctx),
		Metrics: func() []api.Metric {
			serving := api.Metric{Name: "serving_seconds", Help: "Time since this start opened the node's disk.", Value: time.Since(opened).Seconds()}
			return slices.Concat(p.metrics(), p.hostMetrics(disk), p.env.jobMetrics(), nodeMetrics(n.Status()), storeMetrics(n.StoreStats()), []api.Metric{serving})
		},
	})
	return n, nodeSite{webui.Wrap(site), site}, nil
}

func (p *process) keepPast(ctx context.Context, service *reads.Service) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for rest := time.Duration(0); service.AwaitPast(ctx, rest); {
		var err error
		if rest, err = service.KeepPast(); err != nil {
			warnings.Do(func() {
				p.Log.Warn("past epochs cannot be stored, so reads of them need a sealer", "error", err.Error())
			})
		}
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
	deputy, err := userfile.ReadText(p.Path(registry.DeputyFile))
	if err == nil {
		_, err = pki.ParseDeputy([]byte(p.Authority), deputy)
	}
	if err != nil {
		p.Log.Error("leaving certificates to the other sealers; copy this file from one of them, and restart", "file", p.Path(registry.DeputyFile), "err", err)
	}
	desk := &admin.Desk{Log: p.Log, Survey: p.env.survey, PlaceOf: p.placeOf, Welcome: wire.Welcome{Settings: p.Settings, ManifestHash: p.ManifestHash, Authority: []byte(p.Authority), Issuer: deputy, Keepers: p.Keepers}}
	disk := newTimedDisk(vfs.Default, p.Path(registry.DataDir))
	first := readFirstStart(p.Process)
	s, err := sealer.New(p.env, disk, disk.dir, sealer.Config{
		Self: p.Self.ID, Settings: p.Settings, Seats: p.gate.seats, Signer: signer, Deeds: keys.Manifest().DeedKeys, Lost: p.Lost,
		Amended: desk.Amended, MemoryBytes: p.liveBytes(), Account: p.claims.account, MaxConnections: openfiles.Of(true).Nodes,
		Planner: planner.New(p.Settings, keys.Manifest().Params.Shape), KeyShare: p.env.key.Lack,
		Aside: newLookups(p.env.Cores()).aside, FirstStart: first.get, NamedKeepers: p.Keepers, OpeningKey: keys.Manifest().Hash(), Window: p.window,
	})
	if errors.Is(err, sealer.ErrRetired) {
		p.stopForGood()
	} else if err != nil {
		return nil, nil, err
	}
	if need := s.NeededBytes(); need > p.liveBytes() {
		return nil, nil, withLeastBudget(errors.New("the registry's shards do not fit the sealer's memory"), Resources.liveBytes, need)
	}
	go p.governMemory(ctx, withoutCaches(0), nil)
	desk.Sealer = s
	s.ExpectProbes()
	p.gate.revoked.Store(s.Revocations())
	p.gate.desk.Store(desk)
	go p.watchStanding(ctx, s.Ready)
	go p.followFormat(ctx)
	go p.watchReach(ctx, s)
	go p.followMoves(ctx, desk)
	go p.introduceSealers(ctx, s)
	go p.watchSeat(ctx, s, signer)
	go p.watchAddress(ctx, func() wire.PeerInfo { return p.gate.current().Self }, consensus.ErrTwin)
	priority.NewPool(0).Go(func() { p.env.key.Keep(ctx) })
	epoch := func() uint64 {
		if state := s.State(); state != nil {
			return state.Epoch
		}
		return 0
	}
	go first.watch(ctx, p.Log, epoch)
	go p.claimFirstStart(ctx, first)
	cluster := &clusterMeter{ask: func() (*wire.Status, error) { return wire.As[*wire.Status](s.Answer(0, &wire.StatusRequest{})) }}
	return s, api.NewProcess(api.Process{
		Self: p.Self.ID, Epoch: epoch,
		Metrics: func() []api.Metric {
			keepers, spare := s.Keepers()
			return append(slices.Concat(p.metrics(), p.hostMetrics(disk), cluster.metrics(), archivesMetrics(s.State())),
				api.Metric{Name: "sealed_epoch", Help: "The newest epoch that this sealer knows.", Value: float64(epoch())},
				api.Metric{Name: "clock_error_seconds", Help: "How far this machine's clock is ahead of the time that the sealers agree on.", Value: s.ClockError().Seconds()},
				api.Metric{Name: "sealer_lost", Help: "Old roots, shard tables and slices of the opening key that no sealer has.", Value: float64(s.LostRecords() + p.env.key.Lost())},
				api.Metric{Name: "keepers", Help: "Nodes that record the end of the sealers' log.", Value: float64(keepers)},
				api.Metric{Name: "keepers_spare", Help: "How many more keepers could fall silent before a founding lacks its quorum.", Value: float64(spare)},
				api.Metric{Name: "sealing_waits", Help: "1 while this sealer waits for keepers or other sealers.", Value: oneIf(s.Waiting() != "")},
				api.Metric{Name: "sealer_leading", Help: "1 while this sealer leads.", Value: oneIf(s.Leading())})
		},
		Ready: func() error { return first.explain(s.Unready()) },
	}), nil
}
