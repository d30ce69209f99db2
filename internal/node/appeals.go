package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file keeps a primary from ignoring a publisher (R21). The publisher brings its write to both backups. Each
// passes it on, and complains if it is not ordered. Since they deliver it themselves, no publisher can have an honest
// primary taken for a censor. misses.go has what parts need besides, and bypass.go watches for one that orders only appeals.
// See journal/appeals.md.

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
	// those copies can be taken until lastEpoch.
	offered             bool
	endEpoch, lastEpoch uint64

	// passedOver says that a watched primary has not ordered it unasked, which it had until the epoch turnEnd to do.
	passedOver bool
	turnEnd    uint64

	reviewed uint64 // the last epoch in which it was looked for
	trial
}

// A trial is how one generation's primary has dealt with an appeal.
type trial struct {
	shard      *shard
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
	rivalry
}

// A tally counts appeals.
type tally struct{ count, bytes int }

func (t *tally) add(part *wire.Txn) { t.count, t.bytes = t.count+1, t.bytes+part.Size() }

func (t *tally) full() bool { return t.count >= wire.MaxAppealed || t.bytes >= maxAppealBytes }

type appeals struct {
	held []*appeal
	// heard counts what each backup has passed to this node in heardEpoch.
	heard      map[wire.Peer]tally
	heardEpoch uint64
}

