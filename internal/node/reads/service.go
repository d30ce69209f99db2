// Package reads is a node's read path: it turns sealed epochs into proofs.
//
// The node's loop feeds a Service with each Notice, and any number of readers
// use it at once. It starts no goroutine. Every refusal is an *httpwire.Error,
// which names other nodes if they may do better.
//
// A proof for epoch E rests on three checks (R15). The shard's top opening is
// checked against E's root. The prover checks the replica's slot values against
// the data sealed for E. And a page is checked against its slot's value.
package reads

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cache"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/sched"
	"github.com/shardroot/shardroot/verify"
)

// Config is what a Service needs of its node. The functions are called from
// any goroutine.
type Config struct {
	Self       wire.Peer
	Settings   wire.Settings
	Store      *store.Store
	Statements *statements.Holder
	Cache      *cache.Cache // may be nil
	// Dir is a folder of FS for what KeepPast stores.
	FS  vfs.FS
	Dir string
	// LogEpochs, unless zero, is how far back the root log is kept there.
	LogEpochs uint64
	// MemoryBytes bounds the caches and the record of the window.
	MemoryBytes int64
	// These are for the reads of pages that outgrow their turns, and of stored epochs. If nil, each has MemoryBytes.
	LargePages, StoredEpochs *memory.Claim
	Cores                    int // that the node computes on
	// Gate, unless nil, keeps reads to their share of those.
	Gate *sched.Gate
	// Waited, unless nil, is priority.Waited. Without it the cores count as idle.
	Waited func(work func()) time.Duration

	// Ask sends a request to a sealer.
	Ask func(wire.Message) (wire.Message, error)
	// AskPeer sends one to a node that has told this one of an epoch. It is used only after PublishHearsay.
	AskPeer func(wire.Message) (wire.Message, error)
	// Within, unless nil, is wait.Within. It bounds a reader's wait for Ask.
	Within func(time.Duration, func()) bool
	// Replica returns a shard's prover, or nil unless the replica has recovered
	// (R10). Every read calls it, so it should take no lock.
	Replica func(shard uint32) *commitment.Prover
	// Terms, unless nil, is Replica for one that may still await its check. Nothing is proven with it.
	Terms func(shard uint32) *commitment.Prover
	// Damaged is told that the shard's newest sealed state failed a check.
	Damaged func(shard uint32, err error)
	// Checked, unless nil, is told that an epoch's top openings have had their check, and so are being served. Its error is
	// of openings that failed, which readers then get from a sealer, or of terms that failed, which they derive.
	Checked func(epoch uint64, err error)
	// Surging, unless nil, is told that a shard which is not hot is being read as if it were.
	Surging func()
	// Waits, unless nil, is told when a reader begins to wait for an epoch, and no other did.
	Waits func()
	// PinFailed, unless nil, is told that the store did not give a version of a pinned epoch.
	PinFailed func(shard uint32, seq uint64)
	// Now returns the time, of which only differences matter.
	Now func() time.Time
	// Uptime is machine.Env's.
	Uptime func() time.Duration
}

// tailEpochs is how far back consistency proofs come from memory.
const tailEpochs = 2048

// A Service answers reads.
type Service struct {
	cfg       Config
	params    scheme.Params
	checker   *commitment.Checker
	lagEpochs uint64

	view                   atomic.Pointer[view]
	key                    atomic.Pointer[verify.RegistryKey]
	heard                  atomic.Uint64 // the newest epoch known to be sealed
	assigned               atomic.Uint64 // the newest map version of an Assignment
	waiting                atomic.Int64  // readers, for an epoch
	referrals              atomic.Uint64 // counts the refusals that name other nodes
	starting               atomic.Bool
	onNewMap               atomic.Pointer[func()]
	lastConsistency        atomic.Pointer[consistency]
	refreshed, silentUntil atomic.Pointer[time.Time]

	peersAgree atomic.Bool
	beyond     *rate.Limiter // of the questions about tiles that the node's log lacks
	tail       *rootlog.Tail
	past       *past
	directory  directory
	archives   archiveList
	lines      lines
	spare      spareTime
	large      largePages
	heat       heat
	openings   slotCache[opening]
	uppers     slotCache[page.UpperNodes]
	pages      *lru[scheme.Scalar, *keptPage] // by digest
	oldCuts    *lru[cutName, *cut]
	oldRoots   *lru[uint64, *Root]
	listed     listing
	fetched    fetchedCuts

	provenBefore uint64 // the proofs as of the last Publish

	asking                                                                         atomic.Int64
	proofs, pageMisses, openingMisses, slowOpenings, hedgesRefused, sealerRequests atomic.Uint64
}

// The most that each cache takes of Config.MemoryBytes, in sixteenths.
const (
	windowShare     = 4
	oldCutsShare    = 2
	openingsShare   = 4
	upperNodesShare = 3
	pagesShare      = 3
	oldRootsBytes   = 1 << 20
)

