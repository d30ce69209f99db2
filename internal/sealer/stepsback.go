package sealer

import (
	"maps"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
)

// This file tells where the roots' times have stepped back, which a search by time cannot see for
// itself. The backfill reads every root after a start, so nothing more is stored.

type stepsBack struct {
	mu     sync.Mutex
	epochs map[uint64]bool
}

// noteStepsBack takes the stored roots from an epoch on.
func (s *Sealer) noteStepsBack(first uint64, roots []wire.StoredRoot) {
	if !slices.ContainsFunc(roots, func(r wire.StoredRoot) bool { return r.HasHeader }) {
		return
	}
	var before wire.StoredRoot
	for end := first; end > 0 && !before.HasHeader; end-- {
		before = s.roots.Read(end-1, end)[0]
	}
	s.stepsBack.mu.Lock()
	defer s.stepsBack.mu.Unlock()
	for i := range roots {
		if !roots[i].HasHeader {
			continue
		} else if roots[i].UnixMilli < before.UnixMilli {
			s.stepsBack.epochs[first+uint64(i)] = true
		}
		before = roots[i]
	}
}

func (s *Sealer) answerStepsBack(p *public, r *wire.StepsBackRequest) (wire.Message, error) {
	if r.Through != 0 {
		return s.signStepsBack(p, r.Through)
	}
	// The others may not show the newest epoch yet.
	reply, err := s.signStepsBack(p, max(2, p.shown.state.Epoch)-1)
	if err != nil {
		return nil, err
	}
	majority := s.roots.Majority(reply.Through)
	for i := 0; i < len(p.heard) && len(reply.Signatures) < majority; i++ {
		other, err := wire.As[*wire.StepsBack](s.env.Call(p.heard[i], &wire.StepsBackRequest{Through: reply.Through}))
		if err == nil && slices.Equal(other.Epochs, reply.Epochs) {
			reply.Signatures = append(reply.Signatures, other.Signatures...)
		}
	}
	if len(reply.Signatures) < majority {
		return nil, wire.Failf(wire.Unavailable, "too few sealers can sign where the roots' times have stepped back")
	}
	return reply, nil
}

func (s *Sealer) signStepsBack(p *public, through uint64) (*wire.StepsBack, error) {
	if err := p.tooNew(through); err != nil {
		return nil, err
	} else if !p.stock.surveyed || p.stock.lack.What != "" {
		return nil, chronicle.ErrMissing
	}
	s.stepsBack.mu.Lock()
	epochs := maps.Clone(s.stepsBack.epochs)
	s.stepsBack.mu.Unlock()
	maps.DeleteFunc(epochs, func(epoch uint64, _ bool) bool { return epoch > through })
	// The backfill is a few epochs behind.
	var before int64
	for epoch := max(1, p.stock.end) - 1; epoch <= through; epoch++ {
		header, err := s.headerOf(epoch)
		if err != nil {
			return nil, err
		} else if header.Time.UnixMilli() < before {
			epochs[epoch] = true
		}
		before = header.Time.UnixMilli()
	}
	steps := rootlog.StepsBack{Through: through, Epochs: slices.Sorted(maps.Keys(epochs))}
	signature, err := steps.Sign(s.amendments.Key(), s.Signer)
	if err != nil {
		return nil, wire.Failf(wire.Unavailable, "%v did not seal epoch %d", s.Self, through)
	}
	return &wire.StepsBack{Through: through, Epochs: steps.Epochs, Signatures: []wire.Signature{wire.Signature(signature)}}, nil
}
