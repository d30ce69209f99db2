package outcomes

import (
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/verify"
)

// This file decides when the outcome of a write is asked for, and when it is given up as unknown.

const (
	// The cases are looked at after each change, but not within minLookGap, and at least every maxLookGap.
	minLookGap, maxLookGap = 25 * time.Millisecond, 250 * time.Millisecond
	// A case whose outcome could be proven is asked for in each epoch of provingTime.
	provingTime = 10 * time.Second
	// None is asked for longer than lastProvingTime after its request id has ended.
	lastProvingTime = 3 * provingTime
)

// A Case is a write or a transaction that is signed no more, and whose outcome is not known.
type Case[T any] struct {
	Owner T
	// Request has no key. If its Deadline is zero, no refusal can be proven, and it is asked for only once.
	Request verify.Request
	// These have one entry for each key. Verdicts starts with what is known.
	Keys        [][]byte
	Conditional []bool
	Verdicts    []verify.Verdict
	// Likely says that it may well have been decided. Otherwise nobody is asked before its deadline has closed.
	Likely bool
	// Lapsed is set at the end if it can no longer be applied, even if nothing shows whether it was.
	Lapsed bool

	until                   uint64 // the last beat by which it can be judged
	asked                   Date   // when it last fell due, unless never is set
	never                   bool
	busy                    int           // its items that wait for a request, or are in one
	provableAt, forgottenAt time.Duration // or zero
	givenUp                 bool
}

// Verdict returns what is proven of the whole.
func (c *Case[T]) Verdict() verify.Verdict { return verify.TxnVerdict(c.Verdicts, c.Conditional) }

// An Inquirer asks for the outcomes of cases in batches. Its goroutine runs only while it has some. It is safe for concurrent use.
type Inquirer[T any] struct {
	Statements *Statements
	// Holders returns a key's shard, and the nodes that hold it with the best to ask first.
	Holders func(key []byte) (shard uint32, nodes []*remote.Node)
	// Abandoned reports whether a case is to end at once.
	Abandoned func(T) bool
	// Done is given each case once. Calls may overlap.
	Done func([]*Case[T])

	mu      sync.Mutex
	cases   []*Case[T]
	waiting map[destination][]item[T] // each has a goroutine
	changed chan struct{}             // nil unless the goroutine runs
	turns   chan struct{}             // holds one for each request under way
}

// Add takes over some cases.
func (q *Inquirer[T]) Add(cases ...*Case[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range cases {
		c.until, c.never = c.Request.Deadline, true
	}
	if q.cases = append(q.cases, cases...); q.turns == nil {
		q.turns, q.waiting = make(chan struct{}, maxInquiries), map[destination][]item[T]{}
	}
	if q.changed == nil && len(cases) > 0 {
		q.changed = make(chan struct{}, 1)
		go q.run(q.changed)
	}
	q.wake()
}

// Wake has the cases looked at, since a statement has come or one was abandoned.
func (q *Inquirer[T]) Wake() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wake()
}

func (q *Inquirer[T]) wake() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *Inquirer[T]) run(changed <-chan struct{}) {
	for {
		date, began := q.Statements.Date(), remote.Now()
		due, ended, waiting, last := q.look(date)
		took := remote.Now() - began
		if len(ended) > 0 {
			go q.Done(ended)
		}
		if last {
			return
		}
		if q.enqueue(due); waiting {
			q.Statements.Follow()
		}
		time.Sleep(max(minLookGap, 4*took))
		select {
		case <-changed:
		case <-time.After(maxLookGap):
		}
	}
}

// look takes out the cases that have ended, and returns the items that are to be asked for now.
func (q *Inquirer[T]) look(date Date) (due []item[T], ended []*Case[T], waiting, last bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := remote.Now()
	q.cases = slices.DeleteFunc(q.cases, func(c *Case[T]) bool {
		if date.Forgets(c.Request.IDEpoch) || date.IsFarBefore(c.Request.IDEpoch) {
			c.until = min(c.until, date.Beat)
		}
		// However the requests fare, a case ends.
		if c.forgottenAt == 0 && date.Forgets(c.Request.IDEpoch) {
			c.forgottenAt = at
		}
		c.givenUp = c.givenUp || c.forgottenAt != 0 && at-c.forgottenAt > lastProvingTime
		switch {
		case c.givenUp || c.Verdict().Final() || q.Abandoned(c.Owner):
			// A request may still be under way, so the owner gets a copy.
			own := *c
			own.Verdicts, own.Lapsed = slices.Clone(c.Verdicts), c.Request.Deadline != 0 && date.Closes(c.until)
			ended, c.givenUp = append(ended, &own), true
			return true
		case c.busy > 0:
		case c.isDue(date):
			c.asked, c.never, c.busy = date, false, len(c.Keys)
			for key := range c.Keys {
				due = append(due, item[T]{of: c, key: key})
			}
		default:
			waiting = true
		}
		return false
	})
	if last = len(q.cases) == 0; last {
		q.cases, q.changed = nil, nil
	}
	return due, ended, waiting, last
}

// isProvable reports whether an honest node could now end the case.
func (c *Case[T]) isProvable(date Date) bool {
	return date.Closes(c.until) || c.Verdict().Outcome == verify.Doomed
}

func (c *Case[T]) isDue(date Date) bool {
	switch {
	case c.Request.Deadline == 0, !date.Fresh: // It gets one try.
		return true
	case c.isProvable(date):
		return c.never || date.Epoch > c.asked.Epoch
	}
	return c.Likely && (c.never || date.Beat >= c.asked.Beat+date.Span()/2)
}

// putOff ends the requests for an item until its case is due again. The caller holds mu.
func (q *Inquirer[T]) putOff(i item[T]) {
	c := i.of
	if c.busy--; c.busy > 0 {
		return
	}
	stopped, at := !c.asked.Fresh && !q.Statements.Date().Fresh, remote.Now()
	if c.provableAt == 0 && c.isProvable(c.asked) {
		c.provableAt = at
	}
	c.givenUp = c.givenUp || stopped || c.Request.Deadline == 0 ||
		c.provableAt != 0 && (at-c.provableAt > provingTime || c.asked.Forgets(c.Request.IDEpoch))
	q.wake()
}
