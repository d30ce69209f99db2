package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// pendingOverheadBytes is about the size of a pending.
const pendingOverheadBytes = 320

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
	part  *part  // nil unless it is one of a transaction
	place uint64 // of that transaction, among all that were released
	// shed says that all that transaction's nodes refuse it (T11). They will go on doing so, and may take others meanwhile.
	shed  bool
	from  *submission
	index int
	table *routing.Table
	route *routing.Route // its key's, in table
	// sentBy is the route by which it last left, or nil.
	sentBy *routing.Route

	patience
	queuedAt time.Duration // when it entered its lane
	attempts int
	// inDoubt is set once an attempt has had no answer, or none that was a refusal.
	inDoubt bool
	// left is set once it has been signed, perhaps in an earlier submission. The id then stays.
	left bool
	// hopeless says that its next attempt keeps the deadline. term is unused in a part, whose transaction has one.
	hopeless bool
	// outlastsID says that its patience has not ended, but its id is too old for another deadline.
	outlastsID bool
	term       term
	stage      stage
	doubt      Reason // unless empty, why its outcome is unknown
	last       verdict
	// detours counts the backups tried after the primary stayed unreachable. One
	// of them can tell whether the shard has a quorum.
	detours, firstDetour uint8
	losses               uint8 // of its attempts with their streams, counted up to two
	onTrial              bool  // the budget of retries has paid for this attempt
}

// A verdict is how one attempt ended.
type verdict struct {
	outcome Outcome
	// proven is set only by verdictFrom. Without it, all the rest is a node's word.
	proven bool
	epoch  uint64
	reason Reason
	detail string
}

func verdictOf(r wire.Result) verdict {
	return verdict{outcome: Outcome(r.Outcome), reason: reasonOf(r.Reason)}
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
	if p.detours > 0 && int(p.detours) <= len(r.Backups) {
		return r.Backups[int(p.firstDetour+p.detours-1)%len(r.Backups)]
	}
	return r.WriteURL
}

