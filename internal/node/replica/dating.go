package replica

import "github.com/shardroot/shardroot/internal/format/wire"

// This file chooses whether a primary's next batch has plain writes or kept ones, and for those the date (H1).
//
// Plain writes never share a dated batch or follow one whose fate is open, so no missed date can undo them.

const (
	// partRounds is for how many rounds in a row kept writes give way to parts that cannot share their date.
	partRounds = 2
	// maxCaution bounds how many dates a shard must meet with time to spare before it tries an earlier one.
	maxCaution = 31
)

// dating is what a primary remembers for that choice.
type dating struct {
	// slack is how many epochs a date leaves beyond the next.
	slack uint64
	// The last date to be settled was settled, and missed says that nothing of it was sealed.
	settled uint64
	missed  bool
	// The slack shrinks after more than caution dates that were met early. Until that has proven enough, former is what it was.
	early, caution int
	former         uint64

	// plainAhead is how many more plain writes go before the kept ones, which are next once keptNext is set.
	plainAhead int
	keptNext   bool
	// Kept writes have given way to parts in so many rounds, and do so until the epoch restsUntil.
	gaveWay    int
	restsUntil uint64
}

// pendingDate returns the date of the head if that is unsealed, and otherwise zero.
func (r *Replica) pendingDate() uint64 {
	if head := r.Head(); head.Seq > r.state.Cut.Seq {
		return head.Body.Date()
	}
	return 0
}

// PlainGoesFirst reports whether the next batch is one of plain writes, which a dated one is to follow. Parts go in that.
func (r *Replica) PlainGoesFirst() bool {
	return r.plain.bytes > 0 && r.kept.bytes > 0 && !r.dating.keptNext && r.pendingDate() == 0
}

// PutOffKept has the kept writes wait for the next epoch, so that a split or a merge can end this one.
func (r *Replica) PutOffKept() { r.kept.putOffAll() }

// nextDate returns the date of the next batch or zero, and whether it can have the parts that are due.
// It puts off the writes that no batch of this epoch can have.
func (r *Replica) nextDate(partsDue bool) (date uint64, withParts bool) {
	d, next, pending := &r.dating, r.epoch+1, r.pendingDate()
	if r.PlainGoesFirst() {
		return 0, false
	}
	if pending != 0 {
		r.plain.putOffAll()
	}
	date = max(pending, next+d.slack, r.keys.date)
	if partsDue && date > next && d.gaveWay < partRounds {
		d.restsUntil = next // Offers are only for the next epoch (T4).
	}
	// Another date would keep the plain writes waiting for longer.
	if r.epoch < d.restsUntil || pending != 0 && date > pending && r.plain.laterBytes > 0 {
		r.kept.putOffAll()
	}
	if r.kept.bytes == 0 {
		date = pending
	}
	withParts = partsDue && date <= next
	if withParts && r.epoch < d.restsUntil && r.kept.laterBytes > 0 {
		d.gaveWay++
	}
	return date, withParts
}

func (r *Replica) closePlain(b *Batch, proofs *wire.ProofMeter) (size int) {
	d := &r.dating
	if d.plainAhead == 0 {
		d.plainAhead = len(r.plain.waiting)
	}
	size, taken := r.closeWrites(b, &r.plain, proofs, nil)
	d.plainAhead = max(0, d.plainAhead-taken)
	d.keptNext = d.plainAhead == 0 && r.kept.bytes > 0
	return size
}

func (r *Replica) closeKept(b *Batch, proofs *wire.ProofMeter) (size int) {
	if r.kept.bytes == 0 {
		return 0 // It is dated only because it follows another.
	}
	r.dating.keptNext, r.dating.gaveWay = false, 0
	r.keys.begin(b.Body.Date(), len(r.kept.waiting))
	claims := r.parts.claims()
	size, _ = r.closeWrites(b, &r.kept, proofs, func(q queued) bool {
		turn := r.keys.take(q.write, !q.appealed && claims.bar(q.write))
		switch turn {
		case laterTurn:
			r.kept.putOff(q)
		case noTurn:
			r.host.Decide(q.ticket, wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded})
		}
		return turn == thisTurn
	})
	return size
}

// madeDate follows the seal of b.
func (r *Replica) madeDate(b *Batch) {
	d, date := &r.dating, b.Body.Date()
	if date <= d.settled || !r.Leads() {
		return
	}
	if d.former > 0 && date-b.Body.Judged-1 <= d.slack {
		d.former, d.caution = 0, d.caution/2
	}
	d.settled, d.missed = date, false
	// It sees only its own work. If the backups need the time, it learns that by trying, and then takes smaller steps.
	needed := max(b.readyIn, b.Body.Judged) - b.Body.Judged
	if d.early++; needed >= d.slack || d.former > 0 {
		d.early = 0
	} else if d.early > d.caution {
		if d.caution > 0 {
			needed = d.slack - 1
		}
		d.slack, d.former, d.early = needed, d.slack, 0
	}
}

// missedDate is given the first batch that has missed. One miss may be chance, and a later date would cost
// its writes as much as another. The last batches of a date whose first were sealed were only closed late.
func (r *Replica) missedDate(b *Batch) {
	d := &r.dating
	r.keys = keyTurns{}
	switch {
	case b.Body.Date() == d.settled && !d.missed:
		return
	case d.former > 0:
		d.slack, d.former, d.caution = d.former, 0, min(2*d.caution+1, maxCaution)
	case d.missed || d.slack > 0:
		d.slack = min(d.slack+1+d.slack/2, r.host.JudgedLag()-1)
	}
	d.settled, d.missed, d.early = b.Body.Date(), true, 0
}
