package client

import (
	"slices"

	"github.com/shardroot/shardroot/verify"
)

// A pool holds the good cosignatures of several relays. A witness keeps one size for a log, so the relay
// that is nearest to it may always move it on first, and then no relay has the cosignatures of all.
type pool map[verify.Checkpoint][]verify.Cosignature

// join adds those of s, and gives s all that the pool has for its checkpoint.
func (p pool) join(key *verify.RegistryKey, witnesses []verify.Witness, s *verify.SignedRoot) {
	good := p[s.Checkpoint]
	for _, witness := range witnesses {
		its := func(c verify.Cosignature) bool { return c.KeyHash == witness.KeyHash() }
		if !slices.ContainsFunc(good, its) && key.CheckWitnesses(s, []verify.Witness{witness}, 1) == nil {
			good = append(good, s.Cosignatures[slices.IndexFunc(s.Cosignatures, its)])
		}
	}
	p[s.Checkpoint], s.Cosignatures = good, good
}
