package asking

import (
	"sync/atomic"
	"time"
)

const (
	// A read asks a second node after hedgeFactor times the usual latency, kept
	// between minHedgeDelay and MaxHedgeDelay, or maxBulkHedgeDelay if its reply
	// may be large. Any member soon answers for a key at the latest epoch,
	// so such a read waits as little as minKeyHedgeDelay. One of an older epoch, or of a
	// short range, has four times as long to be in time, and waits for minDearHedgeDelay.
	hedgeFactor       = 3
	minKeyHedgeDelay  = 10 * time.Millisecond
	minDearHedgeDelay = 50 * time.Millisecond
	minHedgeDelay     = 200 * time.Millisecond
	maxBulkHedgeDelay = 2 * time.Second
	// MaxHedgeDelay is the longest that a small read waits for a silent node alone.
	MaxHedgeDelay = 400 * time.Millisecond
	// Early hedges are limited to one in hedgeCost reads, with a burst, so that they cannot
	// double the load on a cluster that is slow because of load.
	hedgeCost  = 20
	hedgeBurst = 50
	// While the usual latency is under promptLatency, load is not the trouble, and a hedge can still be answered within
	// 25 ms. It then leaves promptMargin after the usual time, and twice as many may be sent (journal/late-reads.md).
	promptLatency, promptMargin = 10 * time.Millisecond, 5 * time.Millisecond
	// firstLatency is assumed until some latencies have been seen. It is long, so
	// that a new client hears the primary, which has all that it has acknowledged.
	firstLatency = 100 * time.Millisecond
)

// A Pace tracks the latency of one kind of request, to decide when to hedge.
// Racing updates may be lost, which does no harm.
type Pace struct {
	shortest time.Duration // the delay before which no read hedges
	longest  time.Duration // the delay after which one does in any case
	usual    atomic.Int64
	debt     atomic.Int64
	subject  Subject // of the asks at this pace that name none
}

func newPace(usual, longest time.Duration) *Pace {
	p := &Pace{shortest: minHedgeDelay, longest: longest}
	p.usual.Store(int64(usual))
	return p
}

func (p *Pace) observe(latency time.Duration) {
	usual := p.usual.Load()
	// A few slow replies move it little, or they would put off the hedges that are to cure them.
	p.usual.Store(usual + (int64(min(latency, p.longest, 2*time.Duration(usual)+time.Millisecond))-usual)/8)
	if p.debt.Load() > 0 && time.Duration(usual) < promptLatency {
		p.debt.Add(-2)
	} else if p.debt.Load() > 0 {
		p.debt.Add(-1)
	}
}

// Delay returns how long a read waits before it asks another node.
func (p *Pace) Delay() time.Duration {
	usual := time.Duration(p.usual.Load())
	delay := hedgeFactor * usual
	if usual < promptLatency {
		delay = usual + promptMargin
	}
	return min(max(delay, p.shortest), p.longest)
}

// Silence returns how long a node may answer nobody before it counts as stalled.
func (p *Pace) Silence() time.Duration { return min(p.Delay(), minHedgeDelay) }

// MayHedge reports whether a read may go early to a second choice of node, and counts it.
func (p *Pace) MayHedge() bool {
	for debt := p.debt.Load(); debt < hedgeCost*hedgeBurst; debt = p.debt.Load() {
		if p.debt.CompareAndSwap(debt, debt+hedgeCost) {
			return true
		}
	}
	return false
}
