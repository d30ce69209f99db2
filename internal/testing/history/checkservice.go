package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// This file judges refusals and late roots. A machine that is short of processor or disk time
// causes those in a sound cluster, so none counts near a stall that the history shows.

const (
	// maxRootDelay is how late a root may be where service is promised. The slowest election takes 3.4 s.
	maxRootDelay = 5 * time.Second
	// aftermath is for how long after a stall the failovers that it set off may last.
	aftermath = 10 * time.Second
)

// A span is a stretch of the recorder's time.
type span struct{ fromMs, toMs int64 }

func (s span) holds(inner span) bool { return s.fromMs <= inner.fromMs && inner.toMs <= s.toMs }

func (s span) overlap(other span) span {
	return span{max(s.fromMs, other.fromMs), min(s.toMs, other.toMs)}
}

func (s span) length() time.Duration { return time.Duration(s.toMs-s.fromMs) * time.Millisecond }

// A failure is a request that got no outcome. It has a result or a read.
type failure struct {
	span
	line   int
	result *Result
	read   *Read
}

// service is what a run has to judge its service by.
type service struct {
	interval time.Duration
	window   uint64
	stalls   []span    // each with its aftermath
	failures []failure // of the patient client
	disowned []failure // reads whose epoch was called outside the window
}

func (s *service) starved(when span) bool {
	return slices.ContainsFunc(s.stalls, func(stall span) bool { return stall.overlap(when).length() >= 0 })
}

// judged returns for how long of a span no stall excuses a failure.
func (s *service) judged(when span) (length time.Duration) {
	for _, stall := range slices.SortedFunc(slices.Values(s.stalls), func(a, b span) int { return cmp.Compare(a.fromMs, b.fromMs) }) {
		length += max(0, when.overlap(span{when.fromMs, stall.fromMs}).length())
		when.fromMs = max(when.fromMs, stall.toMs)
	}
	return length + max(0, when.length())
}

// ServiceUnjudged reports whether stalls excused most of the time in which service was demanded. Service has then not passed.
func (r *Report) ServiceUnjudged() bool { return 2*r.JudgedMs < r.ServiceMs }

func (r *run) checkService() {
	r.Stalls += len(r.service.stalls)
	for _, f := range r.service.disowned {
		if r.inWindow(f) {
			r.violatef(RefusedRead, "line %d: epoch %d is inside the window, and was called outside it", f.line, *f.read.At)
		}
	}
	for _, d := range r.demands {
		if d.Kind != MustServe || d.to == 0 {
			continue
		}
		r.ServiceMs += d.length().Milliseconds()
		r.JudgedMs += r.service.judged(d.span).Milliseconds()
		r.checkRootsKeepTime(d)
		for _, f := range r.service.failures {
			switch {
			case !d.holds(f.span) || r.service.starved(f.span):
			case f.result != nil:
				r.violatef(RefusedWrite, "line %d: write %d ended %s (%s) after %v, where service is promised", f.line, f.result.Op, f.result.Outcome, f.result.Reason, f.length())
			case f.read.At == nil || *f.read.At >= d.KeptFrom && r.inWindow(f):
				r.violatef(RefusedRead, "line %d: a read of %x failed after %v, where service is promised: %s", f.line, []byte(f.read.Key), f.length(), f.read.Refusal)
			}
		}
	}
}

// inWindow reports whether the epoch of a read was surely inside the window when it was refused.
// A write that was sent after that shows it without a clock, since its own epoch had yet to be sealed.
func (r *run) inWindow(f failure) bool {
	for _, w := range r.writes {
		if w.from > f.line && w.fate == sealed && w.epoch <= *f.read.At+r.service.window+1 {
			return r.service.window > 0
		}
	}
	return false
}

func (r *run) checkRootsKeepTime(d *demand) {
	dated := func(epoch uint64) int64 { return r.roots.headers[epoch].Time.Sub(r.dates.started).Milliseconds() }
	for _, epoch := range slices.Sorted(maps.Keys(r.roots.headers)) {
		if _, follows := r.roots.headers[epoch-1]; !follows {
			continue
		}
		if gap := d.overlap(span{dated(epoch - 1), dated(epoch)}); gap.length() > r.service.interval+maxRootDelay && !r.service.starved(gap) {
			r.violatef(LateRoot, "line %d: no root came for %v before epoch %d, where service is promised", d.from, gap.length(), epoch)
		}
	}
}
