// Package replica is the state machine of one shard on one node.
//
// A Replica holds a base, which is a sealed state that it computed itself, and
// a chain of later batches. It does no I/O and no heavy work: its node asks it
// what there is to log, compute, attest and commit, and reports back.
package replica

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Host is the node that a Replica lives on.
type Host interface {
	// Now returns the node's clock.
	Now() time.Duration
	// Log queues a batch for the WAL, in order, and sets Durable once it is synced.
	Log(r *Replica, b *Batch)
	// Decide answers a write.
	Decide(t Ticket, result wire.Result)
	// Readmit takes back a write that is in no batch that can be sealed.
	Readmit(t Ticket, w *wire.Write)
	// ReadmitPart takes back a part that is in no batch from which it can be taken.
	ReadmitPart(p *Part)
	// Accused tells of a bad batch from the shard's primary.
	Accused(r *Replica)
	// WantsIDs tells that NextRecall has something new.
	WantsIDs(r *Replica)
	// OldestID returns the oldest epoch that a request id may name, in a batch that
	// is judged by the given one.
	OldestID(judged uint64) uint64
	// BeatOf returns the beat of an epoch that the replica has heard of.
	BeatOf(epoch uint64) uint64
	// JudgedLag returns by how many epochs a batch's judged epoch may now be older than the newest (R17).
	JudgedLag() uint64
	// Date returns the first epoch that is likely to have a batch which is closed now, given how long the last two took.
	Date(took [2]time.Duration) uint64
	// Standing returns what the writes of a signer are worth, in such a batch.
	Standing(s *wire.Signer, judged uint64) Standing
	// Histories returns the closed and kept prefixes, as of the newest epoch.
	Histories() wire.Histories
}

// A Replica is one node's copy of one shard.
type Replica struct {
	host Host
	self wire.Peer
	boot wire.Boot

	state wire.ShardState
	known bool   // the sealers have confirmed state since this boot
	epoch uint64 // the epoch of state
	marks []Mark // sealed cuts after base, ascending

	base       *Batch   // nil until it is loaded or repaired
	chain      []*Batch // base's descendants, in order
	loose      []*Batch // batches that do not join the chain yet
	linked     bool     // the sealed cut is base or in the chain
	ids        IDs
	want       want
	recalling  bool
	draft      draft
	accusation accusation
	// replay is the newest batch that an earlier boot retired. A replica that
	// cannot reach the sealed cut still goes that far before it is repaired, or
	// the epochs since its last flush would no longer be provable here (R16).
	replay wire.Position
	// passed holds the latest cuts that the sealers have told of, ascending. They become
	// replay as their batches come, so a replica that only lags needs no repair.
	passed []wire.Position
	// lostBase is the base that was last given up, which is where ids ends until there is another.
	lostBase wire.Position
	// logged has the links of the chain of ids that an earlier boot left in the WAL.
	logged []Outcomes
	// missedFrom is the first epoch whose cut may still have to be asked for.
	missedFrom uint64
	// skippedAt, unless nil, is the head at which it gave up the cuts that it had missed.
	skippedAt *wire.Position
	// unlisted says that the sealers no longer tell this node of the shard.
	unlisted bool

	// A primary that has lost its chain must not make another in that
	// generation, or one seq would name two batches.
	led, abdicated uint64

	// plain and kept have the writes that wait for a batch. The history of the second kind is kept.
	plain, kept writeQueue
	resumedIn   uint64 // the epoch of the last Resume
	dating      dating
	keys        keyTurns
	parts       partQueue
}

// New returns a replica that holds nothing and knows nothing of the sealers.
func New(host Host, self wire.Peer, boot wire.Boot, shard uint32) *Replica {
	return &Replica{host: host, self: self, boot: boot, state: wire.ShardState{Shard: shard}}
}

// Shard returns the shard's number.
func (r *Replica) Shard() uint32 { return r.state.Shard }

// State returns the sealers' record of the shard. It must not be changed.
func (r *Replica) State() *wire.ShardState { return &r.state }

// Base returns the newest sealed batch that the replica has computed, or nil.
func (r *Replica) Base() *Batch { return r.base }

// Head returns the newest batch of the chain, or the base.
func (r *Replica) Head() *Batch {
	if len(r.chain) == 0 {
		return r.base
	}
	return r.chain[len(r.chain)-1]
}

// Linked reports whether the replica has every batch up to the sealed cut.
func (r *Replica) Linked() bool { return r.linked }

// Advances reports whether the replica has a way forward without repair: it is
// linked, or it still has sealed batches from its WAL to replay.
func (r *Replica) Advances() bool { return r.linked || len(r.chain) > 0 }

// Holds reports whether the replica has itself reproduced the commitment that
// the sealers last confirmed (R10).
func (r *Replica) Holds() bool {
	return r.linked && r.base.Position == r.state.Cut && r.base.Data == r.state.Data
}

// Follows reports whether the replica must keep up with the shard.
func (r *Replica) Follows() bool { return r.known && r.state.Follows(r.self) }

// Member reports whether the replica's attestations count.
func (r *Replica) Member() bool { return r.known && slices.Contains(r.state.Members, r.self) }

// Leads reports whether this boot is the shard's primary (R8).
func (r *Replica) Leads() bool {
	return r.known && r.state.Primary == r.self && r.state.PrimaryBoot == r.boot && !r.Abdicated()
}

// Abdicated reports whether the replica gave up leading the current generation.
func (r *Replica) Abdicated() bool { return r.abdicated != 0 && r.abdicated == r.state.Generation }

