// Package replication carries batches between a shard's holders. It sends each follower its batches, has those sent
// again that were lost, and passes the refunds by which a primary knows how far its backups have come.
//
// It does not judge a batch: package intake checks who made its writes, and the replica whether it joins the chain.
// [Links] belongs to the node's loop.
package replication

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Room says whether the node has the disk and the memory for more batches. See space.Room.
type Room interface {
	Full() bool
	Declines(s *shards.Shard) bool
}

// Config describes Links.
type Config struct {
	Env       machine.Env
	Session   *session.Session
	Shards    *shards.Table
	Peers     *peers.Set
	Allowance *pace.Allowance
	Room      Room
	// Check has a batch checked, and then passed to Checked.
	Check func(intake.Arrival)
	// Promise returns which aids are to follow a batch that goes to p.
	Promise func(p *peers.Peer, s *shards.Shard, batch *replica.Batch) wire.Promise
	// Shed gives up the batches that one repair has gathered, and returns their size.
	Shed func() int64
	// UnstoredBytes returns the size of the sealed batches that wait for the store.
	UnstoredBytes                   func() int64
	SlowDisk, Behind, ShortOfMemory func() bool
	// Patient, unless nil, returns wire.Replicate.Patient for the batches that leave now.
	Patient func() bool
}

// Links has what is on its way between a node and each of its peers.
type Links struct {
	env                                      machine.Env
	session                                  *session.Session
	shards                                   *shards.Table
	peers                                    *peers.Set
	allowance                                *pace.Allowance
	room                                     Room
	check                                    func(intake.Arrival)
	promise                                  func(*peers.Peer, *shards.Shard, *replica.Batch) wire.Promise
	shed, unstoredBytes                      func() int64
	slowDisk, behind, shortOfMemory, patient func() bool

	debtsAt time.Duration // the last review of the peers' debts
}

// A link is what passes between this node and one peer.
type link struct {
	batchAt    time.Duration // when its batches were last being checked
	batchEpoch uint64        // the epoch that it knew on sending the last one that has been
	unchecked  int           // its batches that have yet to be
	out        wire.Replicate
	outSize    int
	batches    []*replica.Batch // those in out
	urgent     bool             // one of them is more than plain writes
	refunds    owedRefunds
	debt       pace.Debt
}

var linkTo = peers.NewLocal[link]()

// New returns Links that have nothing on its way.
func New(c Config) *Links {
	return &Links{
		env: c.Env, session: c.Session, shards: c.Shards, peers: c.Peers, allowance: c.Allowance, room: c.Room, check: c.Check,
		promise: c.Promise, shed: c.Shed, unstoredBytes: c.UnstoredBytes, slowDisk: c.SlowDisk, behind: c.Behind, shortOfMemory: c.ShortOfMemory, patient: c.Patient,
	}
}

// Receive takes a peer's pulse, batches, refunds and requests.
func (ls *Links) Receive(from wire.Peer, m *wire.Replicate) {
	p := ls.peers.Get(from)
	if p == nil {
		return
	}
	ls.peers.Hear(p, m.Pulse)
	for i := range m.Batches {
		// A node without room drops batches, and is repaired later.
		if ls.room.Full() || !ls.makeRoom() {
			break
		}
		b := &m.Batches[i]
		ls.allowance.HeldBytes += int64(len(b.Raw))
		linkTo(p).unchecked++
		ls.check(intake.Arrival{ProvenBatch: *b, From: p, Epoch: m.Epoch, Patient: m.Patient})
	}
	ls.onRefunds(p, m.Refunds)
	for _, r := range m.Resends {
		if s := ls.shards.Get(r.Shard); s != nil && s.Listed() {
			ls.answerResend(s, p, r.Seq, m.Epoch)
		}
	}
	ls.shards.Soon()
}

// makeRoom reports whether the node can take another batch. At its limit it gives up what
// repairs have gathered. If every shard lost batches alike, the sound ones would need repairs
// too, and under a steady load the node would never catch up.
func (ls *Links) makeRoom() bool {
	for ls.allowance.HeldBytes+ls.unstoredBytes() > ls.allowance.HeldLimit() {
		bytes := ls.shed()
		if bytes == 0 {
			return false
		}
		ls.allowance.HeldBytes -= bytes
	}
	return true
}