// chooseDetour has p's detours start with a backup that has lately answered a read, if there is one. A silent one takes seconds to give up.
func (p *pending) chooseDetour(t *routing.Table) {
	answers := func(url string) bool {
		reader := t.ReaderAt(url)
		return len(reader) > 0 && !reader[0].Quiet()
	}
	p.firstDetour = uint8(max(0, slices.IndexFunc(p.routeIn(t).Backups, answers)))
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

// decided reports whether a proof has decided the request id, and so every attempt.
func (p *pending) decided() bool { return p.last.proven }

// claims reports whether v says that the request id is decided, truly or not.
func (v *verdict) claims() bool {
	return v.outcome == Sealed || v.outcome == Superseded || v.reason == ConditionFailed
}

// showsShardDown reports whether an attempt that ended so, under that deadline, leaves no reason to wait for a failover. One takes
// less than a span of beats, and those pass only while sealers run. A failed connection takes seconds, so it counts sooner.
func (v *verdict) showsShardDown(deadline uint64, date outcomes.Date) bool {
	noConnection := v.outcome == Refused && v.reason == Unreachable
	return noConnection && date.Deadline(0) > deadline || v.reason == NoQuorum && date.Deadline(0) > deadline+date.Span()/2
}

// mayHaveMoved reports whether the last attempt failed as it does at a primary that has been replaced.
func (p *pending) mayHaveMoved() bool {
	return p.last.reason == Unreachable || p.last.reason == NoQuorum || p.last.reason == notPrimary
}

// id returns the request id of p, or of its transaction. The caller of a part's holds that one's lock.
func (p *pending) id() wire.RequestID {
	if p.isPart() {
		return p.part.of.id
	}
	return p.ID
}

// withTerm calls use with the term of p, or of its transaction.
func (p *pending) withTerm(use func(*term)) {
	if !p.isPart() {
		use(&p.term)
		return
	}
	p.part.of.mu.Lock()
	defer p.part.of.mu.Unlock()
	use(&p.part.of.term)
}

// record notes how an attempt ended, and reports whether to make another.
func (p *pending) record(v verdict, each time.Duration, date outcomes.Date) (retry bool) {
	p.last = v
	if p.attempts++; v.reason == Unreachable && v.outcome != Refused {
		p.losses = min(p.losses+1, 2)
	}
	// A deadline that was kept on purpose says nothing of the attempt but that the shard is back.
	revived := v.reason == Expired && p.hopeless
	if p.isPart() {
		revived = p.recordPart()
	}
	if p.reckon(each); p.decided() {
		return false
	}
	v, p.hopeless = p.last, p.last.reason.isHopeless()
	// An expiry shows that the write has waited, at the node or on the way, as one without an answer does.
	expired := v.reason == Expired && !revived
	p.inDoubt = p.inDoubt || expired || v.outcome != Refused && v.reason != IDTooOld
	var t term
	var idEpoch uint64
	p.withTerm(func(own *term) {
		if expired {
			own.expiries++
		}
		t, idEpoch = *own, p.id().Epoch
	})
	giveUpAt := p.giveUpAt(each)
	switch {
	case date.IsAging(idEpoch) && t.live && (v.reason == Expired || date.IsPast(t.deadline)), v.reason == IDTooOld && date.Forgets(idEpoch):
		p.outlastsID = !p.isPart() && !t.given && !v.reason.isObjection() && remote.Now() < giveUpAt
		return false
	case revived:
		p.detours = 0
		return each > 0
	case v.reason.isObjection() && (!t.live || date.Deadline(0)+date.Span()/2 >= t.deadline):
		giveUpAt = 0 // The backups can uphold it only while the signature is good.
	case v.showsShardDown(t.deadline, date):
		giveUpAt = min(giveUpAt, p.startedAt+each) // Its refusal can soon be proven, and the appeal comes first.
	}
	if remote.Now() < giveUpAt && (p.detours == 0 || !v.reason.isObjection()) {
		p.detours = 0
		return true
	}
	if p.detours > 0 && v.reason == notPrimary {
		p.last.reason = Unreachable // The backup sees a quorum, and no new primary yet.
		return false
	}
	// A backup that is silent too has taken seconds. The appeal tries the other more briefly.
	overdue := p.detours > 0 && date.Deadline(0) > t.deadline+date.Span()/2
	p.detours++
	return (v.reason == Unreachable && !p.inDoubt && !overdue || v.reason == Forbidden && !t.live) && each > 0 && p.detours <= maxDetours
}

// mayWait reports whether record would still want another attempt, if the last had ended only now.
func (p *pending) mayWait(each time.Duration, date outcomes.Date, at time.Duration) (may bool) {
	p.withTerm(func(t *term) {
		may = !date.IsAging(p.id().Epoch) && !p.last.reason.isObjection() && at < p.giveUpAt(each) &&
			(at < p.startedAt+each || !p.last.showsShardDown(t.deadline, date))
	})
	return may
}

// leave readies p for a signature, and returns the deadline for that. On a slow link it gets a far one in any case.
func (p *pending) leave(date outcomes.Date, slow bool) (deadline uint64) {
	if p.sentBy = p.route; p.route != nil {
		p.route.NoteLeaving()
	}
	if p.isPart() {
		return p.part.leave(date, slow, p.last.reason == Conflict)
	}
	if !p.left && p.ID.Epoch+maxIDEpochLag < date.Epoch {
		p.ID.Epoch = date.Epoch // It has waited long, and nodes forget old ids.
		p.Hash()
	}
	if !p.left && p.route != nil && p.route.Failing() && Reason(p.route.LastCause().Reason) == NoQuorum {
		p.hopeless = true // It has only waited behind writes that were refused, which earns it no later deadline than theirs.
	}
	p.left = true
	return p.term.leave(p.ID, date, p.hopeless, slow)
}

func (p *pending) result() Result {
	return p.last.result(p.term.publicID(p.ID), p.attempts, p.term.live, p.doubt)
}

// result returns how a write ends whose last attempt ended as v. If it is live and undecided, doubt may say why.
func (v *verdict) result(id RequestID, attempts int, live bool, doubt Reason) Result {
	r := Result{Outcome: Refused, Reason: v.reason, Detail: v.detail, ID: id, Attempts: attempts}
	switch {
	case v.proven:
		r.Outcome, r.Epoch = v.outcome, v.epoch
	case live:
		if r.Outcome = Unknown; doubt != "" && doubt != v.reason {
			r.Reason, r.Detail = doubt, ""
			if v.reason != "" {
				r.Detail = "its last attempt ended as " + string(v.reason)
			}
		}
	}
	return r
}
