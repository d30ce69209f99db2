package replica

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file chooses whether a primary's next batch has plain writes or kept ones, and for those the date (H1).
//
// Plain writes never share a dated batch or follow one whose fate is open, so no missed date can undo them.

const (
	// partRounds is for how many rounds in a row kept writes give way to parts that cannot share their date.
	partRounds = 2
	// maxCaution bounds how many dates a shard must meet before it tries an earlier one.
	maxCaution = 31
)

// dating is what a primary remembers for that choice.
type dating struct {
	// took is how long the last two dated batches needed here, the newer of which was ready in the epoch tookIn.
	took   [2]time.Duration
	tookIn uint64
	// slack is how many epochs a date leaves beyond that time, for what the primary cannot see, such as slow backups.
	slack uint64
	// The last date to be settled was settled, and missed says that nothing of it was sealed.
	settled uint64
	missed  bool
	// The slack shrinks after more than caution dates that were met. Until that has proven enough, former is what it was
	// before the epoch triedIn.
	met, caution    int
	former, triedIn uint64

	// plainAhead is how many more plain writes go before the kept ones, which are next once keptNext is set.
	plainAhead int
	keptNext   bool
	// Kept writes give way to waiting parts until the epoch restsUntil.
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

// likelyDate returns the first that a batch would probably meet, if it were closed now.
func (r *Replica) likelyDate() uint64 {
	d, lag := &r.dating, r.host.JudgedLag()
	if r.epoch > d.tookIn+lag {
		d.took = [2]time.Duration{}
	}
	return min(r.host.Date(d.took)+d.slack, r.epoch+lag)
}

// timeDated notes how long a dated batch has taken on its primary, once it is ready or has missed.
func (r *Replica) timeDated(b *Batch) {
	if d := &r.dating; !b.timed && b.Body.Date() != 0 && r.Leads() {
		b.timed, d.took, d.tookIn = true, [2]time.Duration{r.host.Now() - b.linkedAt, d.took[0]}, r.epoch
	}
}

// nextDate returns the date of the next batch or zero, and whether it can have the parts that are due.
// It puts off the writes that no batch of this epoch can have.
func (r *Replica) nextDate(partsDue bool) (date uint64, withParts bool) {
	d, pending := &r.dating, r.pendingDate()
	if r.PlainGoesFirst() {
		return 0, false
	}
	if pending != 0 {
		r.plain.putOffAll()
	}
	date = max(pending, r.likelyDate(), r.keys.date)
	// Another date would keep the plain writes waiting for longer.
	if r.epoch < d.restsUntil && len(r.parts.waiting) > 0 || pending != 0 && date > pending && r.plain.laterBytes > 0 {
		r.kept.putOffAll()
	}
	if r.kept.bytes == 0 {
		date = pending
	}
	return r.dateOfParts(date, partsDue)
}

// offerEpoch returns the one that the parts would be offered for.
func (r *Replica) offerEpoch() uint64 {
	stride := max(1, r.parts.stride)
	return (r.epoch/stride + 1) * stride
}

// dateOfParts is given the date that a batch has without parts. It returns its date, and whether it can have those that are due.
// If not, no later date is begun until the parts have had their rounds. Steady kept writes would otherwise bar them for good.
func (r *Replica) dateOfParts(date uint64, due bool) (_ uint64, withParts bool) {
	if due && date > r.offerEpoch() {
		r.dating.restsUntil = date - 1 + partRounds
	}
	if withParts = due && date <= r.offerEpoch(); withParts && r.offerEpoch() > r.epoch+1 {
		return r.offerEpoch(), true
	}
	return date, withParts
}

// Stake ranks what the shard would lose, beyond time, if its batches missed the next seal. Offers lapse, which is one.
// Dated batches are rolled back and made again, which is two.
func (r *Replica) Stake() int {
	switch {
	case r.Head() == nil:
		return 0
	case r.HasKept() || r.pendingDate() != 0:
		return 2
	case r.Offering() || len(r.parts.waiting) > 0:
		return 1
	}
	return 0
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
		return 0 // It is dated only for its parts, or because it follows another.
	}
	r.dating.keptNext = false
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
	if d.former > 0 && b.Body.Judged >= d.triedIn {
		d.former, d.caution = 0, d.caution/2
	}
	d.settled, d.missed = date, false
	if d.met++; d.slack == 0 || d.former > 0 {
		d.met = 0
	} else if d.met > d.caution {
		// It first tries without any, and then takes smaller steps.
		if d.slack, d.former, d.met, d.triedIn = d.slack-1, d.slack, 0, r.epoch; d.caution == 0 {
			d.slack = 0
		}
	}
}

// missedDate is given the first batch that has missed. One miss may be chance, and a later date would cost
// its writes as much as another. The last batches of a date whose first were sealed were only closed late.
func (r *Replica) missedDate(b *Batch) {
	d, lateHere := &r.dating, !b.timed
	r.timeDated(b)
	r.keys = keyTurns{}
	switch {
	case b.Body.Date() == d.settled && !d.missed:
		return
	case lateHere: // The next date allows for that.
	case d.former > 0:
		d.slack, d.former, d.caution = d.former, 0, min(2*d.caution+1, maxCaution)
	case d.missed || d.slack > 0:
		d.slack = min(d.slack+1+d.slack/2, r.host.JudgedLag())
	}
	d.settled, d.missed, d.met = b.Body.Date(), true, 0
}
