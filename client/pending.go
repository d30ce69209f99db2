package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// pendingOverheadBytes is about the size of a pending.
const pendingOverheadBytes = 256

// A submission is one call of Submit.
type submission struct {
	ctx  context.Context // The writes outlive the call.
	done func(int, Result)

	undecided atomic.Int64
	canceled  atomic.Bool
	unwatch   func() bool // stops watching ctx
}

// A pending is a write without a final result. One goroutine owns it at a
// time: whichever took it from a lane or a flight.
type pending struct {
	wire.Write
	part    *part  // nil unless it is one of a transaction
	place   uint64 // of that transaction, among all that were released
	from    *submission
	index   int
	invalid error
	turns   *shardTurns // of which it holds one, unless nil
	table   *routing.Table
	route   *routing.Route // its key's, in table

	patience
	queuedAt time.Duration // when it entered its lane
	attempts int
	// inDoubt is set once an attempt is unresolved. From then on a refusal
	// covers only its own attempt, and the outcome is Unknown (R6).
	inDoubt bool
	// left is set once it has been signed, perhaps in an earlier submission. The id then stays.
	left     bool
	appealed bool // it has been brought to the backups, after its last attempt
	last     verdict
	// detours counts the backups tried after the primary stayed unreachable. One
	// of them can tell whether the shard has a quorum.
	detours int
}

// A verdict is how one attempt ended.
type verdict struct {
	outcome Outcome
	epoch   uint64
	reason  Reason
	detail  string
}

func verdictOf(r wire.Result) verdict {
	return verdict{outcome: Outcome(r.Outcome), epoch: r.Epoch, reason: reasonOf(r.Reason)}
}

func reasonOf(r wire.Reason) Reason { return Reason(r.String()) }

// Size returns the credit that p takes.
func (p *pending) Size() int {
	if p.isPart() {
		return p.part.Size()
	}
	return p.Write.Size()
}

func (p *pending) weight() int64 { return int64(len(p.Key)+len(p.Value)) + pendingOverheadBytes }

// maxDetours is how many backups a shard has.
const maxDetours = 2

func (p *pending) routeIn(t *routing.Table) *routing.Route {
	if p.table != t {
		p.table, p.route = t, t.Find(p.Key)
	}
	return p.route
}

// target returns the URL that p's next attempt goes to.
func (p *pending) target(t *routing.Table) string {
	r := p.routeIn(t)
	if p.detours > 0 && p.detours <= len(r.Backups) {
		return r.Backups[p.detours-1]
	}
	return r.WriteURL
}

// laneIn returns the name of the lane for p's next attempt.
func (p *pending) laneIn(t *routing.Table) string {
	switch {
	case !p.isPart():
		return p.target(t)
	case !p.part.IsLarge() && !p.part.of.isLargeAt(p.target(t), t):
		return p.target(t) + partsLane
	case p.part.of.passes:
		return p.target(t) + spareLane
	}
	return p.target(t) + largePartsLane
}

// decided reports whether the last attempt speaks for the request id, and so
// for every attempt.
func (p *pending) decided() bool { return p.last.decides() }

func (v *verdict) decides() bool {
	return v.outcome == Sealed || v.outcome == Superseded || v.fails()
}

func (v *verdict) fails() bool { return v.outcome == Refused && v.reason == ConditionFailed }

// mayHaveMoved reports whether the last attempt failed as it does at a primary that has been replaced.
func (p *pending) mayHaveMoved() bool {
	return p.last.reason == Unreachable || p.last.reason == NoQuorum || p.last.reason == notPrimary
}

// record notes how an attempt ended, and reports whether to make another.
func (p *pending) record(v verdict, each time.Duration, disputes bool) (retry bool) {
	p.last = v
	p.attempts++
	if p.isPart() {
		p.recordPart()
	}
	p.reckon(each)
	switch {
	case p.decided(), v.reason.isObjection() && !disputes:
		return false
	case v.reason == IDTooOld:
		if p.inDoubt {
			return false
		}
		// The primary may yet recall the ids. The write keeps its own, or a dishonest
		// primary could get it signed twice and apply both (R7).
	case v.outcome != Refused:
		p.inDoubt = true
	}
	if remote.Now() < p.deadline(each) {
		p.detours = 0
		return true
	}
	if p.detours > 0 && v.reason == notPrimary {
		p.last.reason = Unreachable // The backup sees a quorum, and no new primary yet.
		return false
	}
	p.detours++
	return v.reason == Unreachable && !p.inDoubt && each > 0 && p.detours <= maxDetours
}

// renew gives p a newer id. It must never have been signed under the old one.
func (p *pending) renew(sealedEpoch uint64) {
	p.ID.Epoch = max(p.ID.Epoch, sealedEpoch)
	p.Hash()
}

func (p *pending) result() Result { return p.last.result(p.ID, p.attempts, p.inDoubt) }

// result returns how a write ends whose last attempt ended as v.
func (v *verdict) result(id wire.RequestID, attempts int, inDoubt bool) Result {
	r := Result{Outcome: Refused, Reason: v.reason, Detail: v.detail, ID: RequestID(id), Attempts: attempts}
	if v.decides() {
		r.Outcome, r.Epoch = v.outcome, v.epoch
	} else if inDoubt {
		r.Outcome = Unknown
	}
	return r
}
