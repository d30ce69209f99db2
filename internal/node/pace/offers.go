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
// Only a shard's own lateness counts, never a partner's, and not what a smaller [Budget] may cure.
type Offers struct {
	score      int
	earlyUntil uint64
}

// Sealed says whether an epoch has taken the batch in which the main round closed the shard's parts.
func (o *Offers) Sealed(epoch uint64, timely bool) {
	if timely {
		o.score = max(0, o.score-1)
	} else if o.score = min(o.score+missScore, maxScore); o.score >= earlyScore {
		o.earlyUntil = epoch + 2<<((o.score-earlyScore)/missScore)
	}
}

// Early reports whether parts are to be closed as soon as that epoch is sealed.
func (o *Offers) Early(epoch uint64) bool { return epoch < o.earlyUntil }
