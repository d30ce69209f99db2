package history

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/client"
)

// A fate is what all of a write's results say together.
type fate uint8

const (
	inDoubt fate = iota
	sealed
	superseded
	conditionFailed
	refused
)

func (f fate) String() string {
	return [...]string{"unknown", "sealed", "superseded", "condition_failed", "refused"}[f]
}

func fateOf(result *Result) (fate, error) {
	switch result.Outcome {
	case client.Unknown.String():
		return inDoubt, nil
	case client.Sealed.String():
		return sealed, nil
	case client.Superseded.String():
		return superseded, nil
	case client.Refused.String():
		if result.Reason == client.ConditionFailed {
			return conditionFailed, nil
		}
		return refused, nil
	}
	return 0, fmt.Errorf("unknown outcome %q", result.Outcome)
}

type write struct {
	op       int
	value    value
	requires *value // its condition
	floor    uint64 // an epoch that was sealed before it was sent
	sentMs   int64
	txn      *txn // nil unless it stands for a whole transaction
	// appliedBy, unless zero, is an epoch by whose end a write in doubt was applied.
	appliedBy uint64

	results  int
	fate     fate
	epoch    uint64
	from, to int // the lines on which it was sent and settled
}

// A story is all that happened to one key.
type story struct {
	key       []byte
	writes    []*write
	sightings []sighting
	claims    []sighting // what sealed transactions have checked, and what versions say
	pedigrees []pedigree
	byEpoch   map[uint64]*value // of sightings, once they are all known
}

func (r *run) story(key []byte) *story {
	s := r.keys[string(key)]
	if s == nil {
		s = &story{key: key}
		r.keys[string(key)] = s
	}
	return s
}

func (r *run) takeSent(sent *Sent, ms int64) error {
	if r.writes[sent.Op] != nil {
		return fmt.Errorf("a second write %d", sent.Op)
	}
	w, s := r.newWrite(sent.Op, sent, ms), r.story(sent.Key)
	r.writes[sent.Op], s.writes = w, append(s.writes, w)
	return nil
}

func (r *run) newWrite(op int, sent *Sent, ms int64) *write {
	w := &write{op: op, floor: r.last, sentMs: ms, from: r.line}
	if !sent.Delete {
		w.value = sha256.Sum256(sent.Value)
	}
	if sent.IfAbsent || sent.IfValueHash != nil {
		w.requires = new(value)
		copy(w.requires[:], sent.IfValueHash)
	}
	return w
}

func (r *run) takeResult(result *Result, ms int64) error {
	w := r.writes[result.Op]
	if w == nil {
		return fmt.Errorf("a result of write %d, which was not sent", result.Op)
	}
	// Rivals can keep a transaction from being decided, but not from repeating a failure that it has had.
	if result.GaveUp && (w.txn == nil || !w.txn.contended || w.fate == conditionFailed) {
		r.service.failures = append(r.service.failures, failure{span: span{w.sentMs, ms}, line: r.line, result: result})
	}
	fate, err := fateOf(result)
	if w.results++; w.results > 1 {
		r.outcomesOf(w).Retries++
	}
	switch {
	case err != nil || fate == inDoubt:
		return err
	case w.fate == inDoubt:
		w.fate, w.epoch, w.to = fate, result.Epoch, r.line
	case w.txn != nil && w.fate == conditionFailed && fate == conditionFailed:
		// Each shard tests its own conditions, so several may fail, in different epochs.
		w.txn.failedAlso = append(w.txn.failedAlso, result.Epoch)
		return nil
	case w.txn != nil && w.fate == conditionFailed && fate == refused:
		return nil // A retry names no epoch while one of its shards shows nothing. That is judged as service, above.
	case w.fate != fate || w.epoch != result.Epoch:
		r.violatef(AppliedTwice, "line %d: write %d ended %v in epoch %d, and its retry %v in epoch %d", r.line, w.op, w.fate, w.epoch, fate, result.Epoch)
		return nil
	default:
		return nil
	}
	if fate == sealed {
		outcomes := r.outcomesOf(w)
		outcomes.MaxAckMs = max(outcomes.MaxAckMs, ms-w.sentMs)
		r.dates.sealed(w.epoch, w.sentMs)
	}
	// This ties the order of epochs to real time, so that the order of a key's
	// writes can be judged by epochs alone.
	if fate != refused && w.epoch <= w.floor {
		r.violatef(Order, "line %d: write %d was decided in epoch %d, though %d was sealed before it was sent", r.line, w.op, w.epoch, w.floor)
	}
	r.last = max(r.last, w.epoch)
	return nil
}

func (r *run) checkKeys() {
	keys := slices.Sorted(maps.Keys(r.keys))
	r.enterTxns()
	r.spreadRanges(keys)
	r.checkTxns()
	for _, key := range keys {
		if s := r.keys[key]; len(s.pedigrees) > 0 {
			r.checkVersions(s)
		}
	}
	for _, found := range inParallel(keys, func(key string) Violation { return r.keys[key].judge() }) {
		if found.Kind != "" {
			r.violatef(found.Kind, "%s", found.Detail)
		}
	}
	r.Keys += len(keys)
	for _, w := range r.writes {
		o := r.outcomesOf(w)
		counts := [...]*int{
			inDoubt: &o.Unknown, sealed: &o.Sealed, superseded: &o.Superseded, conditionFailed: &o.ConditionsFailed, refused: &o.Refused,
		}
		*counts[w.fate]++
	}
}

func (r *run) outcomesOf(w *write) *Outcomes {
	if w.txn != nil {
		return &r.Transactions.Outcomes
	}
	return &r.Outcomes
}

// checkAcknowledged requires that there are acknowledged writes, and for each a
// proof at its epoch, and proofs from two replicas. What those show is judged
// with the key's order.
func (r *run) checkAcknowledged() {
	found := false
	for _, key := range slices.Sorted(maps.Keys(r.keys)) {
		s := r.keys[key]
		for _, w := range s.writes {
			if w.fate != sealed {
				continue
			}
			found = true
			if !slices.ContainsFunc(s.sightings, func(seen sighting) bool { return seen.epoch == w.epoch }) {
				r.violatef(Unproven, "line %d: nobody proved key %x at epoch %d, where write %d was sealed", w.to, s.key, w.epoch, w.op)
			}
			if !s.heldTwice(w.epoch, w.to, r.line) {
				r.violatef(OneCopy, "line %d: no two replicas proved key %x at epoch %d or later", w.to, s.key, w.epoch)
			}
		}
	}
	if !found {
		r.violatef(NoProgress, "no write was acknowledged")
	}
}

// heldTwice reports whether two nodes proved the key from their own replicas,
// at epoch or later, between two lines.
func (s *story) heldTwice(epoch uint64, from, to int) bool {
	var first *sighting
	for i := range s.sightings {
		switch seen := &s.sightings[i]; {
		case !seen.local || seen.epoch < epoch || seen.line < from || seen.line > to:
		case first == nil:
			first = seen
		case first.node != seen.node:
			return true
		}
	}
	return false
}
