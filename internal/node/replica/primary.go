package replica

import (
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// Limits on a primary.
const (
	// MaxBatchBytes is the size at which a batch takes no further write.
	MaxBatchBytes = 4 << 20
	// maxProofBytes does the same for its proofs, so that both fit in one message even
	// if a publisher gives each write a signer of its own.
	maxProofBytes = 16 << 20
	// maxChain bounds the unsealed batches of a shard.
	maxChain = 64
	// batchHeaderBytes is room for what a batch holds besides its writes.
	batchHeaderBytes = 96
	// prefetchAhead is how many writes take about as long as a wait for memory.
	prefetchAhead = 3
)

var (
	tooOld      = wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld}
	recovering  = wire.Result{Outcome: wire.Refused, Reason: wire.Recovering}
	late        = wire.Result{Outcome: wire.Refused, Reason: wire.Expired}
	mayBeSealed = wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary}
)

// A Ticket is how the Host knows a write that awaits its answer.
type Ticket struct {
	Request any
	Index   uint32
}

// A waiter awaits the outcome of the write at index in a batch.
type waiter struct {
	index  int
	ticket Ticket
}

type place struct {
	batch *Batch
	index int
}

// Admit queues a valid write for the next batch.
func (r *Replica) Admit(w *wire.Write, t Ticket) { r.plain.add(queued{write: w, ticket: t}) }

// AdmitKept is Admit for a write whose history is kept. One that a backup has passed on goes first (R21).
func (r *Replica) AdmitKept(w *wire.Write, t Ticket, appealed bool) {
	if q := (queued{w, t, appealed}); appealed {
		r.kept.addFirst([]queued{q})
	} else {
		r.kept.add(q)
	}
}

// Lags reports whether some batch is from before the newest epoch. Unlike Waited it reads no clock.
func (r *Replica) Lags() bool {
	return slices.ContainsFunc(r.chain, func(b *Batch) bool { return b.linkedEpoch != r.epoch })
}

// IntakeBytes returns the size of the writes that wait for a batch of this epoch.
func (r *Replica) IntakeBytes() int { return r.plain.bytes + r.kept.bytes }

// HasKept reports whether some of those need a dated batch.
func (r *Replica) HasKept() bool { return r.kept.bytes > 0 }

// QueuedBytes adds those that have been put off until the next.
func (r *Replica) QueuedBytes() int { return r.IntakeBytes() + r.plain.laterBytes + r.kept.laterBytes }

// Evict hands every write and part that waits for a batch back to the Host.
func (r *Replica) Evict() {
	for _, q := range slices.Concat(r.plain.takeAll(), r.kept.takeAll()) {
		r.host.Readmit(q.ticket, q.write)
	}
	for _, p := range r.parts.takeAll() {
		r.host.ReadmitPart(p)
	}
}

func (r *Replica) mayExtend() bool {
	return r.Leads() && r.Holds() && len(r.chain) < maxChain && !r.ended(r.Head()) && !r.Offering() && r.firstMissed() == nil
}

// MayClose reports whether Close would do anything about what waits. It does not until the batch
// before is computed, so batches grow, and cost less for each write, when the node is busy.
func (r *Replica) MayClose() bool { return r.mayExtend() && r.Head().computed() }

// Close orders the queued writes of one kind into a batch, and after them queued parts until those
// make partWork, by WorkOf. It returns the batch, or nil if there is none yet.
func (r *Replica) Close(partWork int) *Batch { return r.closeRequests(true, partWork) }

// CloseParts is Close for the parts alone. The writes go on waiting.
func (r *Replica) CloseParts(partWork int) *Batch { return r.closeRequests(false, partWork) }

func (r *Replica) closeRequests(withWrites bool, partWork int) *Batch {
	withParts := partWork > 0 && len(r.parts.waiting) > 0
	if withWrites = withWrites && r.IntakeBytes() > 0; !withWrites && !withParts || !r.MayClose() {
		return nil
	}
	requests, proofs := new(wire.Requests), new(wire.ProofMeter)
	b := &Batch{Body: wire.Batch{Action: requests}}
	var size int
	if !withWrites {
		requests.Date, withParts = r.dateOfParts(r.pendingDate(), true)
	} else if requests.Date, withParts = r.nextDate(withParts); requests.Date != 0 {
		size = r.closeKept(b, proofs)
	} else {
		size = r.closePlain(b, proofs)
	}
	if withParts {
		size += r.closeParts(b, requests, proofs, partWork)
	}
	if b.Requests() == 0 {
		return nil
	}
	requests.Kept, b.Evidence.ProofBytes = r.host.Histories().KeptFor(requests, r.epoch), proofs.Bytes
	return r.extend(b, size)
}

