package sealer

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file answers the archives, and those who ask about them.

// answerReport offers an archive's report to the log, and returns the list of archives.
func (s *Sealer) answerReport(p *public, from wire.Peer, report *wire.ArchiveReport) (wire.Message, error) {
	d, err := s.archiving.TakeReport(p.state, from, report)
	if err != nil {
		return nil, err
	}
	d.Seats = s.Introduction()
	return d, nil
}

func (s *Sealer) answerCuts(p *public, r *wire.CutsRequest) (wire.Message, error) {
	e, err := s.provableEpoch(p, r.Epoch)
	if err != nil {
		return nil, err
	}
	var numbers []uint32
	for _, shard := range e.byKey() {
		if r.Keys.Overlaps(shard.Lo, shard.Hi) {
			numbers = append(numbers, shard.Shard)
		}
	}
	reply, ascending := &wire.Cuts{SignedRoot: e.signedRoot}, slices.Sorted(slices.Values(numbers))
	openings := e.top.Open(ascending)
	for _, number := range numbers {
		i, _ := slices.BinarySearch(ascending, number)
		reply.Shards = append(reply.Shards, sealedShard(e.shards[number], openings[i]))
	}
	nameLaterHolders(p.state, reply.Shards)
	var holders []wire.Peer
	for i := range reply.Shards {
		holders = append(holders, addPresentHolders(p.state, &reply.Shards[i])...)
	}
	slices.Sort(holders)
	for _, holder := range slices.Compact(holders) {
		if info, ok := p.state.Peer(holder); ok {
			reply.Peers = append(reply.Peers, info)
		}
	}
	return reply, nil
}

// addPresentHolders lists under Leaving those who hold a shard of a past epoch now, and did not then. They may have
// copied that epoch, and an archive has no map to find them by. It returns all the holders.
func addPresentHolders(state *ledger.State, then *wire.SealedShard) []wire.Peer {
	all := slices.Concat(then.Members, then.Learners, then.Mirrors, then.Leaving)
	if now := state.Shard(then.Shard); now != nil {
		for _, holder := range now.Holders() {
			if !slices.Contains(all, holder) {
				all, then.Leaving = append(all, holder), append(slices.Clip(then.Leaving), holder)
			}
		}
	}
	return all
}
