package sealer

import (
	"maps"
	"slices"
	"sync"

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
	var before wire.LoggedRoot
	if first > 0 {
		before = s.roots.Read(first-1, first)[0].LoggedRoot
	}
	s.stepsBack.mu.Lock()
	defer s.stepsBack.mu.Unlock()
	for i := range roots {
		if roots[i].HasHeader && roots[i].UnixMilli < before.UnixMilli {
			s.stepsBack.epochs[first+uint64(i)] = true
		}
		before = roots[i].LoggedRoot
	}
}

func (s *Sealer) answerStepsBack(p *public) (wire.Message, error) {
	if !p.stock.surveyed {
		return nil, chronicle.ErrMissing
	}
	s.stepsBack.mu.Lock()
	epochs := maps.Clone(s.stepsBack.epochs)
	s.stepsBack.mu.Unlock()
	// The backfill is a few epochs behind.
	var before int64
	for epoch := max(1, p.stock.end) - 1; epoch <= p.shown.state.Epoch; epoch++ {
		header, err := s.headerOf(epoch)
		if err != nil {
			return nil, err
		} else if header.Time.UnixMilli() < before {
			epochs[epoch] = true
		}
		before = header.Time.UnixMilli()
	}
	return &wire.StepsBack{Epochs: slices.Sorted(maps.Keys(epochs))}, nil
}
