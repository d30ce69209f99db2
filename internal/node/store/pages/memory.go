// Package pages is the half of the store that works in memory. It applies batches to pages, splits and merges
// them, caches them, and answers lookups. Every write and every proof passes through it.
//
// Memory caches one page for each slot, from which recent versions of its page can be recalled. Every page that
// is read, from there or from disk, is compared with its slot, by its tree or by the sum of the leaves that gave
// that digest. Every value is compared with its hash. So no fault of the disk and no wrong guess gives a wrong answer.
//
// The package writes no file. It reads rows through package gather, and knows of stored versions only what Disk says.
package pages

import (
	"log/slog"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
	"github.com/shardroot/shardroot/internal/sys/arena"
)

// A Version is the state of one shard after one batch.
type Version = state.Version

// A Disk is all that pages need to know of the versions that are stored. Only the last two methods may wait.
type Disk interface {
	// Newest returns a shard's last committed version if that is at hand, or else nil.
	Newest(shard uint32) *Version
	// Checked is Newest, but nil while a check or a repair has yet to read the shard.
	Checked(shard uint32) *Version
	// Set returns a shard's rows, or nil.
	Set(shard uint32) *rows.Set
	// EndBackfill comes before a shard's range grows.
	EndBackfill(shard uint32)
	// AskDigests adds to reads what a bare version lacks, and GiveDigests fills it once they have run.
	AskDigests(v *Version, reads *disk.ReadGroup) []gather.Piece
	GiveDigests(v *Version, pieces []gather.Piece, reads *disk.ReadGroup) error
	// FindValue returns the value of a record that some shard had after the batch seq.
	FindValue(seq uint64, record page.Record) ([]byte, error)
}

// Config is what a Memory is given.
type Config struct {
	// PageRecords is how many records a page holds before it splits.
	PageRecords int
	Source      *gather.Source
	Disk        Disk
	// Dir is the folder of the rows.
	Dir    *disk.Dir
	Budget *budget.Budget
	// ValueBytes is what cached values may always take, and StretchBytes how far the budget may rise for led shards.
	ValueBytes, StretchBytes int64
	// Grown is called whenever OutsideBytes has risen. It must not wait.
	Grown func()
	Log   *slog.Logger
	// OrAside is given the error of a read of a shard's batch seq. It returns nil if it has had another store do that read.
	OrAside func(err error, shard uint32, seq uint64, read func(old *Memory) error) error
}

// A Memory has the cached pages and values of a node's shards. Its methods are safe for concurrent use, and
// may wait for the disk unless they say otherwise.
type Memory struct {
	params      scheme.Params
	pageRecords int
	source      *gather.Source
	disk        Disk
	dir         *disk.Dir
	orAside     func(err error, shard uint32, seq uint64, read func(old *Memory) error) error

	cache  pageCache
	values valuecache.Cache

	pageReads, valueReads atomic.Uint64
	// squeezedPendingBytes is what the last Squeeze left for pending rows.
	squeezedPendingBytes atomic.Int64
}

// New returns a Memory with nothing cached, and its Control.
func New(c Config) (*Memory, Control) {
	s := &Memory{params: c.Source.Params, pageRecords: c.PageRecords, source: c.Source, disk: c.Disk, dir: c.Dir, orAside: c.OrAside}
	s.values.Init(c.ValueBytes, c.Budget)
	s.cache.Budget, s.cache.stretchBytes, s.cache.values, s.cache.byShard = c.Budget, c.StretchBytes, &s.values, map[uint32]*ShardCache{}
	s.cache.arena = arena.New(c.Budget.FullBytes+c.StretchBytes, c.Grown)
	if err := s.cache.arena.Refusal(); err != nil {
		c.Log.Warn("cached pages stay in the heap, where fewer fit; see ulimit -v and vm.overcommit_memory", "error", err)
	}
	s.squeezedPendingBytes.Store(c.Budget.FullBytes)
	return s, Control{s}
}

// LargestPageBytes returns the size without values of a shard's largest page, or zero if all are small.
// It knows the pages that have been loaded, repaired or changed, and never waits for the disk.
func (s *Memory) LargestPageBytes(shard uint32) int64 {
	return s.cache.shard(shard).sizes.LargestBytes()
}

// SpareEditBytes returns the most memory that the store can spare for the version edits of a longer window. They cannot give way,
// so they are taken from cached pages and pending rows, which need the other half.
func (s *Memory) SpareEditBytes() int64 { return s.cache.FullBytes / 2 }

// OutsideBytes returns the memory that the store holds outside Go's heap.
func (s *Memory) OutsideBytes() int64 { return s.cache.arena.HeldBytes() }

// Empty returns a shard's first version: one empty page, in slot 0.
func (s *Memory) Empty(shard uint32, lo, hi []byte) *Version {
	digest := page.Digest(s.params, shard, 0, &page.Page{Lo: lo, Hi: hi})
	return state.FromList(state.SavedLayer(shard, 0), hi, []wire.PageInfo{{Lo: lo, Digest: digest}}, state.Totals{})
}
