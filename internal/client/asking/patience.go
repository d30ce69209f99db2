package asking

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// A Patience is one timeout for all the asks of a call. Each begins with the time that the call has
// spent since its last proof, so only proofs let a call go on for longer. It is safe for concurrent use.
type Patience struct {
	spent     atomic.Int64
	renewedAt atomic.Int64
}

// Spent returns how much of the timeout has gone. A nil Patience has all of it.
func (p *Patience) Spent() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(p.spent.Load())
}

// SpendSince counts the time since then, apart from any before the last renewal.
func (p *Patience) SpendSince(began time.Duration) {
	if p != nil {
		p.spent.Store(int64(remote.Now() - max(began, time.Duration(p.renewedAt.Load()))))
	}
}

// Renew gives later asks the whole timeout.
func (p *Patience) Renew() {
	if p != nil {
		p.renewedAt.Store(int64(remote.Now()))
		p.spent.Store(0)
	}
}

// account tells the call's patience of an answer that was accepted.
func (s *asking[T]) account() {
	if s.Prepares {
		s.Patience.SpendSince(s.began + s.stopped)
	} else {
		s.Patience.Renew()
	}
}
