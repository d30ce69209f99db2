package daemon

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/archivist"
	"github.com/shardroot/shardroot/internal/archivist/rescue"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file runs an archive, and what nodes and sealers do for archives beside their loops.

// These are where an archive's data folder has its volumes' indexes, and their objects.
const volumesDir, objectsDir = "volumes", "objects"

// openBucket returns nil for an archive without one. The credential is read for each request, so that it can be renewed.
func (p *process) openBucket() (bucket.Store, error) {
	first, err := p.Bucket()
	if first == nil {
		return nil, err
	}
	p.Log.Info("backing up to a bucket", "bucket", first.URL)
	return bucket.NewS3(*first, func() bucket.Place {
		if now, _ := p.Bucket(); now != nil && now.IsSameAs(*first) {
			return *now
		}
		return *first
	})
}

// openLeftBuckets stops no start, since the archive does its work without those.
func (p *process) openLeftBuckets() (stores []bucket.Store) {
	places, failure := p.LeftBuckets()
	for _, place := range places {
		store, err := bucket.NewS3(place, nil)
		if failure = errors.Join(failure, err); err == nil {
			stores = append(stores, store)
		}
	}
	if failure != nil {
		p.Log.Error("no purge will reach a bucket that this archive has left", "err", failure)
	}
	return stores
}

func (p *process) openArchive(ctx context.Context) (machine.Machine, http.Handler, error) {
	data := p.Path(registry.DataDir)
	keys, err := p.env.key.Open(ctx, vfs.Default, filepath.Join(data, registry.KeyDir), p.ManifestHash)
	if err != nil {
		return nil, nil, err
	}
	store, err := p.openBucket()
	if err != nil {
		return nil, nil, err
	}
	disk := newTimedDisk(vfs.Default, data)
	a, err := archivist.Open(archivist.Config{
		Self: p.Self.ID, Settings: p.Settings, Keys: keys, FS: disk, Dir: filepath.Join(data, volumesDir),
		ObjectsDir: filepath.Join(data, objectsDir), Bucket: store, LeftBuckets: p.openLeftBuckets(),
		MemoryBytes: p.liveBytes(), Cores: p.Cores, Files: openfiles.Node().StoreFiles, Log: p.Log,
		Call: p.env.Call, Learn: p.env.Learn, Sealers: p.gate.seats.Seats, Fail: p.env.Fail, Fits: p.archiveFits,
		Lost: p.Lost, Uptime: p.env.Uptime, HandedOver: func(key *verify.RegistryKey) { p.tellOfHandover(ctx, key) },
		Hear: func(word *wire.Introduction) { _ = p.env.seated(p.gate.seats.Hear(word)) }, // It may be an old one.
	})
	if err != nil {
		return nil, nil, err
	}
	p.gate.archive.Store(a)
	go p.governMemory(ctx, withoutCaches(archivist.OutsideBytes(p.liveBytes())), nil)
	go a.Run(ctx)
	go p.watchStanding(ctx, a.InService)
	go p.watchAddress(ctx, a.Recorded, archivist.ErrTwin)
	site := api.NewArchive(api.Process{
		Self: p.Self.ID, Epoch: func() uint64 { return a.Newest().Epoch }, Ready: a.Ready,
		Metrics: func() []api.Metric { return slices.Concat(p.metrics(), p.hostMetrics(disk), archiveMetrics(a)) },
	}, a, p.claims.replies)
	return archiveMachine{a}, site, nil
}

func (r Resources) archiveFits(shards int) error {
	if need := archivist.NeededBytes(shards); need > r.liveBytes() {
		return withLeastBudget(fmt.Errorf("%d shards do not fit the archive's memory", shards), Resources.liveBytes, need)
	}
	return nil
}

// An archiveMachine takes no stream messages, and leaves its loop idle.
type archiveMachine struct{ archive *archivist.Archive }

func (archiveMachine) Receive(wire.Peer, wire.Message) {}
func (archiveMachine) PeerDown(wire.Peer)              {}
func (archiveMachine) Tick()                           {}

func (m archiveMachine) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	if r, ok := request.(*wire.VouchRequest); ok && from.IsSealer() {
		return m.archive.Vouch(r)
	} else if !from.IsSealer() && !from.IsArchive() {
		return m.archive.AnswerNode(request)
	}
	return m.archive.Answer(request)
}

// A lastResort is where a node turns for a cut that no holder gives: an export that it was given, and the archives.
type lastResort struct {
	spares *backup.Spares
	*rescue.Archives
}

func (l lastResort) Repair(state *wire.ShardState, run func(repair.Call) error) bool {
	return l.spares.Repair(state, run) || l.Archives.Repair(state, run)
}

func (p *process) lastResort(spares *backup.Spares) lastResort {
	return lastResort{spares, &rescue.Archives{
		Learn: p.env.Learn, Call: p.env.Call, Now: time.Now, Log: p.Log,
		List: func() (*wire.Archives, error) {
			if service := p.gate.reads.Load(); service != nil {
				return service.Archives()
			}
			return nil, errStarting
		},
	}}
}

