package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// This file judges transactions. An epoch must equal its plain writes followed by its transactions in any
// order. So each write of a transaction joins its key's story, where no other may replace it in that
// epoch, and what the transaction only checks must hold at the epoch's end.

// A txn is a transaction. Its own write has only the fate, which each of ops gets at the end.
type txn struct {
	*write
	ops        []txnOp // the first is the marker
	contended  bool
	failedAlso []uint64 // the epochs of a failed condition, as retries gave them
}

type txnOp struct {
	*write
	story *story
	check bool
}

// A bank is the accounts, and the balance in each value that was sent for one.
type bank struct {
	accounts []*story
	balances map[value]int64
}

func (r *run) takeBank(keys []Hex) {
	r.bank = bank{balances: map[value]int64{{}: 0}}
	for _, key := range keys {
		r.bank.accounts = append(r.bank.accounts, r.story(key))
	}
}

func (r *run) takeTxn(sent *SentTxn, ms int64) error {
	switch {
	case r.writes[sent.Op] != nil:
		return fmt.Errorf("a second write %d", sent.Op)
	case len(sent.Writes) == 0:
		return fmt.Errorf("transaction %d writes nothing", sent.Op)
	}
	t := &txn{write: r.newWrite(sent.Op, &Sent{}, ms), contended: sent.Contended}
	for i, s := range slices.Concat(sent.Writes, sent.Checks) {
		o := txnOp{r.newWrite(sent.Op, &s, ms), r.story(s.Key), i >= len(sent.Writes)}
		switch {
		case o.check && o.requires == nil:
			return fmt.Errorf("transaction %d has a check without a condition", sent.Op)
		case !o.check && !s.Delete && slices.Contains(r.bank.accounts, o.story):
			r.bank.balances[o.value] = balanceOf(s.Value)
		}
		t.ops = append(t.ops, o)
	}
	t.txn, r.writes[sent.Op], r.txns = t, t.write, append(r.txns, t)
	return nil
}

// enterTxns puts the transactions' writes into their keys' stories, before any story is judged.
func (r *run) enterTxns() {
	for _, t := range r.txns {
		for _, o := range t.ops {
			// A false condition may be another key's, so here it is only a refusal.
			if o.fate, o.epoch, o.to = t.fate, t.epoch, t.to; t.fate == conditionFailed {
				o.fate = refused
			}
			if !o.check {
				o.story.writes = append(o.story.writes, o.write)
			}
		}
	}
}

// checkTxns comes once the stories have all their sightings. It narrows down the transactions in doubt.
func (r *run) checkTxns() {
	for _, t := range r.txns {
		switch t.fate {
		case sealed:
			r.checkWhole(t)
		case conditionFailed:
			for _, epoch := range append(t.failedAlso, t.epoch) {
				if !slices.ContainsFunc(t.ops, func(o txnOp) bool { return o.mayFail(epoch) }) {
					r.violatef(Order, "line %d: transaction %d failed in epoch %d, though all its conditions held", t.to, t.op, epoch)
				}
			}
		case inDoubt:
			t.followMarker()
		case superseded:
			r.violatef(Torn, "line %d: transaction %d was superseded", t.to, t.op)
		case refused:
		}
	}
	r.checkSums()
}

// at returns what proofs showed of the key at an epoch, or nil.
func (s *story) at(epoch uint64) *value {
	if s.byEpoch == nil {
		s.byEpoch = map[uint64]*value{}
		for i := range s.sightings {
			s.byEpoch[s.sightings[i].epoch] = &s.sightings[i].value
		}
	}
	return s.byEpoch[epoch]
}

func (r *run) checkWhole(t *txn) {
	for _, o := range t.ops {
		seen := o.story.at(t.epoch)
		switch {
		case !o.check && seen != nil && *seen != o.value:
			r.violatef(Torn, "line %d: epoch %d lacks transaction %d's write to key %x", t.to, t.epoch, t.op, o.story.key)
		case o.check && seen != nil && *seen != *o.requires:
			r.violatef(Order, "line %d: epoch %d has transaction %d, and its check of key %x is false", t.to, t.epoch, t.op, o.story.key)
		case o.check && seen == nil:
			o.story.claims = append(o.story.claims, sighting{value: *o.requires, epoch: t.epoch})
		}
	}
}

// mayFail reports whether the condition may have been false at some moment of an epoch.
func (o txnOp) mayFail(epoch uint64) bool {
	if o.requires == nil {
		return false
	}
	before := o.story.at(epoch - 1)
	return before == nil || *before != *o.requires || slices.ContainsFunc(o.story.writes, func(w *write) bool {
		return (w.fate == sealed || w.fate == superseded) && w.epoch == epoch || w.fate == inDoubt && w.floor < epoch
	})
}

// followMarker requires of each write what the marker shows: that it was not applied
// while that was absent, and was applied by the time that it was present.
func (t *txn) followMarker() {
	floor, by := t.floor, uint64(math.MaxUint64)
	for _, seen := range t.ops[0].story.sightings {
		if seen.value == (value{}) {
			floor = max(floor, seen.epoch)
		} else {
			by = min(by, seen.epoch)
		}
	}
	if by <= floor {
		return // The marker's own story has no order.
	}
	for _, o := range t.ops {
		if o.floor = floor; by != math.MaxUint64 {
			o.appliedBy = by
		}
	}
}

// checkSums requires that the balances come to zero in each epoch of which all were proven.
func (r *run) checkSums() {
	if len(r.bank.accounts) == 0 {
		return
	}
	first := r.bank.accounts[0]
	first.at(0)
	for _, epoch := range slices.Sorted(maps.Keys(first.byEpoch)) {
		if slices.ContainsFunc(r.bank.accounts, func(s *story) bool { return s.at(epoch) == nil }) {
			continue
		}
		var sum int64
		for _, s := range r.bank.accounts {
			sum += r.bank.balances[*s.at(epoch)]
		}
		if r.Transactions.Sums++; sum != 0 {
			r.violatef(Torn, "in epoch %d the accounts come to %d, so it shows a part of some transfer", epoch, sum)
		}
	}
}
