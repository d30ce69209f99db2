package node

import (
	"bytes"
	"cmp"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file admits writes, and gives out their answers.

// sealSilence is how long past an epoch's time writes are still taken. It
// covers the election of a new leading sealer.
const sealSilence = 6 * time.Second

// longestLag is more than any node is behind the sealers.
const longestLag = 365 * 24 * time.Hour

// A request is one call of Submit or SubmitParts.
type request struct {
	decided func(i int, r wire.Result)
	source  source
	// These are as in a replica.Part, if it is fromBackup.
	passedBy  wire.Peer
	lastEpoch uint64
	// These are set until the loop has taken it. valid has the indexes of the writes
	// or parts that have passed their checks.
	writes []wire.Write
	parts  []wire.Txn
	bytes  int64
	valid  []uint32
}

// A source is how a request has come to this node.
type source uint8

const (
	fromPublisher source = iota
	fromAppellant        // a publisher whose primary has not decided the write
	fromBackup           // which has passed an appellant's write on, so that it may not be refused for overload
)

func requestOf(writes []wire.Write, decided func(i int, r wire.Result)) *request {
	r := &request{decided: decided, writes: writes}
	for i := range writes {
		r.bytes += int64(writes[i].Size())
	}
	return r
}

func (r *request) count() int { return len(r.writes) + len(r.parts) }

// signer returns who made the first valid write or part.
func (r *request) signer() *wire.Signer {
	if r.parts != nil {
		return r.parts[r.valid[0]].LeafProof().Group.Signer
	}
	return r.writes[r.valid[0]].LeafProof().Group.Signer
}

func (r *request) refuse(i int, why wire.Reason) {
	r.decided(i, wire.Result{Outcome: wire.Refused, Reason: why})
}

// A readmission is a write with its ticket, or a part.
type readmission struct {
	ticket replica.Ticket
	write  *wire.Write
	part   *replica.Part
}

type answer struct {
	ticket replica.Ticket
	result wire.Result
}

// admission holds writes from Submit until they are in a shard, and their answers.
type admission struct {
	*pace.Allowance
	lobby                lobby
	restsUntil, answerBy atomic.Int64

	readmitted []readmission
	answers    []answer

	// early holds the writes whose ids name an epoch that this node has yet to hear of.
	early      []readmission
	earlyBytes int64
}

// Window returns how many bytes of undecided writes, by Write.Size, the node wants
// to hold now. Senders should wait for room in it, and may be refused when they hold
// twice as much. Any goroutine may call it.
func (n *Node) Window() int64 { return n.writes.Window() }

// Credit returns the Window as its senders share it.
func (n *Node) Credit() *pace.Credit { return n.writes.Credit }

// Rest returns the time until the main round, if that can take all the epoch's writes,
// and otherwise zero. Any goroutine may call it.
func (n *Node) Rest() time.Duration {
	return max(0, time.Duration(n.writes.restsUntil.Load())-n.env.Now())
}

// Leeway returns how long the answers of the last seal may still wait. Any goroutine may call it.
func (n *Node) Leeway() time.Duration {
	return max(0, time.Duration(n.writes.answerBy.Load())-n.env.Now())
}

// Submit offers writes to the shards that this node leads. It does not block,
// and keeps the writes, which it may change. It calls decided at most once for each, perhaps on the
// loop; a write that is never sealed nor known to be dead gets no call.
func (n *Node) Submit(writes []wire.Write, decided func(i int, r wire.Result)) {
	n.submit(requestOf(writes, decided))
}

func (n *Node) submit(r *request) {
	if !n.writes.Post(r.bytes) {
		for i := range r.count() {
			r.refuse(i, wire.Overloaded)
		}
		return
	}
	if company := n.writes.lobby.enter(r); company != nil {
		n.signatures.screen(company)
		n.env.Post(func() { n.take(company) })
	}
}

// tickLobby takes the few requests that still wait for company, ahead of any round.
func (n *Node) tickLobby() {
	if company := n.writes.lobby.tick(); company != nil {
		n.signatures.screen(company)
		n.take(company)
	}
}

// take admits or refuses the valid writes of requests.
func (n *Node) take(requests []*request) {
	busy, now := n.busyReason(), n.env.Now()
	for _, r := range requests {
		n.writes.Arrived(r.bytes)
		if len(r.valid) > 0 {
			n.writes.Speed.TookFrom(r.signer(), now)
		}
		if r.parts != nil {
			n.takeParts(r, busy)
		} else {
			n.takeWrites(r, busy)
		}
		r.writes, r.parts, r.valid = nil, nil, nil
	}
	n.writes.SizeWindow(n.commits.bytes)
}

func (n *Node) takeWrites(r *request, busy wire.Reason) {
	taken := r.valid[:0]
	for _, i := range r.valid {
		if n.admit(&r.writes[i], replica.Ticket{Request: r, Index: i}, busy) {
			taken = append(taken, i)
		}
	}
	if 0 < len(taken) && len(taken) < len(r.writes)*3/4 {
		detach(r.writes, taken)
	}
}

// detach copies the writes at the ascending indexes out of their request's body, and
// empties the rest. Otherwise one write that is taken would keep all that are refused.
func detach(writes []wire.Write, indexes []uint32) {
	for i := range writes {
		if w := &writes[i]; len(indexes) > 0 && indexes[0] == uint32(i) {
			w.Key, w.Value, w.Proof.Path, indexes = bytes.Clone(w.Key), bytes.Clone(w.Value), bytes.Clone(w.Proof.Path), indexes[1:]
		} else {
			*w = wire.Write{}
		}
	}
}

// newEpoch has the writes that came before their epoch admitted again.
func (a *admission) newEpoch() {
	a.readmitted = append(a.readmitted, a.early...)
	a.early, a.earlyBytes = nil, 0
}

func (n *Node) readmit() {
	again := n.writes.readmitted
	n.writes.readmitted = nil
	if len(again) > 0 {
		// They are still in the counts, and would be refused for their own size.
		n.countHeld()
	}
	for _, r := range again {
		if r.part != nil {
			n.admitPart(r.part, wire.NoReason)
		} else {
			n.admit(r.write, r.ticket, wire.NoReason)
		}
	}
}

func (n *Node) admit(w *wire.Write, t replica.Ticket, busy wire.Reason) (taken bool) {
	if n.session.Histories().Of(w.Key, n.session.Epoch()) != nil {
		n.admitKept(w, t, busy)
		return false // The part has its own copy.
	}
	s := n.shards.Route(w.Key)
	if n.isAppeal(s, t) {
		part := w.AsPart()
		return n.holdAppeal(s, &appeal{part: part, ticket: t}, cmp.Or(busy, n.overRate(s, part)))
	}
	if n.refuses(s, w.ID, !w.Delete, t, busy) {
		return false
	}
	if n.holdsBack(readmission{ticket: t, write: w}, w.ID, w.Size()) {
		return true
	}
	s.Admit(w, t)
	tracked(s).writes++
	n.heat.writes++
	n.writes.Speed.Took(w.Size())
	n.awaitTurn(s, w.Size())
	return true
}

// refuses answers a write or a part that s does not take, and reports whether it did.
func (n *Node) refuses(s *shard, id wire.RequestID, puts bool, t replica.Ticket, busy wire.Reason) bool {
	reason := n.refusal(s, id, puts, busy)
	if reason == wire.Overloaded && t.Request.(*request).source == fromBackup {
		return false
	}
	if reason != wire.NoReason {
		n.counts.Refused++
		t.Request.(*request).refuse(int(t.Index), reason)
	}
	return reason != wire.NoReason
}

// holdsBack counts a write or a part in, and reports whether it has to wait for its id's epoch. A retry is
// looked for only in the cuts after that (R7), and a batch is sealed after the epoch in which it was closed.
func (n *Node) holdsBack(r readmission, id wire.RequestID, sizeBytes int) bool {
	if n.writes.OwnBytes += int64(sizeBytes); id.Epoch <= n.session.Epoch() {
		return false
	}
	n.writes.early = append(n.writes.early, r)
	n.writes.earlyBytes += int64(sizeBytes)
	return true
}

// refusal returns why a write or a part is not taken, if it is not.
func (n *Node) refusal(s *shard, id wire.RequestID, puts bool, busy wire.Reason) wire.Reason {
	switch {
	case !n.session.Informed():
		return wire.Recovering
	case s == nil:
		return wire.NotPrimary
	case s.Lack != wire.NoReason && (puts || !s.Quorum):
		return s.Lack
	case !s.Quorum:
		return wire.NoQuorum
	case !s.Leads():
		return wire.NotPrimary
	case busy != wire.NoReason:
		return busy
	case n.declines(s):
		return wire.MemoryFull
	case !s.Ready() || !s.Linked():
		return wire.Recovering
	case id.Epoch > n.session.Epoch()+n.session.EpochsIn(longestLag):
		return wire.BadInput
	case id.Epoch > n.session.Epoch()+n.session.EpochsIn(sealSilence)+n.config.Settings.JudgedLag():
		return wire.Recovering // The epoch may be sealed: after a pause, a notice that has just come is old.
	case n.writes.OwnBytes >= n.writes.OwnLimit(), s.Lags() && n.lifeSpent(s) > 0.5:
		return wire.Overloaded
	}
	return wire.NoReason
}

// busyReason returns why the node as a whole takes no writes now, if it does not.
func (n *Node) busyReason() wire.Reason {
	interval := n.config.Settings.EpochInterval
	switch {
	case n.session.SinceNotice() > interval+sealSilence:
		return wire.NoQuorum
	case n.full():
		return n.lack()
	case n.stuck(), n.commits.bytes > n.writes.HeldLimit():
		return wire.Overloaded
	}
	return wire.NoReason
}

// ReadmitPart implements replica.Host.
func (h host) ReadmitPart(p *replica.Part) {
	h.n.writes.readmitted = append(h.n.writes.readmitted, readmission{part: p})
	h.n.shards.Soon()
}

// answer keeps a write's result until releaseAnswers.
func (a *admission) answer(t replica.Ticket, result wire.Result) {
	a.answers = append(a.answers, answer{t, result})
}

// releaseAnswers gives the answers out, unless an epoch is yet to be readable. So
// an acknowledged write can be read back at once.
func (n *Node) releaseAnswers() {
	if n.readers.behind() {
		return
	}
	for _, a := range n.writes.answers {
		a.ticket.Request.(*request).decided(int(a.ticket.Index), a.result)
	}
	clear(n.writes.answers)
	// Those of a seal show how many there usually are. A bulk load leaves room for many more.
	const fewAnswers, slack = 256, 8
	if used := len(n.writes.answers); used > fewAnswers && cap(n.writes.answers) > slack*max(used, slack*fewAnswers) {
		n.writes.answers = nil
	}
	n.writes.answers = n.writes.answers[:0]
}

// published is called when more epochs are readable.
func (n *Node) published() {
	if !n.session.Interim() {
		n.rounds.Answered(n.env.Now())
		select {
		case n.config.Sealed <- struct{}{}:
		default:
		}
	}
	n.countHeld()
	n.writes.SizeWindow(n.commits.bytes) // The answers make senders fill it again.
	n.releaseAnswers()
}
