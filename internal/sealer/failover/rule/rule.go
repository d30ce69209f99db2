// Package rule is the one rule that decides when a shard gets another primary, and which (R8).
// Nodes and the leading sealer only report what they see. It does no I/O, and its times are those of machine.Env.Now.
//
// A primary that is gone is replaced at once. Any other is replaced only by a healthier member, within a
// budget for the whole registry, and after a pause that grows with each such change of its shard. A change
// costs work, so without these bounds overload would feed itself. One more bound covers generations of every kind. See docs/failover.md.
package rule

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Member is one that could lead a shard now.
type Member struct {
	Node wire.Peer
	// Unfitness is zero if it may lead, and higher the less it should.
	Unfitness int
	// Strained says that it has lately been late with its own work.
	Strained bool
}

// A Case is what is known of a shard whose primary has two members' word against it.
type Case struct {
	Shard              uint32
	Generation, CutSeq uint64
	Primary, Preferred wire.Peer
	// Able has the members that could lead, the primary too if it could. The first of equals is chosen.
	Able []Member
	// Gone says that the primary is dead, cannot lead the shard at all, or has been shown to be dishonest.
	Gone bool
	// Unheard says that the sealers have not heard from it since the complaints began. It may be dead.
	Unheard bool
	// Late says that nothing is wrong but a batch that is too old to seal, so any new generation will do.
	Late bool
	// Excused says that nothing is wrong but that writes have long needed appeals, for which the primary has had excuses.
	Excused bool
	// Unsealed is for how long the complaints have stood without a new cut.
	Unsealed time.Duration
}

// A Rule remembers the changes that it has allowed. A new leading sealer starts with none.
type Rule struct {
	batchLife time.Duration
	budget    budget
	shards    map[uint32]record
	trials    trials
	returns   returns
	rota      rota
}

// A record is what the Rule has lately done to a shard.
type record struct {
	// The last change from a primary that was not gone began the generation moved.
	moved          uint64
	movedFrom      wire.Peer
	movedBoot      wire.Boot
	movedAt, pause time.Duration
	// renewed is the last generation that went to the same primary again, at the cut renewedSeq.
	renewed, renewedSeq uint64
	renewedAt           time.Duration
}

// A shard's pause starts at a batch's life, and doubles up to maxPauseLives of those. It is forgotten after twice that.
const maxPauseLives = 16

// New returns a Rule for a registry in which a batch has batchLife to be sealed (R17).
func New(batchLife time.Duration) *Rule {
	return &Rule{
		batchLife: batchLife, budget: newBudget(budgetLives * batchLife), shards: map[uint32]record{},
		trials: trials{places: minTrials, shards: map[uint32]*standing{}},
	}
}

// Decide returns who is to lead the shard's next generation, or zero if it is to have none yet.
// It takes the change as made. It may be asked again while the change is on its way.
func (r *Rule) Decide(c *Case, now time.Duration) wire.Peer {
	next := r.decide(c, now)
	if next != 0 {
		r.begin(c, now)
	}
	return next
}

func (r *Rule) decide(c *Case, now time.Duration) wire.Peer {
	_, able := c.primary()
	// No budget or pause keeps a shard from its writes for longer than this.
	if c.Gone || !able && c.Unsealed >= r.batchLife {
		if len(c.Able) == 0 || !r.trials.admits(c, now) {
			return 0
		}
		return r.best(c, c.Able, now)
	}
	last, next := r.recall(c.Shard), c.Generation+1
	healthier := slices.DeleteFunc(slices.Clone(c.Able), func(m Member) bool { return !r.healthier(c, m, now) })
	rested := c.Unheard || last.moved == next || last.rested(now)
	moves := len(healthier) > 0 && rested && (!c.Excused || last.moved == next || r.hasTurn(c.Shard, now)) && r.budget.left(c.Primary, now) > 0
	switch {
	case !moves && (!able || c.Excused) || !r.trials.admits(c, now):
		return 0
	case moves:
		if r.budget.spend(c.Primary, now); c.Excused && last.moved != next {
			r.endTurn(now)
		}
		if now-last.movedAt > r.memory() {
			last.pause = 0
		}
		if last.moved != next {
			r.shards[c.Shard] = record{
				moved: next, movedFrom: c.Primary, movedBoot: r.budget.boots[c.Primary],
				movedAt: now, pause: min(max(2*last.pause, r.batchLife), maxPauseLives*r.batchLife),
			}
		}
		return r.best(c, healthier, now)
	case last.renewed != next:
		last.renewed, last.renewedSeq, last.renewedAt = next, c.CutSeq, now
		r.shards[c.Shard] = last
	}
	return c.Primary
}

// recall returns a shard's record. A change from a node that has since restarted does not count, since that one did die.
func (r *Rule) recall(shard uint32) record {
	last := r.shards[shard]
	if r.budget.boots[last.movedFrom] != last.movedBoot {
		return record{}
	}
	return last
}

func (r record) rested(now time.Duration) bool { return now >= r.movedAt+r.pause }

func (r *Rule) memory() time.Duration { return 2 * maxPauseLives * r.batchLife }

func (c *Case) primary() (_ Member, able bool) {
	if i := slices.IndexFunc(c.Able, func(m Member) bool { return m.Node == c.Primary }); i >= 0 {
		return c.Able[i], true
	}
	return Member{}, false
}

// healthier reports whether m would do better than the primary, which is judged by the work that it gets sealed.
func (r *Rule) healthier(c *Case, m Member, now time.Duration) bool {
	last := r.recall(c.Shard)
	lateAgain := last.renewed == c.Generation && now-last.renewedAt < r.memory()
	switch primary, able := c.primary(); {
	case m.Node == c.Primary:
		return false
	case c.Unheard, c.Unsealed >= r.batchLife/2, lateAgain && last.renewedSeq == c.CutSeq:
		return !able || m.Unfitness <= primary.Unfitness // It gets nothing sealed, so a strained member is no worse.
	case m.Unfitness > 0 || r.strained(m, now):
		return false
	default:
		return !c.Late || !able || lateAgain || primary.Strained || primary.Unfitness > 0
	}
}

// strained also counts a node that has just lost shards, so that two never trade theirs.
func (r *Rule) strained(m Member, now time.Duration) bool {
	return m.Strained || r.budget.spentOn(m.Node, now)
}

// best returns the fittest of some members, or zero. The one that has just failed to lead comes after the other
// fit ones. Strain does not count against the preferred member, which would be handed the shard anyway.
func (r *Rule) best(c *Case, members []Member, now time.Duration) wire.Peer {
	if len(members) == 0 {
		return 0
	}
	rank := func(m Member) int {
		switch {
		case m.Unfitness > 0:
			return 2 + m.Unfitness
		case m.Node == c.Primary:
			return 2
		case m.Node != c.Preferred && r.strained(m, now):
			return 1
		}
		return 0
	}
	return slices.MinFunc(members, func(a, b Member) int { return rank(a) - rank(b) }).Node
}
