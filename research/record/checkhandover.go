package main

// This file judges a history with a hand-over as two. The old registry's has the lost epochs too, and the new
// registry's first epoch as further proofs of the base. The new one's starts from those records, and has only
// writes with ids of its own log. So a write that the hand-over took back or cut off is one that nobody has made.

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A handover is the event of that kind: from the loss of the disks until the new machines start.
type handover struct {
	event
	base, first uint64
}

func (h handover) isLost(epoch uint64) bool { return h.base < epoch && epoch < h.first }

// count numbers the new log's epochs from 1, and gives 0 for all others.
func (h handover) count(epoch uint64) uint64 { return max(epoch+1, h.first) - h.first }

// check judges a history, with or without a hand-over.
func check(events []event) *verdict {
	i := slices.IndexFunc(events, func(e event) bool { return e.Kind == "handover" })
	if i < 0 {
		return checkLog(events)
	}
	h := handover{events[i], events[i].Epoch, events[i].Floor}
	before, after := h.divide(events)
	v, later := checkLog(before), checkLog(after)
	for kind, found := range later.found {
		for _, text := range found {
			v.fail(kind, "in the new log, whose epochs count from 1 here: %s", text)
		}
	}
	for _, name := range []string{"sealed", "reads", "ranges", "histories", "txn_sealed", "roots", "objects_verified"} {
		v.counts["new_log_"+name] = later.counts[name]
	}
	h.check(events, v)
	return v
}

func (h handover) divide(events []event) (before, after []event) {
	records := map[string]string{}
	for _, e := range events {
		isNew := e.Epoch >= h.first
		switch e.Kind {
		case "start", "round", "fault", "stall":
			after = append(after, e)
		case "write", "check":
			if isNew = e.IDEpoch >= h.first || e.IDEpoch == 0 && e.T1 > h.T1; !isNew && e.Epoch >= h.first {
				continue // handover.check reports it.
			}
		case "refusal":
			if isNew = e.T1 > h.T0; isNew && e.Asked != 0 && e.Asked < h.first && e.T1-e.T0 <= readLife {
				continue // The new registry proves no epoch before its first.
			}
		case "history":
			if isNew {
				var old *event
				if old, e = h.divideVersions(e); old != nil {
					before = append(before, *old)
				}
			}
		case "read", "range", "root":
			if e.Epoch == h.first {
				old := e
				old.Epoch, old.Asked, old.Floor, old.Seen, old.Millis = h.base, 0, 0, h.base, 0
				if e.Kind == "root" {
					old.Kind = "base"
				}
				before = append(before, old)
				for _, record := range e.Records {
					records[record[0]] = record[1]
				}
			}
		}
		if !isNew {
			before = append(before, e)
			continue
		}
		if e.Note == "watch" && e.Seen < h.first {
			e.Seen = e.Epoch // The step across the hand-over may pass over epochs.
		}
		for _, epoch := range []*uint64{&e.Epoch, &e.Seen, &e.Asked, &e.Floor, &e.IDEpoch, &e.WindowStart} {
			*epoch = h.count(*epoch)
		}
		if e.Kind == "statement" {
			e.WindowStart, e.IDEpoch = e.WindowStart*min(1, e.WindowStart/2), e.IDEpoch*min(1, e.IDEpoch/2) // The first epoch stands for no limit.
		}
		after = append(after, e)
	}
	for i, key := range slices.Sorted(maps.Keys(records)) {
		e := event{Kind: "write", Client: 7, Serial: -100 - int64(i), Key: key, Val: records[key], Epoch: 1, Outcome: "sealed"}
		if strings.Contains(key, echoMark) {
			e.Kind = "echo"
		}
		after = append(after, e)
	}
	return before, after
}

// divideVersions makes of a history that the new registry proved one as of the base, if it reaches back so far, and one since.
func (h handover) divideVersions(e event) (old *event, since event) {
	since = e
	since.Records = nil
	var older [][2]string
	for _, version := range e.Records {
		if epoch, _ := strconv.ParseUint(version[0], 10, 64); epoch >= h.first {
			since.Records = append(since.Records, [2]string{fmt.Sprint(h.count(epoch)), version[1]})
		} else {
			older = append(older, version)
		}
	}
	if len(older) > 0 {
		since.Records = append(since.Records, [2]string{"1", older[0][1]})
	}
	if e.Seen >= h.first {
		return nil, since
	} else if e.Seen > 0 || len(older) > 0 {
		since.Seen = h.first
	}
	e.Epoch, e.Root, e.Floor, e.Records = h.base, "", 0, older
	return &e, since
}

// check judges what docs/recovery.md says of the base, and of what clients see.
func (h handover) check(events []event, v *verdict) {
	if v.counts["lost_epochs"] = int(max(h.Seen, h.base) - h.base); h.base < h.Asked {
		v.fail("backup_short", "the base is epoch %d, but epoch %d was said to be backed up", h.base, h.Asked)
	}
	sawLost, told, pending, crossed := map[int]uint64{}, map[int]uint64{}, map[int64]bool{}, map[string]bool{}
	for _, e := range events {
		answer := e.Kind == "read" || e.Kind == "range" && e.Note != "watch"
		switch {
		case e.Kind == "write" && e.IDEpoch != 0 && e.IDEpoch < h.first && e.Epoch < h.first:
			pending[e.Serial] = pending[e.Serial] || e.Outcome != "refused"
			if h.isLost(e.Epoch) && e.Outcome == "sealed" {
				v.counts["sealed_then_lost"]++
				sawLost[e.Client] = max(sawLost[e.Client], e.Epoch)
			}
		case e.Kind == "write" && e.Epoch >= h.first && (e.IDEpoch < h.first || pending[e.Serial]):
			v.fail("old_write_applied", "write %d of %.40q, with an id of epoch %d, was decided in epoch %d", e.Serial, e.Key, e.IDEpoch, e.Epoch)
		case (answer || e.Kind == "root") && h.isLost(e.Epoch) && e.T1 > h.T1:
			v.fail("lost_served", "%.1f s: client %d got a %s of epoch %d, after the base %d", e.T1, e.Client, e.Kind, e.Epoch, h.base)
		case answer && h.isLost(e.Epoch) && e.Note != "as of":
			sawLost[e.Client] = max(sawLost[e.Client], e.Epoch)
		case e.Kind == "range" && e.Note == "watch" && e.Epoch >= h.first && e.Seen < h.first:
			if crossed[e.Key] = true; h.isLost(e.Seen) != (e.Reason == "lost") {
				v.fail("loss_untold", "the watch of %q stepped on from epoch %d, with the base %d, and said %q", e.Key, e.Seen, h.base, e.Reason)
			}
		case e.Kind == "loss":
			if told[e.Client] = e.Seen; e.Epoch != h.base {
				v.fail("loss_untold", "client %d was told of the base %d, not %d", e.Client, e.Epoch, h.base)
			}
		case e.Kind == "lost":
			if v.counts["asked_if_lost"]++; e.Outcome != fmt.Sprint(h.isLost(e.Asked)) {
				v.fail("loss_untold", "of epoch %d, with the base %d, lost is %s: %s", e.Asked, h.base, e.Outcome, e.Note)
			}
		}
	}
	for c, epoch := range sawLost {
		if c < 4 && told[c] < epoch {
			v.fail("loss_untold", "client %d had seen epoch %d, after the base %d, and was told of a loss up to %d", c, epoch, h.base, told[c])
		}
	}
	for _, prefix := range watchedThroughHandover {
		if !crossed[prefix] {
			v.fail("not_recovered", "the watch of %q never reached the new log", prefix)
		}
	}
}
