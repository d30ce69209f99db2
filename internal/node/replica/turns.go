package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides which of the waiting parts go in a batch, and in what order (T2, T10).

// A Turn is what the leading sealer has said of a transaction. See wire.Turns.
type Turn uint8

// The turns. A Free part is offered on the chance that its partners are too, if the Called ones leave room.
const (
	Free Turn = iota
	Called
	Queued
	Incomplete
)

// incompleteEpochs have passed when a part is found Incomplete.
const incompleteEpochs = 2

// Turns are a node's, for one epoch. In the zero value all parts are Free.
type Turns struct {
	Of   map[wire.Fingerprint]Turn
	Full bool // the Called ones leave no room, here or at many other nodes
	// Sheds and Shed are as in wire.Turns.
	Sheds wire.Sheds
	Shed  wire.Shed
}

// Sheds reports whether a part is to be refused, since the leading sealer has too many (T11). An appeal that was passed on never is.
func (r *Replica) Sheds(p *Part) bool {
	switch turns := &r.parts.turns; {
	case p.PassedBy != 0:
		return false
	case turns.Sheds == nil:
		return turns.Shed.Has(p.Txn.Fingerprint())
	default:
		return turns.Sheds.Has(Senders{}.Of(p.Txn), p.Txn.Fingerprint())
	}
}

// SetTurns replaces the last turns, and refuses the waiting parts that they shed. They must not be changed.
func (r *Replica) SetTurns(turns Turns) {
	r.parts.turns = turns
	for _, p := range r.parts.takeAll() {
		if r.Sheds(p) {
			r.host.Decide(p.Ticket, wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded})
		} else {
			r.parts.add(p)
		}
	}
}

// FreeWork returns that of the Free parts that wait for a batch.
func (r *Replica) FreeWork() int { return r.parts.freeWork }

// AppendBacklog appends the parts that are not answered, or the first so many in their order. The round has room for so much Free work, which has come by cutoff.
func (r *Replica) AppendBacklog(to []wire.WaitingPart, senders Senders, most, freeWork int, cutoff time.Duration) []wire.WaitingPart {
	parts := slices.Clone(r.parts.waiting)
	for _, b := range r.chain {
		for _, w := range b.partWaiters {
			parts = append(parts, w.Part)
		}
	}
	slices.SortFunc(parts, compareAge)
	parts = slices.CompactFunc(parts, func(a, b *Part) bool { return compareAge(a, b) == 0 })
	for _, p := range parts[:min(len(parts), most)] {
		w := wire.WaitingPart{
			Fingerprint: p.Txn.Fingerprint(), Shard: r.Shard(), IDEpoch: p.Txn.ID.Epoch, Sender: senders.Of(p.Txn),
			Work: uint16(p.load().Work), Places: uint16(1 + p.load().Bytes/(MaxBatchBytes/wire.MaxParts)),
		}
		w.Here, w.Total = p.Txn.Signed()
		if turn := r.parts.turns.Of[w.Fingerprint]; turn == Free && !r.parts.turns.Full && !p.misses(cutoff) {
			w.InRound, freeWork = freeWork > 0, freeWork-int(w.Work)
		} else {
			w.InRound = turn == Called
		}
		to = append(to, w)
	}
	return to
}

// Senders keeps the hashes of publishers' certificates.
type Senders map[string]uint64

// Of returns the same on all nodes. A publisher is one sender for its large parts, and one for the
// rest. Otherwise those that wait in vain for a dead shard would keep all others out.
func (s Senders) Of(part *wire.Txn) uint64 { return s.OfSigned(part, part.Proof.Group.Signer) }

// OfSigned is Of for a part that has been parted from its proof.
func (s Senders) OfSigned(part *wire.Txn, by *wire.Signer) uint64 {
	certificate := by.Certificate
	sender, known := s[string(certificate)]
	if !known {
		sum := sha256.Sum256(certificate)
		sender = binary.BigEndian.Uint64(sum[:])
		s[string(certificate)] = sender
	}
	if part.IsLarge() {
		return sender + 1
	}
	return sender
}

// sitsOut reports whether a part that has passed its screening is kept from the batch by its turn.
// One that lacks a partner uses up its epochs as if it were offered.
func (r *Replica) sitsOut(p *Part) bool {
	switch {
	case p.PassedBy != 0, p.turn == Called:
		return false
	case p.turn == Free:
		return r.parts.turns.Full
	case p.turn == Incomplete:
		p.LastEpoch = cmp.Or(p.LastEpoch, r.epoch+partEpochs-incompleteEpochs)
	}
	return true
}

// Crowded reports whether a batch has so many parts that its primary may have had no room for others.
func Crowded(parts []wire.Txn) bool {
	size := 0
	for i := range parts {
		size += parts[i].Size()
	}
	return len(parts) >= wire.MaxParts/2 || size >= MaxBatchBytes
}

// A share is how much of a batch's room for parts some of them take.
type share struct {
	Load
	parts int
}

func (s share) plus(p *Part) share { return share{s.Plus(1, p.load()), s.parts + 1} }

// of returns the share of whichever limit is nearest, if the parts may make so much work.
func (s share) of(work int) float64 {
	return max(float64(s.Work)/float64(work), float64(s.Bytes)/MaxBatchBytes, float64(s.parts)/wire.MaxParts)
}

// choose says which parts go in a batch: the Called ones, and others until those make so much work.
// Each sender gets an equal share of that, for the first of its own.
func choose(parts []*Part, work int) (chosen []bool) {
	var all share
	var order []int
	chosen = make([]bool, len(parts))
	ahead, shares, senders := make([]float64, len(parts)), map[uint64]share{}, Senders{}
	for i, p := range parts {
		if p.turn != Called {
			sender := senders.Of(p.Txn)
			order, ahead[i], shares[sender] = append(order, i), shares[sender].of(work), shares[sender].plus(p)
		} else if all.of(math.MaxInt) < 1 {
			chosen[i], all = true, all.plus(p)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(ahead[i], ahead[j]) })
	for all.Work = 0; len(order) > 0 && all.of(work) < 1; order = order[1:] {
		chosen[order[0]], all = true, all.plus(parts[order[0]])
	}
	return chosen
}

// comparePriority puts parts in the same order on all primaries, so that transactions which meet in several shards
// cannot go on blocking each other. Those that are known to be whole come before those that may not be, which would take
// down all the offers that need them, and keep their keys from others. Among either, new parts come last, as they arrived.
func comparePriority(a, b *Part) int {
	c := cmp.Or(cmp.Compare(b.rank, a.rank), trueFirst(a.first, b.first), trueFirst(a.turn == Called, b.turn == Called), trueFirst(a.seen, b.seen))
	if c != 0 || !a.seen {
		return c
	}
	return compareAge(a, b)
}

func compareAge(a, b *Part) int {
	return cmp.Or(cmp.Compare(a.Txn.ID.Epoch, b.Txn.ID.Epoch), wire.CompareFingerprints(a.Txn.Fingerprint(), b.Txn.Fingerprint()))
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
