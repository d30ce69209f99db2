package assurance

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file is rule 2: how a sealer parts from one that is being replaced.

// Follow takes a ledger that has just been restored or has applied an entry. It returns a sealer that is heeded no more from now on, or zero.
func (g *Guard) Follow(l *ledger.Ledger) (shunned wire.Peer) {
	if g.ledger = l; l.Retirement == nil || l.Retirement.Number <= g.leaving.Number {
		return 0
	}
	if g.leaving, g.told, g.askAt = l.Retirement.Leaving(), nil, 0; !g.shuns(g.leaving.Seat) {
		return 0
	}
	return g.leaving.Seat
}

// shuns reports whether p is leaving. That ends with the succession, or if the operator has said that no majority is left without p.
func (g *Guard) shuns(p wire.Peer) bool {
	if p != g.leaving.Seat || g.config.Seats.Successions() >= g.leaving.Number {
		return false
	}
	others := g.others()
	staying := slices.DeleteFunc(slices.Clone(others), func(s wire.Peer) bool { return s == p || g.isLost(s) })
	return 1+len(staying) >= keeper.Majority(1+len(others))
}

// warned reports whether so many keepers know who is leaving that each founding quorum has one that remembers.
func (g *Guard) warned() bool {
	if g.ledger == nil || g.leaving.Number == 0 {
		return false
	}
	c := g.ledger.Committee
	return c.Has(c.Keeping, func(node wire.Peer) bool {
		leaving, answered := g.keepers[node]
		return leaving.Number >= g.leaving.Number || !answered && g.isLost(node)
	})
}

// hearTold notes a sealer that knows who is leaving. That counts only after the keepers do, since it may restart and ask them.
func (g *Guard) hearTold(from wire.Peer, v *wire.Vouching) {
	if g.warned() && v.Leaving.Number >= g.leaving.Number && !slices.Contains(g.told, from) {
		g.told, g.askAt = append(g.told, from), 0
	}
}

// promise adds the next step towards this sealer's promise to w. It also speaks for those that its operator has named.
func (g *Guard) promise(w *Work) {
	if g.ledger == nil || g.ledger.Retirement == nil {
		return
	}
	var parting, untold []wire.Peer
	for _, p := range g.ledger.Retirement.Awaited {
		if p == g.config.Self || g.isLost(p) {
			parting = append(parting, p)
		} else if !slices.Contains(g.told, p) {
			untold = append(untold, p)
		}
	}
	switch {
	case len(parting) == 0:
	case !g.warned():
		w.ToKeepers = &wire.KeeperWarning{Round: g.round(), Leaving: g.leaving}
		if w.Keepers == nil {
			w.Keepers = g.ledger.Committee.All()
		}
	case len(untold) > 0:
		w.ToSealers = &wire.VouchingRequest{Round: g.round()}
	default:
		w.ToLeader = &wire.Amendment{Parting: &wire.Parting{Number: g.leaving.Number, Sealers: parting}}
	}
}
