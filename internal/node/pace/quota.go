package pace

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// burstTime is how much of its rate a publisher may save up.
	burstTime = 2 * time.Second
	// A transaction that has been let in may send each part passSends times, within passTime or up to twice that.
	passTime  = 30 * time.Second
	passSends = 16
)

// A Quota is the time that one name's writes have used up. A write at N a second uses an
// Nth of a second, so credentials of different rates share it too.
type Quota struct {
	mu        sync.Mutex
	usedUntil time.Time
	// passes were given since passesFrom, and oldPasses in the passTime before.
	passes, oldPasses map[wire.Fingerprint]*pass
	passesFrom        time.Time
}

// A pass is what one transaction has sent to this node.
type pass struct {
	sends [wire.MaxTxnKeys]uint8 // of each key, of which the first is paid for
	keys  int                    // that are paid
}

func (p *pass) sendsOf(part *wire.Txn) []uint8 { return p.sends[part.Before:][:len(part.Own())] }

// Take reports whether a write fits in the time that has passed by now. Callers read their
// clocks at different moments, and one that is late gives no time back.
func (q *Quota) Take(now time.Time, writesPerSecond uint32) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	each := time.Second / time.Duration(writesPerSecond)
	if !q.fits(now, each) {
		return false
	}
	q.usedUntil = q.usedUntil.Add(each)
	return true
}

// expire gives up the time that is too old to be saved.
func (q *Quota) expire(now time.Time) {
	if oldest := now.Add(-burstTime); q.usedUntil.Before(oldest) {
		q.usedUntil = oldest
	}
}

func (q *Quota) fits(now time.Time, each time.Duration) bool {
	q.expire(now)
	return !q.usedUntil.Add(each).After(now)
}

// TakePart is Take for a valid part. A transaction needs all its parts at once, whatever the rate. So if one
// write would fit, it gets a pass for its other parts and their retries, and pays once for each key, on credit.
//
// All passes together have the credit of one transaction. A part draws on it only if the rest of its transaction
// could too, so that those which have begun cannot keep each other from finishing.
func (q *Quota) TakePart(now time.Time, writesPerSecond uint32, part *wire.Txn) bool {
	return q.takePart(now, writesPerSecond, part, false)
}

// Charge counts a write that another node has taken, whether or not it fits.
func (q *Quota) Charge(now time.Time, writesPerSecond uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(now)
	q.usedUntil = q.usedUntil.Add(time.Second / time.Duration(writesPerSecond))
}

// ChargePart is Charge for a valid part.
func (q *Quota) ChargePart(now time.Time, writesPerSecond uint32, part *wire.Txn) {
	q.takePart(now, writesPerSecond, part, true)
}

// Debt returns how far the writes are ahead of the rate. It is negative if they are behind.
func (q *Quota) Debt(now time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.usedUntil.Sub(now)
}

// HasPaid reports whether a valid part has been counted already.
func (q *Quota) HasPaid(part *wire.Txn) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	p := q.passOf(part.Fingerprint())
	return p != nil && p.covers(part)
}

func (q *Quota) passOf(id wire.Fingerprint) *pass { return cmp.Or(q.passes[id], q.oldPasses[id]) }

func (p *pass) covers(part *wire.Txn) bool {
	return !slices.Contains(p.sendsOf(part), 0)
}

// Idle reports whether q is as good as new.
func (q *Quota) Idle(now time.Time) bool { return q.Debt(now) < -2*passTime }

func (q *Quota) takePart(now time.Time, writesPerSecond uint32, part *wire.Txn, anyway bool) bool {
	id, each := part.Fingerprint(), time.Second/time.Duration(writesPerSecond)
	q.mu.Lock()
	defer q.mu.Unlock()
	if age := now.Sub(q.passesFrom); age > passTime {
		if q.oldPasses, q.passes, q.passesFrom = q.passes, map[wire.Fingerprint]*pass{}, now; age > 2*passTime {
			q.oldPasses = nil
		}
	}
	p := q.passOf(id)
	if fits := q.fits(now, each); p == nil || !anyway && slices.Contains(p.sendsOf(part), passSends) {
		if !fits && !anyway {
			return false
		}
		p = new(pass)
		q.passes[id] = p
	}
	if !anyway && !p.covers(part) && q.usedUntil.Sub(now) > time.Duration(wire.MaxTxnKeys-len(part.Ops)+p.keys)*each {
		return false
	}
	sends := p.sendsOf(part)
	for i := range sends {
		if sends[i] == 0 {
			p.keys, q.usedUntil = p.keys+1, q.usedUntil.Add(each)
		}
		sends[i] = min(sends[i]+1, passSends)
	}
	return true
}
