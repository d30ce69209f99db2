package reads

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file checks top openings and opening terms before they are served (R15).

// An epoch is left for its first reader to check if the node has at most lazyShards, and
// the epoch before had at most lazyReads. Most such epochs are then never checked, and the
// nodes of one machine no longer check theirs at the same moment (journal/quiet-nodes.md).
const lazyShards, lazyReads = 64, 32

// A topsCheck is the one check of an epoch's top openings.
type topsCheck struct {
	once           sync.Once
	passed, failed atomic.Bool
}

// awaited reports whether readers will be waiting for the epoch that v is about to get.
func (s *Service) awaited(v *view) bool {
	before := s.provenBefore
	s.provenBefore = s.proofs.Load()
	return len(v.holdings) > lazyShards || s.provenBefore-before > lazyReads || slices.ContainsFunc(v.holdings, (*holding).isHot)
}

// checked reports whether the top openings of a recent epoch may be served, and checks them if nobody has. The terms
// of the cuts that will probably be read share that pairing, as do those of the cut at place wanted. The first
// reader of any other cut checks its terms.
func (s *Service) checked(v *view, state *epochState, wanted int) bool {
	state.tops.once.Do(func() {
		cuts := state.cuts
		tops, states := make([]commitment.SealedTop, len(cuts)), make([]commitment.State, 0, len(cuts))
		for i := range cuts {
			c := &cuts[i]
			tops[i] = c.sealedTop()
			if prover := s.cfg.Replica(c.shard); prover != nil && (i == wanted || prover.WorthChecking(c.seq) || v.holdingOf(c.shard).isHot()) {
				states = append(states, commitment.State{Prover: prover, Seq: c.seq, Data: c.data})
			}
		}
		for _, c := range state.cached {
			tops = append(tops, commitment.SealedTop{Shard: c.Shard, Lo: c.Lo, Hi: c.Hi, Data: c.Data, Opening: c.Top})
		}
		topsErr, termsErr := s.checkSealedTops(state.root, tops, states)
		state.tops.failed.Store(topsErr != nil)
		state.tops.passed.Store(topsErr == nil)
		if topsErr != nil {
			topsErr = fmt.Errorf("the top openings: %w", topsErr)
		}
		s.cfg.Checked(state.root.Epoch, errors.Join(topsErr, termsErr))
	})
	return state.tops.passed.Load()
}

// unpackChecked returns a cut of an epoch that is no longer recent. If nobody read it then, only that cut is checked.
func (s *Service) unpackChecked(v *view, state *epochState, i int) (*cut, error) {
	c, err := s.unpack(state, i, v.holdingOf(state.layout[i].shard))
	if err != nil || state.tops.passed.Load() {
		return c, err
	}
	var states []commitment.State
	if prover := s.cfg.Replica(c.shard); prover != nil {
		states = append(states, commitment.State{Prover: prover, Seq: c.seq, Data: c.data})
	}
	if err, _ = s.checkSealedTops(state.root, []commitment.SealedTop{c.sealedTop()}, states); err != nil {
		state.tops.failed.Store(true)
		s.cfg.Checked(c.epoch, fmt.Errorf("a top opening: %w", err))
		return nil, err
	}
	return c, nil
}

func (c *cut) sealedTop() commitment.SealedTop {
	return commitment.SealedTop{Shard: c.shard, Lo: c.lo, Hi: c.hi, Data: c.data, Opening: c.top}
}

// keepLateCopies is keepCopies for the terms of v's cuts that came after their Notice, as those of a slow primary and of
// a wrongly guessed commit batch do. Readers of that epoch would derive them for the rest of the window, once this node leads.
func (s *Service) keepLateCopies(v *view) {
	if v.empty() {
		return
	}
	for i := range v.latest().cuts {
		c := &v.latest().cuts[i]
		if prover := s.termsOf(c.shard); prover != nil && !prover.Holds(c.seq) {
			prover.KeepCopy(c.seq, c.data, c.holding.isHot())
		}
	}
}

// keepCopies has the backups keep the terms that they were sent for a Notice's cuts.
func (s *Service) keepCopies(n *wire.Notice, v *view) {
	for i := range n.Shards {
		sealed := &n.Shards[i]
		if prover := s.termsOf(sealed.Shard); prover != nil && sealed.Primary != s.cfg.Self {
			// A hot shard's readers are spread over all holders, at every epoch.
			prover.KeepCopy(sealed.Cut.Seq, sealed.Data, v.holdingOf(sealed.Shard).isHot())
		}
	}
}

// checkTops also checks the terms of states, with the same pairing. Those that fail are dropped.
func (s *Service) checkTops(root *Root, shards []wire.SealedShard, states ...commitment.State) error {
	tops := make([]commitment.SealedTop, len(shards))
	for i := range shards {
		sh := &shards[i]
		tops[i] = commitment.SealedTop{Shard: sh.Shard, Lo: sh.Lo, Hi: sh.Hi, Data: sh.Data, Opening: commitment.Opening{A: sh.TopA, B: sh.TopB}}
	}
	err, _ := s.checkSealedTops(root, tops, states)
	return err
}

func (s *Service) checkSealedTops(root *Root, tops []commitment.SealedTop, states []commitment.State) (topsErr, termsErr error) {
	if len(tops) == 0 {
		return nil, nil
	}
	var point commitment.Point
	if _, err := point.SetBytes(root.Root[:]); err != nil {
		return err, nil
	}
	return s.checker.CheckEpoch(point, tops, states)
}
