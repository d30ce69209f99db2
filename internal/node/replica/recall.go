package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file keeps a table of ids small. An id is good for two minutes, but nearly every
// write comes within seconds of its epoch. So memory holds only the last few cuts, and
// the rare older id has the rest recalled: from the store's notes, or else from a peer.

const (
	// recallPatience is how long a primary holds writes back for a recall. It lets a peer
	// be asked twice, since that one may have to recall them too.
	recallPatience = 1500 * time.Millisecond
	// After that it refuses them in a way that has clients try again, and only when a recall
	// has brought nothing for recallHope does it call their ids too old.
	recallHope = 10 * time.Second
	// maxAncestors is through how many splits a half looks for its parents' notes.
	maxAncestors = 8
)

// A want is a wish for the ids that were sealed after an epoch.
type want struct {
	active bool
	after  uint64
	// own says that this replica needs them. Otherwise a peer does, and only the store
	// is asked, or two members could keep asking each other.
	own       bool
	since     time.Duration // when the wait began, or last brought something
	lastEpoch uint64        // in which it was last felt
	inStore   bool          // the store has yet to be tried
}

// wantIDs has the table extended back to an epoch, and returns for how long that
// has brought nothing.
func (r *Replica) wantIDs(after uint64, own bool) (waited time.Duration) {
	w := &r.want
	if w.lastEpoch = r.epoch; !w.active || after < w.after || own && !w.own {
		// Writes with ever older ids must not put off each other's answers for good.
		if !w.active || w.after >= r.ids.from || !w.own {
			w.since = r.host.Now()
		}
		if !w.active || after < w.after {
			w.after = after
		}
		w.active, w.own, w.inStore = true, w.own || own, true
		r.host.WantsIDs(r)
	}
	return r.host.Now() - w.since
}

// WantedIDs returns from after which epoch the replica itself needs ids that it lacks.
func (r *Replica) WantedIDs() (after uint64, wanted bool) {
	return r.want.after, r.want.own && r.want.after < r.ids.from
}

// ForgetIDs drops the ids sealed before the given epoch from memory. Until they expire
// it keeps those that have been wanted since, and those that could not be recalled.
func (r *Replica) ForgetIDs(before uint64) {
	t, expired := &r.ids, r.host.OldestID(before)
	if r.want.lastEpoch < before {
		r.want = want{}
	} else if r.want.active {
		before = max(expired, min(before, r.want.after+1))
	}
	for len(t.cuts) > 0 && t.cuts[0].epoch < before && (t.cuts[0].epoch < expired || t.cuts[0].before != nil) {
		t.from = max(t.from, t.cuts[0].epoch)
		t.cuts[0], t.cuts = nil, t.cuts[1:]
	}
}

// A Recall brings ids back from the store.
type Recall struct {
	// Shards have the notes: the replica's own, and those that it was split from.
	Shards     []uint32
	SinceEpoch uint64
	// Guesses is how many of the shards just below this one to try as well. A restart forgets
	// a shard's ancestors, which are among those.
	Guesses int
	cuts    []*cutIDs
}

// NextRecall returns what to read from the store, or nil. There is no other until Recalled.
func (r *Replica) NextRecall() *Recall {
	if r.recalling || !r.want.inStore || r.want.after >= r.ids.from {
		return nil
	}
	r.want.inStore, r.recalling = false, true
	rc := &Recall{Shards: append([]uint32{r.Shard()}, r.ids.ancestors...), SinceEpoch: r.want.after + 1}
	if r.want.after < r.ids.storedFrom {
		rc.Guesses = maxAncestors - len(r.ids.ancestors)
	}
	return rc
}

// Add takes notes of one of the Shards. It may be called off the loop.
func (rc *Recall) Add(notes [][]byte) {
	for _, note := range notes {
		if cut := new(cutIDs); codec.Decode(note, cut) == nil && cut.before != nil {
			rc.cuts = append(rc.cuts, cut)
		}
	}
}

// Recalled extends the table into the past, for as far as each cut leads to the next.
// So a note that is missing, or is another shard's, cannot make it vouch for too much.
func (r *Replica) Recalled(rc *Recall, pool *IDPool) {
	r.recalling = false
	t := &r.ids
	newer := t.vouchedCuts()
	link := t.chain
	if len(newer) > 0 {
		link = newer[0].before
	}
	if link == nil {
		return
	}
	slices.SortFunc(rc.cuts, func(a, b *cutIDs) int { return cmp.Compare(b.epoch, a.epoch) })
	var older []*cutIDs
	for _, cut := range rc.cuts {
		if cut.epoch == link.Epoch && cut.before.Next(cut.epoch, cut.sum) == *link {
			older, link = append(older, pool.share(cut)), cut.before
		}
	}
	if slices.Reverse(older); link.Epoch < t.from {
		r.want.since = r.host.Now()
	}
	t.from, t.cuts = min(t.from, link.Epoch), append(older, newer...)
}

// vouchedCuts returns the cuts after from, among which none is missing.
func (t *IDs) vouchedCuts() []*cutIDs {
	first, _ := slices.BinarySearchFunc(t.cuts, t.from+1, func(cut *cutIDs, epoch uint64) int { return cmp.Compare(cut.epoch, epoch) })
	return t.cuts[first:]
}

// split returns the table of the upper half of parent, which split in the given epoch.
func (t *IDs) split(parent uint32, epoch uint64) IDs {
	ancestors := append([]uint32{parent}, t.ancestors[:min(len(t.ancestors), maxAncestors-1)]...)
	return IDs{from: t.from, storedFrom: epoch, cuts: slices.Clone(t.cuts), chain: t.chain, ancestors: ancestors}
}
