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
	// An empty queue with room for more than keptWrites is let go, or every
	// shard that was ever busy would keep that room.
	keptWrites = 128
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

type queued struct {
	write  *wire.Write
	ticket Ticket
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
func (r *Replica) Admit(w *wire.Write, t Ticket) {
	if len(r.intake) == cap(r.intake) { // Growing by quarters would copy it five times.
		r.intake = slices.Grow(r.intake, len(r.intake)+1)
	}
	r.intake = append(r.intake, queued{w, t})
	r.intakeBytes += w.Size()
}

// Lags reports whether some batch is from before the newest epoch. Unlike Waited it reads no clock.
func (r *Replica) Lags() bool {
	return slices.ContainsFunc(r.chain, func(b *Batch) bool { return b.linkedEpoch != r.epoch })
}

// IntakeBytes returns the size of the writes that wait for a batch.
func (r *Replica) IntakeBytes() int { return r.intakeBytes }

// Evict hands every write and part that waits for a batch back to the Host.
func (r *Replica) Evict() {
	intake := r.intake
	r.intake, r.intakeBytes = nil, 0
	for _, q := range intake {
		r.host.Readmit(q.ticket, q.write)
	}
	for _, p := range r.parts.takeAll() {
		r.host.ReadmitPart(p)
	}
}

func (r *Replica) mayExtend() bool {
	return r.Leads() && r.Holds() && len(r.chain) < maxChain && !r.ended(r.Head()) && !r.Offering()
}

// MayClose reports whether Close would do anything about what waits. It does not until the batch
// before is computed, so batches grow, and cost less for each write, when the node is busy.
func (r *Replica) MayClose() bool { return r.mayExtend() && r.Head().computed() }

// Close orders the queued writes into a batch, and after them queued parts until those
// make partWork, by WorkOf. It returns the batch, or nil if there is none yet.
func (r *Replica) Close(partWork int) *Batch {
	withParts := partWork > 0 && len(r.parts.waiting) > 0
	if len(r.intake) == 0 && !withParts || !r.MayClose() {
		return nil
	}
	requests, proofs := new(wire.Requests), new(wire.ProofMeter)
	b := &Batch{Body: wire.Batch{Action: requests}}
	size := r.closeWrites(b, requests, proofs)
	if withParts {
		size += r.closeParts(b, requests, proofs, partWork)
	}
	if b.Requests() == 0 {
		return nil
	}
	b.Evidence.ProofBytes = proofs.Bytes
	return r.extend(b, size)
}

// closeWrites moves the first of the queued writes into b.
func (r *Replica) closeWrites(b *Batch, requests *wire.Requests, proofs *wire.ProofMeter) (size int) {
	b.awaited = newWriteIndex(len(r.intake))
	requests.Writes, b.waiters = make([]wire.Write, 0, len(r.intake)), make([]waiter, 0, len(r.intake))
	taken, held, oldest := 0, 0, r.host.OldestID(r.epoch)
	for ; taken < len(r.intake) && size < MaxBatchBytes && proofs.Bytes < maxProofBytes; taken++ {
		w, t := r.intake[taken].write, r.intake[taken].ticket
		// The writes lie scattered over their publishers' messages. The batch is encoded from them next.
		prefetch.Value(r.intake[min(taken+prefetchAhead, len(r.intake)-1)].write)
		prefetch.Slice(w.Key)
		prefetch.Slice(w.Value)
		prefetch.Slice(w.Proof.Path)
		r.intakeBytes -= w.Size()
		id := w.Fingerprint()
		if b.await(id, t) || slices.ContainsFunc(r.chain, func(b *Batch) bool { return b.await(id, t) }) {
			continue
		}
		switch r.screen(id, w.ID.Epoch, oldest, &w.Proof, t) {
		case heldBack:
			r.intake[held], held = r.intake[taken], held+1
			r.intakeBytes += w.Size()
		case accepted:
			b.waiters = append(b.waiters, waiter{len(requests.Writes), t})
			requests.Writes = append(requests.Writes, *w)
			b.awaited.add(requests.Writes)
			size += w.Size()
			proofs.Add(&w.Proof)
		}
	}
	rest := held + copy(r.intake[held:], r.intake[taken:])
	clear(r.intake[rest:])
	if r.intake = r.intake[:rest]; rest == 0 && cap(r.intake) > keptWrites {
		r.intake = nil
	}
	return size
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
	if r.state.SplitTo == 0 || !r.mayExtend() || !r.state.Covers(at) || string(at) == string(r.state.Lo) {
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
