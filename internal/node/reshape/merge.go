package reshape

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is a primary's part in a merge (M3).

// A mergePlan is a primary's progress toward a merge that the sealers have reserved.
type mergePlan struct {
	fetching bool
	checked  *wire.Merge // nil until it has the neighbour's records
	due      bool        // the epoch's last writes have been closed
}

// fetchNeighbour gets the records that s is to absorb, from the first member whose answer gives the sealed commitment.
func (p *Plans) fetchNeighbour(s *shards.Shard) {
	if !s.Ready() || planOf(s).merge.fetching || planOf(s).merge.checked != nil {
		return
	}
	planOf(s).merge.fetching = true
	next, generation, params := s.State().Absorbs, s.State().Generation, p.keys.Manifest().Params
	var checked *wire.Merge
	p.env.Go(machine.Urgent, func() {
		request := &wire.RepairRequest{Shard: next.Shard, Seq: next.Seq, Part: wire.ContentsPart}
		for i := range next.Members {
			// Each attempt begins with another, so that one which never answers cannot use them all up.
			id, ask := next.Members[(uint64(i)+generation)%uint64(len(next.Members))], p.env.Call
			if id == p.session.Self() {
				ask = p.answer
			}
			if contents, err := wire.As[*wire.Contents](ask(id, request)); err == nil {
				m := &wire.Merge{From: next.Shard, Hi: next.Hi, Contents: *contents}
				if m.WellFormed() && repair.DataOf(params, m) == next.Data {
					checked = m
					return
				}
			}
		}
	}, func() {
		if planOf(s).merge.fetching = false; s.State().Generation == generation {
			planOf(s).merge.checked = checked
			p.shards.Touch(s)
		}
	})
}