// closeWrites moves the first writes of a queue into b. Unless takes is nil, it has the last word on each, and
// must see to those that it does not take. It returns the size of b's writes, and how many it has looked at.
func (r *Replica) closeWrites(b *Batch, q *writeQueue, proofs *wire.ProofMeter, takes func(queued) bool) (size, taken int) {
	requests, waiting := b.Body.Action.(*wire.Requests), q.waiting
	b.awaited = newWriteIndex(len(waiting))
	requests.Writes, b.waiters = make([]wire.Write, 0, len(waiting)), make([]waiter, 0, len(waiting))
	held, oldest := 0, r.host.OldestID(r.epoch)
	for ; taken < len(waiting) && size < MaxBatchBytes && proofs.Bytes < maxProofBytes; taken++ {
		w, t := waiting[taken].write, waiting[taken].ticket
		// The writes lie scattered over their publishers' messages. The batch is encoded from them next.
		prefetch.Value(waiting[min(taken+prefetchAhead, len(waiting)-1)].write)
		prefetch.Slice(w.Key)
		prefetch.Slice(w.Value)
		prefetch.Slice(w.Proof.Path)
		q.bytes -= w.Size()
		id := w.Fingerprint()
		if b.await(id, t) || slices.ContainsFunc(r.chain, func(b *Batch) bool { return b.await(id, t) }) {
			continue
		}
		switch verdict := r.screen(id, w.ID.Epoch, oldest, &w.Proof, t); {
		case verdict == heldBack:
			waiting[held], held = waiting[taken], held+1
			q.bytes += w.Size()
		case verdict == accepted && (takes == nil || takes(waiting[taken])):
			b.waiters = append(b.waiters, waiter{len(requests.Writes), t})
			requests.Writes = append(requests.Writes, *w)
			b.awaited.add(requests.Writes)
			size += w.Size()
			proofs.Add(&w.Proof)
		}
	}
	q.remove(held, taken)
	return size, taken
}

// A screening is what a primary does with a request that is in none of its unsealed batches.
type screening uint8

const (
	accepted screening = iota // it may go in the batch
	heldBack                  // it waits for older ids to be recalled
	answered
)

// screen tests a write or a part as the backups will (R17), and answers it if it is not to be ordered.
func (r *Replica) screen(id wire.Fingerprint, idEpoch, oldest uint64, proof *wire.WriteProof, t Ticket) screening {
	if result, ok := r.ids.find(id, idEpoch); ok {
		r.host.Decide(t, result)
		return answered
	}
	result := tooOld
	switch standing := r.host.Standing(proof.Group.Signer, r.epoch); {
	case standing == Undated:
		result = recovering
	case standing != InForce:
		result = wire.Result{Outcome: wire.Refused, Reason: wire.Forbidden}
	case idEpoch < oldest:
	case !proof.Group.Allows(r.host.BeatOf(r.epoch)):
		result = late
	case idEpoch >= r.ids.from:
		return accepted
	default:
		// It may have been sealed before the table begins (R7).
		if waited := r.wantIDs(idEpoch); waited < recallPatience {
			return heldBack
		} else if waited < recallHope || !r.want.hopeless {
			result = recovering
		}
	}
	r.host.Decide(t, result)
	return answered
}

// CloseSplit ends the generation with a batch that gives the keys from at
// upward to the shard that the sealers reserved. It returns nil if it cannot.
func (r *Replica) CloseSplit(at []byte) *Batch {
	if r.state.SplitTo == 0 || !r.mayExtend() || r.pendingDate() != 0 || !r.state.Covers(at) || string(at) == string(r.state.Lo) {
		return nil
	}
	split := &wire.SplitOff{To: r.state.SplitTo, At: at, FirstSeq: r.state.SplitFirstSeq, Repacks: true}
	return r.extend(&Batch{Body: wire.Batch{Action: split}}, len(at))
}

func (r *Replica) extend(b *Batch, size int) *Batch {
	head, body := r.Head(), &b.Body
	body.Shard, body.Generation, body.Seq, body.Previous = r.Shard(), r.state.Generation, head.Seq+1, head.Hash
	body.Judged, b.vetted = r.epoch, true
	b.Evidence.Proofs = wire.PackFunc(b.Requests(), body.Proof)
	b.Raw = codec.Append(make([]byte, 0, size+batchHeaderBytes), body)
	b.Position = wire.Position{Seq: body.Seq, Hash: sha256.Sum256(b.Raw)}
	r.led = body.Generation
	r.link(b)
	return b
}

// release lets go of the writes waiting on a batch that left the chain. Unless
// the batch is known to be dead, it may have been sealed, or may yet be.
func (r *Replica) release(b *Batch, dead bool) {
	b.answer(func(w waiter) {
		if dead {
			r.host.Readmit(w.ticket, &b.Body.Writes()[w.index])
		} else {
			r.host.Decide(w.ticket, mayBeSealed)
		}
	})
	r.releaseParts(b, dead)
}

func (b *Batch) answer(f func(waiter)) {
	waiters := b.waiters
	if len(waiters) > 0 {
		wire.PrefetchHashes(b.Body.Writes())
	}
	b.waiters, b.awaited = nil, nil
	for _, w := range waiters {
		f(w)
	}
}
