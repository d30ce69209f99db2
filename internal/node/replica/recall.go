package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file keeps a table of ids small. An id is good for two minutes, but nearly every
// write comes within seconds of its epoch. So memory holds only the last few cuts, and
// the rare older id has the rest recalled: from the store's notes, or else from a peer.

const (
	// recallPatience is how long a primary holds writes back for a recall. It lets the
	// peers be asked more than once.
	recallPatience = 1500 * time.Millisecond
	// After that it refuses them in a way that has clients try again. It calls their ids too old
	// only when recalls have brought nothing for recallHope, and every member has said that it has none.
	recallHope = 10 * time.Second
	// A reply takes no further cut once it has sharedIDs, and never one of over maxSharedIDs.
	sharedIDs, maxSharedIDs = 1 << 15, 1 << 19
)

// A want is a wish for the ids that were sealed after an epoch.
type want struct {
	active    bool
	after     uint64
	since     time.Duration // when the wait began, or last brought something
	lastEpoch uint64        // in which it was last felt
	hopeless  bool          // no member had anything for the last recall
}

// wantIDs has the table extended back to an epoch, and returns for how long that
// has brought nothing.
func (r *Replica) wantIDs(after uint64) (waited time.Duration) {
	w := &r.want
	// Writes with ever older ids must not put off each other's answers for good.
	if !r.WantsIDs() {
		*w = want{since: r.host.Now()}
	}
	if w.lastEpoch = r.epoch; !w.active || after < w.after {
		w.active, w.after = true, after
		r.host.WantsIDs(r)
	}
	return r.host.Now() - w.since
}

// WantsIDs reports whether a write has lately needed ids that the table still lacks.
func (r *Replica) WantsIDs() bool { return r.want.active && r.want.after < r.ids.from }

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

// A Recall goes back along a shard's chain of ids, from the link Through.
//
// It believes no note. Each cut must lead to the link after it, and the last to the chain that
// the sealers keep. So neither a disk nor a peer can hide a write, to have it replayed, or
// make one up, to have it answered without being applied. A Recall may be used off the loop.
type Recall struct {
	wire.WantIDs           // what it still lacks
	cuts         []*cutIDs // newest first
}

// NewRecall returns a Recall that has nothing yet.
func NewRecall(want *wire.WantIDs) *Recall { return &Recall{WantIDs: *want} }

// Done reports whether it has all that it was to.
func (rc *Recall) Done() bool { return rc.Through.Epoch <= rc.After }

// Bytes returns about how large its cuts are.
func (rc *Recall) Bytes() (sizeBytes int) {
	for _, cut := range rc.cuts {
		sizeBytes += cut.bytes()
	}
	return sizeBytes
}

// Add goes on for as far as some notes lead, and reports whether they had the next cut.
func (rc *Recall) Add(notes [][]byte) bool {
	var cuts []*cutIDs
	for _, note := range notes {
		for _, cut := range decodeNote(note) {
			cuts = append(cuts, &cut)
		}
	}
	slices.SortStableFunc(cuts, func(a, b *cutIDs) int { return cmp.Compare(b.epoch, a.epoch) })
	return rc.follow(cuts)
}

// Take goes on with the cuts of another Recall, if that has the next one.
func (rc *Recall) Take(other *Recall) {
	if i := slices.IndexFunc(other.cuts, func(cut *cutIDs) bool { return cut.epoch == rc.Through.Epoch }); i >= 0 {
		rc.follow(other.cuts[i:])
	}
}

// follow is Add for cuts that are sorted newest first.
func (rc *Recall) follow(cuts []*cutIDs) bool {
	had := len(rc.cuts)
	for _, cut := range cuts {
		if !rc.Done() && cut.before != nil && cut.link() == rc.Through {
			rc.cuts, rc.Through = append(rc.cuts, cut), *cut.before
		}
	}
	return len(rc.cuts) > had
}

// Provable returns its cuts, newest first, as far back as they can be shown to a client.
func (rc *Recall) Provable() (cuts []*idtable.Cut) {
	for _, cut := range rc.cuts {
		if cut.flat {
			break
		}
		cuts = append(cuts, cut.provable())
	}
	return cuts
}

// FillsAReply reports whether Share would leave out any further cut.
func (rc *Recall) FillsAReply() bool {
	count := 0
	for _, cut := range rc.cuts {
		count += cut.count()
	}
	return count >= sharedIDs
}

// Share returns the newest of its cuts, for the peer that asked for them.
func (rc *Recall) Share() *wire.IDs {
	reply, count := new(wire.IDs), 0
	for _, cut := range rc.cuts {
		if count >= sharedIDs || cut.count() > maxSharedIDs {
			break
		}
		reply.Cuts, count = append(reply.Cuts, cut.encode()), count+cut.count()
	}
	return reply
}