// SetState takes committed state from the sealers, no older than the last. It returns
// the commit batch that this brings, unless the replica had it.
func (r *Replica) SetState(state *wire.ShardState, epoch uint64) (commit *Batch) {
	unchanged := r.known && state.Cut == r.state.Cut && state.Generation == r.state.Generation && state.SplitTo == r.state.SplitTo &&
		(state.Absorbs == nil) == (r.state.Absorbs == nil)
	r.state, r.known, r.unlisted, r.epoch = *state, true, false, epoch
	r.Reattest()
	r.expireParts()
	if !unchanged {
		r.passed = append(r.passed[max(0, len(r.passed)-maxChain):], state.Cut)
		r.addMarks(state)
		commit = r.takeCommit(state)
		r.relink()
	}
	return commit
}

// Unlist notes that the shard has left this node. The replica still replays what
// it knows to be sealed, since that may split off a half that has not left.
func (r *Replica) Unlist() {
	if r.unlisted {
		return
	}
	if r.linked {
		r.replay = r.state.Cut
	}
	r.known, r.unlisted = false, true
	r.relink()
}

// SetBase starts the replica from a sealed state that was loaded, repaired or
// split off, with the table of ids that goes with it.
func (r *Replica) SetBase(base *Batch, ids IDs) {
	r.base, r.ids, r.want = base, ids, want{}
	r.relink()
}

// Reset gives up the base and everything computed from it, because it is
// damaged or about to be repaired. The batches stay (R9), with their outcomes for OwnNotes.
func (r *Replica) Reset() {
	if r.led != 0 && r.led == r.state.Generation {
		r.abdicated = r.led
	}
	for _, b := range r.chain {
		r.release(b, false)
		b.Computed, b.attested = Computed{Applied: b.Applied, Met: b.Met}, false
	}
	if r.base != nil {
		r.lostBase = r.base.Position
	}
	r.base, r.linked, r.draft = nil, false, draft{}
	r.loose, r.chain = append(r.chain, r.loose...), nil
}

// Batches calls f for each batch held beyond the base.
func (r *Replica) Batches(f func(*Batch)) {
	for _, b := range r.chain {
		f(b)
	}
	for _, b := range r.loose {
		f(b)
	}
}

// Uncomputed returns the batches that are yet to be applied, and the one before them.
func (r *Replica) Uncomputed() (from *Batch, batches []*Batch) {
	from = r.base
	for i, b := range r.chain {
		if !b.computed() {
			return from, slices.Clone(r.chain[i:])
		}
		from = b
	}
	return nil, nil
}

// Attest appends an attestation for each unsealed batch that is durable and
// computed here (R1, R20), vetted (R17), and not yet attested since the last word from the sealers.
func (r *Replica) Attest(to []wire.Attestation) []wire.Attestation {
	return r.AttestUpTo(to, math.MaxUint64)
}

// AttestUpTo is Attest for the batches up to a seq.
func (r *Replica) AttestUpTo(to []wire.Attestation, seq uint64) []wire.Attestation {
	for _, b := range r.chain {
		if b.Durable && b.computed() {
			r.timeDated(b)
		}
	}
	if len(r.chain) == 0 || !r.Holds() || !r.Member() {
		return to
	}
	r.vetDates()
	var date uint64 // of the batches so far
	for i, b := range r.chain {
		if !b.Durable || !b.computed() || b.Seq > seq {
			break
		}
		if r.rolledBack(b) {
			continue
		}
		if b.FromDiff || !r.keepsDate(b, date) {
			break
		}
		if date = b.Body.Date(); b.attested {
			continue
		}
		d := r.draftOf(i + 1)
		if !r.vet(b, d) {
			break
		}
		b.attested = true
		a := wire.Attestation{
			Shard: r.Shard(), Generation: b.Body.Generation,
			Base: r.state.Cut, Head: b.Position, Commitment: b.Commitment, Judged: d.judged, IDs: d.table.Hash(), Date: date,
			Offers: r.offersOf(b), Merges: b.Body.Merge() != nil,
		}
		if split := b.Body.Split(); split != nil {
			a.Split = &wire.Split{Child: split.To, At: split.At, Commitment: b.Child.Commitment}
		}
		to = append(to, a)
	}
	return to
}

// FirstFromDiff returns the first unsealed batch that was applied from a state diff, or nil.
func (r *Replica) FirstFromDiff() *Batch {
	for _, b := range r.chain {
		if b.FromDiff && b.Seq > r.state.Cut.Seq && !r.Void(b) {
			return b
		}
	}
	return nil
}

// Recompute has that batch and all after it computed again, without state diffs, so that they
// can be attested. It returns how many had come from state diffs. No job may be computing the shard.
func (r *Replica) Recompute() (fromDiff int) {
	for _, b := range r.After(r.FirstFromDiff().Seq - 1) {
		if b.FromDiff {
			fromDiff++
		}
		b.Computed, b.Promise = Computed{}, b.Promise&wire.StateDiffIsOwed
	}
	r.draft = draft{}
	return fromDiff
}

// Reattest makes Attest repeat itself, for sealers that may not have heard.
func (r *Replica) Reattest() {
	for _, b := range r.chain {
		b.attested = false
	}
}

// Waited returns for how many epochs, and how long, the oldest batch that
// could be sealed has not been. A dated one cannot be before its date.
func (r *Replica) Waited() (epochs uint64, elapsed time.Duration) {
	for _, b := range r.chain {
		if r.linked && b.Seq > r.state.Cut.Seq && b.Body.Date() <= r.epoch && !r.rolledBack(b) {
			return r.epoch - b.linkedEpoch, r.host.Now() - b.linkedAt
		}
	}
	return 0, 0
}
