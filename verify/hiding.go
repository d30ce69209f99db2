package verify

import (
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// This file leaves keys' versions out of listings (H5).

// checkListing returns the answer to a receipt's question under the root of an epoch, which is nil if it is not known.
//
// The bounds, the epoch and the verifier's own prefixes decide what is left out. Anybody can edit
// saved.HideVersions, so that only tells how the segments were cut, and what counted toward the limit.
func (v *Verifier) checkListing(root Root, epoch *uint64, saved Question, segments [][]byte) (*Range, error) {
	q, latest := saved, uint64(math.MaxUint64)
	if epoch != nil {
		latest = *epoch
	}
	q.HideVersions = v.kept.HiddenIn(q.Start, q.End, latest)
	for _, prefix := range saved.HideVersions {
		if !slices.Contains(q.HideVersions, prefix) {
			return nil, invalid("the receipt leaves out the versions under %.80q, though it asks for those or the config does not list them as kept then", prefix)
		}
	}
	r, err := v.CheckRange(root, saved, segments)
	if err != nil {
		return nil, err
	}
	if r.dropVersions(&q); r.hid && epoch == nil {
		return nil, invalid("the receipt has no signature of this root, so give the root's epoch too: that decides whether its records with a zero byte are versions")
	}
	return r, nil
}

// hides returns the key among whose versions a record or a bound lies, if q leaves those out.
func (q *Question) hides(bound []byte) (key []byte, hidden bool) {
	for _, prefix := range q.HideVersions {
		if (&KeptPrefix{Prefix: prefix}).Covers(bound) {
			return kept.KeyOf(bound)
		}
	}
	return nil, false
}

// dropVersions takes what q hides out of an answer to a question that hid less.
func (r *Range) dropVersions(q *Question) {
	rest := r.Records
	r.Records = r.Records[:0]
	for i, p := range r.Pages {
		for _, record := range rest[:p.Records] {
			if _, hidden := q.hides(record.Key); hidden {
				r.Pages[i].Records--
				r.hid = true
			} else {
				r.Records = append(r.Records, record)
			}
		}
		rest = rest[p.Records:]
	}
	r.skipVersions(q)
	r.endBeforeVersions(q)
}

// skipVersions moves r.Next past the hidden versions among which a segment has ended. They
// need no proof, so a key with very many costs a listing no more than one segment.
func (r *Range) skipVersions(q *Question) {
	key, hidden := q.hides(r.Next)
	r.hid = r.hid || hidden
	switch {
	case !hidden:
	case q.Descending:
		r.moveTo(page.MaxKey(kept.Start(key), q.Start), q.Start)
	default:
		r.moveTo(page.MinBound(kept.End(key), q.End), q.End)
	}
}

// endBeforeVersions completes a listing of which only one key's hidden versions are left. Asked as
// a question of its own, that rest would show them. An ascending listing has already skipped them.
func (r *Range) endBeforeVersions(q *Question) {
	if _, hidden := q.hides(q.Start); hidden && q.Descending && kept.OnlyVersions(q.Start, r.Next) {
		r.moveTo(q.Start, q.Start)
		r.hid = true
	}
}