// answerArchive gives a node's answer to an archive, which reaches only its read path.
func (g *gate) answerArchive(_ wire.Peer, request wire.Message) (wire.Message, error) {
	if service := g.reads.Load(); service != nil {
		return service.Pull(request)
	}
	return nil, errStarting
}

func archiveMetrics(a *archivist.Archive) []api.Metric {
	s := a.Stats()
	return []api.Metric{
		{Name: "archive_epoch", Help: "The newest epoch that this archive has stored.", Value: float64(a.Newest().Epoch)},
		{Name: "archive_serving", Help: "Whether it has a lease, without which it refuses reads.", Value: oneIf(s.Serving)},
		{Name: "archive_volumes", Help: "Volumes on its disk.", Value: float64(s.Volumes)},
		{Name: "archive_disk_bytes", Help: "Room that they take.", Value: float64(s.Bytes)},
		{Name: "archive_proofs_total", Help: "Key proofs and range segments made.", Counter: true, Value: float64(s.Proofs)},
		{Name: "archive_stored_epochs_total", Help: "Epochs added to a volume.", Counter: true, Value: float64(s.StoredEpochs)},
		{Name: "archive_pulled_bytes_total", Help: "Keys and values pulled.", Counter: true, Value: float64(s.PulledBytes)},
		{Name: "archive_bad_replies_total", Help: "Replies of peers that did not fit the root.", Counter: true, Value: float64(s.BadReplies)},
		{Name: "archive_scrubbed_bytes_total", Help: "Bytes checked by the background scrub.", Counter: true, Value: float64(s.ScrubbedBytes)},
		{Name: "archive_backup_age_seconds", Help: "For how long writes may have been sealed that its objects lack.", Value: s.Backup.Age.Seconds()},
		{Name: "archive_lost_objects_total", Help: "Objects that it has found damaged or missing.", Counter: true, Value: float64(s.LostObjects)},
	}
}

// archivesMetrics returns a sealer's view of all the archives. state is nil while it has none.
func archivesMetrics(state *ledger.State) []api.Metric {
	var lag, backupAge time.Duration
	var holding []api.Metric
	var count, down, gaps, damaged, full, thin, bare, held, failing float64
	if state != nil {
		d := state.Directory()
		described := api.DescribeArchives(d, state.WindowEpochs)
		for _, a := range described.Archives {
			holding = append(holding, api.Metric{
				Name: "archives_holding", Help: "Whether the window is lengthened for an archive, with epochs that no other has.",
				Labels: map[string]string{"archive": a.Name}, Value: oneIf(a.HoldsWindow),
			})
			lag = max(lag, time.Duration(state.BeatsSince(d.Epoch-min(d.Epoch, a.LagEpochs)))*d.EpochInterval)
			count, down, gaps = count+1, down+oneIf(!a.Up), gaps+float64(len(a.Gaps))
			damaged, full = damaged+float64(a.DamagedVolumes), full+oneIf(a.DiskFull || a.OverBudget)
			failing += oneIf(a.Backup.Trouble != "")
		}
		for _, r := range described.ThinRanges {
			thin, bare = thin+oneIf(r.Copies == 1), bare+oneIf(r.Copies == 0)
		}
		held, backupAge = float64(state.HeldEpochs), d.OldestBackup()
	}
	all := []api.Metric{
		{Name: "archives", Help: "Archives that have joined.", Value: count},
		{Name: "archives_down", Help: "Archives that have stopped reporting.", Value: down},
		{Name: "archives_lag_seconds", Help: "How far the slowest archive is behind, by its last report.", Value: lag.Seconds()},
		{Name: "archives_held_epochs", Help: "By how much the window is lengthened for archives.", Value: held},
		{Name: "archives_gaps", Help: "Runs of epochs that an archive should have, and lacks.", Value: gaps},
		{Name: "archives_damaged_volumes", Help: "Volumes that failed a check, and are not yet replaced.", Value: damaged},
		{Name: "archives_short_of_room", Help: "Archives whose disk is full, or whose budget cuts the retention short.", Value: full},
		{Name: "archives_ranges_with_one_copy", Help: "Key ranges that archives follow in one failure domain only.", Value: thin},
		{Name: "archives_ranges_without_copy", Help: "Key ranges that no archive follows, if there are archives.", Value: bare},
		{Name: "archives_backup_age_seconds", Help: "The age of the newest backup, for the keys where that is greatest.", Value: backupAge.Seconds()},
		{Name: "archives_backups_failing", Help: "Archives that cannot store their objects, or have yet to store some.", Value: failing},
	}
	for i := 0; i < len(all) && state == nil; i++ {
		all[i].Value = math.NaN()
	}
	return append(all, holding...)
}
