package pipeline

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/txn"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// Making a shard's terms from nothing costs a write's work for coldSlotsPerWrite slots.
const coldSlotsPerWrite = 3

// ColdWrites returns how many writes take as long as making the terms of v from nothing.
func ColdWrites(v *store.Version) int { return v.SlotsUsed() / coldSlotsPerWrite }

// Aids says what a shard's batches are computed with, beside its own pages. See aids.Exchange.
type Aids interface {
	Awaited(s *shards.Shard) *replica.Batch
	Plan(s *shards.Shard, batches []*replica.Batch) []aids.Use
	Finish(s *shards.Shard, batches []*replica.Batch, uses []aids.Use)
}

// ComputerConfig describes a Computer.
type ComputerConfig struct {
	Store    *store.Store
	Keys     *setup.Folder
	Terms    *commitment.Budget
	Recovery *recovery.Manager
	Speed    *pace.Speed
	Aids     Aids
	// KeepsTerms reports whether s is computed with its opening terms.
	KeepsTerms func(s *shards.Shard) bool
	// Computed is called on the loop when some batches of s have their results, before they are attested.
	Computed func(s *shards.Shard, batches []*replica.Batch)
}

// A Computer applies batches and moves commitments. It starts no job: a cores.Queue says which shards go when.
type Computer struct {
	store      *store.Store
	keys       *setup.Folder
	terms      *commitment.Budget
	recovery   *recovery.Manager
	speed      *pace.Speed
	aids       Aids
	keepsTerms func(*shards.Shard) bool
	computed   func(*shards.Shard, []*replica.Batch)
}

// NewComputer returns a Computer.
func NewComputer(c ComputerConfig) *Computer {
	return &Computer{
		store: c.Store, keys: c.Keys, terms: c.Terms, recovery: c.Recovery, speed: c.Speed,
		aids: c.Aids, keepsTerms: c.KeepsTerms, computed: c.Computed,
	}
}

// TakesLong reports whether s is about to split or merge, for which it may have to fetch a slice of the
// opening key too, or is a learner that starts from nothing.
func (c *Computer) TakesLong(s *shards.Shard) bool {
	_, batches := s.Uncomputed()
	return len(batches) > 0 && (reshapes(batches[0]) || s.Follows() && !s.Member() && (!s.Active() || c.keepsTerms(s) && !s.Prover.Ready(true)))
}

// A Task applies one shard's new batches and moves its commitment.
type Task struct {
	shard    *shards.Shard
	slice    *commitment.Slice
	prover   *commitment.Prover
	prepare  bool // keep opening terms too
	attests  bool // and report the top ones
	replays  bool // the shard does not serve yet
	fromSeq  uint64
	from     replica.Computed
	batches  []*replica.Batch // a job reads only their bodies
	aids     []aids.Use       // for each batch
	offering txn.Offering
	// void has the batches that will never take effect, and so are not applied. before is the
	// result that its first rollback goes back to, if that is from before the task.
	void   map[uint64]bool
	before replica.Computed

	results []replica.Computed
	cold    bool // the shard's pages do not fit in memory
	err     error
}

// Plan returns the work that s has, and how many writes would take as long. That is zero if it has none.
func (c *Computer) Plan(s *shards.Shard) (_ *Task, writes int) {
	keepTerms := c.keepsTerms(s)
	from, batches := s.Uncomputed()
	if i := slices.Index(batches, c.aids.Awaited(s)); i >= 0 {
		batches = batches[:i]
	}
	if i := slices.IndexFunc(batches, reshapes); i > 0 { // The writes before it can make their seal without it.
		batches = batches[:i]
	}
	if len(batches) == 0 || s.Is(recovery.Damaged) {
		return nil, 0
	}
	t := &Task{
		shard: s, slice: s.Slice(), prover: s.Prover, prepare: keepTerms, attests: s.Leads(), replays: !s.Serves(),
		fromSeq: from.Seq, from: from.Computed, batches: batches,
	}
	if t.prepare && !t.prover.Ready(!t.attests) {
		writes = ColdWrites(from.Version)
	}
	for _, batch := range batches {
		writes += max(1, t.planFor(batch))
	}
	t.offering, t.aids = txn.Plan(c.store, s, from, batches), c.aids.Plan(s, batches)
	return t, writes
}

// Finish takes what a job has computed for a shard. Timed says that the job's time counts in the node's speed.
func (c *Computer) Finish(t *Task, timed bool) {
	s := t.shard
	if t.err != nil {
		c.recovery.Failed(s.Copy, t.err)
		return
	}
	for i, batch := range t.batches {
		assert.That(t.results[i].Version.Seq() == batch.Seq, "each batch leads to the version of its own number")
		if batch.Computed = t.results[i]; timed && !t.void[batch.Seq] {
			c.speed.Computed(batch.Work(), t.attests)
		}
	}
	s.Cold = t.cold
	c.aids.Finish(s, t.batches, t.aids)
	c.computed(s, t.batches)
}

// reshapes reports whether a batch splits or merges its shard.
func reshapes(batch *replica.Batch) bool {
	switch batch.Body.Action.(type) {
	case *wire.SplitOff, *wire.Merge:
		return true
	}
	return false
}

