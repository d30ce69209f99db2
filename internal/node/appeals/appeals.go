// Package appeals keeps a primary from ignoring a publisher (R21, R22).
//
// A publisher that has no proven outcome brings its write to both backups. Each passes it on, and complains if it
// is not ordered. Since they deliver it themselves, no publisher can have an honest primary taken for a censor.
// misses.go has what parts need besides, and bypass.go and chances.go watch for a primary that lets only appeals through.
// See journal/appeals.md.
package appeals

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// Appeals pass by all flow control, so a backup holds only so many, and so many of one publisher.
	// The parts of one transaction count once.
	maxAppeals, maxPublisherAppeals = 64, 4
	maxAppealBytes                  = wire.MaxAppealBytes + spareAppealBytes
	// spareAppealBytes are left for the others beside one transaction.
	spareAppealBytes = 4 << 20
	// A publisher's further appeals wait while its others have this many bytes.
	maxPublisherAppealBytes = 64 << 10
	// A primary ignores an appeal once censorSkips cuts of later work lack it. Fewer may be for a copy that was lost.
	censorSkips = 3
)

// An appeal is a write or a part that this node has taken as a backup.
type appeal struct {
	part   *wire.Txn // a write is as AsPart returns it
	ticket replica.Ticket
	// offered says that it is no plain write. It is then passed on until endEpoch, and
	// those copies can go into batches that are judged before lastEpoch.
	offered             bool
	endEpoch, lastEpoch uint64

	// against was the primary when it came. It is zero if the write had been decided by then.
	against wire.Peer
	// passedOver says that a watched primary has not ordered it unasked, which it had until the epoch turnEnd to do.
	passedOver bool
	turnEnd    uint64

	reviewed uint64 // the last epoch in which it was looked for
	trial
}

// A trial is how one generation's primary has dealt with an appeal.
type trial struct {
	shard      *shards.Shard
	generation uint64
	// It was last passed on then. passedEpoch is zero if the primary has had an excuse since.
	passedEpoch uint64
	passedAt    time.Duration
	// The primary has had it for so long in all, with no excuse.
	epochs  uint64
	elapsed time.Duration
	overdue bool // that is longer than a batch has to be sealed
	// It was first passed on then. laterSeq is the first batch that the primary closed in a later
	// epoch, and skips counts the cuts from there on that left it out.
	firstEpoch uint64
	firstAt    time.Duration
	laterSeq   uint64
	skips      int
	ignored    bool
	// rivalSeq, unless zero, is the first dated batch in which another write has had its key.
	rivalSeq uint64
	rivalry
}

// A tally counts appeals.
type tally struct{ count, bytes int }

func (t *tally) add(part *wire.Txn) { t.count, t.bytes = t.count+1, t.bytes+part.Size() }

func (t *tally) full() bool { return t.count >= wire.MaxAppealed || t.bytes >= maxAppealBytes }

// An Intake is the node's way in for writes, and out for their answers. Package intake documents the methods.
type Intake interface {
	Answer(replica.Ticket, wire.Result)
	Refuse(replica.Ticket, wire.Reason)
	OrderAppeal(from wire.Peer, part *wire.Txn, lastEpoch uint64)
	TxnBytes() int
}

// Config describes a Docket.
type Config struct {
	Env     machine.Env
	Session *session.Session
	Shards  *shards.Table
	Intake  Intake
	// Publisher returns who a signer is, or nil.
	Publisher func(*wire.Signer) *signing.Publisher
	// PrimaryFails reports whether a shard's primary seems unable to lead it.
	PrimaryFails func(*shards.Shard) bool
}

