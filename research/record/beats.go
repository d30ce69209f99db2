package main

// This file records the sealers' statements, and requires that all times count beats of two seconds, and not epochs.

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const beatMillis = 2000

func (r *run) statements() {
	for next := uint64(0); sleep(r.load, 100*time.Millisecond); {
		s, err := r.clients[3].Statement(r.load, next)
		if err != nil {
			if code(err) == "bad_proof" {
				r.problem("bad_proof", "statement: %v", err)
			}
			continue
		}
		next = s.Epoch + 1
		r.windowStart.Store(s.WindowStart)
		r.add(event{Kind: "statement", Epoch: s.Epoch, Millis: s.Time.UnixMilli(), Beat: s.Beat, JudgedFrom: s.JudgedFromBeat, IDEpoch: s.OldestID, WindowStart: s.WindowStart})
	}
}

// windowEpochs is about how many epochs the window has now, without any hold.
func (r *run) windowEpochs() int {
	seen := r.seen.Load()
	return min(2*r.window, int(seen-min(seen, r.windowStart.Load())))
}

// beats are statements, in the order of their epochs.
type beats []event

func beatsOf(events []event) beats {
	b := slices.DeleteFunc(slices.Clone(events), func(e event) bool { return e.Kind != "statement" })
	slices.SortStableFunc(b, func(x, y event) int { return cmp.Compare(x.Epoch, y.Epoch) })
	return b
}

// notAfter and notBefore return the nearest statement on that side of an epoch, or nil.
func (b beats) notAfter(epoch uint64) *event {
	if i := sort.Search(len(b), func(i int) bool { return b[i].Epoch > epoch }); i > 0 {
		return &b[i-1]
	}
	return nil
}

func (b beats) notBefore(epoch uint64) *event {
	if i := sort.Search(len(b), func(i int) bool { return b[i].Epoch >= epoch }); i < len(b) {
		return &b[i]
	}
	return nil
}

// atMostBetween bounds the beats from one epoch to a later one.
func (b beats) atMostBetween(from, to uint64) uint64 {
	if first, last := b.notAfter(from), b.notBefore(max(from, to)); first != nil && last != nil {
		return last.Beat - first.Beat
	}
	return math.MaxUint32
}

func checkStatements(events []event, v *verdict) {
	b, window := beatsOf(events), uint64(events[0].Count)
	v.counts["statements"] = len(b)
	for i, s := range b {
		for _, back := range []int{1, 10, 40} {
			p := b[max(0, i-back)]
			if s.Beat < p.Beat || s.JudgedFrom < p.JudgedFrom || s.WindowStart < p.WindowStart {
				v.fail("statement_went_back", "%+v follows %+v", s, p)
			} else if n := s.Beat - p.Beat; s.Epoch-p.Epoch > 2*n+1 {
				v.fail("too_many_seals", "epochs %d to %d took %d beats", p.Epoch, s.Epoch, n)
			} else if (int64(n)-2)*beatMillis > s.Millis-p.Millis {
				v.fail("fast_beats", "%d beats from epoch %d took %d ms", n, p.Epoch, s.Millis-p.Millis)
			}
		}
		if s.WindowStart > 0 && b.atMostBetween(s.WindowStart, s.Epoch)+1 < window {
			v.fail("short_window", "at epoch %d it starts at %d, at most %d beats before", s.Epoch, s.WindowStart, b.atMostBetween(s.WindowStart, s.Epoch))
		}
		if oldest := b.notAfter(s.IDEpoch - 1); s.IDEpoch > 0 && oldest != nil && float64(s.Millis-oldest.Millis) < idLife*1000 {
			v.fail("short_ids", "at epoch %d the ids of epoch %d have expired, after at most %d ms", s.Epoch, s.IDEpoch-1, s.Millis-oldest.Millis)
		}
	}
}
