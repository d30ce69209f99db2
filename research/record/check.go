package main

import (
	"fmt"
	"maps"
	"slices"
	"sort"
)

// A write is what all the calls with one serial add up to. Every put has a value of its own.
type write struct {
	event
	applied bool // sealed or superseded
	doubt   bool // no call settled it
}

type keyLog struct {
	writes []*write
	sealed []*write // by epoch
	byVal  map[string]*write
	seen   map[uint64]string // what proofs showed, by epoch
}

type verdict struct {
	found  map[string][]string
	counts map[string]int
}

func (v *verdict) fail(kind, format string, args ...any) {
	v.found[kind] = append(v.found[kind], fmt.Sprintf(format, args...))
}

func (v *verdict) total() (n int) {
	for _, f := range v.found {
		n += len(f)
	}
	return n
}

// checkLog judges the history of one root log. Epochs order everything, so it needs no search.
func checkLog(events []event) *verdict {
	v := &verdict{found: map[string][]string{}, counts: map[string]int{}}
	checkEpochs(events, v)
	events = checkEchoes(events, v)
	keys := map[string]*keyLog{}
	logOf := func(k string) *keyLog {
		if keys[k] == nil {
			keys[k] = &keyLog{byVal: map[string]*write{}, seen: map[uint64]string{}}
		}
		return keys[k]
	}
	writes := mergeCalls(events, v)
	for _, w := range writes {
		l := logOf(w.Key)
		l.writes = append(l.writes, w)
		if w.Val != "" {
			l.byVal[w.Val] = w
		}
		if w.Outcome == "sealed" {
			l.sealed = append(l.sealed, w)
		}
		if w.Epoch != 0 && w.Epoch <= w.Seen {
			v.fail("order", "write %d landed in epoch %d, but %d was seen before it was sent", w.Serial, w.Epoch, w.Seen)
		}
	}
	for _, e := range events {
		if e.Kind == "check" {
			logOf(e.Key)
		}
	}
	for _, l := range keys {
		sort.SliceStable(l.sealed, func(i, j int) bool { return l.sealed[i].Epoch < l.sealed[j].Epoch })
	}
	names := slices.Sorted(maps.Keys(keys))
	observe := func(key string, epoch uint64, val string) {
		l := logOf(key)
		if old, ok := l.seen[epoch]; ok && old != val {
			v.fail("two_answers", "%.60q at epoch %d was proven as %q and as %q", key, epoch, old, val)
		} else if !ok {
			l.seen[epoch] = val
		}
	}
	for _, e := range events {
		switch e.Kind {
		case "history":
			checkVersions(e, v, observe)
		case "read", "range":
			v.counts[e.Kind+"s"]++
			if e.Asked != 0 {
				v.counts["at_named_epoch"]++
			}
			if e.Note == "watch" || e.Note == "many" || e.Note == "http" {
				v.counts[e.Note+"_answers"]++
			}
			if e.Kind == "read" {
				if e.Val == "" {
					v.counts["absences"]++
				}
				observe(e.Key, e.Epoch, e.Val)
				continue
			}
			got := map[string]bool{}
			for i, r := range e.Records {
				if r[0] < e.Key || e.End != "" && r[0] >= e.End || i > 0 && r[0] <= e.Records[i-1][0] {
					v.fail("bad_range", "%.60q is out of order or bounds at epoch %d", r[0], e.Epoch)
				}
				got[r[0]] = true
				observe(r[0], e.Epoch, r[1])
			}
			v.counts["range_records"] += len(e.Records)
			for _, k := range names[sort.SearchStrings(names, e.Key):] {
				if e.End != "" && k >= e.End {
					break
				} else if !got[k] {
					observe(k, e.Epoch, "")
				}
			}
		case "sum":
			v.counts["sums_"+e.Note]++
			if e.Root != e.Want {
				v.fail("wrong_sum", "epoch %d: %s give %s, the root is %s", e.Epoch, e.Note, e.Want, e.Root)
			}
		case "frozen":
			v.counts["quorumless_checks"]++
			if e.Root != e.Want {
				v.fail("guessed", "%s", e.Note)
			}
		case "copies":
			v.counts["copy_checks"]++
			if e.Count < 2 {
				v.fail("one_copy", "%.60q is proven by %d of its holders at epoch %d", e.Key, e.Count, e.Epoch)
			}
		case "budget":
			v.counts["budget_checks"]++
			if allowed := 1.3*float64(e.Serial) + 8*(e.T1-e.T0) + retryBurst; float64(e.Count) > allowed {
				v.fail("over_budget", "%d reads made %d requests in %.0f s", e.Serial, e.Count, e.T1-e.T0)
			}
		case "objects":
			v.counts["objects_verified"]++
			if e.Count != int(e.Serial) {
				v.fail("bad_objects", "%s gives %d records at epoch %d, and a listing %d", e.Node, e.Count, e.Epoch, e.Serial)
			}
		case "fault":
			v.counts["faults"]++
			v.counts["fault_"+e.Reason]++
		case "op":
			v.counts["op_"+e.Reason]++
		case "problem":
			v.fail(e.Reason, "%.0f s: %s", e.T1, e.Note)
		}
	}
	for key, l := range keys {
		l.check(key, v)
	}
	checkTxns(events, writes, keys, v)
	checkStrides(events, v)
	checkRoots(events, v)
	checkService(events, v)
	checkStatements(events, v)
	return v
}

