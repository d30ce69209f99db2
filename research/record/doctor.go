package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// doctor spoils a clean history in one way after another, and returns how many the checker missed.
func doctor(clean []event) (missed int) {
	if i := slices.IndexFunc(clean, func(e event) bool { return e.Kind == "handover" }); i >= 0 {
		finished := slices.IndexFunc(clean, func(e event) bool { return e.Kind == "round" && e.Reason == "finish" })
		return doctor(clean[:finished+1]) + doctorHandover(clean, handover{clean[i], clean[i].Epoch, clean[i].Floor})
	}
	// Only keys that no doubtful write touched, for which there is one right answer.
	doubtful, last := map[string]bool{}, map[string]event{}
	var scanned uint64
	for _, e := range clean {
		if e.Kind == "range" {
			scanned = max(scanned, e.Epoch)
		} else if e.Kind == "write" && e.Outcome == "unknown" {
			doubtful[e.Key] = true
		}
	}
	for _, e := range clean {
		if e.Kind == "write" && e.Outcome == "sealed" && e.Epoch > last[e.Key].Epoch {
			last[e.Key] = e
		}
	}
	final := func(e *event) bool {
		return e.Kind == "write" && e.Val != "" && !doubtful[e.Key] && last[e.Key].Serial == e.Serial && e.Outcome == "sealed" && e.Epoch < scanned
	}
	echoed := func(e *event) bool {
		return e.Kind == "history" && strings.Contains(e.Key, echoMark) && len(e.Records) > 0
	}
	// The values of the echoes and of the versions have checks of their own.
	read := func(e *event) bool {
		return e.Kind == "read" && e.Val != "" && !doubtful[e.Key] && !strings.Contains(e.Key, echoMark) && !strings.HasPrefix(e.Key, keptPrefix)
	}
	// late moves an event to a calm time after the history.
	end := clean[len(clean)-1].T1 + 100
	late := func(change func(*event)) func(*event) {
		return func(e *event) { e.T0, e.T1 = end, end+1; change(e) }
	}
	var newest event
	for _, e := range clean {
		if e.Kind == "root" && e.Epoch > newest.Epoch {
			newest = e
		}
	}
	patient := func(e *event) bool {
		return e.Kind == "write" && e.Client == 0 && e.Txn == 0 && e.Key[0] != keptPrefix[0] && e.Outcome == "sealed"
	}
	failure := func(reason string) func(*event) {
		return late(func(e *event) {
			*e = event{Kind: "refusal", Reason: reason, T0: end, T1: end + 1, Asked: newest.Epoch, Seen: newest.Epoch}
		})
	}
	var firstTxn uint64
	if i := slices.IndexFunc(clean, func(e event) bool { return e.Txn != 0 && e.Outcome == "sealed" }); i >= 0 {
		firstTxn = clean[i].Epoch
	}
	shown := func(e *event) bool {
		return e.Kind == "write" && e.Txn != 0 && e.Outcome == "sealed" && e.Val != "" && e.Epoch < max(newest.Epoch/2, firstTxn+3)
	}
	versions := func(e *event) bool { return e.Kind == "history" && len(e.Records) > 3 }
	return try(clean, []spoiling{
		{"a record proven absent", "lost_write", read, func(e *event) { e.Val, e.Epoch, e.Asked = "", 1<<30, 0; e.Root = "" }, true},
		{"an acknowledged write that no proof shows", "lost_write", final, func(e *event) { e.Val, e.Serial, e.Epoch = "ff", -1, e.Epoch+1 }, true},
		{"a value that nobody wrote", "invented", read, func(e *event) { e.Val, e.Epoch, e.Asked, e.Root = "ee", 1<<30, 0, "" }, true},
		{"a refused write that is visible", "refused_appeared", final, func(e *event) { e.Outcome, e.Epoch = "refused", 0 }, false},
		{"one id sealed in two epochs", "applied_twice", final, func(e *event) { e.Epoch++ }, true},
		{"two acknowledgements for a key in an epoch", "two_winners", final, func(e *event) { e.Val, e.Serial = "dd", -1 }, true},
		{"a false condition that passed", "condition", final, func(e *event) { e.Cond = "cc" }, false},
		{"a write in an epoch already seen", "order", final, func(e *event) { e.Seen = e.Epoch }, false},
		{"a range that omits a record", "lost_write", func(e *event) bool { return e.Kind == "range" && len(e.Records) > 20 }, func(e *event) { e.Records, e.Epoch, e.Asked, e.Root = e.Records[:1], 1<<30, 0, "" }, true},
		{"an answer from another epoch", "wrong_epoch", read, func(e *event) { e.Asked = e.Epoch + 1 }, false},
		{"an echo from another epoch", "wrong_epoch", read, func(e *event) { e.Key, e.Asked = keptPrefix+echoMark+"0", e.Epoch+1 }, true},
		{"a read that goes back", "went_back", read, func(e *event) { e.Floor = e.Epoch + 1 }, false},
		{"two roots of one epoch", "fork", kind("root"), func(e *event) { e.Root = "00" }, true},
		{"a missing epoch", "gap", kind("root"), func(e *event) { e.Epoch += 1 << 12 }, true},
		{"commitments that miss the root", "wrong_sum", kind("sum"), func(e *event) { e.Want = "00" }, false},
		{"a quorumless shard that moved", "guessed", kind("sum"), func(e *event) { e.Kind, e.Want = "frozen", "00" }, true},
		{"9 s between roots with no fault", "root_gap_calm", kind("root"), func(e *event) { e.Epoch, e.Millis = 1<<20+1, clean[0].Millis+int64(end+9)*1000 }, true},
		{"a write of 6 s with no fault", "slow_write_calm", patient, late(func(e *event) { e.Serial, e.T1 = -1, end+6 }), true},
		{"a refused write with no fault", "failed_write_calm", patient, late(func(e *event) { e.Serial, e.Outcome, e.Epoch, e.Val = -1, "refused", 0, "aa" }), true},
		{"a write that outlives its context", "write_hangs", patient, late(func(e *event) { e.Millis, e.T1 = 100, end+5 }), true},
		{"an id forgotten at once", "id_forgotten", patient, func(e *event) { e.Outcome, e.Reason, e.Epoch, e.IDEpoch = "unknown", "id_too_old", 0, newest.Epoch }, true},
		{"a refused read with no fault", "failed_read_calm", read, failure("get"), true},
		{"an epoch of the window on no node", "window_lost", read, failure("sweep"), true},
		{"a pinned epoch on no node", "pin_lost", read, failure("pin"), true},
		{"a root from the future", "misdated", kind("root"), func(e *event) { e.Millis += 1e7 }, true},
		{"half of a transaction", "half_txn", shown, func(e *event) { e.Serial, e.Key, e.Val, e.Cond = -1, e.Key+"!", "bb", "" }, true},
		{"a transaction whose check was false", "txn_condition", shown, func(e *event) { e.Kind, e.Key, e.Cond = "check", e.Key+"!", "cc" }, true},
		{"a transaction that failed for nothing", "txn_condition", shown, func(e *event) {
			e.Txn, e.Serial, e.Key, e.Cond, e.Outcome, e.Reason = -1, -1, e.Key+"!", "absent", "refused", "condition_failed"
		}, true},
		{"two transactions on a key in an epoch", "txn_shares_key", shown, func(e *event) { e.Txn, e.Serial = -1, -1 }, true},
		{"a superseded transaction", "txn_superseded", shown, func(e *event) { e.Serial, e.Outcome = -1, "superseded" }, true},
		{"a hidden version", "two_answers", versions, func(e *event) { e.Records = slices.Delete(slices.Clone(e.Records), 1, 2) }, true},
		{"a version twice", "bad_history", versions, func(e *event) { e.Records = append([][2]string{e.Records[0]}, e.Records...) }, true},
		{"an archived epoch refused", "archived_but_refused", kind("archived"), func(e *event) {
			*e = event{Kind: "refusal", Reason: "get", Outcome: "outside_window", Asked: e.Epoch, Seen: 1 << 20}
		}, true},
		{"a version for a put that changed nothing", "echo", echoed, func(e *event) {
			e.Records = append([][2]string{{fmt.Sprint(e.Epoch), e.Records[0][1]}}, e.Records...)
		}, true},
		{"a watch that misses a put", "two_answers", func(e *event) bool {
			return e.Kind == "range" && e.Key == queuePrefix && e.Note == "watch" && len(e.Records) > 250
		}, func(e *event) { e.Records = e.Records[1:] }, true},
		{"beats that come each second", "fast_beats", kind("statement"), func(e *event) { e.Epoch, e.Beat, e.Millis = e.Epoch+10, e.Beat+10, e.Millis+10_000 }, true},
		{"two interim seals in a beat", "too_many_seals", kind("statement"), func(e *event) { e.Epoch += 3 }, true},
		{"a window that counts epochs", "short_window", kind("statement"), func(e *event) { e.WindowStart = e.Epoch - min(e.Epoch, uint64(clean[0].Count)) }, false},
		{"ids that live for a minute", "short_ids", kind("statement"), func(e *event) { e.IDEpoch = e.Epoch - min(e.Epoch, 30) }, false},
		{"a deadline that opens again", "statement_went_back", kind("statement"), func(e *event) { e.Epoch, e.JudgedFrom = e.Epoch+1, 0 }, true},
		{"a retry of a sealed write that is refused", "applied_refused", final, func(e *event) { e.Outcome, e.Reason, e.Epoch, e.Raw = "refused", "expired", 0, false }, true},
		{"five requests for each read", "over_budget", read, func(e *event) { *e = event{Kind: "budget", Serial: 1000, Count: 5000, T1: 10} }, true},
		{"objects that lack a record", "bad_objects", kind("objects"), func(e *event) { e.Count-- }, false},
		{"one copy", "one_copy", kind("copies"), func(e *event) { e.Count = 1 }, false},
	})
}

