package wire

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file has the quorums of the lease on which an archive serves reads (R18).
//
// An archive that is alone cannot tell whether the others have died, or have purged what it holds. So it serves only for
// ServingTime after it has asked enough of its lessors for their statements. A change of the retention waits until so many
// of them have its statement that every later round meets one, and then until the leases of earlier rounds have run out.

// ServingTime is how long an archive serves after it began a round in which enough lessors answered.
const ServingTime = 10 * time.Second

// Lessors are the sealers and the keepers that one archive asks. The ledger has each archive's list, since one
// that is cut off goes on asking those that it knew, whoever keeps the log by then.
type Lessors struct {
	// Epoch orders an archive's lists.
	Epoch uint64
	Peers []Peer
}

// maxLessors is more than the most sealers and keepers together.
const maxLessors = 64

// Walk implements codec.Walker.
func (l *Lessors) Walk(c *codec.C) {
	codec.Uint(c, &l.Epoch)
	if codec.Each(c, &l.Peers, codec.Uint[Peer]); len(l.Peers) > maxLessors {
		c.Fail("too many lessors")
	}
}

// A share says how many of a group of lessors pass some test.
type share struct{ passed, all int }

func (s share) isMost() bool { return s.passed > s.all/2 }

func (l *Lessors) count(passes func(Peer) bool) (sealers, keepers share) {
	for _, p := range l.Peers {
		group := &keepers
		if p.IsSealer() {
			group = &sealers
		}
		if group.all++; passes(p) {
			group.passed++
		}
	}
	return sealers, keepers
}

// Grant reports whether those that have answered renew a lease: most of the sealers, or else most of the keepers.
func (l *Lessors) Grant(answered func(Peer) bool) bool {
	sealers, keepers := l.count(answered)
	return sealers.isMost() || keepers.isMost()
}

// Spread reports whether those that have a statement are enough to show it to the archive in every round that Grant accepts.
// Keepers are nodes, which nobody trusts. So they must share two with every majority, of which one may lie or have forgotten.
func (l *Lessors) Spread(has func(Peer) bool) bool {
	sealers, keepers := l.count(has)
	majority := keepers.all/2 + 1
	return sealers.isMost() && keepers.passed >= min(keepers.all, keepers.all-majority+2)
}

// Without returns the lessors that fail a test.
func (l *Lessors) Without(passes func(Peer) bool) []Peer {
	return slices.DeleteFunc(slices.Clone(l.Peers), passes)
}
