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
	write  *wire.Write
	ticket replica.Ticket
	// The primary has had it since then.
	primary    wire.Peer
	sinceEpoch uint64
	since      time.Duration

	reviewed uint64 // the last epoch in which it was looked for
	ignored  bool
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
		return held.ignored && held.primary == s.State().Primary && s.State().Covers(held.write.Key)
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
	now, primary, lag := n.env.Now(), s.State().Primary, n.config.Settings.JudgedLag()
	if primary != a.primary || !s.quorum || s.lack != wire.NoReason && !a.write.Delete {
		*a = appeal{write: a.write, ticket: a.ticket, primary: primary, sinceEpoch: n.epoch, since: now}
		return
	}
	if a.reviewed == n.epoch || primary == 0 || !s.Holds() {
		return
	}
	a.reviewed, a.ignored = n.epoch, false
	switch {
	case s.Ordered(a.write):
	case primary == n.config.Self:
		n.orderAppeal(&request{writes: []wire.Write{*a.write}, valid: []uint32{0}})
	default:
		// It has as long as a batch has to be sealed, so no load that a shard survives makes it seem ignored.
		a.ignored = n.epoch > a.sinceEpoch+lag && now-a.since > time.Duration(lag)*n.config.Settings.EpochInterval
		n.env.Send(primary, &wire.Appeal{Write: *a.write})
	}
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