// A Note holds the ids of the cuts that a repair skipped. The store keeps it with the repair's version edit.
type Note []cutIDs

// noteVersion tells a Note from the note of one cut.
const noteVersion = 3

// Walk implements codec.Walker.
func (n *Note) Walk(c *codec.C) {
	c.Version(noteVersion)
	codec.List(c, (*[]cutIDs)(n))
}

// Add takes the cuts of rc up to an epoch.
func (n *Note) Add(rc *Recall, lastEpoch uint64) {
	for _, cut := range rc.cuts {
		if cut.epoch <= lastEpoch {
			*n = append(*n, *cut)
		}
	}
}

// Encode returns nothing for an empty Note.
func (n *Note) Encode() []byte {
	if len(*n) == 0 {
		return nil
	}
	return codec.Append(nil, n)
}

func ofRepair(note []byte) bool { return len(note) > 0 && note[0] == noteVersion }

// decodeNote returns the cuts in a note of either kind, or none if it is malformed.
func decodeNote(note []byte) Note {
	if cuts := new(Note); ofRepair(note) && codec.Decode(note, cuts) == nil {
		return *cuts
	}
	if cut := new(cutIDs); codec.Decode(note, cut) == nil {
		return Note{*cut}
	}
	return nil
}

// ForShelf returns each cut of some notes under the name of the link that it leads to.
func ForShelf(notes [][]byte) (named []store.ShelvedNote) {
	for _, note := range notes {
		for _, cut := range decodeNote(note) {
			if cut.before != nil {
				named = append(named, cut.forShelf())
			}
		}
	}
	return named
}

// ForShelf does the same for the cuts of rc.
func (rc *Recall) ForShelf() (named []store.ShelvedNote) {
	for _, cut := range rc.cuts {
		named = append(named, cut.forShelf())
	}
	return named
}

func (cut *cutIDs) forShelf() store.ShelvedNote {
	return store.ShelvedNote{Name: cut.link().Hash, Epoch: cut.epoch, Note: cut.encode()}
}

// start returns a Recall of what the table lacks after an epoch, and the cuts that follow those.
// It returns nil while the replica knows no link of the chain.
func (r *Replica) start(after uint64) (rc *Recall, newer []*cutIDs) {
	link := r.ids.chain
	newer = r.ids.vouchedCuts()
	if len(newer) > 0 {
		link = newer[0].before
	}
	if link == nil {
		return nil, nil
	}
	return NewRecall(&wire.WantIDs{Lo: r.state.Lo, After: after, Through: *link}), newer
}

// NextRecall returns a Recall of the ids after an epoch, and of any older ones that are
// wanted. It returns nil if the table has them, and from then until Recalled.
func (r *Replica) NextRecall(after uint64) *Recall {
	if r.want.active {
		after = min(after, r.want.after)
	}
	if r.recalling || after >= r.ids.from {
		return nil
	}
	rc, _ := r.start(after)
	r.recalling = rc != nil
	return rc
}

// Recalled extends the table into the past, and reports whether rc let it. askedAll says
// that every other member was asked for the cuts that rc lacks.
func (r *Replica) Recalled(rc *Recall, pool *IDPool, askedAll bool) bool {
	// The table may have been trimmed or replaced meanwhile.
	now, newer := r.start(rc.After)
	if r.recalling = false; now == nil {
		return false
	}
	t := &r.ids
	if !now.follow(rc.cuts) && now.Through.Epoch >= t.from {
		r.want.hopeless = askedAll
		return false
	}
	// Cuts that the table has without their links stay until the recall has passed them.
	cuts := slices.DeleteFunc(slices.Clone(t.cuts), func(cut *cutIDs) bool { return cut.epoch > now.Through.Epoch })
	for _, cut := range slices.Backward(now.cuts) {
		cuts = append(cuts, pool.share(cut))
	}
	t.from, t.cuts = min(t.from, now.Through.Epoch), append(cuts, newer...)
	r.want.since, r.want.hopeless = r.host.Now(), false
	return true
}

// vouchedCuts returns the cuts after from, among which none is missing.
func (t *IDs) vouchedCuts() []*cutIDs {
	first, _ := slices.BinarySearchFunc(t.cuts, t.from+1, func(cut *cutIDs, epoch uint64) int { return cmp.Compare(cut.epoch, epoch) })
	return t.cuts[first:]
}

// split returns the table of the upper half of a shard that split in the given epoch.
func (t *IDs) split(epoch uint64) IDs {
	return IDs{from: t.from, storedFrom: epoch, cuts: slices.Clone(t.cuts), chain: t.chain}
}
