package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file counts the copies of pinned epochs and of the window's (R16). Members copy the pins that
// they lack, and the epochs of the window that have one copy left. See docs/copies.md.

// FreshEpochs is by how many epochs a report may be older than a Status that counts it.
const FreshEpochs = silentEpochs

// A holder is what one node has said of a shard's past.
type holder struct {
	id     wire.Peer
	domain string
	member bool
	heard  bool
	epoch  uint64 // of its report
	gaps   []wire.Gap
	// untold has the pins that it may not have heard of. It names no gap at those, and speaks only for its window.
	untold []uint64
}

// NotePins must be given each new state, to learn since when the nodes are told of each pin.
func (t *Tracker) NotePins(s *ledger.State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.pinnedBy, func(pin, _ uint64) bool { return !slices.Contains(s.Pins, pin) })
	for _, pin := range s.Pins {
		t.pinnedBy[pin] = t.listedFrom(s, pin)
	}
}

// listedFrom returns an epoch from which on the notices list a pin. The caller holds mu.
func (t *Tracker) listedFrom(s *ledger.State, pin uint64) uint64 {
	if pin < s.WindowStart() {
		return cmp.Or(t.pinnedBy[pin], s.Epoch) // It was pinned before it left the window.
	}
	return cmp.Or(t.pinnedBy[pin], s.Epoch+1)
}

// pinsAfter returns the pins that an epoch's notices may not have listed.
func (t *Tracker) pinsAfter(s *ledger.State, epoch uint64) (pins []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pin := range s.Pins {
		if t.listedFrom(s, pin) > epoch {
			pins = append(pins, pin)
		}
	}
	return pins
}

// holders returns the nodes that may have a shard's past, of which those have been heard
// that are up and have reported since an epoch.
func (t *Tracker) holders(s *ledger.State, shard *ledger.Shard, since uint64) (all []holder) {
	for rank, p := range slices.Concat(shard.Members, shard.Learners, shard.Leaving) {
		n, up := t.up(s, p)
		from := func(number uint32) int {
			i, _ := slices.BinarySearchFunc(n.gaps, number, func(g wire.Gap, number uint32) int { return cmp.Compare(g.Shard, number) })
			return i
		}
		member, gaps := rank < len(shard.Members), n.gaps[from(shard.Shard):from(shard.Shard+1)]
		// A node that has yet to hear that it is listed names no gap either.
		aware := member || len(gaps) > 0 || n.epoch >= shard.ChangedEpoch
		all = append(all, holder{p, s.Node(p).Domain, member, up && n.known && n.epoch >= since && aware, n.epoch, gaps, t.pinsAfter(s, n.epoch)})
	}
	return all
}

// An answer says whether a holder can prove an epoch.
type answer uint8

const (
	silent answer = iota
	unsure
	lacks
	has
)

func (h *holder) proves(e *wire.ScarceEpoch) answer {
	i := slices.IndexFunc(h.gaps, func(g wire.Gap) bool { return g.Pinned == e.Pinned && g.First <= e.Epoch && e.Epoch <= g.Last })
	switch {
	case !h.heard:
		return silent
	case i < 0 && e.Pinned && slices.Contains(h.untold, e.Epoch):
		if e.Epoch > h.epoch || h.proves(&wire.ScarceEpoch{Epoch: e.Epoch}) != has {
			return unsure // It may also have heard, and have copied the pin.
		}
		return has
	case i < 0:
		return has
	case h.gaps[i].Unsure:
		return unsure
	}
	return lacks
}

// copies counts the holders that pass a test. Those of one failure domain count once,
// since a learner or a former holder may share its machine with another holder.
func copies(holders []holder, passes func(holder) bool) (count int) {
	for i, h := range holders {
		counted := func(o holder) bool { return h.domain != "" && o.domain == h.domain && passes(o) }
		if passes(h) && !slices.ContainsFunc(holders[:i], counted) {
			count++
		}
	}
	return count
}

