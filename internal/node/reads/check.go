package reads

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file checks top openings and opening terms before they are served (R15).

// checkEpoch checks a Notice's top openings, and with the same pairing the terms of those
// of its cuts that will probably be read. The first reader of any other cut checks its terms.
func (s *Service) checkEpoch(root *Root, n *wire.Notice, v *view) (topsErr, termsErr error) {
	point, tops, err := topsOf(root, n.Shards)
	if err != nil || len(tops) == 0 {
		return err, nil
	}
	states := make([]commitment.State, 0, len(n.Shards))
	for i := range n.Shards {
		sealed := &n.Shards[i]
		prover := s.cfg.Replica(sealed.Shard)
		if prover != nil && (prover.WorthChecking(sealed.Cut.Seq) || v.holdingOf(sealed.Shard).isHot()) {
			states = append(states, commitment.State{Prover: prover, Seq: sealed.Cut.Seq, Data: sealed.Data})
		}
	}
	topsErr, termsErr = s.checker.CheckEpoch(point, tops, states)
	for i := range n.Shards {
		sealed := &n.Shards[i]
		if prover := s.cfg.Replica(sealed.Shard); prover != nil && sealed.Primary != s.cfg.Self {
			// A hot shard's readers are spread over all holders, at every epoch.
			prover.KeepCopy(sealed.Cut.Seq, sealed.Data, v.holdingOf(sealed.Shard).isHot())
		}
	}
	return topsErr, termsErr
}

// checkTops also checks the terms of states, with the same pairing. Those that fail are dropped.
func (s *Service) checkTops(root *Root, shards []wire.SealedShard, states ...commitment.State) error {
	point, tops, err := topsOf(root, shards)
	if err != nil || len(tops) == 0 {
		return err
	}
	err, _ = s.checker.CheckEpoch(point, tops, states)
	return err
}

func topsOf(root *Root, shards []wire.SealedShard) (point commitment.Point, tops []commitment.SealedTop, err error) {
	if len(shards) == 0 {
		return point, nil, nil
	}
	tops = make([]commitment.SealedTop, len(shards))
	for i := range shards {
		sh := &shards[i]
		tops[i] = commitment.SealedTop{Shard: sh.Shard, Lo: sh.Lo, Hi: sh.Hi, Data: sh.Data, Opening: commitment.Opening{A: sh.TopA, B: sh.TopB}}
	}
	_, err = point.SetBytes(root.Root[:])
	return point, tops, err
}
