package main

// This file judges the promises of service: gaps between roots, slow and refused writes, refused reads, and ids.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Limits, in seconds. Each is well over what the manual says, so that a busy machine does not break it.
const (
	calmGap, faultGap     = 3.5, 6.0
	calmWrite, faultWrite = 5.5, 12.0 // 3 s and one more epoch in a split
	idLife, readLife      = 110.0, 11.0
	writeLife             = 54.0 + 42 // the attempts, and the proof after an appeal
	recovery              = 20.0
	retryBurst            = 100 // requests that a client may have saved up
)

func checkService(events []event, v *verdict) {
	var rounds, lostDisks []event
	var start, window = int64(0), uint64(0)
	var archived uint64
	var lostShards, stalls []event
	beats := beatsOf(events)
	dated := map[uint64]float64{}
	for _, e := range events {
		switch {
		case e.Kind == "stall":
			stalls = append(stalls, e)
			v.counts["machine_stalls"]++
		case e.Kind == "archived":
			archived = e.Epoch
		case e.Kind == "start":
			start, window = e.Millis, uint64(e.Count)
		case e.Kind == "round" && e.Reason != "calm" && e.Reason != "budget":
			rounds = append(rounds, e)
			if float64(e.Millis)/1000 > recovery {
				v.fail("slow_recovery", "%.0f s: some shard took no write for %d ms after %s %s", e.T0, e.Millis, e.Reason, e.Note)
			}
		case e.Kind == "root":
			if dated[e.Epoch] = float64(e.Millis-start) / 1000; dated[e.Epoch] > e.T1+0.5 {
				v.fail("misdated", "epoch %d is dated %.1f s, and was seen at %.1f s", e.Epoch, dated[e.Epoch], e.T1)
			}
		case e.Kind == "handover":
			lostShards = append(lostShards, e) // All ids of the old log have passed.
		case e.Kind == "fault" && e.Reason == "lost-shard":
			lostShards, lostDisks = append(lostShards, e), append(lostDisks, e)
		case e.Kind == "fault" && (e.Reason == "wipe" || e.Reason == "damage" || e.Reason == "old-disk") && strings.HasPrefix(e.Node, "node"):
			lostDisks = append(lostDisks, e)
		}
	}
	// during says what went on between two times: "calm", "fault" if service was promised, "odd", or "" if it was not.
	during := func(t0, t1 float64) (class, what string) {
		class = "calm"
		if n := since(stalls, t0, t1); n > 0 {
			what = fmt.Sprintf(" [the machine itself stalled %d times]", n)
		}
		for _, r := range rounds {
			if r.T0 <= t1 && t0 <= r.T1 {
				if what += fmt.Sprintf(" [%s %s]", r.Reason, r.Note); r.Reason == "odd" || r.Reason == "crowd" || r.Reason == "hot" {
					class = "odd"
				} else if r.Reason != "one" && r.Reason != "asleep" && r.Reason != "roll" && r.Reason != "copy" {
					return "", ""
				} else if class == "calm" {
					class = "fault"
				}
			}
		}
		return class, what
	}
	most := func(name string, seconds float64) { v.counts[name] = max(v.counts[name], int(seconds*1000)) }
	// Partial failures of the network are judged too, under names of their own.
	var calmGaps []float64
	for _, epoch := range slices.Sorted(maps.Keys(dated)) {
		if before, ok := dated[epoch-1]; ok && epoch > 1 {
			gap := dated[epoch] - before
			if class, what := during(before, dated[epoch]); class != "" {
				if class == "calm" {
					calmGaps = append(calmGaps, gap)
				}
				if most("max_ms_root_gap_"+class, gap); gap > faultGap || class == "calm" && gap > calmGap {
					v.fail("root_gap_"+class, "%.1f s: %.1f s before epoch %d%s", before, gap, epoch, what)
				}
			}
		}
	}
	if slices.Sort(calmGaps); len(calmGaps) >= 10 {
		median := calmGaps[len(calmGaps)/2]
		if most("median_ms_root_gap_calm", median); median > 1.25 {
			v.fail("no_offbeats", "with writes waiting and no fault, half the roots were %.2f s apart or more", median)
		}
	}
	calls := map[int64]int{}
	for _, e := range events {
		took := e.T1 - e.T0
		switch e.Kind {
		case "write":
			if v.counts["write_calls"]++; took > writeLife && e.Txn == 0 || e.Millis > 0 && took > float64(e.Millis)/1000+3 {
				v.fail("write_hangs", "%.1f s: client %d: %.30q ended %s %s after %.1f s and %d attempts; its context had %d ms", e.T0, e.Client, e.Key, e.Outcome, e.Reason, took, e.Count, e.Millis)
			}
			if at, ok := dated[e.IDEpoch]; e.Reason == "id_too_old" && ok && e.T1-at < idLife && since(lostShards, at, e.T1) == 0 {
				_, what := during(e.T0, e.T1)
				v.fail("id_forgotten", "%.1f s: write %d of %.30q (client %d) with an id of epoch %d, %.0f s old; %d disks lost since%s", e.T0, e.Serial, e.Key, e.Client, e.IDEpoch, e.T1-at, since(lostDisks, at, e.T1), what)
			}
			if calls[e.Serial]++; e.Client > 1 && e.Client != newcomer || calls[e.Serial] > 1 || e.Txn != 0 || strings.HasPrefix(e.Key, keptPrefix) || e.Reason == "canceled" {
				continue // Only first calls of patient clients.
			}
			class, what := during(e.T0, e.T1)
			if class == "" {
				continue
			}
			if v.counts["writes_timed_"+class]++; class == "calm" && took > 3 {
				v.counts["writes_over_3s_calm"]++
			}
			if most("max_ms_write_"+class, took); e.Epoch == 0 {
				v.fail("failed_write_"+class, "%.1f s: client %d: %.30q ended %s %s %q after %.1f s and %d attempts%s", e.T0, e.Client, e.Key, e.Outcome, e.Reason, e.Note, took, e.Count, what)
			} else if took > faultWrite || class == "calm" && took > calmWrite {
				v.fail("slow_write_"+class, "%.1f s: %.30q took %.1f s and %d attempts%s", e.T0, e.Key, took, e.Count, what)
			}
		case "range":
			if e.Note == "watch" && e.Epoch > e.Seen+1 && (e.Epoch < e.Seen+window-5 || beats.atMostBetween(e.Seen, e.Epoch)+5 < window) && since(lostDisks, dated[e.Seen], e.T1) == 0 {
				v.fail("watch_skipped", "%.1f s: from epoch %d to %d", e.T1, e.Seen, e.Epoch)
			}
		case "refusal":
			v.counts["reads_failed"]++
			if took > readLife && e.Reason != "watch" && e.Reason != "sweep" && e.Reason != "pin" && e.Client != overHTTP {
				v.fail("slow_read", "%.1f s: a %s took %.1f s", e.T0, e.Reason, took)
			}
			if e.Reason != "pin" && e.Reason != "held" && e.Asked != 0 && e.Asked+window <= e.Seen+3 && beats.atMostBetween(e.Asked, e.Seen)+3 >= window || e.Reason == "watch" {
				if class, _ := during(e.T0, e.T1); archived != 0 && e.Asked >= archived && e.Reason != "sweep" && (e.Outcome == "outside_window" || class == "calm") {
					v.fail("archived_but_refused", "%.1f s: client %d: %s of %.30q at epoch %d (latest %d): %.200s", e.T0, e.Client, e.Reason, e.Key, e.Asked, e.Seen, e.Note)
				}
				continue
			}
			text := fmt.Sprintf("%.1f s: %s of %.30q at epoch %d (latest %d) after %.1f s: %.460s", e.T0, e.Reason, e.Key, e.Asked, e.Seen, took, e.Note)
			lost := 0
			if e.Asked != 0 {
				lost = since(lostDisks, dated[e.Asked], e.T1)
			}
			class, what := during(e.T0, e.T1)
			headless := slices.ContainsFunc(rounds, func(r event) bool { return r.Reason == "headless" && r.T0 <= e.T0 && e.T0 <= r.T1 })
			if e.Count == 1 {
				if lost == 0 {
					v.fail("window_one_copy", "%s", text)
				}
			} else if e.Outcome == "archived" && e.Reason != "pin" && since(lostShards, dated[e.Asked], e.T1) > 0 {
				v.counts["past_only_in_archives"]++ // All three disks were lost, and a client still got its proof.
			} else if e.Client == overHTTP && e.Reason != "held" && class != "calm" {
				continue // A redirect may lead to a node that is down.
			} else if e.Reason == "held" {
				v.fail("held_but_refused", "%s", text)
			} else if headless && lost == 0 {
				v.fail("failed_read_headless", "%s", text)
			} else if kind := map[string]string{"sweep": "window_lost", "pin": "pin_lost"}[e.Reason]; kind != "" && lost == 0 {
				v.fail(kind, "%s", text)
			} else if kind != "" {
				v.fail(kind+"_after_disks", "%d disks lost since; %s", lost, text)
			} else if class != "" && lost == 0 {
				v.fail("failed_read_"+class, "%s%s", text, what)
			}
		}
	}
}

// since counts the faults between two times.
func since(faults []event, t0, t1 float64) (n int) {
	for _, f := range faults {
		if f.T1 >= t0 && f.T0 <= t1 {
			n++
		}
	}
	return n
}
