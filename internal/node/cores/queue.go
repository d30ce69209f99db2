package cores

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides which shards are computed when.

const (
	// JobWrites fill the curve kernel's lanes, so a job takes shards until it has that many.
	JobWrites = 768
	// A shard is ahead of others in the queue by headStart for each rank of its Stake.
	headStart = 250 * time.Millisecond
	// Once the node's delay is duePercent of a gap, jobs with such shards no longer yield to reads.
	duePercent = 50
	// maxYield is for how long spare work gives way to what a seal needs, outside a round.
	maxYield = 1200 * time.Millisecond
)

// Work is what a Queue has done, as one T for each shard. See pipeline.Computer.
type Work[T any] interface {
	// TakesLong reports whether the next task of s grows with its size, and not with its writes.
	TakesLong(s *shards.Shard) bool
	// Plan returns that task, and how many writes would take as long. That is zero if there is none.
	Plan(s *shards.Shard) (task T, writes int)
	// Compute runs in a job.
	Compute(tasks []T)
	// Finish follows it on the loop. Timed says that the job was among those that Running counts.
	Finish(task T, timed bool)
}

// A Need says who waits for a shard's batches.
type Need uint8

// The needs, from the least urgent. A seal needs two of a shard's replicas. The third's work is spare, as are
// a replay. Commit batches go ahead of both, since an epoch's readers and answers wait for them.
const (
	Spare Need = iota
	ForSeal
	ForCommit
)

// A Queue keeps one job under way for each core, so that under load the shards behind them gather into larger ones.
type Queue[T any] struct {
	env    *Meter
	shards *shards.Table
	work   Work[T]
	delay  *Delay

	excused bool // no sender waits for its spare work

	waiting [ForCommit + 1][]waitingShard // by need
	running int                           // jobs
	oldest  []time.Duration               // for each of those, since when its first shard has waited; replays aside

	// Work that grows with a shard's size, and not with its writes, would keep a core from all the shards behind
	// it. So it has a queue and jobs of its own, which share the cores with the others.
	long        []*shards.Shard
	runningLong int
	lastTook    time.Duration // by the newest job
}

type waitingShard struct {
	shard  *shards.Shard
	since  time.Duration
	replay bool
}

// NewQueue returns an empty Queue, whose waits count in delay.
func NewQueue[T any](meter *Meter, table *shards.Table, work Work[T], delay *Delay) *Queue[T] {
	return &Queue[T]{env: meter, shards: table, work: work, delay: delay}
}

// Add has the new batches of an idle shard computed. The shard is touched when that is over.
func (q *Queue[T]) Add(s *shards.Shard, need Need) {
	assert.That(s.Idle(), "one job at a time uses a shard")
	s.BeginComputing()
	q.waiting[need] = append(q.waiting[need], waitingShard{s, q.env.Now(), !s.Active()})
}

// Waiting reports whether any shard waits for a core.
func (q *Queue[T]) Waiting() bool {
	return len(q.waiting[ForCommit])+len(q.waiting[ForSeal])+len(q.waiting[Spare]) > 0
}

// Running returns how many jobs are under way, the long ones aside.
func (q *Queue[T]) Running() int { return q.running }

// Delay returns for how long the oldest shard has been waiting for a core, replays aside.
func (q *Queue[T]) Delay() time.Duration { return max(q.DelayOf(ForSeal), q.DelayOf(Spare)) }

// DelayOf is Delay among the shards of one need.
func (q *Queue[T]) DelayOf(need Need) time.Duration {
	for _, w := range q.waiting[need] {
		if !w.replay {
			return q.env.Now() - w.since
		}
	}
	return 0
}

// Review is called a few times an epoch. It is told whether the node would be one of few that are behind.
func (q *Queue[T]) Review(ofFew bool) {
	q.delay.Wait(q.Delay())
	for _, since := range q.oldest {
		q.delay.Wait(q.env.Now() - since)
	}
	q.excused = ofFew && q.delay.Behind()
}