// checkEpochs requires that each answer is of the epoch that was asked for, whatever its key.
func checkEpochs(events []event, v *verdict) {
	for _, e := range events {
		if e.Kind == "read" || e.Kind == "range" {
			if e.Asked != 0 && e.Epoch != e.Asked {
				v.fail("wrong_epoch", "%.60q: asked for epoch %d, got %d", e.Key, e.Asked, e.Epoch)
			}
			if e.Epoch < e.Floor {
				v.fail("went_back", "%.1f s: client %d's %s (%.40q) of %.60q was at epoch %d after %d", e.T0, e.Client, e.Kind, e.Note, e.Key, e.Epoch, e.Floor)
			}
		}
	}
}

func mergeCalls(events []event, v *verdict) map[int64]*write {
	writes := map[int64]*write{}
	for _, e := range events {
		if e.Kind != "write" {
			continue
		}
		settled := e.Outcome == "sealed" || e.Outcome == "superseded" || e.Reason == "condition_failed"
		next := &write{event: e, applied: settled && e.Outcome != "refused", doubt: e.Outcome == "unknown"}
		old := writes[e.Serial]
		switch {
		case old == nil:
			writes[e.Serial] = next
			continue
		case e.Raw && old.Epoch == 0 && !old.doubt:
			writes[e.Serial] = next // The attempt before was refused.
		case e.Raw && !settled:
		case old.doubt && settled:
			writes[e.Serial] = next
		case e.Txn != 0 && e.Reason == "condition_failed" && old.Reason == e.Reason && e.Epoch != old.Epoch:
			v.fail("txn_failed_in_two_epochs", "transaction %d failed its condition in epoch %d, and its retry in %d", e.Txn, old.Epoch, e.Epoch)
		case settled && (e.Outcome != old.Outcome || e.Epoch != old.Epoch):
			v.fail("applied_twice", "write %d of %.60q: %s at %d, then %s at %d under one id", e.Serial, e.Key, old.Outcome, old.Epoch, e.Outcome, e.Epoch)
		case !settled && e.Outcome == "refused" && old.applied:
			v.fail("applied_refused", "write %d was %s, and its retry refused as never applied", e.Serial, old.Outcome)
		case !settled && e.Outcome == "refused" && old.doubt:
			writes[e.Serial] = next // The client claims that no attempt was applied. Hold it to that.
		}
		v.counts["retries"]++
		if settled {
			v.counts["retries_settled"]++
		}
	}
	for _, w := range writes {
		if w.Reason == "condition_failed" {
			v.counts["condition_failed"]++
		} else {
			v.counts[w.Outcome]++
		}
		if w.Cond != "" {
			v.counts["conditional"]++
		}
	}
	return writes
}

// last returns the newest acknowledged write at or before an epoch.
func (l *keyLog) last(epoch uint64) *write {
	if i := sort.Search(len(l.sealed), func(i int) bool { return l.sealed[i].Epoch > epoch }); i > 0 {
		return l.sealed[i-1]
	}
	return &write{}
}

// possible returns the values that the key may have had when an epoch was sealed.
func (l *keyLog) possible(epoch uint64, doubts []*write) []string {
	base := l.last(epoch)
	vals := []string{base.Val}
	for _, w := range doubts {
		if base.Epoch < epoch && w.Seen < epoch {
			vals = append(vals, w.Val)
		}
	}
	return vals
}