// New returns a Service that refuses every read until the first Publish.
func New(cfg Config) (*Service, error) {
	cfg.StoredEpochs = cmp.Or(cfg.StoredEpochs, memory.Fixed(cfg.MemoryBytes))
	key, err := verify.ParseRegistryKey(cfg.Settings.RegistryKey)
	if err != nil {
		return nil, fmt.Errorf("reads: %w", err)
	}
	if cfg.Within == nil {
		cfg.Within = func(_ time.Duration, work func()) bool { work(); return true }
	}
	if cfg.Waited == nil {
		cfg.Waited = func(work func()) time.Duration { work(); return 0 }
	}
	if cfg.Checked == nil {
		cfg.Checked = func(uint64, error) {}
	}
	s := &Service{
		cfg: cfg, params: key.Params(), checker: commitment.NewChecker(key.Params(), *key.VerifyingKey()),
		lagEpochs: lagEpochs(&cfg.Settings),
		tail:      rootlog.NewTail(tailEpochs),
		beyond:    rate.NewLimiter(rate.Every(refreshInterval), beyondBurst),
		past:      newPast(),
		lines:     newLines(cfg.Cores, cfg.MemoryBytes),
		spare:     spareTime{line: line.NewWithWait(cfg.Cores+1, strayWait)},
		large:     largePages{room: cmp.Or(cfg.LargePages, memory.Fixed(cfg.MemoryBytes))},
		openings:  slotCache[opening]{limitBytes: cfg.MemoryBytes / 16 * openingsShare},
		uppers:    slotCache[page.UpperNodes]{limitBytes: cfg.MemoryBytes / 16 * upperNodesShare},
		pages:     newLRU[scheme.Scalar, *keptPage](cfg.MemoryBytes / 16 * pagesShare),
		oldCuts:   newLRU[cutName, *cut](cfg.MemoryBytes / 16 * oldCutsShare),
		oldRoots:  newLRU[uint64, *Root](oldRootsBytes),
	}
	s.key.Store(key)
	s.view.Store(&view{published: cfg.Now(), replaced: make(chan struct{})})
	return s, nil
}

// Cores returns Config.Cores.
func (s *Service) Cores() int { return s.cfg.Cores }

// Newest describes the last epoch published. It is zero before the first.
type Newest struct {
	Epoch, MapVersion uint64
	OwnMapVersion     uint64    // the last that has changed anything of the node's own shards
	Time              time.Time // when it was sealed
	Hearsay           bool      // it is known only from peers, and may be long past
}

// Newest returns the last epoch published.
func (s *Service) Newest() Newest {
	v := s.view.Load()
	if v.empty() {
		return Newest{}
	}
	return Newest{Epoch: v.epoch, MapVersion: s.mapVersion(v), OwnMapVersion: max(v.ownMapVersion, s.assigned.Load()), Time: v.latest().root.Time, Hearsay: v.hearsay}
}

// RegistryTime returns the time of day by the sealers' clocks, or zero before the first Publish.
// It counts on from recent notices by this machine's uptime, so a suspension counts, and a step of its clock does not.
func (s *Service) RegistryTime() time.Time {
	v := s.view.Load()
	if v.empty() || v.hearsay {
		return time.Time{}
	}
	return v.clock.at(s.cfg.Uptime())
}

// OnNewMap has f called whenever Newest's OwnMapVersion may have risen. It must not block.
func (s *Service) OnNewMap(f func()) { s.onNewMap.Store(&f) }

func (s *Service) tellOfMap() {
	if f := s.onNewMap.Load(); f != nil {
		(*f)()
	}
}

// RegistryKey returns the registry key with every change of sealers so far.
func (s *Service) RegistryKey() *verify.RegistryKey { return s.key.Load() }

// Counts are totals since the Service was made.
type Counts struct {
	Proofs, PageMisses, OpeningMisses, SealerRequests uint64
	SlowOpenings                                      uint64 // the reads that found no terms ready
	HedgesRefused                                     uint64 // by IfSpare
	CacheBytes                                        int64  // now
}

// Counts returns the Service's totals.
func (s *Service) Counts() Counts {
	return Counts{
		Proofs: s.proofs.Load(), PageMisses: s.pageMisses.Load(),
		OpeningMisses: s.openingMisses.Load(), SlowOpenings: s.slowOpenings.Load(), SealerRequests: s.sealerRequests.Load(),
		HedgesRefused: s.hedgesRefused.Load(),
		CacheBytes:    s.openings.bytes() + s.uppers.bytes() + s.pages.bytes() + s.view.Load().windowBytes + s.oldCuts.bytes() + s.oldRoots.bytes(),
	}
}

// Replicas describes the node's replicas at the newest epoch, in key order.
func (s *Service) Replicas() []httpwire.ReplicaStats {
	v := s.view.Load()
	var all []httpwire.ReplicaStats
	for _, h := range v.holdings {
		holders := h.holders.Load()
		if !holders.follower {
			continue
		}
		stats := httpwire.ReplicaStats{Shard: h.shard, Primary: holders.Primary == s.cfg.Self}
		if version := s.newestVersion(v, h); version != nil {
			stats.Ready, stats.SlotsUsed = true, uint32(version.SlotsUsed())
			stats.Records, stats.Bytes = uint64(version.Records()), uint64(version.Bytes())
		}
		all = append(all, stats)
	}
	return all
}
