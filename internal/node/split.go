package node

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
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
	due       bool   // the epoch's last writes have had their turn
	halfBytes int64  // the room that the half from at on will take
	// awaitsNumber is the last result of Node.awaitsNumber.
	awaitsNumber bool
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

// closeBatch closes a batch of requests, and notes where they go if they are many
// or the shard is about to split.
func (n *Node) closeBatch(s *shard, partWork int) *replica.Batch {
	before, batch := s.Head(), s.Close(partWork)
	if batch != nil && (batch.Requests() >= focusKeys || s.State().SplitTo != 0) {
		tracked(s).focus = focusOf(before.Version, batch)
	}
	return batch
}

// splitKey returns the key at which v should split, or nil.
//
// Appends leave a full shard behind and go on in an empty one. Any other shard
// that is short of slots halves its pages, and one that is not halves its writes.
func (n *Node) splitKey(v *store.Version, f focus) []byte {
	pages, slots := v.SlotsUsed(), n.config.Keys.Manifest().Params.Slots()
	if lo, hi := v.Range(); f.key != nil && page.Within(f.key, lo, hi) {
		i := v.PageOf(f.key)
		if i > 0 && (f.narrow && i >= pages/2 || !f.narrow && pages < slots-slots/roomyShare) {
			return bytes.Clone(v.PageInfo(i).Lo)
		}
	}
	return n.store.SplitKey(v)
}

// chooseSplit picks the key at which a shard will split, and fetches the new
// half's slice of the opening key.
func (n *Node) chooseSplit(s *shard) {
	if !s.Ready() || tracked(s).split.choosing {
		return
	}
	tracked(s).split.choosing = true
	version, state, focus := s.NewestVersion(), *s.State(), tracked(s).focus
	// Each attempt draws another number, and their slices must not pile up.
	last := tracked(s).split.number
	calledOff := last != 0 && last != state.SplitTo && n.shards.Get(last) == nil
	tracked(s).split.number = state.SplitTo
	histories, next := n.session.Histories(), n.session.Epoch()+1
	var at []byte
	var halfBytes int64
	var err error
	n.env.Go(machine.Urgent, func() {
		if calledOff {
			_ = n.config.Keys.Remove(last) // If it stays, it only takes room.
		}
		if _, err = n.config.Keys.Slice(state.SplitTo); err == nil {
			at = besideVersions(n.splitKey(version, focus), state.Lo, state.Hi, histories, next)
			halfBytes = n.store.HalfBytes(version, at)
		}
	}, func() {
		if err != nil && last != state.SplitTo {
			n.env.Log().Warn("a split waits for its slice, and will be tried under another number if that does not come", "shard", state.Shard, "error", err)
		}
		if tracked(s).split.choosing = false; s.State().Generation == state.Generation {
			tracked(s).split.at, tracked(s).split.halfBytes = at, halfBytes
			n.shards.Touch(s)
		}
	})
}