// copiesBesides counts the known copies of e that would be left without p.
func copiesBesides(p wire.Peer, holders []holder, e *wire.ScarceEpoch) int {
	return copies(holders, func(h holder) bool { return h.id != p && h.proves(e) == has })
}

// eachEpoch lends yield the pins of a shard, and each epoch of the window at which the
// holders' answers may change.
func eachEpoch(s *ledger.State, shard uint32, holders []holder, yield func(*wire.ScarceEpoch)) {
	visit := func(epoch uint64, pinned bool) {
		yield(&wire.ScarceEpoch{Shard: shard, Epoch: epoch, Pinned: pinned})
	}
	for _, pin := range s.Pins {
		visit(pin, true)
	}
	start := s.WindowStart()
	visit(start, false)
	for _, h := range holders {
		for _, g := range h.gaps {
			for _, epoch := range []uint64{g.First, g.Last + 1} {
				if !g.Pinned && start < epoch && epoch <= s.Epoch {
					visit(epoch, false)
				}
			}
		}
	}
}

// AddHistory completes a Status, whose Shards are those of s, with the copies of past epochs.
func (t *Tracker) AddHistory(s *ledger.State, status *wire.Status) {
	status.Pins = make([]wire.PinStatus, len(s.Pins))
	for i, pin := range s.Pins {
		status.Pins[i].Epoch = pin
	}
	awaited := map[wire.Peer]int{} // the index of its entry
	for i := range status.Shards {
		sum := &status.Shards[i]
		shard := s.Shard(sum.Shard)
		holders := t.holders(s, shard, s.BeatsAgo(silentEpochs))
		holders = slices.DeleteFunc(holders, func(h holder) bool { return s.Node(h.id).Standing == ledger.Gone })
		eachEpoch(s, sum.Shard, holders, func(e *wire.ScarceEpoch) {
			// A former holder may stay unsure for good.
			likely := copies(holders, func(h holder) bool { return h.proves(e) == has || h.member && h.proves(e) == unsure })
			if k, _ := slices.BinarySearch(s.Pins, e.Epoch); e.Pinned && likely < len(shard.Members) {
				if status.Pins[k].Short++; likely == 0 {
					status.Pins[k].Lost++
				}
			}
			if e.Pinned {
				sum.PinCopiesLacking = max(sum.PinCopiesLacking, uint8(2-min(2, copiesBesides(0, holders, e))))
			}
			for _, h := range holders {
				sum.CopiesPin = sum.CopiesPin || e.Pinned && h.member && h.proves(e) == lacks && copiesBesides(h.id, holders, e) > 0
				if e.Node = h.id; !h.awaited(e, holders) {
					continue
				}
				// PinCopiesLacking shows a scarce pin too, but only this shows a scarce epoch of the window.
				if k, listed := awaited[h.id]; !listed {
					awaited[h.id], status.Awaited = len(status.Awaited), append(status.Awaited, *e)
				} else if status.Awaited[k].Pinned && !e.Pinned {
					status.Awaited[k] = *e
				}
			}
		})
	}
}

// awaited reports whether no other node should be taken down after h, for the sake of e. Only a holder
// that says so counts as a copy, and any that has not denied it may have the last.
func (h *holder) awaited(e *wire.ScarceEpoch, holders []holder) bool {
	if h.proves(e) == has || !slices.ContainsFunc(holders, func(o holder) bool { return o.id != h.id && o.proves(e) != lacks }) {
		return false
	}
	return copiesBesides(h.id, holders, e) < 2 || e.Pinned && h.member
}

