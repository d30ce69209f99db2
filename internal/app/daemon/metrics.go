package daemon

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/store"
	storedisk "github.com/shardroot/shardroot/internal/node/store/disk"
)

// This file names the figures that docs/metrics.md lists. Each is there in every
// scrape, as NaN if it is not known, since an alert on a missing figure is silent.

// statusWait is how long a scrape waits for the leading sealer.
const statusWait = 500 * time.Millisecond

// hostMetrics says how the machine is treating the process.
func (p *process) hostMetrics(disk *timedDisk) []api.Metric {
	syncs, spent := disk.syncs()
	free, size := math.NaN(), math.NaN()
	if usage, err := disk.GetDiskUsage(disk.dir); err == nil {
		free, size = float64(usage.AvailBytes), float64(usage.TotalBytes)
	}
	return append([]api.Metric{
		{Name: "disk_syncs_total", Help: "Fsyncs finished.", Counter: true, Value: float64(syncs)},
		{Name: "disk_sync_seconds_total", Help: "Time in fsyncs, including those that have not returned.", Counter: true, Value: spent.Seconds()},
		{Name: "disk_free_bytes", Help: "Room left on the data folder's file system.", Value: free},
		{Name: "disk_size_bytes", Help: "The size of that file system.", Value: size},
		{Name: "stalled_seconds_total", Help: "Time by which the event loop ran late: paused, swapped out or short of CPU.", Counter: true, Value: p.env.stalledFor().Seconds()},
		{Name: "certificate_expiry_timestamp_seconds", Help: "When the process's certificate ends.", Value: float64(p.credential.Certificate().NotAfter.Unix())},
	}, volumeMetrics(p.Process, p.volumes.look(p.Process))...)
}

// A clusterMeter gives a sealer the leader's view of the whole registry. While no
// sealer leads, it goes on giving the last view, and says how old that is.
type clusterMeter struct {
	ask    func() (*wire.Status, error)
	asking singleflight.Group
	last   atomic.Pointer[clusterView]
}

type clusterView struct {
	*wire.Status
	at   time.Time
	took time.Duration
}

// A view serves for statusReuse times as long as it took to get, up to maxStatusAge. With thousands
// of nodes, a few scrapers would otherwise keep the leader making them.
const statusReuse, maxStatusAge = 50, 10 * time.Second

func (m *clusterMeter) metrics() []api.Metric {
	select {
	case <-time.After(statusWait):
	case <-m.asking.DoChan("", func() (any, error) {
		began := time.Now()
		if last := m.last.Load(); last != nil && began.Sub(last.at) < min(statusReuse*last.took, maxStatusAge) {
			return nil, nil
		}
		status, err := m.ask()
		if err == nil {
			// A distant or stalled leader takes long over a small status too.
			took := min(time.Since(began), time.Duration(len(status.Nodes)+len(status.Shards))*10*time.Microsecond)
			m.last.Store(&clusterView{status, time.Now(), took})
		}
		return nil, err
	}):
	}
	view := m.last.Load()
	if view == nil {
		unknown := clusterMetrics(&wire.Status{}, 0)
		for i := range unknown {
			unknown[i].Value = math.NaN()
		}
		return unknown
	}
	return clusterMetrics(view.Status, time.Since(view.at))
}

