package wire

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// This file has the quorums of the lease on which an archive serves reads (R18).
//
// An archive that is alone cannot tell whether the others have died, or have purged what it holds. So it serves only for
// ServingTime after it has asked enough of its lessors for their statements. A change of the retention waits until so many
// of them have its statement that every later round meets one, and then until the leases of earlier rounds have run out.
//
// A lessor's own disk may be restored too. So after a start a sealer gives no statement, and a keeper none that counts, until it has caught up.
//
// Lessors change, and an archive's disk may be restored from any time. So each statement names the lessors, and a round counts
// only by the list in the newest statement that the archive has at its end. The ledger keeps a former list, and a change of the
// retention waits for it too, until so many of that list have a later statement that every round under it meets one of them.

// ServingTime is how long an archive serves after it began a round in which enough lessors answered.
const ServingTime = 10 * time.Second

// Lessors are the sealers and the keepers that an archive asks.
type Lessors struct {
	// Since is the first epoch whose statement names them. It gives each change an annex of its own, which nodes store before they show it.
	Since uint64
	Peers []Peer
}

// maxLessors is more than the most sealers and keepers together.
const maxLessors = 64

// Walk implements codec.Walker.
func (l *Lessors) Walk(c *codec.C) {
	codec.Uint(c, &l.Since)
	if codec.Each(c, &l.Peers, codec.Uint[Peer]); len(l.Peers) > maxLessors {
		c.Fail("too many lessors")
	}
}

// A Roll is what a statement's annex says of the lessors.
type Roll struct {
	Lessors
	// Keepers says where those are. The annex is public, so it has only what is needed to call them.
	Keepers []PeerInfo
}

// Walk implements codec.Walker.
func (r *Roll) Walk(c *codec.C) {
	r.Lessors.Walk(c)
	codec.Each(c, &r.Keepers, func(c *codec.C, p *PeerInfo) {
		codec.Uint(c, &p.ID)
		c.String(&p.Addr)
		p.Key.Walk(c)
	})
}

// ShownEpoch returns the epoch of the statement in an answer to a StatementRequest, or zero. No signature
// is checked, since a peer that shows a true one may keep it from an archive all the same.
func ShownEpoch(answer Message, err error) uint64 {
	reply, err := As[*Stated](answer, err)
	if err != nil {
		return 0
	}
	statement, err := verify.ParseStatement(reply.Statement)
	if err != nil {
		return 0
	}
	return statement.Epoch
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
// Keepers are nodes, which nobody trusts. If strict, they must share two with every majority, of which one may lie or have
// forgotten. That takes all of three. Otherwise most are enough, which share two only in a list of even length.
func (l *Lessors) Spread(has func(Peer) bool, strict bool) bool {
	sealers, keepers := l.count(has)
	need := keepers.all/2 + 1
	if strict {
		need = keepers.all - need + 2
	}
	return sealers.isMost() && keepers.passed >= min(keepers.all, need)
}

// Without returns the lessors that fail a test.
func (l *Lessors) Without(passes func(Peer) bool) []Peer {
	return slices.DeleteFunc(slices.Clone(l.Peers), passes)
}
