package assurance

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// This file is rule 1: whom a sealer may heed after its start.

// review finds those for which enough have vouched. That then holds for the whole boot, by rule 2.
func (g *Guard) review() {
	if g.sure {
		return
	}
	committees, sure := g.committees(), true
	for _, p := range g.others() {
		short, _ := g.sealersLack(p)
		// A retired machine's disk has a node's key too, so two keepers of three are too few.
		byKeepers := func(c keeper.Committee) bool { return c.Has(keeper.Founding, g.keeperVouchesFor(p)) }
		g.vouched[p] = g.vouched[p] || short <= 0 || slices.ContainsFunc(committees, byKeepers)
		sure = sure && g.vouched[p]
	}
	g.sure = sure
}

// committees returns each set of keepers that this sealer knows of. Any may have been exchanged since,
// but a former keeper that is still a node has the newest roots, which show the successions.
func (g *Guard) committees() []keeper.Committee {
	all := []keeper.Committee{g.config.LastCommittee(), g.folder}
	if g.ledger != nil {
		all = append(all, g.ledger.Committee)
	}
	return slices.DeleteFunc(all, func(c keeper.Committee) bool { return len(c.Keepers) == 0 })
}

// keeperVouchesFor returns a test of whether a keeper knows of no retirement that could be p's, and that this sealer has missed.
func (g *Guard) keeperVouchesFor(p wire.Peer) func(wire.Peer) bool {
	known := g.config.Seats.Successions()
	return func(node wire.Peer) bool {
		leaving, answered := g.keepers[node]
		if !answered {
			return g.isLost(node)
		}
		return leaving.Number <= known || leaving.Number == known+1 && leaving.Seat != p
	}
}

// sealersLack returns how many more sealers must vouch for p, and those that could. Most sealers know of any
// retirement, and one of those may be the retired one. So it takes both others of three, and three of the other four.
func (g *Guard) sealersLack(p wire.Peer) (short int, among []wire.Peer) {
	others := g.others()
	among = slices.DeleteFunc(slices.Clone(others), func(s wire.Peer) bool {
		if v := g.sealers[s]; v != nil {
			return v.Successions <= g.config.Seats.Successions() && !slices.Contains(v.Unheeded, p)
		}
		return g.isLost(s)
	})
	return len(among) - max(0, keeper.Majority(1+len(others))-2), among
}
