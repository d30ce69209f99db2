package replica

import (
	"bytes"
	"errors"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is a replica's part in a merge (M3).

var errFalseMerge = errors.New("its records are not those of the shard that it absorbs")

// CloseMerge ends the generation with a batch that takes over the shard which the sealers reserved.
// The caller has checked its records. It returns nil if it cannot.
func (r *Replica) CloseMerge(m *wire.Merge) *Batch {
	if !r.mayExtend() || r.pendingDate() != 0 || !r.reserved(m) {
		return nil
	}
	m.Repacks = true
	return r.extend(&Batch{Body: wire.Batch{Action: m}}, 0)
}

// reserved reports whether m is of the shard and the keys that the sealers have named.
func (r *Replica) reserved(m *wire.Merge) bool {
	next := r.state.Absorbs
	return next != nil && m.From == next.Shard && bytes.Equal(m.Pages[0].Lo, r.state.Hi) && bytes.Equal(m.Hi, next.Hi)
}

// forges reports whether a computed batch is a merge whose records do not give the sealed commitment.
func (r *Replica) forges(b *Batch) bool {
	return b.Body.Merge() != nil && *b.Absorbed != r.state.Absorbs.Data
}
