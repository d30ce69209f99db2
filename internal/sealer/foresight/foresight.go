// Package foresight applies the log's entries to copies of the ledger while they are being committed. So an epoch's
// view is computed during the sealers' and the keepers' fsyncs, and not after them (journal/seal-to-notice.md).
//
// A ledger is a function of the entries, so a copy is what the ledger will be if just those are committed. Until
// then nothing of it may be signed, stored or shown (R4).
package foresight

import (
	"bytes"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// maxSteps bounds how far a Seer looks.
const maxSteps = 16

// A Step is an entry, and what applying it comes to.
type Step struct {
	ledger.Entry
	data []byte
	// after is nil until the entry has been applied.
	after   *ledger.Ledger
	effects ledger.Effects
	sealed  Epoch
}

// An Epoch is the state that a seal leaves.
type Epoch struct {
	*ledger.State
	// Stated is the State's, computed once. It may be called from anywhere.
	Stated func() *ledger.Stated
}

// EpochOf returns the newest epoch of l.
func EpochOf(l *ledger.Ledger) Epoch {
	state := l.Freeze()
	return Epoch{state, sync.OnceValue(state.Stated)}
}

// A Seer belongs to the sealer's loop. Its zero value has foreseen nothing.
type Seer struct{ steps []*Step }

// Look takes the entries that follow l in the log. It returns the next epoch if it has just foreseen that, and its seal.
func (s *Seer) Look(l *ledger.Ledger, unapplied [][]byte) (Epoch, *ledger.Seal) {
	for i, data := range unapplied[:min(len(unapplied), maxSteps)] {
		if i < len(s.steps) && !bytes.Equal(s.steps[i].data, data) {
			s.steps = slices.Delete(s.steps, i, len(s.steps)) // Another leader has replaced it.
		}
		if i == len(s.steps) {
			step, err := decode(data)
			if err != nil {
				break // Next reports that, if the entry is committed.
			}
			s.steps = append(s.steps, step)
			if step.after = l.Fork(&step.Entry); step.after != nil {
				if step.apply(); step.effects.Sealed {
					return step.sealed, step.Seal
				}
			}
		}
		if l = s.steps[i].after; l == nil || s.steps[i].effects.Sealed {
			break
		}
	}
	return Epoch{}, nil
}

// Next returns the step of the next committed entry. The caller must Take it.
func (s *Seer) Next(data []byte) (*Step, error) {
	if len(s.steps) == 0 || !bytes.Equal(s.steps[0].data, data) {
		s.Forget()
		return decode(data)
	}
	step := s.steps[0]
	s.steps = slices.Delete(s.steps, 0, 1)
	return step, nil
}

// Forget is for when the ledger has been replaced.
func (s *Seer) Forget() { s.steps = nil }

// Take moves l on by the step. The Epoch is zero unless that has sealed one.
func (s *Step) Take(l *ledger.Ledger) (ledger.Effects, Epoch) {
	if s.after == nil {
		s.after = l
		s.apply()
	}
	*l = *s.after
	return s.effects, s.sealed
}

func (s *Step) apply() {
	if s.effects = s.after.Apply(&s.Entry); s.effects.Sealed {
		s.sealed = EpochOf(s.after)
	}
}

func decode(data []byte) (*Step, error) {
	step := &Step{data: data}
	return step, codec.Decode(data, &step.Entry)
}
