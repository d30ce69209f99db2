package lookups

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/view"
)

// This file answers for a few shards of a past epoch without loading all the others. A large registry's cache
// has a seventh of the window, and nodes that have restarted ask about all of it. See journal/full-size.md.

// maxSketches is over twice the epochs of the default window, with its interim seals.
const maxSketches = 1024

// A load takes about 20 us a shard, and leaves garbage whose collection yields to nothing. So readers may cause one for
// each shardRest times the shards, which is a tenth of a core, beyond a first readerStock. See journal/full-recovery.md.
const shardRest, readerStock = 200 * time.Microsecond, 10 * time.Second

var errNoLoad = &wire.Failure{Code: wire.Unavailable, Detail: "this sealer is reading other past epochs from its disk; ask again shortly"}

// A sketch is what stays of an epoch that was loaded: about sketchNumberBytes for each shard number.
type sketch struct {
	number     uint64
	signedRoot []byte
	used       []bool // by shard number
	upperSums  commitment.UpperSums
	index      *chronicle.Index
}

const sketchNumberBytes = 15

func (k *sketch) bytes() int64 { return int64(len(k.used)) * sketchNumberBytes }

func (h *history) sketchOf(number uint64) *sketch {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.sketches, func(k *sketch) bool { return k.number == number }); i >= 0 {
		return h.sketches[i]
	}
	return nil
}

// keepSketch makes the sketch of e, and drops those that state can no longer prove.
func (h *history) keepSketch(e *pastEpoch, index *chronicle.Index, state *ledger.State) {
	k := &sketch{e.number, e.signedRoot, make([]bool, len(e.Shards)), e.Top.UpperSums(), index}
	for i, shard := range e.Shards {
		k.used[i] = shard.InRoot()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sketches = slices.DeleteFunc(h.sketches, func(old *sketch) bool { return old.number == e.number || !state.Provable(old.number) })
	h.sketches = append(slices.Delete(h.sketches, 0, len(h.sketches)/maxSketches), k)
	h.trim()
}

// answerSome answers a request that is not for all shards, from the cache, a sketch or the chronicle.
func (s *Service) answerSome(p *Present, r *wire.EpochRequest) (wire.Message, error) {
	h := &s.history
	e, k := h.get(r.Epoch), h.sketchOf(r.Epoch)
	var err error
	if e == nil && k == nil {
		h.loading.Lock()
		// While this one waited, the epoch may have been loaded and left the cache again.
		if k = h.sketchOf(r.Epoch); k == nil {
			e, err = s.loadFor(p, r)
		}
		h.loading.Unlock()
	}
	if e == nil && k != nil {
		if reply := s.answerSketch(p.Shown.View, k, r); reply != nil {
			nameLaterHolders(p.State, reply.Shards)
			return reply, nil
		}
		e, err = s.recall(p, r.Epoch) // Its files are damaged, or have been replaced.
	}
	if err != nil {
		return nil, err
	}
	reply := &wire.EpochReply{SignedRoot: e.signedRoot}
	numbers := e.Asked(r, func(n uint32) bool { return e.Shards[n].InRoot() })
	for i, opening := range e.Top.Open(numbers) {
		reply.Shards = append(reply.Shards, view.SealedShard(e.Shards[numbers[i]], opening))
	}
	nameLaterHolders(p.State, reply.Shards)
	return reply, nil
}

// loadFor is load, unless r is a reader's and those have had their share. Only readers ask by key, and they have other holders to go to.
func (s *Service) loadFor(p *Present, r *wire.EpochRequest) (*pastEpoch, error) {
	if h := &s.history; len(r.Key) > 0 && h.get(r.Epoch) == nil {
		now := s.env.Now()
		if h.paidAt > now+readerStock {
			return nil, errNoLoad
		}
		h.paidAt = max(h.paidAt, now) + shardRest*time.Duration(len(p.Shown.ByKey()))
	}
	return s.load(p, r.Epoch)
}

// answerSketch returns nil if the chronicle no longer has what the sketch was made from.
func (s *Service) answerSketch(newest *view.View, k *sketch, r *wire.EpochRequest) *wire.EpochReply {
	reply, size := &wire.EpochReply{SignedRoot: k.signedRoot}, uint32(newest.Top.FamilySize())
	for numbers := newest.Asked(r, func(n uint32) bool { return k.used[n] }); len(numbers) > 0; {
		family, err := s.config.Tables.Run(k.index, numbers[0])
		if err != nil {
			return nil
		}
		var changes []commitment.TopChange
		for _, shard := range family {
			if shard != nil {
				changes = append(changes, view.TopChange(shard))
			}
		}
		end, _ := slices.BinarySearch(numbers, (numbers[0]/size+1)*size)
		for i, opening := range newest.Top.OpenUnder(k.upperSums, changes, numbers[:end]) {
			reply.Shards = append(reply.Shards, view.SealedShard(family[numbers[i]%size], opening))
		}
		numbers = numbers[end:]
	}
	return reply
}
