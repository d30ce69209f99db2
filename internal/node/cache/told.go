package cache

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	pagestate "github.com/shardroot/shardroot/internal/node/store/state"
)

// This file keeps the last states of the node's own shards that have caches, with what was written between them.
// The store forgets that once it is on disk. A cache that is late would then cost several times as much as one that is not.

// A member keeps a shard's states for toldEpochs, as far as they and their writes fit in about maxToldBytes.
const toldEpochs, maxToldBytes = 12, 24 << 20

// A state takes about so much for each page, and for each write beside its key and value.
const toldPageBytes, toldWriteBytes = 64, 128

// A toldState is one that the node has computed. It never changes.
type toldState struct {
	Replica
	epoch     uint64 // the newest when it was computed
	deltas    map[*pagestate.Layer]*pagestate.Delta
	sizeBytes int
}

type toldStates []*toldState // oldest first

func (all toldStates) find(name *wire.StateName) *toldState {
	for _, t := range all {
		if t.Version.Shard() == name.Shard && t.Data == name.Data {
			return t
		}
	}
	return nil
}

// kept returns what the batch of a layer wrote, or nil.
func (all toldStates) kept(l *pagestate.Layer) *pagestate.Delta {
	for _, t := range slices.Backward(all) {
		if d := t.deltas[l]; d != nil {
			return d
		}
	}
	return nil
}

// with returns all and t, without the states of its shard for which there is then no room.
func (all toldStates) with(t *toldState) toldStates {
	all = append(slices.Clone(all), t)
	count, sizeBytes := 0, 0
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].Version.Shard() != t.Version.Shard() {
			continue
		}
		// The two newest may be sealed yet, and the store holds their writes until then.
		if count, sizeBytes = count+1, sizeBytes+all[i].sizeBytes; count > 2 && sizeBytes > maxToldBytes {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}

// Computed keeps a state that this node has computed. If that is likely to be the next
// cut, a primary tells the homes among the shard's caches of it. Each such state costs it all the openings.
func (c *Cache) Computed(shard *shards.Shard, batch *replica.Batch, likelyCut bool) {
	state := shard.State()
	if len(state.Caches) == 0 || batch.Version == nil || batch.Version.Bare() || shard.Prover == nil {
		return
	}
	t := &toldState{epoch: c.epoch, deltas: map[*pagestate.Layer]*pagestate.Delta{}, sizeBytes: entryBytes + toldPageBytes*batch.Version.SlotsUsed()}
	t.Replica = Replica{Version: batch.Version, State: commitment.State{Prover: shard.Prover, Seq: batch.Seq, Data: batch.Data}}
	for l := batch.Version.Top(); c.told.kept(l) == nil; {
		d := l.Delta()
		if d == nil {
			break
		}
		for i := range d.Changes {
			t.sizeBytes += toldWriteBytes + len(d.Changes[i].Key) + len(d.Changes[i].Value)
		}
		t.deltas[l], l = d, d.Below
	}
	if c.told = c.told.with(t); !shard.Leads() || !likelyCut {
		return
	}
	m := &wire.Upcoming{State: wire.StateName{Shard: state.Shard, Seq: t.Seq, Epoch: wire.NoEpoch, Data: t.Data}}
	for _, home := range homesOf(new(state.Route())) {
		c.env.Send(home, m)
	}
}

// forgetTold lets go of the states that are too old, or whose shards have no more use for them.
func (c *Cache) forgetTold(m *wire.Notice) {
	c.told = slices.DeleteFunc(slices.Clone(c.told), func(t *toldState) bool {
		return !slices.ContainsFunc(m.Shards, func(s wire.SealedShard) bool {
			return s.Shard == t.Version.Shard() && len(s.Caches) > 0 && (s.Cut.Seq <= t.Seq || m.Epoch < t.epoch+toldEpochs)
		})
	})
}