func clusterMetrics(status *wire.Status, age time.Duration) []api.Metric {
	sum := api.CountShards(status)
	var nodesDown, sealersDown float64
	for _, p := range status.Down {
		sealersDown += oneIf(p.IsSealer())
		nodesDown += oneIf(!p.IsSealer())
	}
	var unreachable, slow float64
	for _, n := range status.Nodes {
		unreachable += oneIf(n.Unreachable)
		slow += oneIf(!n.Unreachable && n.Trouble() != "")
	}
	var pinsLost float64
	for _, pin := range status.Pins {
		pinsLost += oneIf(pin.Lost > 0)
	}
	metrics := []api.Metric{
		{Name: "cluster_status_age_seconds", Help: "Age of the other cluster_ figures, which come from the leading sealer.", Value: age.Seconds()},
		{Name: "cluster_shards", Help: "Shards in use.", Value: float64(sum.Shards)},
		{Name: "cluster_shards_without_quorum", Help: "Shards with under two healthy members, which refuse writes.", Value: float64(sum.ShardsWithoutQuorum)},
		{Name: "cluster_shards_without_primary", Help: "Shards with no healthy primary, which refuse writes.", Value: float64(sum.ShardsWithoutPrimary)},
		{Name: "cluster_shards_under_replicated", Help: "Shards with under three healthy members, or with one that has yet to copy a pin.", Value: float64(sum.ShardsUnderReplicated)},
		{Name: "cluster_shards_uncounted", Help: "Shards whose size no replica has reported.", Value: float64(sum.ShardsUncounted)},
		{Name: "cluster_pins_without_copy", Help: "Pinned epochs with a shard that no node that is up has.", Value: pinsLost},
		{Name: "cluster_spare_shards", Help: "Shard numbers left for splits.", Value: float64(sum.SpareShards)},
		{Name: "cluster_absorbed_shards", Help: "Merged shards whose numbers wait for the window or a pin.", Value: float64(sum.AbsorbedShards)},
		{Name: "cluster_records", Help: "Records in the shards that are counted.", Value: float64(sum.Records)},
		{Name: "cluster_nodes_faulty", Help: "Nodes that were caught sending a bad batch.", Value: float64(len(status.Faulty))},
		{Name: "cluster_nodes_down", Help: "Nodes that have fallen silent.", Value: nodesDown},
		{Name: "cluster_nodes_unreachable", Help: "Nodes that are up, and whose ports for clients do not answer.", Value: unreachable},
		{Name: "cluster_nodes_slow", Help: "Nodes that stall, or whose disk or processor is slower than the others'.", Value: slow},
		{Name: "cluster_sealers_down", Help: "Sealers that have fallen silent or behind.", Value: sealersDown},
	}
	for _, r := range api.CountRisks(status) {
		metrics = append(metrics, api.Metric{
			Name: "cluster_shards_at_risk", Help: "Shards that lack a healthy member, by their copies and how their repair stands.",
			Labels: map[string]string{"risk": r.Risk, "repair": r.Repair}, Value: float64(r.Shards),
		})
	}
	return metrics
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
		{Name: "store_table_bytes", Help: "The part of that which tables take.", Value: float64(s.TableBytes)},
		{Name: "store_pending_bytes", Help: "Writes that are in the store's log, and not yet compacted into its tables.", Value: float64(s.PendingBytes)},
		{Name: "store_pending_memory_bytes", Help: "Memory that those writes take.", Value: float64(s.PendingMemoryBytes)},
		{Name: "store_page_cache_bytes", Help: "Pages held in memory.", Value: float64(s.PageCacheBytes)},
		{Name: "store_page_reads_total", Help: "Pages that memory lacked.", Counter: true, Value: float64(s.PageReads)},
		{Name: "store_value_reads_total", Help: "Values that memory lacked.", Counter: true, Value: float64(s.ValueReads)},
		{Name: "store_disk_reads_total", Help: "The store's requests to read the disk.", Counter: true, Value: float64(s.DiskReads)},
		{Name: "store_aio_refused", Help: "1 while the kernel refuses to take the store's reads in batches.", Value: oneIf(storedisk.NoAIO.Stands())},
		{Name: "store_direct_io_refused", Help: "1 if the file system has no direct I/O.", Value: oneIf(storedisk.NoDirectIO.Stands())},
		{Name: "store_read_bytes_total", Help: "Bytes that the store has read.", Counter: true, Value: float64(s.ReadBytes)},
		{Name: "store_written_bytes_total", Help: "Bytes that the store has written.", Counter: true, Value: float64(s.WrittenBytes)},
	}
}

func failingMetric(lasted time.Duration) api.Metric {
	return api.Metric{Name: "disk_failing_seconds", Help: "For how long the disk has failed a read that the node waits for; 0 while it fails none.", Value: lasted.Seconds()}
}

