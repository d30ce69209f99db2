package node

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// computeRetry is the wait after a failure that was not the replica's own.
const computeRetry = 250 * time.Millisecond

// A task applies one shard's new batches and moves its commitment.
type task struct {
	shard   *shard
	slice   *commitment.Slice
	prover  *commitment.Prover
	prepare bool // keep opening terms too
	attests bool // and report the top ones
	fromSeq uint64
	from    replica.Computed
	steps   []*replica.Step // a job reads only their batches
	writes  int             // or as many as would take as long

	results []replica.Computed
	err     error
}

func (n *Node) newTask(s *shard) *task {
	from, steps := s.Uncomputed()
	if len(steps) == 0 || s.damaged {
		s.busy = false
		n.touch(s)
		return nil
	}
	t := &task{
		shard: s, slice: s.slice, prover: s.prover, prepare: s.Leads() || n.keepsWarm(s), attests: s.Leads(),
		fromSeq: from.Seq, from: from.Computed, steps: steps,
	}
	if t.prepare && !t.prover.Ready(!t.attests) {
		t.writes = from.Version.SlotsUsed() / coldSlotsPerWrite
	}
	for _, step := range steps {
		t.writes += max(1, len(step.Batch.Writes))
	}
	return t
}

func (n *Node) finishTask(t *task) {
	s := t.shard
	s.busy = false
	n.touch(s)
	switch {
	case errors.Is(t.err, errNoKey):
		s.retryAt = n.env.Now() + computeRetry
	case t.err != nil:
		n.damage(s, t.err)
	default:
		for i, step := range t.steps {
			step.Computed = t.results[i]
		}
		n.anticipate(s)
	}
}

// keepsWarm does not wait for the next notice to see that a shard has turned hot.
func (n *Node) keepsWarm(s *shard) bool { return s.warm || n.mirrors(s) || n.reads.Hot(s.Shard()) }

// anticipate has the read path ready a much-read shard's newest state, if that
// comes so late in the epoch that it will probably be the cut.
func (n *Node) anticipate(s *shard) {
	head := s.Head()
	if !s.ready() || head.Version == nil || !n.rounds.Closing() {
		return
	}
	for _, job := range n.reads.Anticipate(head.Version, head.Data, n.env.Cores()) {
		n.env.Go(machine.Bulk, job, func() {})
	}
}

// compute runs in a job. It applies each task's batches, then does the curve
// work of all of them together.
func (n *Node) compute(tasks []*task) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool {
		t.err = n.apply(t)
		return t.err != nil
	})
	if n.moveCommitments(tasks) != nil {
		// One shard's failure must not be taken for its neighbours'.
		for _, t := range tasks {
			t.err = n.moveCommitments([]*task{t})
		}
	}
}

func (n *Node) apply(t *task) (err error) {
	t.results = make([]replica.Computed, len(t.steps))
	version := t.from.Version
	for i, step := range t.steps {
		r, b := &t.results[i], &step.Batch
		if b.SplitTo == 0 {
			r.Version, r.Applied, err = n.store.Apply(version, b.Seq, b.Writes)
		} else {
			r.Child = new(replica.Computed)
			r.Version, r.Child.Version, err = n.store.Split(version, b.Seq, b.SplitAt, b.SplitTo)
		}
		if err != nil {
			return err
		}
		version = r.Version
	}
	return nil
}

// moveCommitments fills in the commitments of the tasks' results, by deltas.
func (n *Node) moveCommitments(tasks []*task) error {
	var work curveWork
	defer work.close()
	for _, t := range tasks {
		if err := n.planCurveWork(&work, t); err != nil {
			return err
		}
	}
	return work.run()
}

func (n *Node) planCurveWork(work *curveWork, t *task) error {
	// The prover may still hold terms of batches that were since abandoned.
	t.prover.DropAfter(t.fromSeq)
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
			childSlice, err := n.slice(r.Child.Version.Shard())
			if err != nil {
				return err
			}
			r.Child.Slice = childSlice
			if last && t.attests {
				work.prepareOnce(commitment.NewProver(childSlice, n.terms), r.Child)
			} else {
				work.move(childSlice, nil, r.Child, false)
			}
		}
		before = r
	}
	return nil
}