// A Docket has the appeals that a node holds as a backup, and counts those that it is passed as a primary. It belongs to the node's loop.
type Docket struct {
	env          machine.Env
	session      *session.Session
	shards       *shards.Table
	intake       Intake
	publisher    func(*wire.Signer) *signing.Publisher
	primaryFails func(*shards.Shard) bool

	held []*appeal
	// heard counts what each backup has passed to this node in heardEpoch.
	heard      map[wire.Peer]tally
	heardEpoch uint64
	// rates has what the primaries have ordered of the publishers that have a rate.
	rates map[rateKey]*pace.Quota
}

// New returns an empty Docket.
func New(c Config) *Docket {
	return &Docket{
		env: c.Env, session: c.Session, shards: c.Shards, intake: c.Intake, publisher: c.Publisher, primaryFails: c.PrimaryFails,
		rates: map[rateKey]*pace.Quota{},
	}
}

// hasRoom takes the size of the widest transaction that the node has memory for.
func (d *Docket) hasRoom(next *wire.Txn, txnBytes int) bool {
	var all, own tally
	ids, ownIDs, copies := map[wire.Fingerprint]bool{}, map[wire.Fingerprint]bool{}, 0
	for _, held := range d.held {
		part := held.part
		all.add(part)
		if ids[part.Fingerprint()] = true; slices.Equal(part.Proof.Group.Signer.Certificate, next.Proof.Group.Signer.Certificate) {
			own.add(part)
			ownIDs[part.Fingerprint()] = true
		}
		if part.Fingerprint() == next.Fingerprint() && part.Before == next.Before {
			copies++
		}
	}
	switch {
	case all.full() || all.bytes >= txnBytes+spareAppealBytes || copies >= maxPublisherAppeals || own.count >= wire.MaxAppealed/2:
		return false
	case copies == 0 && ownIDs[next.Fingerprint()]:
		return own.bytes < txnBytes
	}
	return len(ids) < maxAppeals && len(ownIDs) < maxPublisherAppeals && own.bytes < maxPublisherAppealBytes
}

// FailedIn reports whether the primary of s has left some appeal out of later work, and whether it is overdue with one.
func (d *Docket) FailedIn(s *shards.Shard) (ignored, overdue bool) {
	for _, held := range d.held {
		if held.shard == s && held.generation == s.State().Generation {
			ignored, overdue = ignored || held.ignored, overdue || held.overdue
		}
	}
	return ignored, overdue
}

// Take accepts or refuses a valid write or part for a shard that another member leads.
func (d *Docket) Take(brought intake.Appeal) (taken bool) {
	s, a := brought.Shard, &appeal{part: brought.Part, ticket: brought.Ticket, offered: brought.Offered}
	reason := cmp.Or(brought.Busy, d.overRate(s, a.part))
	switch _, known := s.Outcome(a.part); {
	case known:
		reason = wire.NoReason
	case !s.Quorum:
		reason = wire.NoQuorum
	case s.Lack != wire.NoReason && intake.HasPut(a.part):
		reason = s.Lack
	case d.late(a):
		reason = wire.Expired // Unlike those above, this tells the publisher that a later deadline would help.
	case !s.Ready() || !s.Orderable(a.part):
		reason = wire.NotPrimary
	}
	if reason == wire.NoReason && !d.hasRoom(a.part, d.intake.TxnBytes()) {
		reason = wire.Overloaded
	}
	if reason != wire.NoReason {
		d.intake.Refuse(a.ticket, reason)
		return false
	}
	a.endEpoch, a.trial = d.session.Epoch()+2*d.session.Settings().JudgedLag(), trial{shard: s, generation: s.State().Generation}
	d.watchPrimary(s, a)
	d.held = append(d.held, a)
	return true
}

// Review answers the appeals that have ended, and pursues the others.
func (d *Docket) Review() {
	d.held = slices.DeleteFunc(d.held, func(a *appeal) bool {
		s := d.shards.Route(a.part.Own()[0].Key)
		result, ended := d.endOf(s, a)
		if ended {
			d.noteBypass(s, a, result)
			d.intake.Answer(a.ticket, result)
		} else {
			d.pursue(s, a)
		}
		return ended
	})
}

