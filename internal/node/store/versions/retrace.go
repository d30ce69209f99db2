package versions

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file gives a large shard the trail of its edits from before the start, when one of those is first read.
// That costs as much as a few reads without it, each of which replays up to 64 edits from the disk.

// maxRetraceBytes bounds the edits that are read for that. The newest come first.
const maxRetraceBytes = 4 << 20

// retrace reports whether it has made the shard's trail longer. It tries once, and for one shard at a time.
func (s *Disk) retrace(shard uint32) (longer bool) {
	due := false
	s.viewHistory(shard, func(h *history) { due = !h.retraced && h.newest != nil && h.newest.Dir().Len() > largePages })
	if !due || !s.retracing.CompareAndSwap(false, true) {
		return false
	}
	defer s.retracing.Store(false)
	s.withHistory(shard, func(h *history) { h.retraced = true })
	// The reader meets any error again.
	_ = s.readEdits(shard, (*history).untraced, func(edits []editRef, stored []*storedEdit) error {
		if traces := s.tracesOf(shard, stored); len(traces) > 1 {
			s.withHistory(shard, func(h *history) { longer = h.prependTrail(&s.budget.History, edits, traces) })
		}
		return nil
	})
	return longer
}

// untraced returns edits that follow each other, from a whole page list to the start of the trail, or else to the newest.
func (h *history) untraced() []editRef {
	last := len(h.edits) - 1
	if len(h.trail) > 0 {
		last, _ = h.search(h.trail[0].seq)
	}
	first := last + 1
	for i, sizeBytes := last, 0; i >= 0 && h.eraOf(h.edits[i].seq) == len(h.ranges)-1; i-- {
		st := &h.edits[i]
		if sizeBytes += int(st.length); sizeBytes > maxRetraceBytes || st.bypassed {
			break
		}
		if st.whole {
			first = i
		}
		if !st.adjacent || st.whole && st.seq <= h.floor {
			break
		}
	}
	return h.edits[first : last+1]
}

// tracesOf returns the traces of such edits, or nil if one has none.
func (s *Disk) tracesOf(shard uint32, stored []*storedEdit) (traces []*trace) {
	var chain []storedEdit
	var before *Version
	for _, r := range stored {
		if r == nil {
			return nil
		} else if r.whole {
			chain = chain[:0]
		}
		v := before // Only its fences matter.
		if chain = append(chain, *r); r.whole || !state.OnlyDigests(r.pages) {
			if v, _ = s.replay(shard, r.seq, chain); v == nil || v.Dir().Len() <= largePages {
				return nil
			}
		}
		traces, before = append(traces, newTrace(r, before, v)), v
	}
	return traces
}

// prependTrail takes the traces of some edits, unless those are no longer the untraced ones.
func (h *history) prependTrail(room *budget.Meter, edits []editRef, traces []*trace) bool {
	if !slices.EqualFunc(edits, h.untraced(), func(a, b editRef) bool { return a.at == b.at }) {
		h.retraced = false
		return false
	}
	h.cutTrail(room, min(1, len(h.trail)))
	for _, t := range traces {
		room.Count(t.bytes())
	}
	h.trail = slices.Concat(traces, h.trail)
	return true
}
