package pace

// A miss adds missScore to a shard's score and a hit takes one, so it grows if over a third miss. At earlyScore
// the shard offers early for two epochs, and each further miss doubles that, up to 32.
const (
	missScore  = 2
	earlyScore = 2 * missScore
	maxScore   = earlyScore + 4*missScore
)

// Offers says when one shard closes the parts of transactions.
//
// A write that misses its seal gets the next, but an offer is lost. So a shard whose disks or links are too
// slow for any main round would commit no transaction. It offers as soon as an epoch begins instead. Its
// plain writes then wait for the next notice, which costs them about as much as the missed seals did.
// Only a shard's own lateness counts, and never a partner's.
type Offers struct {
	expectedSeq uint64 // of the main round's batch with parts, or zero
	score       int
	earlyUntil  uint64
}

// Closed says that the main round has closed parts in a batch.
func (o *Offers) Closed(seq uint64) { o.expectedSeq = seq }

// Excuse says that the last batch had no fair chance.
func (o *Offers) Excuse() { o.expectedSeq = 0 }

// Sealed takes the shard's cut at the next epoch.
func (o *Offers) Sealed(epoch, cutSeq uint64) {
	switch {
	case o.expectedSeq == 0:
	case cutSeq >= o.expectedSeq:
		o.score = max(0, o.score-1)
	default:
		if o.score = min(o.score+missScore, maxScore); o.score >= earlyScore {
			o.earlyUntil = epoch + 2<<((o.score-earlyScore)/missScore)
		}
	}
	o.expectedSeq = 0
}

// Early reports whether parts are to be closed as soon as that epoch is sealed.
func (o *Offers) Early(epoch uint64) bool { return epoch < o.earlyUntil }
