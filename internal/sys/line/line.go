// Package line makes requests wait for permits, at a pace that can be set.
package line

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// MaxWait is how long a request waits for a permit before it is refused, unless its line says otherwise.
	MaxWait = time.Second
	// minRest is the least that a paced request sleeps. Shorter rests add up until then.
	minRest = time.Millisecond
)

// ErrBusy means that no permit came in time.
var ErrBusy = errors.New("too many reads are waiting for a turn")

// A Line gives out permits in the order of arrival.
type Line struct {
	free chan time.Time // for each permit that nobody has, when it may next begin
	wait time.Duration
	rest atomic.Int64 // the time that each read adds to that
}

// New returns a Line in which so many permits can be under way.
func New(permits int) *Line { return NewWithWait(permits, MaxWait) }

// NewWithWait is New for a Line that refuses a request after another time.
func NewWithWait(permits int, wait time.Duration) *Line {
	l := &Line{free: make(chan time.Time, permits), wait: wait}
	for range permits {
		l.free <- time.Time{}
	}
	return l
}

// Pace lets about perSecond reads a second through the line, or with zero any number.
func (l *Line) Pace(perSecond float64) {
	var rest float64
	if perSecond > 0 {
		rest = float64(cap(l.free)) * float64(time.Second) / perSecond
	}
	l.rest.Store(int64(rest))
}

// Paced reports whether the line has a pace.
func (l *Line) Paced() bool { return l.rest.Load() != 0 }

// A Permit is a request's right to work. The zero Permit is in no line.
type Permit struct {
	Reads int // how many the request makes, for a line's pace

	line *Line
	due  time.Time // zero unless the line is paced
}

// Enter gives up t's place in any other line, and waits for one in l.
func (t *Permit) Enter(l *Line) error {
	if t.line == l {
		return nil
	}
	t.Leave()
	select {
	case t.due = <-l.free:
	default:
		timeout := time.NewTimer(l.wait)
		defer timeout.Stop()
		select {
		case t.due = <-l.free:
		case <-timeout.C:
			return ErrBusy
		}
	}
	if t.line = l; l.rest.Load() == 0 {
		t.due = time.Time{}
	} else if early := time.Until(t.due); early >= minRest {
		time.Sleep(early)
	} else if early < -minRest {
		t.due = time.Now() // An idle line saves nothing up.
	}
	return nil
}

// TryEnter gives a Permit that is in no line a place in l, and reports true, if that takes no wait.
func (t *Permit) TryEnter(l *Line) bool {
	if l.Paced() {
		return false
	}
	select {
	case <-l.free:
		t.line, t.due = l, time.Time{}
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
		if t.line = nil; !t.due.IsZero() {
			t.due = t.due.Add(min(time.Duration(l.rest.Load())*time.Duration(max(1, t.Reads)), MaxWait/4))
		}
		l.free <- t.due
	}
}
