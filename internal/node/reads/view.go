package reads

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cache"
)

// A view is what readers see between two calls of Publish. It is immutable.
type view struct {
	epoch         uint64
	windowStart   uint64
	hearsay       bool // it is from PublishHearsay, and has no time of publication and no clock
	published     time.Time
	clock         clock
	replaced      chan struct{} // closed when the next epoch's view is in place
	mapVersion    uint64
	ownMapVersion uint64 // the last that has changed anything of the node's own shards
	pins          []uint64
	archived      bool // the registry has archives
	peers         map[wire.Peer]wire.PeerInfo
	lineage       wire.Lineage

	holdings []*holding        // one for each span of the latest layout
	index    map[uint32]int    // from a shard to its place in holdings
	absorbed []wire.ShardState // the node's other shards, which are in no layout from their merge on

	epochs      []*epochState // ascending, perhaps with gaps; empty before the first Publish
	windowBytes int64
}

func (v *view) empty() bool { return len(v.epochs) == 0 }

func (v *view) latest() *epochState { return v.epochs[len(v.epochs)-1] }

// state returns what the node remembers of an epoch, or nil.
func (v *view) state(epoch uint64) *epochState {
	// Unless there is a gap, it is as far from the end as from the newest epoch.
	if back := v.epoch - epoch; back < uint64(len(v.epochs)) && (back == 0 || v.epochs[len(v.epochs)-1-int(back)].root.Epoch == epoch) {
		return v.epochs[len(v.epochs)-1-int(back)]
	}
	i, ok := slices.BinarySearchFunc(v.epochs, epoch, func(e *epochState, epoch uint64) int { return cmp.Compare(e.root.Epoch, epoch) })
	if !ok {
		return nil
	}
	return v.epochs[i]
}

// holding returns the node's shard that now covers key, or nil.
func (v *view) holding(key []byte) *holding {
	if v.empty() {
		return nil
	}
	if i := v.latest().layout.find(key); i >= 0 {
		return v.holdings[i]
	}
	return nil
}

// holdingBelow returns the node's last shard that starts at or before key, or nil.
// A shard keeps its start, so with nil none of the holdings ever had key.
func (v *view) holdingBelow(key []byte) *holding {
	l := v.latest().layout
	if i := sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].lo, key) > 0 }); i > 0 {
		return v.holdings[i-1]
	}
	return nil
}

// holdingOf returns the node's shard with the given number, or nil.
func (v *view) holdingOf(shard uint32) *holding {
	if i, ok := v.index[shard]; ok {
		return v.holdings[i]
	}
	return nil
}

// A shardRange is a shard and its deed.
type shardRange struct {
	shard  uint32
	lo, hi []byte
}

func rangeOf(state *wire.ShardState) shardRange {
	return shardRange{shard: state.Shard, lo: bytes.Clone(state.Lo), hi: bytes.Clone(state.Hi)}
}

func (s *shardRange) covers(key []byte) bool { return page.Within(key, s.lo, s.hi) }

// A layout lists the node's shards in key order. Epochs share one until a shard
// splits or moves.
type layout []shardRange

// find returns the index of the span that covers key, or -1.
func (l layout) find(key []byte) int {
	i := sort.Search(len(l), func(i int) bool { return page.Below(key, l[i].hi) })
	if i == len(l) || bytes.Compare(key, l[i].lo) < 0 {
		return -1
	}
	return i
}

// A holding is what outlasts an epoch of a shard that lists this node.
type holding struct {
	shard   uint32
	holders atomic.Pointer[holders]
	// lastHeld is one more than the newest epoch whose cut the replica has held.
	lastHeld atomic.Uint64
	// The cache has no page of the shard from the epoch keepsPagesUntil on.
	keepsPagesUntil atomic.Uint64

	reads       atomic.Uint64          // ever
	lapAt       atomic.Int64           // when those last were a multiple of lapReads
	reported    uint64                 // reads at the last TakeReadCounts
	warmth      atomic.Pointer[warmth] // nil unless the shard is hot
	strips      cache.Strips
	lastWarmth  atomic.Pointer[warmth] // the same, which stays once caches have taken the readers
	filledPages int                    // so many have had their values cached by Fill since the node came to lead the shard
	warming     atomic.Bool
}

type holders struct {
	wire.Route       // without the range
	generation       uint64
	leaving          []wire.Peer
	member, follower bool // this node is
}

// learn keeps the holders of the newest generation that it is shown, and reports whether they are others than it had.
func (h *holding) learn(state *wire.ShardState, self wire.Peer) (changed bool) {
	next := &holders{
		Route:      wire.Route{Shard: state.Shard, Primary: state.Primary, Members: state.Members, Caches: state.Caches},
		generation: state.Generation, leaving: state.Leaving,
		member: slices.Contains(state.Members, self), follower: state.Follows(self),
	}
	for {
		old := h.holders.Load()
		if old != nil && old.generation > next.generation {
			return false
		} else if h.holders.CompareAndSwap(old, next) {
			return old == nil || old.generation != next.generation || !slices.Equal(old.Members, next.Members) || !slices.Equal(old.Caches, next.Caches)
		}
	}
}