func (l *keyLog) check(key string, v *verdict) {
	var doubts []*write
	landed := map[uint64][]*write{}
	for _, w := range l.writes {
		if w.doubt {
			doubts = append(doubts, w)
		} else if w.applied {
			landed[w.Epoch] = append(landed[w.Epoch], w)
		}
	}
	for i := 1; i < len(l.sealed); i++ {
		if a, b := l.sealed[i-1], l.sealed[i]; a.Epoch == b.Epoch && a.Val != b.Val {
			v.fail("two_winners", "%.60q: writes %d and %d were both acknowledged in epoch %d", key, a.Serial, b.Serial, a.Epoch)
		}
	}
	gone, previous := map[string]bool{}, ""
	var previousEpoch uint64
	for _, epoch := range slices.Sorted(maps.Keys(l.seen)) {
		val, base := l.seen[epoch], l.last(epoch)
		switch w := l.byVal[val]; {
		case val != "" && w == nil:
			v.fail("invented", "%.60q shows %s at epoch %d, which nobody wrote", key, val, epoch)
		case val != "" && w.Outcome == "refused":
			v.fail("refused_appeared", "%.60q shows write %d at epoch %d, which was refused (%s)", key, w.Serial, epoch, w.Reason)
		case !slices.Contains(l.possible(epoch, doubts), val):
			v.fail("lost_write", "%.60q at epoch %d shows %q; write %d put %q in epoch %d", key, epoch, val, base.Serial, base.Val, base.Epoch)
		case val != "" && (gone[val] || w.doubt && val == previous && base.Epoch > previousEpoch):
			v.fail("applied_twice", "%.60q shows %s again at epoch %d", key, val, epoch)
		}
		if previous != val {
			gone[previous] = true
		}
		previous, previousEpoch = val, epoch
	}
	swapped := map[string]*write{}
	for _, w := range l.writes {
		if w.Outcome == "superseded" && l.last(w.Epoch).Epoch != w.Epoch && !slices.ContainsFunc(doubts, func(d *write) bool { return d.Seen < w.Epoch }) {
			v.fail("superseded_by_nothing", "%.60q: write %d in epoch %d", key, w.Serial, w.Epoch)
		}
		if w.Cond == "" || w.Epoch == 0 {
			continue
		}
		// What the condition may have met: the epoch before, or another write of its own epoch.
		met := l.possible(w.Epoch-1, doubts)
		if val, ok := l.seen[w.Epoch-1]; ok {
			met = []string{val}
		}
		for _, o := range slices.Concat(landed[w.Epoch], doubts) {
			if o != w && o.Seen < w.Epoch {
				met = append(met, o.Val)
			}
		}
		holds := func(val string) bool { return val == w.Cond || val == "" && w.Cond == "absent" }
		if w.applied && !slices.ContainsFunc(met, holds) {
			v.fail("condition", "%.60q: write %d was applied in epoch %d though %q was false", key, w.Serial, w.Epoch, w.Cond)
		} else if !w.applied && w.Txn == 0 && !slices.ContainsFunc(met, func(s string) bool { return !holds(s) }) {
			v.fail("condition", "%.60q: write %d failed in epoch %d though %q was true", key, w.Serial, w.Epoch, w.Cond)
		}
		if w.applied && w.Cond != "absent" {
			if o := swapped[w.Cond]; o != nil {
				v.fail("condition", "%.60q: writes %d and %d both replaced %s", key, o.Serial, w.Serial, w.Cond)
			}
			swapped[w.Cond] = w
		}
	}
}

func checkRoots(events []event, v *verdict) {
	roots, times := map[uint64]string{}, map[uint64]int64{}
	var newest uint64
	for _, e := range events {
		if e.Root == "" || e.Kind == "frozen" {
			continue
		}
		if old, ok := roots[e.Epoch]; ok && old != e.Root || e.Millis != 0 && times[e.Epoch] != 0 && times[e.Epoch] != e.Millis {
			v.fail("fork", "epoch %d has roots %s and %s (%s)", e.Epoch, old, e.Root, e.Node)
		}
		roots[e.Epoch] = e.Root
		if e.Millis != 0 {
			times[e.Epoch], newest = e.Millis, max(newest, e.Epoch)
		}
	}
	v.counts["roots"] = len(times)
	if i := slices.IndexFunc(events, func(e event) bool { return e.Kind == "handover" }); i >= 0 {
		newest = min(newest, events[i].Epoch) // Nobody can be asked for the lost roots.
	}
	finished := slices.ContainsFunc(events, func(e event) bool { return e.Kind == "copies" })
	for epoch := uint64(2); finished && epoch <= newest; epoch++ {
		if times[epoch] == 0 {
			v.fail("gap", "no signed root of epoch %d", epoch)
		}
	}
}
