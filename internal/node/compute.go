package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/txn"
)

// A task applies one shard's new batches and moves its commitment.
type task struct {
	shard    *shard
	slice    *commitment.Slice
	prover   *commitment.Prover
	prepare  bool // keep opening terms too
	attests  bool // and report the top ones
	replays  bool // the shard does not serve yet
	long     bool // it runs beside the cores' jobs
	fromSeq  uint64
	from     replica.Computed
	batches  []*replica.Batch // a job reads only their bodies
	aids     []batchAids      // for each batch
	offering txn.Offering
	writes   int // or as many as would take as long

	results []replica.Computed
	cold    bool // the shard's pages do not fit in memory
	err     error
}

// newTask returns the work that s has, or nil.
func newTask(store *store.Store, s *shard, keepTerms bool) *task {
	from, batches := s.Uncomputed()
	if i := slices.Index(batches, tracked(s).aided.awaited); i >= 0 {
		batches = batches[:i]
	}
	if i := slices.IndexFunc(batches, reshapes); i > 0 { // The writes before it can make their seal without it.
		batches = batches[:i]
	}
	if len(batches) == 0 || s.Is(recovery.Damaged) {
		return nil
	}
	t := &task{
		shard: s, slice: s.Slice(), prover: s.Prover, prepare: keepTerms, attests: s.Leads(), replays: !s.Serves(),
		fromSeq: from.Seq, from: from.Computed, batches: batches,
	}
	if t.prepare && !t.prover.Ready(!t.attests) {
		t.writes = from.Version.SlotsUsed() / coldSlotsPerWrite
	}
	for _, batch := range batches {
		t.writes += max(1, batch.Work())
	}
	t.offering = txn.Plan(store, s, from, batches)
	return t
}

// reshapes reports whether a batch splits or merges its shard.
func reshapes(batch *replica.Batch) bool {
	switch batch.Body.Action.(type) {
	case *wire.SplitOff, *wire.Merge:
		return true
	}
	return false
}

// compute runs in a job. It applies each task's batches, then does the curve
// work of all of them together.
func (c *computer) compute(tasks []*task) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool {
		t.err = c.apply(t)
		return t.err != nil
	})
	if c.moveCommitments(tasks) != nil {
		// One shard's failure must not be taken for its neighbours'.
		for _, t := range tasks {
			t.err = c.moveCommitments([]*task{t})
		}
	}
}

func (c *computer) apply(t *task) (err error) {
	t.results = make([]replica.Computed, len(t.batches))
	version := t.from.Version
	for i, batch := range t.batches {
		r := &t.results[i]
		switch action := batch.Body.Action.(type) {
		case *wire.Requests:
			if len(action.Parts) == 0 {
				err = c.applyWrites(r, &t.aids[i], version, batch.Seq, action.Writes)
			} else {
				err = t.offering.ApplyParts(t.results, i, version, &t.aids[i].Aids)
			}
		case *wire.Commit:
			r.Version, err = t.offering.ApplyCommit(t.results, i, version, action)
		case *wire.SplitOff:
			err = c.applySplit(t, r, version, batch.Seq, action)
		case *wire.Merge:
			r.Absorbed = new(repair.DataOf(c.keys.Manifest().Params, action))
			if r.Version, err = c.store.Merge(version, batch.Seq, action); err == nil && action.Repacks {
				err = c.store.Repack(r.Version)
			}
		}
		if err != nil {
			return err
		}
		version = r.Version
	}
	t.cold = !t.attests && !c.store.Caches(version.Shard())
	return nil
}

// applyWrites computes a batch without parts.
func (c *computer) applyWrites(r *replica.Computed, a *batchAids, v *store.Version, seq uint64, writes []wire.Write) (err error) {
	if a.agreed != nil {
		if r.Version, r.Applied, err = c.store.ApplyBrief(v, seq, writes, a.agreed); err == nil {
			r.Briefed = true
			return nil
		}
	}
	r.Version, r.Applied, err = c.store.ApplyWith(&a.Aids, v, seq, writes, nil)
	return err
}

// applySplit computes a split. A commit that cannot read the upper half ends the process,
// so a replay must find that out first, and have the shard mended instead.
func (c *computer) applySplit(t *task, r *replica.Computed, v *store.Version, seq uint64, split *wire.SplitOff) error {
	lower, upper, err := c.store.Split(v, seq, split.At, split.To)
	if err == nil && split.Repacks {
		err = c.store.Repack(lower, upper)
	}
	if err == nil && t.replays {
		err = c.store.Rehearse(upper)
	}
	if err == nil {
		r.Version, r.Child = lower, &replica.Computed{Version: upper.Reusing(split.FirstSeq)}
	}
	return err
}

// moveCommitments fills in the commitments of the tasks' results, by deltas.
func (c *computer) moveCommitments(tasks []*task) error {
	work := curveWork{budget: c.terms}
	defer work.close()
	for _, t := range tasks {
		if err := c.planCurveWork(&work, t); err != nil {
			return err
		}
	}
	return work.run()
}

func (c *computer) planCurveWork(work *curveWork, t *task) error {
	// The prover may still hold terms of batches that were since abandoned.
	t.prover.DropAfter(t.fromSeq)
	if !t.prepare {
		t.prover.Follow()
	}
	before := &t.from
	for i := range t.results {
		r := &t.results[i]
		last := i == len(t.results)-1
		if last && t.prepare {
			work.prepare(t.prover, r, t.attests)
		} else {
			work.move(t.slice, before, r, i == 0)
		}
		if r.Child != nil {
			childSlice, err := c.keys.Slice(r.Child.Version.Shard())
			if err != nil {
				return err
			}
			r.Child.Slice = childSlice
			if last && t.attests {
				work.prepareOnce(commitment.NewProver(childSlice, c.terms), r.Child)
			} else {
				work.move(childSlice, nil, r.Child, false)
			}
		}
		before = r
	}
	return nil
}
