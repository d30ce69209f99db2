// Package dates finds the epoch of a time, by the steps of the clocks that a statement lists (S4).
//
// The steps cut the root log into stretches, within which the dates rise and keep pace with the sealers' timers.
// Timed steps join stretches into runs, within which it is known how far each stretch is from the others. What is
// not known is which is right. Clocks get set right, so the last one of each run is taken to be, unless it cannot be.
// See journal/searching-by-time.md.
package dates

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/verify"
)

// ErrAmbiguous means that a time has no certain root.
var ErrAmbiguous = errors.New("the sealers' clocks leave that time without a certain root")

// tolerance is by how much clocks may be out, and still count as right.
const tolerance = 2 * time.Second

// beforeAnyRegistry is later than the dates to which clocks are reset, and earlier than this program.
var beforeAnyRegistry = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// A root is an epoch and its date.
type root struct {
	epoch uint64
	date  time.Time
}

// A stretch is the roots from one step to the next. The date of the log's first is zero, since no step gives it.
type stretch struct {
	first, last root
	trusted     bool
}

func (s *stretch) passes(at time.Time) bool { return !s.first.date.After(at) && s.last.date.After(at) }

// A Log is a root log's stretches, up to a statement's epoch.
type Log struct {
	stretches []stretch
	steps     []verify.ClockStep // the one after each stretch but the last
	partial   bool               // the steps before the first stretch are not listed
	// lead is how far the last run's dates have moved ahead of its timers.
	lead time.Duration
}

// NewLog returns the log that a statement and its annex show.
func NewLog(s *verify.Statement, a *verify.Annex) *Log {
	l := &Log{steps: a.Steps, partial: a.StepsFrom > 1}
	first := root{epoch: max(1, a.StepsFrom)} // Epoch 0 has no date.
	for _, step := range a.Steps {
		l.stretches = append(l.stretches, stretch{first: first, last: root{step.Epoch - 1, step.Before}})
		first = root{step.Epoch, step.After}
	}
	l.stretches = append(l.stretches, stretch{first: first, last: root{s.Epoch, s.Time}})
	l.judge()
	return l
}

// judge marks the stretches that are trusted, from the last back.
func (l *Log) judge() {
	// ended is when the stretch truly ended. Until its run has a stretch that is taken to be right, that is only the latest possible.
	ended, anchored, inLastRun := l.end().date, false, true
	for i := len(l.stretches) - 1; i >= 0; i-- {
		s := &l.stretches[i]
		possible := !s.last.date.Before(beforeAnyRegistry)
		if !anchored && possible && s.last.date.Sub(ended) <= tolerance {
			ended, anchored = s.last.date, true
		}
		s.trusted = anchored && ended.Sub(s.last.date).Abs() <= tolerance
		if inLastRun && possible {
			l.lead = ended.Sub(s.last.date)
		}
		if i == 0 {
			return
		}
		step := &l.steps[i-1]
		ended = ended.Add(-s.last.date.Sub(s.first.date)).Add(-step.Took)
		anchored, inLastRun = anchored && step.Timed, inLastRun && step.Timed
	}
}

func (l *Log) end() root { return l.stretches[len(l.stretches)-1].last }

// MayEndBefore reports whether the log's last root was sealed before a time, if the steps ahead that nothing
// has undone were the clocks going wrong. The root of that time may then be one that the log lacks.
func (l *Log) MayEndBefore(at time.Time) bool {
	return l.lead > tolerance && !l.end().date.Add(-l.lead).After(at)
}

// Find returns the epoch whose root was the latest at a time, which must be before the log's last date.
// dateOf gives the dates of roots. The dates must pass that time just once, and in a stretch or an outage that is trusted.
func (l *Log) Find(at time.Time, dateOf func(epoch uint64) (time.Time, error)) (uint64, error) {
	var passes []uint64
	certain := true
	for _, outage := range l.outages() {
		if !outage.Before.After(at) && outage.After.After(at) {
			passes, certain = append(passes, outage.Epoch-1), certain && !outage.mayBeAStep
		}
	}
	var earlier error
	for _, s := range slices.Backward(l.stretches) {
		if !s.passes(at) {
			continue
		} else if len(passes) > 1 {
			break
		}
		epoch, err := search(s.first, s.last, at, dateOf)
		if tooEarly, ok := errors.AsType[beforeFirst](err); ok {
			earlier = l.tooEarly(root(tooEarly), s.trusted)
			continue
		} else if err != nil && (!s.trusted || len(passes) > 0) {
			return 0, fmt.Errorf("%w: they may have passed it between epochs %d and %d, which cannot be searched: %s", ErrAmbiguous, s.first.epoch, s.last.epoch, err.Error())
		} else if err != nil {
			return 0, err
		}
		passes, certain = append(passes, epoch), certain && s.trusted
	}
	switch {
	case len(passes) == 1 && certain:
		return passes[0], nil
	case len(passes) == 1:
		return 0, fmt.Errorf("%w: the dates give epoch %d, but a step of the clocks shows that they may have been wrong then", ErrAmbiguous, passes[0])
	case len(passes) > 1:
		return 0, fmt.Errorf("%w: they passed it after the epochs %v", ErrAmbiguous, slices.Sorted(slices.Values(passes)))
	}
	return 0, l.unpassed(at, earlier)
}

// tooEarly explains a time that is before the date of the first stretch's first root.
func (l *Log) tooEarly(first root, trusted bool) error {
	if l.partial {
		return fmt.Errorf("%w: their steps are listed only from epoch %d on, which is of %s", ErrAmbiguous, first.epoch, first.date.Format(time.RFC3339))
	} else if !trusted {
		return fmt.Errorf("%w: the registry's first root is dated %s, when they may have been wrong", ErrAmbiguous, first.date.Format(time.RFC3339))
	}
	return fmt.Errorf("%w: the registry's first root is of %s", remote.ErrOutsideWindow, first.date.Format(time.RFC3339))
}

// unpassed explains a time that lies in no stretch and no outage.
func (l *Log) unpassed(at time.Time, tooEarly error) error {
	if tooEarly != nil {
		return tooEarly
	}
	for _, step := range slices.Backward(l.steps) {
		if !step.Before.After(at) && step.After.After(at) {
			return fmt.Errorf("%w: they jumped over it after epoch %d", ErrAmbiguous, step.Epoch-1)
		}
	}
	return fmt.Errorf("%w: no root is dated near it", ErrAmbiguous)
}

// An outage is a step that no timer spans, between two stretches that are trusted.
type outage struct {
	verify.ClockStep
	// mayBeAStep says that it is long enough to hide the undoing of an earlier step back.
	mayBeAStep bool
}

func (l *Log) outages() (all []outage) {
	var behind time.Duration // how far the clocks may have been set back wrongly, and still be so
	for i, step := range l.steps {
		if step.Timed || step.By() < 0 {
			behind = max(0, behind-step.By())
			continue
		}
		mayBeAStep := behind > tolerance && step.By() >= behind-tolerance
		if mayBeAStep {
			behind = 0
		}
		if l.stretches[i].trusted && l.stretches[i+1].trusted {
			all = append(all, outage{step, mayBeAStep})
		}
	}
	return all
}