// Pending reports whether Review has any appeal to pursue.
func (d *Docket) Pending() bool { return len(d.held) > 0 }

// InterimSealed follows an interim seal. That shows no censor, so it uses up none of an appeal.
func (d *Docket) InterimSealed() {
	for _, a := range d.held {
		if a.endEpoch >= d.session.Epoch() {
			a.endEpoch++
		}
	}
}

// late reports whether no further batch may have an appealed write, by the signature that it came with.
func (d *Docket) late(a *appeal) bool {
	return !a.part.Proof.Group.Allows(d.session.BeatOf(d.session.Epoch()))
}

// endOf returns the answer to an appeal, if it is time for one.
func (d *Docket) endOf(s *shards.Shard, a *appeal) (_ wire.Result, ended bool) {
	unknown := wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary}
	if s == nil || !s.Member() {
		return unknown, true
	}
	switch outcome, known := s.Outcome(a.part); {
	case known:
		return outcome, true
	case d.late(a):
		return wire.Result{Outcome: wire.Unknown, Reason: wire.Expired}, true
	case !s.Orderable(a.part):
		return unknown, true
	}
	// No copy can be taken any more, and none was (T9).
	lastOffer := a.lastEpoch + wire.MaxStride - 1
	return replica.GivenUp, a.offered && s.Epoch() >= max(a.endEpoch, lastOffer) && s.Holds() && s.Recalls(a.part.ID)
}

// pursue gives the primary an appeal that it has not ordered, once an epoch.
func (d *Docket) pursue(s *shards.Shard, a *appeal) {
	state := s.State()
	if a.shard != s || a.generation != state.Generation || a.keyWentTo(state.Cut) {
		a.trial = trial{shard: s, generation: state.Generation}
	}
	if d.excused(s, a) {
		a.passedEpoch, a.overdue = 0, false
	}
	if a.reviewed == d.session.Epoch() || state.Primary == 0 || !s.Holds() || !s.Recalls(a.part.ID) || d.isEarly(a) {
		return
	}
	if a.reviewed, a.ignored, a.overdue = d.session.Epoch(), false, false; !a.offered && s.Ordered(a.part) {
		return
	}
	if state.Primary != d.session.Self() {
		d.countSkips(a)
		d.holdAgainstPrimary(a)
	}
	if a.offered && d.session.Epoch() >= a.endEpoch {
		return
	}
	a.passedEpoch, a.passedAt, a.cutSeq, a.lastEpoch = d.session.Epoch(), d.env.Now(), state.Cut.Seq, d.session.Epoch()+d.reviewEpochs()+1
	if m := (&wire.Appeal{Part: *a.part, LastEpoch: a.lastEpoch}); state.Primary != d.session.Self() {
		d.env.Send(state.Primary, m)
	} else {
		d.intake.OrderAppeal(d.session.Self(), a.part, a.lastEpoch)
	}
}

// reviewEpochs returns how many epochs may pass between two looks at an appeal.
func (d *Docket) reviewEpochs() uint64 { return 1 + d.session.EpochsIn(peers.PulseInterval) }

// countSkips judges the primary by what it has had sealed. No trouble excuses that, and none looks like it.
func (d *Docket) countSkips(a *appeal) {
	if a.firstEpoch == 0 {
		a.firstEpoch, a.firstAt = d.session.Epoch(), d.env.Now()
	}
	if seq := a.shard.State().Cut.Seq; a.laterSeq != 0 && seq >= a.laterSeq && seq > a.cutSeq {
		a.skips++
	}
	a.ignored = a.skips >= censorSkips && d.outlivesBatch(d.session.Epoch()-a.firstEpoch, d.env.Now()-a.firstAt)
}

