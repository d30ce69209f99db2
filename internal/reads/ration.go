package reads

import "sync/atomic"

// This file keeps a flood of reads from starving the rest of a node. Go shares
// the cores among goroutines, so with hundreds of readers the one job that
// computes the shard's batches, or copies it to a mirror, gets almost nothing.

// A ration lets only a few of a shard's reads run at once.
type ration struct {
	turns        chan struct{}
	took, waited atomic.Uint64
}

// take waits for a turn, which give returns.
func (r *ration) take() {
	r.took.Add(1)
	select {
	case r.turns <- struct{}{}:
	default:
		r.waited.Add(1)
		r.turns <- struct{}{}
	}
}

func (r *ration) give() { <-r.turns }

// Ration lets at most turns reads of keys in a shard run at once. Zero ends that.
func (s *Service) Ration(shard uint32, turns int) {
	switch h := s.view.Load().holdingOf(shard); {
	case h == nil:
	case turns == 0:
		h.ration.Store(nil)
	default:
		h.ration.CompareAndSwap(nil, &ration{turns: make(chan struct{}, turns)})
	}
}

// Queued reports whether most of a shard's reads since the last call had to wait for their ration.
func (s *Service) Queued(shard uint32) bool {
	h := s.view.Load().holdingOf(shard)
	if h == nil {
		return false
	}
	r := h.ration.Load()
	return r != nil && 2*r.waited.Swap(0) > r.took.Swap(0)
}
