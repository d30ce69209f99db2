package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// maxSearchTime bounds the search for an order of one key's writes.
const maxSearchTime = time.Minute

// The register is the model of one key. Porcupine's clock is the epoch and not
// real time, since a read may be old as long as it says so. A write happens within
// its epoch, one in doubt in any epoch after it was sent or never, and a proof
// shows the end of an epoch.
var register = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, _ any) (bool, any) {
		if w, ok := input.(*write); ok {
			return before.(state).apply(w)
		}
		return before.(state).seal(input.(*value))
	},
}

type state struct {
	value value
	// final means that a write of this epoch was acknowledged, so none may replace
	// it. awaited means that one was superseded, so another must.
	final, awaited bool
}

func (s state) apply(w *write) (bool, state) {
	if holds := w.requires == nil || *w.requires == s.value; !holds {
		return w.fate == conditionFailed || w.fate == inDoubt && w.appliedBy == 0, s
	}
	legal := w.fate != conditionFailed && (!s.final || w.value == s.value)
	return legal, state{value: w.value, final: s.final || w.fate == sealed, awaited: w.fate == superseded}
}

// seal ends an epoch, of which proofs showed seen unless that is nil.
func (s state) seal(seen *value) (bool, state) {
	return !s.awaited && (seen == nil || *seen == s.value), state{value: s.value}
}

// judge returns the plainest way in which the story breaks a promise, or the zero Violation.
func (s *story) judge() Violation {
	violation := func(kind Kind, format string, args ...any) Violation {
		return Violation{kind, fmt.Sprintf("key %x: %s: %s", s.key, fmt.Sprintf(format, args...), s)}
	}
	ends := map[uint64]*value{}
	for i := range s.sightings {
		seen := &s.sightings[i]
		if known := ends[seen.epoch]; known != nil && *known != seen.value {
			return violation(Fork, "two proofs for epoch %d differ", seen.epoch)
		}
		ends[seen.epoch] = &seen.value
	}
	var operations []porcupine.Operation
	for _, claim := range s.claims {
		end := 2*int64(claim.epoch) + 1
		operations = append(operations, porcupine.Operation{Input: &claim.value, Call: end, Return: end})
	}
	for _, w := range s.writes {
		during := porcupine.Operation{Input: w, Call: 2 * int64(w.epoch), Return: 2 * int64(w.epoch)}
		switch {
		case w.fate == sealed && ends[w.epoch] != nil && *ends[w.epoch] != w.value:
			return violation(LostWrite, "epoch %d does not show write %d", w.epoch, w.op)
		case (w.fate == refused || w.fate == conditionFailed) && s.shows(w):
			return violation(RefusedAppeared, "write %d was refused", w.op)
		case w.fate == refused:
			continue
		case w.fate == inDoubt:
			during.Call, during.Return = 2*int64(w.floor+1), math.MaxInt64
			if w.appliedBy != 0 {
				during.Return = 2 * int64(w.appliedBy)
			}
		case ends[w.epoch] == nil:
			ends[w.epoch] = nil // The epoch ends even if no proof shows how.
		}
		operations = append(operations, during)
	}
	for epoch, seen := range ends {
		operations = append(operations, porcupine.Operation{Input: seen, Call: 2*int64(epoch) + 1, Return: 2*int64(epoch) + 1})
	}
	switch porcupine.CheckOperationsTimeout(register, operations, maxSearchTime) {
	case porcupine.Ok:
		return Violation{}
	case porcupine.Illegal:
		return violation(Order, "no order explains it")
	default:
		return violation(Order, "no order was found in %v", maxSearchTime)
	}
}

// shows reports whether a proof showed a value that only w wrote.
func (s *story) shows(w *write) bool {
	return w.value != value{} &&
		slices.ContainsFunc(s.sightings, func(seen sighting) bool { return seen.value == w.value }) &&
		!slices.ContainsFunc(s.writes, func(other *write) bool { return other != w && other.value == w.value })
}

func (v value) String() string {
	if v == (value{}) {
		return "absent"
	}
	return fmt.Sprintf("%x", v[:3])
}

// String lists the writes, and each change that proofs showed.
func (s *story) String() string {
	var parts []string
	for _, w := range s.writes {
		condition := ""
		if w.requires != nil {
			condition = " if " + w.requires.String()
		}
		parts = append(parts, fmt.Sprintf("write %d after epoch %d of %v%s: %v in %d", w.op, w.floor, w.value, condition, w.fate, w.epoch))
	}
	shown := map[uint64]value{}
	for _, seen := range s.sightings {
		shown[seen.epoch] = seen.value
	}
	epochs := slices.CompactFunc(slices.Sorted(maps.Keys(shown)), func(a, b uint64) bool { return shown[a] == shown[b] })
	for _, epoch := range epochs {
		parts = append(parts, fmt.Sprintf("epoch %d shows %v", epoch, shown[epoch]))
	}
	return strings.Join(parts, "; ")
}
