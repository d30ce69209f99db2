package gather

import (
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Hasher is a rows.Hasher, with room for its user to put pages together in.
type Hasher struct {
	rows.Hasher
	Spare, Other rows.Entries
}

var hashers = spare.List[Hasher]{New: func() *Hasher { return &Hasher{Hasher: rows.NewHasher()} }}

// NewHasher returns an empty Hasher, which the caller should release.
func NewHasher() *Hasher { return hashers.Get() }

// Release lets the next user have h.
func (h *Hasher) Release() {
	h.Reset()
	h.Spare, h.Other = Rest(h.Spare), Rest(h.Other)
	hashers.Put(h)
}

// Digest returns the digest of one page, and gives it its leaves. The forest then
// has that page alone.
func (h *Hasher) Digest(params *scheme.Params, shard, slot uint32, lo, hi []byte, e rows.Entries) scheme.Scalar {
	h.Reset()
	h.Add(slot, lo, hi, e)
	digest := h.Digests(params, shard)[0]
	h.GiveLeaves()
	return digest
}

// Matches reports whether e is page i of v, by calling Digest.
func (h *Hasher) Matches(params *scheme.Params, v *Version, i int, e rows.Entries) bool {
	slot := v.Dir().Slot(i)
	return h.Digest(params, v.Shard(), slot, v.Dir().Fence(i), v.Dir().Fence(i+1), e) == v.Values().Get(slot)
}

// Check is Matches for a page from the disk, whose stored leaves are only a shortcut.
func (h *Hasher) Check(params *scheme.Params, v *Version, i int, e rows.Entries) error {
	if h.Matches(params, v, i, e) {
		return nil
	}
	if e.DropLeaves(); h.Matches(params, v, i, e) {
		return nil
	}
	return BadPage(v, i)
}

// BadPage returns the error for a page i of v that does not match its digest.
func BadPage(v *Version, i int) error {
	return fmt.Errorf("%w: the page in slot %d does not match its digest", state.ErrDamaged, v.Dir().Slot(i))
}

// MatchesAfresh is Matches with no stored leaf. It also counts e, and does not change it.
func (h *Hasher) MatchesAfresh(params *scheme.Params, v *Version, i int, e rows.Entries) (t state.Totals, ok bool) {
	h.Reset()
	slot := v.Dir().Slot(i)
	t.Add(h.AddAfresh(slot, v.Dir().Fence(i), v.Dir().Fence(i+1), e))
	return t, h.Digests(params, v.Shard())[0] == v.Values().Get(slot)
}
