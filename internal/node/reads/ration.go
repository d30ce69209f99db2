package reads

import "sync/atomic"

// A Ration lets only a few requests for one shard's keys run at once. Go shares the
// cores among goroutines, so with hundreds of readers the one job that computes the
// shard's batches, or copies it to a mirror, would get almost nothing.
type Ration struct {
	// Turns holds a token for each request that is running.
	Turns chan struct{}
	// Short says that such work is waiting, so that reads should leave it most of the time.
	Short atomic.Bool
	// Owed is the time, in nanoseconds, that they have yet to leave it.
	Owed atomic.Int64
	// Requests counts those that took a turn, and Waits those that found none free.
	Requests, Waits atomic.Uint64

	shard uint32
}

// SetRation begins or continues to ration a shard, and ends the ration of any other.
func (s *Service) SetRation(shard uint32, turns int, short bool) {
	r := s.ration.Load()
	if r == nil || r.shard != shard {
		r = &Ration{Turns: make(chan struct{}, turns), shard: shard}
		s.ration.Store(r)
	}
	r.Short.Store(short)
}

// EndRation lets reads run freely.
func (s *Service) EndRation() { s.ration.Store(nil) }

// RationOf returns the ration of key's shard, or nil.
func (s *Service) RationOf(key []byte) *Ration {
	if r := s.ration.Load(); r != nil {
		if h := s.view.Load().holding(key); h != nil && h.shard == r.shard {
			return r
		}
	}
	return nil
}

// Queued reports whether most rationed requests since the last call had to wait.
func (s *Service) Queued() bool {
	r := s.ration.Load()
	return r != nil && 2*r.Waits.Swap(0) > r.Requests.Swap(0)
}