// next takes the shard to compute next off its queue. Spare work
// catches up early in an epoch, and waits in a round until it is overdue. On a node that alone is
// behind it waits longer, so that the shards which the node leads stay in time until others have taken them.
func (q *Queue[T]) next(phase pace.Phase) (w waitingShard) {
	yield := [...]time.Duration{pace.Opening: 0, pace.Midway: maxYield, pace.Closing: pace.MaxLag}[phase]
	if q.excused {
		yield = pace.HopelessLag
	}
	need, needed, spare := Spare, q.waiting[ForSeal], q.waiting[Spare]
	if len(q.waiting[ForCommit]) > 0 {
		need = ForCommit
	} else if len(needed) > 0 && (len(spare) == 0 || spare[0].since+yield > needed[0].since) {
		need = ForSeal
	}
	w, q.waiting[need] = q.waiting[need][0], q.waiting[need][1:]
	return w
}

// sortByStake lets offers and dated batches go before plain writes, which have the next seal too.
func (q *Queue[T]) sortByStake() {
	from := func(w waitingShard) time.Duration { return w.since - time.Duration(w.shard.Stake())*headStart }
	slices.SortStableFunc(q.waiting[ForSeal], func(a, b waitingShard) int { return cmp.Compare(from(a), from(b)) })
}

// Start gives each free core a job.
func (q *Queue[T]) Start(phase pace.Phase) {
	for q.Waiting() && q.running < q.env.Cores() {
		var j job[T]
		q.sortByStake()
		for q.Waiting() && j.writes < JobWrites {
			if w := q.next(phase); q.work.TakesLong(w.shard) {
				q.long = append(q.long, w.shard)
			} else if q.plan(&j, w.shard); !w.replay {
				j.timed, j.waited = true, max(j.waited, q.env.Now()-w.since)
			}
		}
		if j.writes > 0 {
			q.run(q.env, &q.running, j)
		}
	}
	for ; len(q.long) > 0 && q.runningLong < q.env.Cores(); q.long = q.long[1:] {
		var j job[T]
		if q.plan(&j, q.long[0]); j.writes > 0 {
			q.run(q.env.Env, &q.runningLong, j) // It says nothing of the node's speed, so it is not metered.
		}
	}
}

// A job has one task for each of its shards.
type job[T any] struct {
	shards []*shards.Shard
	tasks  []T
	writes int
	// waited is the longest that one was in the queue. Timed is false if all are replays or take long.
	waited time.Duration
	timed  bool
	// atStake says that some shard would lose more than time by missing the seal.
	atStake bool
}

// plan adds to j the work of a shard that has left its queue, or releases it if it has none.
func (q *Queue[T]) plan(j *job[T], s *shards.Shard) {
	if task, writes := q.work.Plan(s); writes > 0 {
		j.shards, j.tasks, j.writes = append(j.shards, s), append(j.tasks, task), j.writes+writes
		j.atStake = j.atStake || s.Stake() > 0
	} else {
		q.release(s)
	}
}

// A job is taken to be brief if it has under briefWrites, and the last took under briefTime.
const briefWrites, briefTime = 64, 10 * time.Millisecond

// run starts a job, and counts it in running until it ends.
func (q *Queue[T]) run(env machine.Env, running *int, j job[T]) {
	*running++
	class, began := machine.Batch, env.Now()
	if j.writes < briefWrites && q.lastTook < briefTime {
		class = machine.Brief
	} else if j.timed && j.atStake && q.delay.Usual() >= q.delay.gap*duePercent/100 {
		class = machine.Due
	}
	if j.timed {
		q.oldest = append(q.oldest, began-j.waited)
	}
	env.Go(class, func() { q.work.Compute(j.tasks) }, func() {
		if *running--; j.timed {
			i := slices.Index(q.oldest, began-j.waited)
			q.delay.Wait(env.Now() - q.oldest[i])
			q.oldest = slices.Delete(q.oldest, i, i+1)
		}
		q.lastTook = env.Now() - began
		for i, s := range j.shards {
			q.release(s)
			q.work.Finish(j.tasks[i], running == &q.running)
		}
		q.shards.Soon()
	})
}

func (q *Queue[T]) release(s *shards.Shard) {
	assert.That(s.Computing(), "no other job takes a shard that is queued or being computed")
	s.EndComputing()
	q.shards.Touch(s)
}
