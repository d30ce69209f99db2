package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps a primary from ignoring a publisher (R21). The publisher brings its write to both backups. Each
// passes it on, and complains if it is not ordered. Since they deliver it themselves, no publisher can unseat
// an honest primary. See journal/appeals.md.

const (
	// Appeals pass by all flow control, so a backup holds only so many, and so many of one publisher.
	maxAppeals, maxPublisherAppeals = 64, 4
	maxAppealBytes                  = 8 << 20
	// A publisher's further appeals wait while its others have this many bytes.
	maxPublisherAppealBytes = 64 << 10
)

// An appeal is a write that this node has taken as a backup.
type appeal struct {
	write    *wire.Write
	ticket   replica.Ticket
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
	ignored bool
}

// A tally counts appeals.
type tally struct{ count, bytes int }

func (t *tally) add(w *wire.Write) { t.count, t.bytes = t.count+1, t.bytes+w.Size() }

func (t *tally) full() bool { return t.count >= maxAppeals || t.bytes >= maxAppealBytes }

type appeals struct {
	held []*appeal
	// heard counts what each backup has passed to this node in heardEpoch.
	heard      map[wire.Peer]tally
	heardEpoch uint64
}

func (a *appeals) hasRoom(from *wire.Signer) bool {
	var all, own tally
	for _, held := range a.held {
		if all.add(held.write); slices.Equal(held.write.Proof.Group.Signer.Certificate, from.Certificate) {
			own.add(held.write)
		}
	}
	return !all.full() && own.count < maxPublisherAppeals && own.bytes < maxPublisherAppealBytes
}

// ignoredIn reports whether the primary of s has had the time to order some appeal, and has not.
func (a *appeals) ignoredIn(s *shard) bool {
	return slices.ContainsFunc(a.held, func(held *appeal) bool {
		return held.ignored && held.shard == s && held.generation == s.State().Generation
	})
}

// Appeal is Submit that also takes a few writes for the shards of which this node is a backup.
func (n *Node) Appeal(writes []wire.Write, decided func(i int, r wire.Result)) {
	r := requestOf(writes, decided)
	r.source = fromAppellant
	n.submit(r)
}

// holdAppeal takes or refuses a valid write for a shard that another member leads.
func (n *Node) holdAppeal(s *shard, w *wire.Write, t replica.Ticket, busy wire.Reason) (taken bool) {
	reason := busy
	switch _, known := s.Outcome(w); {
	case known:
		reason = wire.NoReason
	case !s.quorum:
		reason = wire.NoQuorum
	case s.lack != wire.NoReason && !w.Delete:
		reason = s.lack
	case !s.Ready() || !s.Orderable(w):
		reason = wire.NotPrimary
	}
	if reason == wire.NoReason && !n.appeals.hasRoom(w.Proof.Group.Signer) {
		reason = wire.Overloaded
	}
	if reason != wire.NoReason {
		t.Request.(*request).refuse(int(t.Index), reason)
		return false
	}
	n.appeals.held = append(n.appeals.held, &appeal{write: w, ticket: t})
	return true
}

func (n *Node) reviewAppeals() {
	n.appeals.held = slices.DeleteFunc(n.appeals.held, func(a *appeal) bool {
		result, ended := wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary}, true
		if s := n.route(a.write.Key); s != nil && s.Member() {
			if outcome, known := s.Outcome(a.write); known {
				result = outcome
			} else if ended = !s.Orderable(a.write) || n.histories.Of(a.write.Key, n.epoch) != nil; !ended {
				n.pursue(s, a)
			}
		}
		if ended {
			n.writes.answer(a.ticket, result)
		}
		return ended
	})
}

// pursue gives the primary an appeal that it has not ordered, once an epoch.
func (n *Node) pursue(s *shard, a *appeal) {
	now, state, lag := n.env.Now(), s.State(), n.config.Settings.JudgedLag()
	if a.shard != s || a.generation != state.Generation {
		a.trial = trial{shard: s, generation: state.Generation}
	}
	if n.excused(s, a) {
		a.passedEpoch, a.ignored = 0, false
	}
	if a.reviewed == n.epoch || state.Primary == 0 || !s.Holds() || !s.Recalls(a.write.ID) {
		return
	}
	a.reviewed, a.ignored = n.epoch, false
	switch {
	case s.Ordered(a.write):
	case state.Primary == n.config.Self:
		n.orderAppeal(&request{writes: []wire.Write{*a.write}, valid: []uint32{0}})
	default:
		// A batch that is overdue may hold up the next, and brings a complaint of its own unless the cut moves.
		overdue, _ := s.Waited()
		stalled := overdue > 0 && state.CutEpoch <= a.passedEpoch
		if a.passedEpoch != 0 && n.epoch <= a.passedEpoch+1+n.epochsIn(pulseInterval) && !stalled {
			a.epochs, a.elapsed = a.epochs+n.epoch-a.passedEpoch, a.elapsed+now-a.passedAt
			// It has as long as a batch has to be sealed, so no load that a shard survives makes it seem ignored.
			a.ignored = a.epochs > lag && a.elapsed > time.Duration(lag)*n.config.Settings.EpochInterval
		}
		a.passedEpoch, a.passedAt = n.epoch, now
		n.env.Send(state.Primary, &wire.Appeal{Write: *a.write})
	}
}

// excused reports whether an honest primary of s might not order an appeal now. A censor
// gains nothing by feigning that, since a member that sees it asks for another primary anyway.
func (n *Node) excused(s *shard, a *appeal) bool {
	return !s.quorum || s.lack != wire.NoReason && !a.write.Delete || n.primaryFails(s)
}

// onAppeal checks a write that a backup has passed on. Only that backup answers the publisher.
func (n *Node) onAppeal(from wire.Peer, m *wire.Appeal) {
	a := &n.appeals
	if a.heardEpoch != n.epoch || a.heard == nil {
		a.heard, a.heardEpoch = map[wire.Peer]tally{}, n.epoch
	}
	s, heard := n.route(m.Write.Key), a.heard[from]
	if s == nil || !s.Leads() || !slices.Contains(s.State().Members, from) || heard.full() {
		return
	}
	heard.add(&m.Write)
	a.heard[from] = heard
	r := requestOf([]wire.Write{m.Write}, func(int, wire.Result) {})
	n.env.Go(machine.ClassFor(r.bytes), func() { n.signatures.screen([]*request{r}) }, func() { n.orderAppeal(r) })
}

func (n *Node) orderAppeal(r *request) {
	r.source, r.decided = fromBackup, func(int, wire.Result) {}
	n.takeWrites(r, wire.NoReason)
	n.soon()
}
