package asking

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file bounds the asks that are under way. Each costs timers, memory and a share of the
// processor, so without a bound a crowd of them would all run out of time together. The rest wait
// at almost no cost, and their time does not run while their subject gets answers (journal/bounded-reads.md).

// A size says which of the two lines an ask waits in.
type size int

const (
	small size = iota // its reply has one record at most
	large

	// These many asks may be under way, and one more for each subject. One subject gets half.
	smallWidth, largeWidth = 4096, 256
	// A line that has been narrowed gets its whole width back at maxNarrowWidth.
	maxNarrowWidth = 64
	// A waiter ends within sweepGap of its context.
	sweepGap = 100 * time.Millisecond
)

// A queue is a subject's part of a line, whose lock guards it.
type queue struct {
	underWay int
	waiting  []waiter
	place    int // in the line's heap, while some wait
	// failure ended the last ask, if that got no answer. Otherwise it is nil.
	failure error
	// movedAt is when an ask last got an answer, or the queue was last idle.
	movedAt time.Duration
}

type waiter struct {
	ctx   context.Context
	since time.Duration
	begin func(Permit, error)
}

// A line gives permits to the queues that have the fewest. A queue gets one only while it has
// fewer than are free, so however many subjects stall, they leave room for the others.
type line struct {
	size    size
	most    int
	timeout time.Duration

	mu              sync.Mutex
	width, underWay int
	narrowings      int
	queues          queueHeap // in which some wait
	sweeping        bool
}

// A Permit lets one ask be under way.
type Permit struct {
	line  *line
	queue *queue
	// spent is how long it waited while its subject got no answer.
	spent time.Duration
	// These are the line's, when the permit began.
	width, narrowings int
}

// enter has begin called once, with a permit or the reason that there will be none. It must not block.
func (l *line) enter(ctx context.Context, subject *Subject, begin func(Permit, error)) {
	q := &subject.queues[l.size]
	l.mu.Lock()
	if len(q.waiting) == 0 && q.underWay == 0 {
		q.movedAt, q.failure = remote.Now(), nil
	}
	if len(q.waiting) == 0 && l.hasRoom(q) {
		t := l.give(q, 0)
		l.mu.Unlock()
		begin(t, nil)
		return
	}
	defer l.mu.Unlock()
	if q.waiting = append(q.waiting, waiter{ctx, remote.Now(), begin}); len(q.waiting) == 1 {
		heap.Push(&l.queues, q)
	}
	if !l.sweeping {
		l.sweeping = true
		time.AfterFunc(sweepGap, l.sweep)
	}
}

// sweep ends the waiters whose contexts have ended. Watching each context would cost a tenth of a read.
func (l *line) sweep() {
	var ended []waiter
	l.mu.Lock()
	queues := l.queues
	l.queues = nil
	for _, q := range queues {
		q.waiting = slices.DeleteFunc(q.waiting, func(w waiter) bool {
			if w.ctx.Err() == nil {
				return false
			}
			ended = append(ended, w)
			return true
		})
		if len(q.waiting) > 0 {
			heap.Push(&l.queues, q)
		}
	}
	if l.sweeping = len(l.queues) > 0; l.sweeping {
		time.AfterFunc(sweepGap, l.sweep)
	}
	l.mu.Unlock()
	for _, w := range ended {
		w.begin(Permit{}, w.ctx.Err())
	}
}

// wait is enter that returns the permit.
func (l *line) wait(ctx context.Context, subject *Subject) (t Permit, err error) {
	var entered sync.WaitGroup
	entered.Add(1)
	l.enter(ctx, subject, func(given Permit, failure error) {
		t, err = given, failure
		entered.Done()
	})
	entered.Wait()
	return t, err
}

func (l *line) hasRoom(q *queue) bool {
	return q.underWay < l.width-l.underWay || q.underWay == 0 && l.width == l.most
}

func (l *line) give(q *queue, spent time.Duration) Permit {
	q.underWay++
	l.underWay++
	return Permit{l, q, spent, l.width, l.narrowings}
}

// limit leaves a line that has its whole width room for one ask.
func (l *line) limit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.width == l.most {
		l.width = 1
	}
}

// narrow reports whether the link was known to be slow when the permit began.
func (t Permit) narrow() bool { return t.width < t.line.most }

// fit narrows the line after an ask that choked, or widens it after a quick one. Those that choked together narrow it once.
func (t Permit) fit(choked, quick bool) {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case t.narrowings != l.narrowings:
	case choked:
		l.width, l.narrowings = min(max(1, l.underWay/Narrowing), maxNarrowWidth-1), l.narrowings+1
	case quick && l.width+1 < maxNarrowWidth:
		l.width++
	case quick:
		l.width = l.most
	}
}

// leave ends the permit of an ask that ended with err, and begins those that it makes room for.
func (t Permit) leave(ctx context.Context, err error) {
	l, q := t.line, t.queue
	at := remote.Now()
	l.mu.Lock()
	if err == nil || !MayPass(err) {
		q.movedAt, q.failure = at, nil
	} else if ctx.Err() == nil {
		q.failure = err
	}
	l.underWay--
	if q.underWay--; len(q.waiting) > 0 {
		heap.Fix(&l.queues, q.place)
	}
	for len(l.queues) > 0 && l.hasRoom(l.queues[0]) {
		q = l.queues[0]
		w := q.waiting[0]
		var next Permit
		var failure error
		switch spent := at - max(w.since, q.movedAt); {
		case w.ctx.Err() != nil:
			failure = w.ctx.Err()
		case l.width < l.most: // The wait was for the link.
			next = l.give(q, 0)
		case q.failure == nil: // It may have been for this process.
			next = l.give(q, min(spent, l.timeout*3/4))
		case spent < l.timeout:
			next = l.give(q, spent)
		default:
			failure = q.failure
		}
		if q.waiting[0], q.waiting = (waiter{}), q.waiting[1:]; len(q.waiting) > 0 {
			heap.Fix(&l.queues, 0)
		} else {
			heap.Pop(&l.queues)
			q.waiting = nil
		}
		l.mu.Unlock()
		w.begin(next, failure)
		l.mu.Lock()
	}
	l.mu.Unlock()
}

// A queueHeap has first the queue with the fewest permits, and among those the one that has waited longest.
type queueHeap []*queue

func (h queueHeap) Len() int { return len(h) }

func (h queueHeap) Less(i, j int) bool {
	since := func(q *queue) time.Duration { return q.waiting[0].since }
	return h[i].underWay < h[j].underWay || h[i].underWay == h[j].underWay && since(h[i]) < since(h[j])
}

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *queueHeap) Push(q any) {
	q.(*queue).place, *h = len(*h), append(*h, q.(*queue))
}

func (h *queueHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
