package line

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Ration that is not used saves up for rationBurst.
	rationBurst = 500 * time.Millisecond
	// No more than rationWaiters wait for it. A reader who asks one thing after another is
	// only slowed, and a crowd is turned away before it has cost anything.
	rationWaiters = 4
)

// A Ration keeps costly requests to a share of the time.
type Ration struct {
	perMille atomic.Int64

	mu      sync.Mutex
	next    time.Time // when the work so far is paid for
	waiters int
	first   chan struct{} // full while one of those sleeps or works
}

// NewRation returns a Ration that lets all through.
func NewRation() *Ration { return &Ration{first: make(chan struct{}, 1)} }

// Share lets the requests take so many seconds of each, or with zero any number.
func (r *Ration) Share(share float64) { r.perMille.Store(int64(1000 * share)) }

// Limited reports whether the Ration has a share.
func (r *Ration) Limited() bool { return r.perMille.Load() != 0 }

// Do runs work once that is within the share, or else returns ErrBusy.
func (r *Ration) Do(work func()) error {
	perMille := r.perMille.Load()
	if perMille == 0 {
		work()
		return nil
	}
	if r.debt() > 0 {
		if !r.addWaiters(1) {
			return ErrBusy
		}
		defer r.addWaiters(-1)
		r.first <- struct{}{}
		defer func() { <-r.first }()
		time.Sleep(min(r.debt(), MaxWait/2))
	}
	began := time.Now()
	work()
	r.charge(began, time.Since(began)*1000/time.Duration(perMille))
	return nil
}

func (r *Ration) debt() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.next)
}

func (r *Ration) addWaiters(n int) (ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ok = r.waiters+n <= rationWaiters; ok {
		r.waiters += n
	}
	return ok
}

// charge forgives what is beyond MaxWait, which a stall of the whole process could otherwise make minutes.
func (r *Ration) charge(began time.Time, cost time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(r.next.Sub(began), -rationBurst) + cost
	r.next = began.Add(min(owed, time.Since(began)+MaxWait))
}