// doctorHandover spoils what only a history with a hand-over has.
func doctorHandover(clean []event, h handover) (missed int) {
	listing := func(isWanted func(epoch uint64) bool) func(*event) bool {
		return func(e *event) bool {
			return e.Kind == "range" && e.Note == "" && isWanted(e.Epoch) && len(e.Records) > 3
		}
	}
	first, later := listing(func(n uint64) bool { return n == h.first }), listing(func(n uint64) bool { return n > h.first })
	var undone event
	for _, e := range clean {
		if e.Kind == "write" && e.Outcome == "sealed" && e.Val != "" && h.isLost(e.Epoch) {
			undone = e
		}
	}
	showUndone := func(epoch uint64) func(*event) {
		return func(e *event) { *e = event{Kind: "read", Key: undone.Key, Val: undone.Val, Epoch: epoch, T1: e.T1} }
	}
	old := func(e *event) bool {
		return e.Kind == "write" && e.Outcome == "unknown" && e.IDEpoch != 0 && e.IDEpoch < h.first
	}
	return try(clean, []spoiling{
		{"a record that the recovery dropped", "two_answers", first, func(e *event) { e.Records = e.Records[1:] }, true},
		{"a record that the new log forgets", "two_answers", later, func(e *event) { e.Records = e.Records[1:] }, true},
		{"a lost write that is back", "invented", later, showUndone(h.first + 1<<20), true},
		{"a lost epoch that is served", "lost_served", later, showUndone(h.base + 1), true},
		{"a first root that is not the base's", "fork", func(e *event) bool { return e.Kind == "root" && e.Epoch == h.first }, func(e *event) { e.Root = "00" }, false},
		{"an old write that lands in the new log", "old_write_applied", old, func(e *event) { e.Outcome, e.Epoch = "sealed", h.first+1 }, true},
		{"a backup that claimed too much", "backup_short", kind("handover"), func(e *event) { e.Asked = e.Epoch + 1 }, false},
		{"a client that is not told", "loss_untold", kind("loss"), func(e *event) { e.Kind = "" }, false},
		{"a lost receipt with no mark", "loss_untold", func(e *event) bool { return e.Kind == "lost" && e.Outcome == "true" }, func(e *event) { e.Outcome = "false" }, false},
		{"a watch that is not told", "loss_untold", func(e *event) bool { return e.Note == "watch" && e.Reason == "lost" }, func(e *event) { e.Reason = "" }, false},
		{"a lost version in a history", "bad_history", func(e *event) bool { return e.Kind == "history" && e.Epoch > h.first && e.Seen == 0 }, func(e *event) {
			e.Records = append(slices.Clone(e.Records), [2]string{fmt.Sprint(h.base + 1), "aa"})
		}, true},
	})
}