// hasRoom takes the size of the widest transaction that the node has memory for.
func (a *appeals) hasRoom(next *wire.Txn, txnBytes int) bool {
	var all, own tally
	ids, ownIDs, copies := map[wire.Fingerprint]bool{}, map[wire.Fingerprint]bool{}, 0
	for _, held := range a.held {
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

// failedIn reports whether the primary of s has left some appeal out of later work, and whether it is overdue with one.
func (a *appeals) failedIn(s *shard) (ignored, overdue bool) {
	for _, held := range a.held {
		if held.shard == s && held.generation == s.State().Generation {
			ignored, overdue = ignored || held.ignored, overdue || held.overdue
		}
	}
	return ignored, overdue
}

// holdAppeal takes or refuses a valid write or part for a shard that another member leads.
func (n *Node) holdAppeal(brought intake.Appeal) (taken bool) {
	s, a := brought.Shard, &appeal{part: brought.Part, ticket: brought.Ticket, offered: brought.Offered}
	reason := cmp.Or(brought.Busy, n.overRate(s, a.part))
	switch _, known := s.Outcome(a.part); {
	case known:
		reason = wire.NoReason
	case !s.Quorum:
		reason = wire.NoQuorum
	case s.Lack != wire.NoReason && intake.HasPut(a.part):
		reason = s.Lack
	case !s.Ready() || !s.Orderable(a.part):
		reason = wire.NotPrimary
	}
	if reason == wire.NoReason && !n.appeals.hasRoom(a.part, n.intake.TxnBytes()) {
		reason = wire.Overloaded
	}
	if reason != wire.NoReason {
		intake.Refuse(a.ticket, reason)
		return false
	}
	a.endEpoch, a.trial = n.session.Epoch()+2*n.config.Settings.JudgedLag(), trial{shard: s, generation: s.State().Generation}
	n.watchPrimary(s, a)
	n.appeals.held = append(n.appeals.held, a)
	return true
}

func (n *Node) reviewAppeals() {
	n.appeals.held = slices.DeleteFunc(n.appeals.held, func(a *appeal) bool {
		s := n.shards.Route(a.part.Own()[0].Key)
		result, ended := n.endOf(s, a)
		if ended {
			n.noteBypass(s, a, result)
			n.intake.Answer(a.ticket, result)
		} else {
			n.pursue(s, a)
		}
		return ended
	})
}

// endOf returns the answer to an appeal, if it is time for one.
func (n *Node) endOf(s *shard, a *appeal) (_ wire.Result, ended bool) {
	unknown := wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary}
	if s == nil || !s.Member() {
		return unknown, true
	}
	switch outcome, known := s.Outcome(a.part); {
	case known:
		return outcome, true
	case !s.Orderable(a.part) || !a.offered && n.session.Histories().Of(a.part.Ops[0].Key, n.session.Epoch()) != nil:
		return unknown, true
	}
	// No copy can be taken any more, and none was (T9).
	return replica.GivenUp(a.part), a.offered && s.Epoch() >= max(a.endEpoch, a.lastEpoch) && s.Holds() && s.Recalls(a.part.ID)
}

// pursue gives the primary an appeal that it has not ordered, once an epoch.
func (n *Node) pursue(s *shard, a *appeal) {
	state := s.State()
	if a.shard != s || a.generation != state.Generation {
		a.trial = trial{shard: s, generation: state.Generation}
	}
	if n.excused(s, a) {
		a.passedEpoch, a.overdue = 0, false
	}
	if a.reviewed == n.session.Epoch() || state.Primary == 0 || !s.Holds() || !s.Recalls(a.part.ID) || n.isEarly(a) {
		return
	}
	if a.reviewed, a.ignored, a.overdue = n.session.Epoch(), false, false; !a.offered && s.Ordered(a.part) {
		return
	}
	if state.Primary != n.config.Self {
		n.countSkips(a)
		n.holdAgainstPrimary(a)
	}
	if a.offered && n.session.Epoch() >= a.endEpoch {
		return
	}
	a.passedEpoch, a.passedAt, a.cutSeq, a.lastEpoch = n.session.Epoch(), n.env.Now(), state.Cut.Seq, n.session.Epoch()+n.reviewEpochs()+1
	if m := (&wire.Appeal{Part: *a.part, LastEpoch: a.lastEpoch}); state.Primary != n.config.Self {
		n.env.Send(state.Primary, m)
	} else {
		n.intake.OrderAppeal(n.config.Self, a.part, a.lastEpoch)
	}
}

// reviewEpochs returns how many epochs may pass between two looks at an appeal.
func (n *Node) reviewEpochs() uint64 { return 1 + n.session.EpochsIn(peers.PulseInterval) }

// countSkips judges the primary by what it has had sealed. No trouble excuses that, and none looks like it.
func (n *Node) countSkips(a *appeal) {
	if a.firstEpoch == 0 {
		a.firstEpoch, a.firstAt = n.session.Epoch(), n.env.Now()
	}
	if seq := a.shard.State().Cut.Seq; a.laterSeq != 0 && seq >= a.laterSeq && seq > a.cutSeq {
		a.skips++
	}
	a.ignored = a.skips >= censorSkips && n.outlivesBatch(n.session.Epoch()-a.firstEpoch, n.env.Now()-a.firstAt)
}

// noteLaterWork looks at a batch that has just been computed. A shard without room takes deletes, and no puts.
func (a *appeal) noteLaterWork(b *replica.Batch) {
	if a.shard.Lack != wire.NoReason && intake.HasPut(a.part) {
		a.laterSeq, a.skips = 0, 0
	} else if a.laterSeq == 0 && a.firstEpoch != 0 && b.Body.Judged > a.firstEpoch {
		a.laterSeq = b.Seq
	}
}

// outlivesBatch reports whether a wait is longer than a batch has to be sealed, and so than any load that a shard survives would make it.
func (n *Node) outlivesBatch(epochs uint64, elapsed time.Duration) bool {
	return epochs > n.config.Settings.JudgedLag() && elapsed > n.config.Settings.BatchLife()
}

// holdAgainstPrimary counts the time since an appeal was last passed on, in which it has not been dealt with.
func (n *Node) holdAgainstPrimary(a *appeal) {
	// A batch that is overdue may hold up the next, and brings a complaint of its own unless the cut moves.
	overdue, _ := a.shard.Waited()
	stalled := overdue > 0 && a.shard.State().CutEpoch <= a.passedEpoch
	if a.passedEpoch == 0 || n.session.Epoch() > a.passedEpoch+n.reviewEpochs() || stalled {
		return
	}
	if a.epochs, a.elapsed = a.epochs+n.session.Epoch()-a.passedEpoch, a.elapsed+n.env.Now()-a.passedAt; a.offered {
		n.reportMiss(a)
		return
	}
	a.overdue = n.outlivesBatch(a.epochs, a.elapsed)
}

// excused reports whether an honest primary of s might not order an appeal now. A censor
// gains nothing by feigning that, since a member that sees it asks for another primary anyway.
func (n *Node) excused(s *shard, a *appeal) bool {
	return !s.Quorum || s.Lack != wire.NoReason && intake.HasPut(a.part) || n.primaryFails(s)
}

// onAppeal checks what a backup has passed on. Only that backup answers the publisher.
func (n *Node) onAppeal(from wire.Peer, m *wire.Appeal) {
	if m.Part.Validate() != nil {
		return
	}
	a := &n.appeals
	if a.heardEpoch != n.session.Epoch() || a.heard == nil {
		a.heard, a.heardEpoch = map[wire.Peer]tally{}, n.session.Epoch()
	}
	s, heard := n.shards.Route(m.Part.Own()[0].Key), a.heard[from]
	if s == nil || !s.Leads() || !slices.Contains(s.State().Members, from) || heard.full() {
		return
	}
	heard.add(&m.Part)
	a.heard[from] = heard
	n.intake.OrderAppeal(from, &m.Part, min(m.LastEpoch, n.session.Epoch()+n.reviewEpochs()+2))
}