// Scarce returns the epochs of the window that p is not known to have, though under two others are.
func (t *Tracker) Scarce(s *ledger.State, p wire.Peer) *wire.Scarce {
	found := new(wire.Scarce)
	if s.Node(p) == nil {
		return found
	}
	for _, number := range s.Node(p).Holds {
		holders := t.holders(s, s.Shard(number), s.BeatsAgo(FreshEpochs))
		own := slices.IndexFunc(holders, func(h holder) bool { return h.id == p })
		if own < 0 {
			continue
		}
		bounds := []uint64{s.Epoch + 1}
		eachEpoch(s, number, holders, func(e *wire.ScarceEpoch) {
			if !e.Pinned {
				bounds = append(bounds, e.Epoch)
			}
		})
		slices.Sort(bounds)
		for bounds = slices.Compact(bounds); len(bounds) > 1; bounds = bounds[1:] {
			e := &wire.ScarceEpoch{Epoch: bounds[0]}
			if others := copiesBesides(p, holders, e); others < 2 && holders[own].proves(e) != has {
				found.Gaps = append(found.Gaps, wire.Gap{Shard: number, First: bounds[0], Last: bounds[1] - 1, Unsure: others == 0})
			}
		}
	}
	return found
}

// Keeping returns an epoch for which p may not be removed, and a pin if it can. Unlike a release, a removal
// may leave an epoch of the window with one copy, since it is the way to give up a node that is dead.
func (t *Tracker) Keeping(s *ledger.State, p wire.Peer) (found *wire.ScarceEpoch) {
	if s.Node(p) == nil {
		return nil
	}
	for _, number := range s.Node(p).Holds {
		found = graver(found, t.keeping(s, s.Shard(number), p, 1))
	}
	return found
}

// KeepingIn returns an epoch of a shard that p may have, and that two other nodes are not known
// to have as of the newest epoch of s. It returns nil if there is none.
func (t *Tracker) KeepingIn(s *ledger.State, shard *ledger.Shard, p wire.Peer) *wire.ScarceEpoch {
	return t.keeping(s, shard, p, 2)
}

// keeping is KeepingIn, where so many copies are enough for an epoch that is not pinned.
func (t *Tracker) keeping(s *ledger.State, shard *ledger.Shard, p wire.Peer, enough int) (found *wire.ScarceEpoch) {
	holders := t.holders(s, shard, s.Epoch)
	i := slices.IndexFunc(holders, func(h holder) bool { return h.id == p })
	if i < 0 {
		return nil
	}
	eachEpoch(s, shard.Shard, holders, func(e *wire.ScarceEpoch) {
		if others := copiesBesides(p, holders, e); holders[i].proves(e) != lacks && (others < enough || e.Pinned && others == 1) {
			e.Node, found = p, graver(found, e)
		}
	})
	return found
}

// graver returns the first of two epochs, unless that is nil or only the second is pinned.
func graver(first, second *wire.ScarceEpoch) *wire.ScarceEpoch {
	if first == nil || second != nil && second.Pinned && !first.Pinned {
		return second
	}
	return first
}

// Uncopied returns the shards that have under two known copies of a provable epoch. Silence is
// no copy, and neither is a report from before that epoch.
func (t *Tracker) Uncopied(s *ledger.State, r *wire.UncopiedRequest) *wire.Uncopied {
	found := new(wire.Uncopied)
	if !s.Provable(r.Epoch) {
		return found
	}
	for _, shard := range s.Shards {
		if shard == nil {
			continue
		}
		count := copies(t.holders(s, shard, max(r.Epoch, s.BeatsAgo(silentEpochs))), func(h holder) bool {
			h.untold = nil // The request says who has heard of the pin. The others speak only for the window.
			e := wire.ScarceEpoch{Epoch: r.Epoch, Pinned: r.PinnedBy != 0 && h.epoch >= r.PinnedBy}
			return (e.Pinned || r.Epoch >= s.WindowStart()) && h.proves(&e) == has
		})
		switch count {
		case 0:
			found.None = append(found.None, shard.Shard)
		case 1:
			found.One = append(found.One, shard.Shard)
		}
	}
	return found
}