func nodeMetrics(s node.Status) []api.Metric {
	return []api.Metric{
		{Name: "replicas", Help: "Replicas that the node holds.", Value: float64(s.Replicas)},
		{Name: "replicas_unready", Help: "Replicas that are recovering or being repaired.", Value: float64(s.Unready)},
		{Name: "primaries", Help: "Shards that the node leads.", Value: float64(s.Primaries)},
		{Name: "disk_stuck", Help: "1 while the disk is full or does not finish fsyncs, or the shards have outgrown the memory budget.", Value: oneIf(s.Stuck)},
		failingMetric(s.ReadsFailingFor),
		{Name: "store_folders_aside", Help: "Folders that are set aside because the disk failed reads.", Value: float64(s.FoldersAside)},
		{Name: "memory_short", Help: "1 while the node takes fewer writes, or none, for lack of memory.", Value: oneIf(s.ShortOfMemory)},
		{Name: "unsealed_bytes", Help: "Writes that are held and not yet sealed.", Value: float64(s.UnsealedBytes)},
		{Name: "compute_delay_seconds", Help: "How long batches wait for curve work.", Value: s.ComputeDelay.Seconds()},
		{Name: "delay_seconds", Help: "How long the node usually takes over the work for one seal.", Value: s.Delay.Seconds()},
		{Name: "write_limit", Help: "The writes a second that an overloaded node takes; 0 while it takes all.", Value: s.WriteLimit},
		{Name: "sealed_writes_total", Help: "Writes acknowledged.", Counter: true, Value: float64(s.Sealed)},
		{Name: "refused_writes_total", Help: "Writes refused before they reached a batch.", Counter: true, Value: float64(s.Refused)},
		{Name: "batches_total", Help: "Batches closed.", Counter: true, Value: float64(s.Batches)},
		{Name: "late_batches_total", Help: "Batches that missed the seal they were closed for.", Counter: true, Value: float64(s.LateBatches)},
		{Name: "extracted_batches_total", Help: "Batches applied with a primary's multiproof.", Counter: true, Value: float64(s.MultiproofBatches)},
		{Name: "briefed_batches_total", Help: "Batches applied from the other members' state diffs.", Counter: true, Value: float64(s.StateDiffBatches)},
		{Name: "failed_aids_total", Help: "Batches whose multiproof or state diffs were late or false.", Counter: true, Value: float64(s.FailedAids)},
		{Name: "damaged_replicas_total", Help: "Times a replica was found damaged.", Counter: true, Value: float64(s.Damaged)},
		{Name: "cache_bytes", Help: "Memory of the pages that it caches of other nodes' hot shards.", Value: float64(s.Cache.HeldBytes)},
		{Name: "cache_fetched_pages_total", Help: "Pages that it has fetched and checked as a cache.", Counter: true, Value: float64(s.Cache.FetchedPages)},
		{Name: "cache_fetched_bytes_total", Help: "The size of the records that came with those.", Counter: true, Value: float64(s.Cache.FetchedBytes)},
		{Name: "cache_supplied_pages_total", Help: "Pages of its own replicas that it has sent to caches.", Counter: true, Value: float64(s.Cache.SuppliedPages)},
		{Name: "cache_supplied_bytes_total", Help: "The size of the records that went with those.", Counter: true, Value: float64(s.Cache.SuppliedBytes)},
		{Name: "cache_false_replies_total", Help: "Replies to it as a cache that failed their check.", Counter: true, Value: float64(s.Cache.Lies)},
		{Name: "repairs_total", Help: "Repairs finished.", Counter: true, Value: float64(s.Repairs)},
		{Name: "failed_recoveries_total", Help: "Attempts to load or repair a replica that failed.", Counter: true, Value: float64(s.FailedRecoveries)},
		{Name: "scrubbed_bytes_total", Help: "Bytes checked by the background scrub.", Counter: true, Value: float64(s.ScrubbedBytes)},
	}
}
