// Package versions is the half of the store that keeps sealed versions on disk, over the proof window. It
// commits them, finds them again after a start, prunes them, checks them and repairs them. A version is stored as
//
//   - rows, which say what each changed key's record was from that batch on (package rows), and
//   - a version edit, or edit for short, which says how the shard's page list changed.
//
// Only sealed history is written, so a row may be missing but is never false. Rows
// are durable before their edit is written, so a crash leaves each shard at one of
// its edits, with at worst some rows to spare (R9).
//
// The package applies no batch, and reads no cached page. It only tells a Cache what has happened.
package versions

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A Version is the state of one shard after one batch.
type Version = state.Version

type entries = rows.Entries

// A Cache has one shard's pages in memory. It only guesses, so nothing that is stored depends on it.
type Cache interface {
	// Sizes returns those of the shard's large pages.
	Sizes() *gather.Sizes
	// Committing is told of a stored version before it becomes the newest, and reports whether the shard is being read.
	Committing(v *Version, deltas []*state.Delta, served bool) (read bool)
	// Repaged follows if a repair, a split or a merge has made that version.
	Repaged(v *Version, otherRange bool)
	// KeepWritten follows if the shard is being read.
	KeepWritten(deltas []*state.Delta)
	// Age is told the batch at which the window now starts.
	Age(horizon, newestSeq uint64)
	// Dropped is told that the shard has left the store.
	Dropped()
	// BeginCheck comes before a Load. EndCheck follows that, or the last CheckSome.
	BeginCheck()
	EndCheck(v *Version, records, headBytes int64)
	// KeepChecked is lent page i of v, with the tree that has just been made of it afresh.
	KeepChecked(tree page.Tree, v *Version, i int, e rows.Entries)
	// KeepRepaired is lent page i of v, which a repair has stored.
	KeepRepaired(v *Version, i int, e rows.Entries)
}

// Config is what a Disk is given.
type Config struct {
	Params scheme.Params
	// Dir has the files, and Scratch those that a start does not need.
	Dir, Scratch *disk.Dir
	// Edits is the log of edits, which has not been replayed yet.
	Edits *seglog.Log
	// Rows are the options for package rows, but for those that ask about shards.
	Rows rows.Options
	// Hints has the rows use hint files.
	Hints  bool
	Budget *budget.Budget
	// LargePages, unless nil, is charged for the scrub of such pages.
	LargePages *memory.Claim
	// Cache returns a shard's. It is not called before Open has returned.
	Cache func(shard uint32) Cache
	// Damaged is told of a shard in which background work has met damage.
	Damaged func(shard uint32, err error)
	// OrAside is given the error of a read of a shard's batch seq. It returns nil if it has had another store do that read.
	OrAside func(err error, shard uint32, seq uint64, read func(old *Disk) error) error
}

// A Disk has the stored versions of a node's shards. Any of its methods may wait for the disk, unless it says otherwise.
// All are safe for concurrent use, except that one shard's Commit, Drop and Rebuild calls must follow each other.
type Disk struct {
	params     scheme.Params
	dir        *disk.Dir
	db         *rows.DB
	edits      *seglog.Log
	source     gather.Source
	budget     *budget.Budget
	largePages *memory.Claim
	cache      func(shard uint32) Cache
	damaged    func(shard uint32, err error)
	orAside    func(err error, shard uint32, seq uint64, read func(old *Disk) error) error

	// tombstones are those of dropped incarnations that have found no room yet. The lock of edits guards it.
	tombstones []rows.SetID

	// retaining is held while a version is read to be retained.
	retaining sync.Mutex
	retracing atomic.Bool
	mu        sync.RWMutex
	shards    map[uint32]*history
	shelf     map[NoteName]editRef
	// relics change only under the lock of edits too.
	relics []relic
	// lastIncarnation is the number after which those of new incarnations follow.
	lastIncarnation uint32
	// editBytes is how much of each segment of the log of edits is still needed.
	editBytes map[uint32]int64
	editCount int
	// cleanThrough is its last segment when edits were last let go. Cleaning its own copies would gain nothing.
	cleanThrough uint32
	// epoch is the latest of any edit, and oldestEpoch the start of the window.
	epoch, oldestEpoch uint64
}

// Open reads what the folder holds of every shard, but for the records. It returns the Disk and its Control.
func Open(c Config) (*Disk, Control, error) {
	s := &Disk{
		params: c.Params, dir: c.Dir, edits: c.Edits, budget: c.Budget, largePages: c.LargePages, cache: c.Cache, damaged: c.Damaged, orAside: c.OrAside,
		shards: map[uint32]*history{}, shelf: map[NoteName]editRef{}, editBytes: map[uint32]int64{},
	}
	s.source = gather.Source{Params: c.Params, Index: Control{s}, Sizes: func(shard uint32) *gather.Sizes { return s.cache(shard).Sizes() }}
	found, err := s.replayEdits(c.Rows.Noticed)
	if err != nil {
		return nil, Control{}, err
	}
	options := c.Rows
	options.Needs, options.Check = s.needs, s.checkNewest
	options.Dropped = func(id rows.SetID) bool {
		s.lastIncarnation = max(s.lastIncarnation, incarnationOf(id))
		return found[shardOf(id)].ended(id) && !s.isRelic(id)
	}
	if c.Hints {
		options.Edited = func(id rows.SetID) bool { return found[shardOf(id)] != nil && found[shardOf(id)].edits[id] != nil }
	}
	options.GaveUp = func(id rows.SetID) {
		s.damaged(shardOf(id), fmt.Errorf("store: %w: a compaction has left out rows that past epochs may need", state.ErrDamaged))
	}
	options.Lost = func(id rows.SetID, err error) {
		if errors.Is(err, state.ErrDamaged) {
			s.damaged(shardOf(id), err)
		}
	}
	if s.db, err = rows.Open(c.Dir, c.Scratch, options); err != nil {
		return nil, Control{}, err
	}
	s.source.DB = s.db
	s.adopt(found)
	s.cleanThrough = s.edits.Last().Segment()
	return s, Control{s}, nil
}

// Files returns the names of the files that have rows of one shard alone.
func (s *Disk) Files(shard uint32) (names []string) {
	var h *history
	if s.viewHistory(shard, func(found *history) { h = found }); h == nil {
		return nil
	}
	return h.set.Files()
}

// Settle makes the edits that Open found durable, if a full disk kept that from it. It must come before the WAL is trimmed.
func (s *Disk) Settle() error {
	if !s.edits.Unsettled() {
		return nil
	}
	s.edits.Lock()
	defer s.edits.Unlock()
	return s.edits.Append(func() {})
}

// Shards returns the shards that have a committed version, in ascending order.
func (s *Disk) Shards() []uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.shards)), func(shard uint32) bool {
		return len(s.shards[shard].edits) == 0
	})
}

// Unfinished returns the shards that have rows and no committed version, as a first repair
// leaves them when it is cut short. They stay until a Drop.
func (s *Disk) Unfinished() []uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.shards)), func(shard uint32) bool {
		return len(s.shards[shard].edits) > 0
	})
}

// StoredSeq returns a shard's last committed batch. It never waits for the disk.
func (s *Disk) StoredSeq(shard uint32) (seq uint64, ok bool) {
	head, ok := s.head(shard)
	return head.seq, ok
}

// Newest returns a shard's last committed version, or nil if that cannot be read. It reads no records.
func (s *Disk) Newest(shard uint32) *Version {
	head, _ := s.head(shard)
	v, _ := s.at(shard, head.seq)
	return v
}
