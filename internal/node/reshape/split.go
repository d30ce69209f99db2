package reshape

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is a primary's choice of where its shard splits.

const (
	// focusKeys is how many of a batch's keys tell where its writes go.
	focusKeys = 15
	// With queuePuts puts among them, those alone can show that the writes are a queue's.
	queuePuts = 3
	// Slots are running out when all but one in roomyShare are used.
	roomyShare = 4
)

// A splitPlan is a primary's progress toward a split that the sealers have reserved.
type splitPlan struct {
	choosing  bool   // a job is choosing at
	number    uint32 // the last whose slice it has tried to fetch
	at        []byte // nil until it is chosen
	due       bool   // the epoch's last writes have been closed
	halfBytes int64  // the room that the half from at on will take
}

// A focus says where a shard's writes go.
type focus struct {
	// narrow says that most went to one page, as appends do. The key is then the
	// highest of those, and otherwise the median.
	narrow bool
	key    []byte
}

// focusOf samples the requests of a batch that follows v.
func focusOf(v *store.Version, batch *replica.Batch) focus {
	writes, parts := batch.Body.Writes(), batch.Body.Parts()
	keys := make([][]byte, min(batch.Requests(), focusKeys))
	puts := make([][]byte, 0, focusKeys)
	for i := range keys {
		var deletes bool
		if at := i * batch.Requests() / len(keys); at < len(writes) {
			keys[i], deletes = writes[at].Key, writes[at].Delete
		} else {
			own := parts[at-len(writes)].Own()
			keys[i], deletes = own[i%len(own)].Key, own[i%len(own)].Kind == wire.OpDelete
		}
		if !deletes {
			puts = append(puts, keys[i])
		}
	}
	// A queue's deletes follow its appends, and would soon cross any split between the two.
	if len(puts) >= queuePuts && len(puts) < len(keys) {
		if f := focusOfKeys(v, puts); f.narrow {
			return f
		}
	}
	return focusOfKeys(v, keys)
}

func focusOfKeys(v *store.Version, keys [][]byte) focus {
	slices.SortFunc(keys, bytes.Compare)
	median := keys[len(keys)/2]
	slot := v.Slot(median)
	together := slices.DeleteFunc(keys, func(key []byte) bool { return v.Slot(key) != slot })
	if 2*len(together) <= len(keys) {
		return focus{key: bytes.Clone(median)}
	}
	return focus{narrow: true, key: bytes.Clone(together[len(together)-1])}
}

// splitKey returns the key at which v should split, or nil.
//
// Appends leave a full shard behind and go on in an empty one. Any other shard
// that is short of slots halves its pages, and one that is not halves its writes.
func (p *Plans) splitKey(v *store.Version, f focus) []byte {
	pages, slots := v.SlotsUsed(), p.keys.Manifest().Params.Slots()
	if lo, hi := v.Range(); f.key != nil && page.Within(f.key, lo, hi) {
		i := v.PageOf(f.key)
		if i > 0 && (f.narrow && i >= pages/2 || !f.narrow && pages < slots-slots/roomyShare) {
			return bytes.Clone(v.PageInfo(i).Lo)
		}
	}
	return p.store.SplitKey(v)
}

// chooseSplit picks the key at which a shard will split, and fetches the new
// half's slice of the opening key.
func (p *Plans) chooseSplit(s *shards.Shard) {
	if !s.Ready() || planOf(s).split.choosing {
		return
	}
	planOf(s).split.choosing = true
	version, state, focus := s.NewestVersion(), *s.State(), planOf(s).focus
	// Each attempt draws another number, and their slices must not pile up.
	last := planOf(s).split.number
	calledOff := last != 0 && last != state.SplitTo && p.shards.Get(last) == nil
	planOf(s).split.number = state.SplitTo
	histories, next := p.session.Histories(), p.session.Epoch()+1
	var at []byte
	var halfBytes int64
	var err error
	p.env.Go(machine.Urgent, func() {
		if calledOff {
			_ = p.keys.Remove(last) // If it stays, it only takes room.
		}
		if _, err = p.keys.Slice(state.SplitTo); err == nil {
			at = besideVersions(p.splitKey(version, focus), state.Lo, state.Hi, histories, next)
			halfBytes = p.store.HalfBytes(version, at)
		}
	}, func() {
		if err != nil && last != state.SplitTo {
			p.env.Log().Warn("a split waits for its slice, and will be tried under another number if that does not come", "shard", state.Shard, "error", err)
		}
		if planOf(s).split.choosing = false; s.State().Generation == state.Generation {
			planOf(s).split.at, planOf(s).split.halfBytes = at, halfBytes
			p.shards.Touch(s)
		}
	})
}

// besideVersions moves a split key within [lo, hi) so that every key stays with its next version, and returns
// nil if it cannot. A final zero goes under any prefix, since a restore keeps its prefixes last.
func besideVersions(at, lo, hi []byte, all wire.Histories, next uint64) []byte {
	key, _ := kept.KeyOf(at)
	h := all.Of(at, wire.NoEpoch)
	switch {
	case !kept.StartsVersions(at) && (h == nil || !h.Separates(at, next)):
		return at
	case bytes.Compare(key, lo) > 0:
		return key
	case page.Below(kept.End(key), hi):
		return kept.End(key)
	}
	return nil
}