type spoiling struct {
	what, want string
	pick       func(*event) bool
	spoil      func(*event)
	twin       bool // keep the original too
}

func kind(k string) func(*event) bool { return func(e *event) bool { return e.Kind == k } }

// try applies each spoiling to the last event that it picks, and counts those that bring no further violation of their kind.
func try(clean []event, spoilings []spoiling) (missed int) {
	before, end := check(clean), clean[len(clean)-1].T1+100
	var wg sync.WaitGroup
	var mu sync.Mutex
	room := make(chan struct{}, 4)
	for _, c := range spoilings {
		room <- struct{}{}
		wg.Go(func() {
			defer func() { <-room }()
			events, caught := slices.Clone(clean), false
			for i := len(events) - 1; i >= 0; i-- {
				if e := events[i]; c.pick(&e) {
					if c.spoil(&e); c.twin {
						events = append(events, e)
					} else {
						events[i] = e
					}
					if c.want == "root_gap_calm" {
						events = append(events, event{Kind: "root", Epoch: 1 << 20, Millis: clean[0].Millis + int64(end)*1000})
					}
					caught = len(check(events).found[c.want]) > len(before.found[c.want])
					break
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if !caught {
				missed++
			}
			fmt.Printf("doctored: %-45s %-17s caught=%v\n", c.what, c.want, caught)
		})
	}
	wg.Wait()
	return missed
}
