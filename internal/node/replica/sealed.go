package replica

import "github.com/shardroot/shardroot/internal/node/store"

// SealedVersion returns the state at the sealed cut, even before it is retired. It
// returns nil unless the replica has computed it, with the sealed commitment (R15).
func (r *Replica) SealedVersion() *store.Version {
	if r.Holds() {
		return r.base.Version
	}
	for _, b := range r.chain {
		if r.linked && b.Position == r.state.Cut && b.computed() && b.Data == r.state.Data {
			return b.Version
		}
	}
	return nil
}
