package pipeline

import (
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file computes dated batches and their rollbacks (H2, H7).

// planFor notes on the loop what the job must know of the chain for one batch. It returns the batch's Work, if that is to be done.
func (t *Task) planFor(batch *replica.Batch) (work int) {
	if t.shard.Void(batch) {
		if t.void == nil {
			t.void = map[uint64]bool{}
		}
		t.void[batch.Seq] = true
		return 0
	}
	if rollback := batch.Body.Rollback(); rollback != nil && rollback.To <= t.fromSeq {
		if to := t.shard.At(rollback.To); to != nil {
			t.before = to.Computed
		}
	}
	return batch.Work()
}

// resultOf returns that of an earlier batch, which a rollback of the task names. It is empty if the replica is past it.
func (t *Task) resultOf(seq uint64) *replica.Computed {
	if seq > t.fromSeq {
		return &t.results[seq-t.fromSeq-1]
	}
	return &t.before
}

var versionedRooms spare.List[[]wire.Write]

// applyDated applies the writes of a dated batch with their versions. To the store and the aids those are writes like any other.
func (c *Computer) applyDated(r *replica.Computed, a *aids.Use, v *store.Version, body *wire.Batch) error {
	room, count := versionedRooms.Get(), len(body.Writes())
	defer versionedRooms.Put(room)
	*room = body.Action.(*wire.Requests).AppendVersioned(slices.Grow((*room)[:0], 2*count))
	defer clear(*room)
	if err := c.applyWrites(r, a, v, body, *room); err != nil {
		return err
	}
	for i := range count {
		r.Applied[i] = r.Applied[2*i]
	}
	r.Applied = r.Applied[:count]
	return nil
}

// skip gives a void batch a result that changes nothing, so that a shard which is late does not fall further behind.
func (c *Computer) skip(r *replica.Computed, v *store.Version, body *wire.Batch) (err error) {
	r.Applied, r.Met = slices.Repeat([]bool{true}, len(body.Writes())), slices.Repeat([]bool{true}, len(body.Parts()))
	r.Version, _, err = c.store.Apply(v, body.Seq, nil)
	return err
}

func (c *Computer) applyRollback(t *Task, r *replica.Computed, undone *store.Version, seq uint64, rollback *wire.Rollback) (err error) {
	to := t.resultOf(rollback.To).Version
	if to == nil {
		return fmt.Errorf("batch %d goes back to batch %d, which the store is past", seq, rollback.To)
	}
	r.Version, err = c.store.RollBack(undone, to, seq)
	return err
}
