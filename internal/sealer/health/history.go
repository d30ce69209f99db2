package health

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file counts the copies of pinned epochs and of the window's (R16). Members copy the pins that
// they lack. Nobody copies the window, so an epoch of it that has one copy left is waited out.

// A holder is what one node has said of a shard's past.
type holder struct {
	id     wire.Peer
	member bool
	heard  bool
	epoch  uint64 // of its report
	gaps   []wire.Gap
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
		all = append(all, holder{p, member, up && n.known && n.epoch >= since && aware, n.epoch, gaps})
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
	case i < 0:
		return has
	case h.gaps[i].Unsure:
		return unsure
	}
	return lacks
}

// eachEpoch lends yield the pins of a shard, and each epoch of the window at which the
// holders' answers may change, with how many give each answer.
func eachEpoch(s *ledger.State, shard uint32, holders []holder, yield func(e *wire.ScarceEpoch, count [has + 1]int)) {
	visit := func(epoch uint64, pinned bool) {
		e, count := wire.ScarceEpoch{Shard: shard, Epoch: epoch, Pinned: pinned}, [has + 1]int{}
		for i := range holders {
			count[holders[i].proves(&e)]++
		}
		yield(&e, count)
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
	awaited := map[wire.Peer]bool{}
	for i := range status.Shards {
		sum := &status.Shards[i]
		shard := s.Shard(sum.Shard)
		holders := t.holders(s, shard, s.Epoch-min(s.Epoch, silentEpochs))
		holders = slices.DeleteFunc(holders, func(h holder) bool { return s.Node(h.id).Standing == ledger.Gone })
		eachEpoch(s, sum.Shard, holders, func(e *wire.ScarceEpoch, count [has + 1]int) {
			copies := count[has]
			for _, h := range holders {
				if h.member && h.proves(e) == unsure { // A former holder may stay unsure for good.
					copies++
				}
			}
			if k, _ := slices.BinarySearch(s.Pins, e.Epoch); e.Pinned && copies < len(shard.Members) {
				if status.Pins[k].Short++; copies == 0 {
					status.Pins[k].Lost++
				}
			}
			for _, h := range holders {
				sum.CopiesPin = sum.CopiesPin || e.Pinned && count[has] > 0 && h.member && h.proves(e) == lacks
				if e.Node = h.id; h.awaited(e, count) && !awaited[h.id] {
					awaited[h.id], status.Awaited = true, append(status.Awaited, *e)
				}
			}
		})
	}
}

// awaited reports whether no other node should be taken down after h, for the sake of e. Only a holder
// that says so counts as a copy, and any that has not denied it may have the last.
func (h *holder) awaited(e *wire.ScarceEpoch, count [has + 1]int) bool {
	answer := h.proves(e)
	if count[answer]--; answer == has || count[has]+count[unsure]+count[silent] == 0 {
		return false
	}
	return count[has] < 2 || e.Pinned && h.member
}

// Keeping returns what KeepingIn does for some shard of p, and a pin if it can.
func (t *Tracker) Keeping(s *ledger.State, p wire.Peer) (found *wire.ScarceEpoch) {
	if s.Node(p) == nil {
		return nil
	}
	for _, number := range s.Node(p).Holds {
		found = graver(found, t.KeepingIn(s, s.Shard(number), p))
	}
	return found
}

// KeepingIn returns an epoch of a shard that p may have, and that other nodes are not known to have as of the
// newest epoch of s: two if it is pinned, and otherwise one. It returns nil if there is none.
func (t *Tracker) KeepingIn(s *ledger.State, shard *ledger.Shard, p wire.Peer) (found *wire.ScarceEpoch) {
	holders := t.holders(s, shard, s.Epoch)
	i := slices.IndexFunc(holders, func(h holder) bool { return h.id == p })
	if i < 0 {
		return nil
	}
	eachEpoch(s, shard.Shard, holders, func(e *wire.ScarceEpoch, count [has + 1]int) {
		answer := holders[i].proves(e)
		if count[answer]--; answer != lacks && (count[has] == 0 || e.Pinned && count[has] == 1) {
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

// Uncopied returns the shards of which under two holders have said that they have a provable epoch. Silence is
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
		copies := 0
		for _, h := range t.holders(s, shard, max(r.Epoch, s.Epoch-min(s.Epoch, silentEpochs))) {
			// A node that has yet to hear of the pin names no gap at it, and speaks only for the window.
			e := wire.ScarceEpoch{Epoch: r.Epoch, Pinned: r.PinnedBy != 0 && h.epoch >= r.PinnedBy}
			if (e.Pinned || r.Epoch >= s.WindowStart()) && h.proves(&e) == has {
				copies++
			}
		}
		switch copies {
		case 0:
			found.None = append(found.None, shard.Shard)
		case 1:
			found.One = append(found.One, shard.Shard)
		}
	}
	return found
}