// Compute runs in a job. It applies each task's batches, then does the curve
// work of all of them together.
func (c *Computer) Compute(tasks []*Task) {
	var held []*store.Held
	for _, t := range tasks {
		if h := t.offering.Hold(t.from.Version); h != nil {
			held = append(held, h)
		}
	}
	if len(held) > 0 {
		c.store.Hold(held)
	}
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *Task) bool {
		t.err = c.apply(t)
		return t.err != nil
	})
	if c.moveCommitments(tasks) != nil {
		// One shard's failure must not be taken for its neighbours'.
		for _, t := range tasks {
			t.err = c.moveCommitments([]*Task{t})
		}
	}
}

func (c *Computer) apply(t *Task) (err error) {
	t.results = make([]replica.Computed, len(t.batches))
	version, previous := t.from.Version, &t.from
	for i, batch := range t.batches {
		r := &t.results[i]
		switch action := batch.Body.Action.(type) {
		case *wire.Requests:
			err = c.applyRequests(t, i, version, action)
		case *wire.Rollback:
			err = c.applyRollback(t, r, version, batch.Seq, action)
		case *wire.Commit:
			r.Version, err = txn.Take(previous, action)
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
		version, previous = r.Version, r
	}
	t.cold = !t.attests && !c.store.Caches(version.Shard())
	return nil
}

// applyRequests computes the i'th batch of a task, which follows v.
func (c *Computer) applyRequests(t *Task, i int, v *store.Version, requests *wire.Requests) (err error) {
	r, body := &t.results[i], &t.batches[i].Body
	switch {
	case t.void[body.Seq]:
		return c.skip(r, v, body)
	case requests.Date != 0:
		err = c.applyDated(r, &t.aids[i], v, body)
	default:
		err = c.applyWrites(r, &t.aids[i], v, body, requests.Writes)
	}
	if err != nil || len(requests.Parts) == 0 {
		return err
	}
	return t.offering.TryParts(t.results, i)
}

func (c *Computer) applyWrites(r *replica.Computed, a *aids.Use, v *store.Version, body *wire.Batch, writes []wire.Write) (err error) {
	if a.Agreed.Data != nil {
		if r.Version, r.Applied, err = c.store.ApplyStateDiff(v, body.Seq, writes, a.Agreed.Data); err == nil {
			r.FromDiff, r.Data = true, a.Agreed.Result
			return nil
		}
	}
	r.Version, r.Applied, err = c.store.ApplyWith(&a.Aids, v, body.Seq, writes, txn.Visits(body))
	return err
}

// applySplit computes a split. A commit that cannot read the upper half ends the process,
// so a replay must find that out first, and have the shard mended instead.
func (c *Computer) applySplit(t *Task, r *replica.Computed, v *store.Version, seq uint64, split *wire.SplitOff) error {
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
func (c *Computer) moveCommitments(tasks []*Task) error {
	work := curveWork{budget: c.terms}
	defer work.close()
	for _, t := range tasks {
		if err := c.planCurveWork(&work, t); err != nil {
			return err
		}
	}
	if err := work.run(); err != nil {
		return err
	}
	return c.moveGuesses(tasks)
}

// moveGuesses follows the curve work of the tasks' own batches, and completes their offers.
func (c *Computer) moveGuesses(tasks []*Task) error {
	work := curveWork{budget: c.terms}
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *Task) bool { return t.last().Guess == nil })
	for _, t := range tasks {
		if last := t.last(); t.prepare {
			work.prepare(t.prover, last.Guess, t.attests)
		} else {
			work.move(t.slice, last, last.Guess, true)
		}
	}
	if len(tasks) == 0 {
		return nil
	}
	err := work.run()
	for _, t := range tasks {
		if err == nil {
			err = t.offering.Attest(t.last())
		}
	}
	return err
}

func (t *Task) last() *replica.Computed { return &t.results[len(t.results)-1] }

func (c *Computer) planCurveWork(work *curveWork, t *Task) error {
	before, known := &t.from, true
	if before.Guess != nil && t.batches[0].Body.Commit() != nil {
		before = before.Guess // Only the offers that were dropped are left to move.
	}
	// The prover may still hold terms of batches that were since abandoned.
	t.prover.DropAfter(before.Version.Seq())
	if !t.prepare {
		t.prover.Follow()
	} else if !t.prover.Ready(!t.attests) {
		work.legacies = append(work.legacies, commitment.Legacy{
			State: commitment.State{Prover: t.prover, Seq: t.fromSeq, Data: t.from.Data}, Values: t.from.Version.Values(),
		})
	}
	for i := range t.results {
		r := &t.results[i]
		last := i == len(t.results)-1
		if rollback := t.batches[i].Body.Rollback(); rollback != nil {
			t.prover.RollBack(rollback.To)
			before, known = t.resultOf(rollback.To), rollback.To <= t.fromSeq
		}
		if last && t.prepare {
			work.prepare(t.prover, r, t.attests)
		} else if !r.FromDiff {
			work.move(t.slice, before, r, known)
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
		before, known = r, false
	}
	return nil
}
