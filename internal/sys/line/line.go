// Package line makes requests wait for permits.
package line

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/sys/sched"
)

// MaxWait is how long a request waits for a permit before it is refused, unless its line says otherwise.
const MaxWait = time.Second

// ErrBusy means that no permit came in time.
var ErrBusy = errors.New("too many reads are waiting for a turn")

// A Line gives out permits in the order of arrival.
type Line struct {
	taken chan struct{}
	wait  time.Duration
}

// New returns a Line in which so many permits can be under way.
func New(permits int) *Line { return NewWithWait(permits, MaxWait) }

// NewWithWait is New for a Line that refuses a request after another time.
func NewWithWait(permits int, wait time.Duration) *Line {
	return &Line{taken: make(chan struct{}, permits), wait: wait}
}

// A Permit is a request's right to work. The zero Permit is in no line.
type Permit struct {
	// Gate, unless nil, is charged for the places that Enter gives, and with Low as for reads of low priority.
	Gate *sched.Gate
	Low  bool

	line  *Line
	watch sched.Watch
}

// Enter gives up t's place in any other line, and waits for one in l.
func (t *Permit) Enter(l *Line) error {
	if t.line == l {
		return nil
	}
	if t.Leave(); !t.TryEnter(l) {
		timeout := time.NewTimer(l.wait)
		defer timeout.Stop()
		select {
		case l.taken <- struct{}{}:
		case <-timeout.C:
			return ErrBusy
		}
	}
	t.line, t.watch = l, t.Gate.Begin()
	return nil
}

// TryEnter gives a Permit that is in no line a place in l, and reports true, if that takes no wait.
func (t *Permit) TryEnter(l *Line) bool {
	select {
	case l.taken <- struct{}{}:
		t.line, t.watch = l, sched.Watch{}
		return true
	default:
		return false
	}
}

// Line returns the line in which t has a place, or nil.
func (t *Permit) Line() *Line { return t.line }

// Leave ends the permit, if there is one.
func (t *Permit) Leave() {
	if l := t.line; l != nil {
		t.line = nil
		t.watch.End(0, t.Low)
		<-l.taken
	}
}
