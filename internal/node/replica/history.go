package replica

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file has a backup see to it that every write under a kept prefix gets its version (H1, H4).
//
// A batch names the prefixes that it is applied with, so a replay and a node without
// sealers need no list of their own. Only those who attest the batch compare it with the sealers'.

var (
	errUnversioned = errors.New("a write under a prefix whose history is kept would leave no version")
	errReservedKey = errors.New("it names a version, or a key under a closed prefix")
	errWrongKept   = errors.New("it does not name the prefixes whose history is kept")
)

// judgeHistory is judge for these rules. A prefix that is only closed may have been opened again,
// and the primary may have heard of that first, so nobody is blamed for a write to one.
func (r *Replica) judgeHistory(b *Batch) (known bool, _ error) {
	requests, ok := b.Body.Action.(*wire.Requests)
	if !ok {
		return true, nil
	}
	all, judged := r.host.Histories(), b.Body.Judged
	verdict := func(h *wire.History, err error) (bool, error) {
		if !h.IsKept() {
			return false, nil
		}
		return true, err
	}
	mayCover := func(h wire.History) bool { return h.Covers(b.greatest) || h.Meets(b.least, b.greatest) }
	if slices.ContainsFunc(all, mayCover) {
		for i := range requests.Writes {
			if h := all.Of(requests.Writes[i].Key, judged); h != nil && requests.Date == 0 {
				return verdict(h, errUnversioned)
			} else if h != nil && judged < h.From {
				return verdict(h, errReservedKey)
			}
		}
	}
	for i := range requests.Parts {
		for _, op := range requests.Parts[i].Ops {
			if h := all.Of(op.Key, judged); h != nil && h.Objection(op.Key, judged) != wire.NoReason {
				return verdict(h, errReservedKey)
			}
		}
	}
	if !slices.Equal(requests.Kept, all.KeptFor(requests, judged)) {
		return true, errWrongKept
	}
	return true, nil
}

// losesVersion reports whether a version of b would lie beyond the shard. Only false prefixes can do that (H3).
func (r *Replica) losesVersion(b *Batch) bool {
	requests, ok := b.Body.Action.(*wire.Requests)
	separates := func(p kept.Prefix) bool { return p.Separates(r.state.Hi, b.Body.Judged+1) }
	return ok && slices.ContainsFunc(requests.Kept, separates)
}
