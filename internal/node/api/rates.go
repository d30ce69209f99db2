package api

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
	// A transaction that has been let in may send its parts passSends times, within passTime or up to twice that.
	passTime  = 30 * time.Second
	passSends = 16
)

// A quota is the time that one name's writes have used up. A write at N a second uses an
// Nth of a second, so credentials of different rates share it too.
type quota struct {
	mu        sync.Mutex
	usedUntil time.Time
	// passes were given since passesFrom, and oldPasses in the passTime before.
	passes, oldPasses map[wire.Fingerprint]*pass
	passesFrom        time.Time
}

// A pass is what one transaction has sent to this node.
type pass struct {
	paid [wire.MaxTxnKeys]bool
	keys int // that are paid
	ops  int
}

// take reports whether a write fits in the time that has passed by now. Callers read their
// clocks at different moments, and one that is late gives no time back.
func (q *quota) take(now time.Time, writesPerSecond uint32) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	each := time.Second / time.Duration(writesPerSecond)
	if !q.fits(now, each) {
		return false
	}
	q.usedUntil = q.usedUntil.Add(each)
	return true
}

func (q *quota) fits(now time.Time, each time.Duration) bool {
	if oldest := now.Add(-burstTime); q.usedUntil.Before(oldest) {
		q.usedUntil = oldest
	}
	return !q.usedUntil.Add(each).After(now)
}

// takePart is take for a valid part. A transaction needs all its parts at once, whatever the rate. So if one
// write would fit, it gets a pass for its other parts and their retries, and pays once for each key, on credit.
//
// All passes together have the credit of one transaction. A part draws on it only if the rest of its transaction
// could too, so that those which have begun cannot keep each other from finishing.
func (q *quota) takePart(now time.Time, writesPerSecond uint32, part *wire.Txn) bool {
	id, each := part.Fingerprint(), time.Second/time.Duration(writesPerSecond)
	q.mu.Lock()
	defer q.mu.Unlock()
	if age := now.Sub(q.passesFrom); age > passTime {
		if q.oldPasses, q.passes, q.passesFrom = q.passes, map[wire.Fingerprint]*pass{}, now; age > 2*passTime {
			q.oldPasses = nil
		}
	}
	p := cmp.Or(q.passes[id], q.oldPasses[id])
	if fits := q.fits(now, each); p == nil || p.ops >= passSends*len(part.Ops) {
		if !fits {
			return false
		}
		p = new(pass)
		q.passes[id] = p
	}
	if slices.Contains(p.paid[part.Before:][:len(part.Own())], false) &&
		q.usedUntil.Sub(now) > time.Duration(wire.MaxTxnKeys-len(part.Ops)+p.keys)*each {
		return false
	}
	for i := range part.Own() {
		if paid := &p.paid[int(part.Before)+i]; !*paid {
			*paid, p.keys, q.usedUntil = true, p.keys+1, q.usedUntil.Add(each)
		}
		p.ops++
	}
	return true
}