// Checked gives a peer's batch to its shard. It reports whether that is one of another's which the node follows, and did not have.
func (ls *Links) Checked(a *intake.Arrival) (fresh bool) {
	// Only now can the shard tell that a batch from before this one is missing.
	l := linkTo(a.From)
	l.batchAt, l.batchEpoch, l.unchecked = ls.env.Now(), a.Epoch, l.unchecked-1
	assert.That(l.unchecked >= 0, "each batch is checked once")
	if a.Err != nil {
		// There is no telling which shard it was meant for.
		for _, s := range ls.shards.Routes() {
			s.Accuse(a.From.ID, 0, a.Err)
		}
		return false
	}
	s := ls.shards.Get(a.Batch.Body.Shard)
	if s == nil || !s.Listed() || s.Outrun() || ls.room.Declines(s) {
		return false
	}
	ls.allowance.HeldBytes += a.Batch.MemoryBytes() - int64(len(a.Raw))
	a.Batch.Promise = a.Promise
	if fresh = s.Receive(a.Batch) && !s.Leads(); fresh {
		ls.Feed(s, a.Batch)
	}
	ls.shards.Touch(s)
	return fresh
}

// Delivering reports whether the primary of a shard has, since the given time, sent batches from before an epoch.
func (ls *Links) Delivering(state *wire.ShardState, since time.Duration, epoch uint64) bool {
	p := ls.peers.Get(state.Primary)
	return p != nil && linkTo(p).batchAt > since && linkTo(p).batchEpoch < epoch
}

// Review follows that of the peers, a few times a second.
func (ls *Links) Review() {
	for _, p := range ls.peers.All() {
		if l := linkTo(p); l.unchecked > 0 {
			l.batchAt = ls.env.Now()
		}
	}
	ls.reviewDebts()
}

// sendBatch sends a batch of s, with its proofs if the peer is one that attests.
func (ls *Links) sendBatch(p *peers.Peer, s *shards.Shard, batch *replica.Batch) {
	l, b := linkTo(p), wire.ProvenBatch{Raw: batch.Raw, Promise: ls.promise(p, s, batch)}
	if slices.Contains(s.State().Members, p.ID) {
		b.Proofs = batch.Evidence.Proofs
		l.outSize += batch.Evidence.ProofBytes
	}
	l.out.Batches, l.batches = append(l.out.Batches, b), append(l.batches, batch)
	l.urgent = l.urgent || !batch.Plain()
	if l.outSize += len(b.Raw); l.outSize >= peers.MaxMessageBytes {
		ls.Flush(p)
	}
}

// Uncomputed reports whether all that has gathered for p is a few batches of plain writes that this node has yet to compute.
func (*Links) Uncomputed(p *peers.Peer) bool {
	l := linkTo(p)
	return len(l.batches) > 0 && !l.urgent && p.Draft == nil && len(l.out.Resends) == 0 && l.outSize < heldBytes &&
		!slices.ContainsFunc(l.batches, func(b *replica.Batch) bool { return b.Version != nil })
}

// heldBytes take longer to send than one more message does.
const heldBytes = 128 << 10

// Flush sends p what has gathered for it, with any pulse that has been drafted.
func (ls *Links) Flush(p *peers.Peer) {
	l := linkTo(p)
	l.out.Pulse, p.Draft = p.Draft, nil
	leaving := l.out.Pulse != nil || len(l.out.Batches) > 0 || len(l.out.Resends) > 0
	ls.attachRefunds(l, leaving)
	if leaving || len(l.out.Refunds) > 0 {
		m := l.out
		m.Epoch, m.Patient = ls.session.Epoch(), len(m.Batches) > 0 && !l.urgent && ls.patient != nil && ls.patient()
		clear(l.batches)
		l.out, l.outSize, l.batches, l.urgent = wire.Replicate{}, 0, l.batches[:0], false
		ls.env.Send(p.ID, &m)
	}
}
