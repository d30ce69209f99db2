package history

import (
	"reflect"
	"slices"

	"github.com/shardroot/shardroot/client"
)

// A demand is a Demand with the lines between which it held.
type demand struct {
	*Demand
	span
	from, to int    // to is 0 until it is released
	floor    uint64 // the newest epoch seen before it

	// For MustFreeze: the first audit of a later epoch, and whether another followed.
	frozen         map[uint32]client.Commitment
	frozenAt       uint64
	compared       bool
	moved, excused []uint32
}

func (r *run) release(release *Release, ms int64) {
	for _, d := range r.demands {
		if d.ID == release.ID {
			d.to, d.toMs, d.excused, d.frozen = r.line, ms, release.Excused, nil
		}
	}
}

// watchFrozen compares the last audit with what shards without a quorum had before.
func (r *run) watchFrozen() {
	now := &r.audits
	for _, d := range r.demands {
		switch {
		case d.Kind != MustFreeze || d.to != 0 || now.epoch <= max(d.floor, d.frozenAt):
		case d.frozen == nil:
			d.frozen, d.frozenAt = now.shards, now.epoch
		default:
			d.compared = true
			for _, shard := range d.Shards {
				if !reflect.DeepEqual(d.frozen[shard], now.shards[shard]) {
					d.moved = append(d.moved, shard)
				}
			}
		}
	}
}

func (r *run) checkDemands() {
	for _, d := range r.demands {
		if d.to == 0 {
			continue
		}
		if d.Kind == MustFreeze && !d.compared {
			r.violatef(NoProgress, "line %d: roots stopped while some shards had no quorum", d.from)
		}
		for _, shard := range d.moved {
			if !slices.Contains(d.excused, shard) {
				r.violatef(Guessed, "line %d: shard %d moved after epoch %d without a quorum", d.from, shard, d.frozenAt)
			}
		}
		for i, key := range d.Keys {
			if i >= len(d.Shards) || !slices.Contains(d.excused, d.Shards[i]) {
				r.checkDuty(d, r.story(key))
			}
		}
	}
}

func (r *run) checkDuty(d *demand, s *story) {
	ended := func(f fate) bool {
		return slices.ContainsFunc(s.writes, func(w *write) bool { return w.fate == f && d.from < w.from && w.to < d.to })
	}
	switch d.Kind {
	case MustSeal:
		if !ended(sealed) {
			r.violatef(NoProgress, "line %d: a healthy shard acknowledged no write to key %x: %v", d.from, s.key, s)
		}
	case MustFreeze:
		if !ended(refused) {
			r.violatef(Guessed, "line %d: a shard without a quorum did not refuse a write to key %x: %v", d.from, s.key, s)
		}
	case MustHold:
		var epoch uint64
		for _, w := range s.writes {
			if w.fate == sealed && w.to < d.from {
				epoch = max(epoch, w.epoch)
			}
		}
		if !s.heldTwice(epoch, d.from, d.to) {
			r.violatef(OneCopy, "line %d: no two replicas proved key %x at epoch %d or later when asked to", d.from, s.key, epoch)
		}
	}
}