// noteLaterWork looks at a batch that has just been computed. A shard without room takes deletes, and no puts.
// A primary whose dated batch has the write is no censor if that misses its date, but the time counts against it.
func (a *appeal) noteLaterWork(b *replica.Batch) {
	own, rival := a.inDated(b)
	if rival && a.rivalSeq == 0 {
		a.rivalSeq = b.Seq
	} else if rollback := b.Body.Rollback(); rollback != nil && rollback.To < a.rivalSeq {
		a.rivalSeq = 0
	}
	if own || a.shard.Lack != wire.NoReason && intake.HasPut(a.part) {
		a.laterSeq, a.skips = 0, 0
	} else if a.laterSeq == 0 && a.firstEpoch != 0 && b.Body.Judged > a.firstEpoch {
		a.laterSeq = b.Seq
	}
}

// inDated reports whether b is dated and has the appealed write, and whether it has another to the same key.
func (a *appeal) inDated(b *replica.Batch) (own, rival bool) {
	writes := b.Body.Writes()
	for i := 0; i < len(writes) && b.Body.Date() != 0; i++ {
		if bytes.Equal(writes[i].Key, a.part.Ops[0].Key) {
			same := writes[i].Fingerprint() == a.part.Fingerprint()
			own, rival = own || same, rival || !same
		}
	}
	return own, rival
}

// keyWentTo reports whether a sealed cut has given the key's one change of an epoch to another write (H8).
// That may have been appealed too, so the primary starts afresh.
func (a *appeal) keyWentTo(cut wire.Position) bool { return a.rivalSeq != 0 && a.rivalSeq <= cut.Seq }

// outlivesBatch reports whether a wait is longer than a batch has to be sealed, and so than any load that a shard survives would make it.
func (d *Docket) outlivesBatch(epochs uint64, elapsed time.Duration) bool {
	return epochs > d.session.Settings().JudgedLag() && elapsed > d.session.Settings().BatchLife()
}

// holdAgainstPrimary counts the time since an appeal was last passed on, in which it has not been dealt with.
func (d *Docket) holdAgainstPrimary(a *appeal) {
	// A batch that is overdue may hold up the next, and brings a complaint of its own unless the cut moves.
	// Offers that miss their date bring none, since a rollback moves it.
	overdue, _ := a.shard.Waited()
	stalled := overdue > 0 && a.shard.State().CutEpoch <= a.passedEpoch && a.datedFor != d.session.Epoch()
	if a.passedEpoch == 0 || d.session.Epoch() > a.passedEpoch+d.reviewEpochs() || stalled {
		return
	}
	if a.epochs, a.elapsed = a.epochs+d.session.Epoch()-a.passedEpoch, a.elapsed+d.env.Now()-a.passedAt; a.offered {
		d.reportMiss(a)
		return
	}
	a.overdue = d.outlivesBatch(a.epochs, a.elapsed)
}

// excused reports whether an honest primary of s might not order an appeal now. A censor
// gains nothing by feigning that, since a member that sees it asks for another primary anyway.
func (d *Docket) excused(s *shards.Shard, a *appeal) bool {
	return !s.Quorum || s.Lack != wire.NoReason && intake.HasPut(a.part) || d.primaryFails(s)
}

// Passed checks what a backup has passed on. Only that backup answers the publisher.
func (d *Docket) Passed(from wire.Peer, m *wire.Appeal) {
	if m.Part.Validate() != nil {
		return
	}
	if d.heardEpoch != d.session.Epoch() || d.heard == nil {
		d.heard, d.heardEpoch = map[wire.Peer]tally{}, d.session.Epoch()
	}
	s, heard := d.shards.Route(m.Part.Own()[0].Key), d.heard[from]
	if s == nil || !s.Leads() || !slices.Contains(s.State().Members, from) || heard.full() {
		return
	}
	heard.add(&m.Part)
	d.heard[from] = heard
	d.intake.OrderAppeal(from, &m.Part, min(m.LastEpoch, d.session.Epoch()+d.reviewEpochs()+2))
}
