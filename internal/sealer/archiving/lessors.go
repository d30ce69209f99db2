package archiving

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file finds out when former lessors have heard of later ones, so that the ledger can forget their term.

// followFormerLessors is the leader's, after each seal. It has at most one question out to each of them.
func (o *Office) followFormerLessors(s *ledger.State) {
	lingering := s.Lingering()
	for _, p := range slices.Sorted(maps.Keys(lingering)) {
		if o.asking[p] {
			continue
		}
		o.asking[p] = true
		var shown uint64
		o.env.Go(machine.Urgent, func() { shown = wire.ShownEpoch(o.config.Ask(p, new(wire.StatementRequest))) }, func() {
			if delete(o.asking, p); shown >= lingering[p] {
				o.amend(wire.ArchiveChange{From: p, Shown: shown})
			}
		})
	}
}
