package ledger

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Limits on the nodes of one shard.
const (
	MaxLearners = 3
	MaxCaches   = 128
)

// change applies h, if it fits. before is the state just before its Seal.
func (l *Ledger) change(h *Change, before *State) {
	was := before.Shard(h.Shard)
	if was == nil || was.Generation != h.Generation {
		return
	}
	l.changeHalf(*l.Shard(h.Shard), h, was)
	// Whoever holds a cut that splits holds both halves. Were only the lower one handed
	// over, a shard that keeps splitting would keep its primary.
	if upper := l.Shard(was.SplitTo); was.SplitTo != 0 && upper != nil && (h.Kind == Prefer || h.Kind == HandBack) {
		same := *h
		if h.HoldsSeq == l.Shard(h.Shard).Cut.Seq {
			same.HoldsSeq = upper.Cut.Seq // A reused number may start higher.
		} else if upper.FirstSeq != 0 && h.Kind == HandBack {
			return
		}
		l.changeHalf(*upper, &same, was)
	}
}

// changeHalf applies h to next, which is what the Seal has left of was.
func (l *Ledger) changeHalf(next Shard, h *Change, was *Shard) {
	var ok bool
	switch h.Kind {
	case ReserveSplit, CancelSplit:
		ok = l.reserve(&next, h.Kind == ReserveSplit)
	case ReserveMerge:
		ok = l.reserveMerge(&next)
	case CancelMerge:
		ok, next.Absorbs = next.Absorbs != nil, nil
	case AddLearner:
		ok = l.addLearner(&next, h.Node)
	case AddCache:
		ok = l.addCache(&next, h.Node)
	case Dismiss:
		ok = l.dismiss(&next, h.Node)
	case Swap:
		ok = h.HoldsSeq >= was.Cut.Seq && l.swap(&next, h)
	case Prefer:
		if ok = slices.Index(next.Members, h.Node) > 0 && !l.IsFaulty(h.Node); ok {
			next.Members = append([]wire.Peer{h.Node}, without(next.Members, h.Node)...)
		}
	case HandBack:
		ok = l.handBack(&next, h)
	case Release:
		ok = l.release(&next, h)
	case Relist:
		if holders, _ := l.listed(&next); l.Node(h.Node) != nil && l.Node(h.Node).Standing != Gone && !slices.Contains(holders, h.Node) {
			next.Caches = without(next.Caches, h.Node)
			next.leave(h.Node, 0)
			ok = true
		}
	}
	if !ok {
		return
	}
	if h.Kind == CancelSplit || h.Kind == CancelMerge || h.Kind == Swap || h.Kind == HandBack {
		next.Generation = max(next.Generation, was.Generation+1)
	}
	l.place(&next)
}

func (l *Ledger) reserve(s *Shard, reserve bool) bool {
	switch {
	case reserve && s.SplitTo == 0 && len(l.Spare) > 0 && s.Absorbs == nil && !s.Absorbed():
		s.SplitTo, l.Spare = l.Spare[0], l.Spare[1:]
	case !reserve && s.SplitTo != 0 && l.earlier:
		s.SplitTo, l.Spare = 0, append([]uint32{s.SplitTo}, l.Spare...)
	case !reserve && s.SplitTo != 0:
		// The number goes last, since the split may have failed for want of its slice.
		s.SplitTo, l.Spare = 0, with(l.Spare, s.SplitTo)
	default:
		return false
	}
	s.SplitFirstSeq = l.Reuse(s.SplitTo).FirstSeq
	return true
}

func (l *Ledger) addLearner(s *Shard, p wire.Peer) bool {
	if l.Node(p) == nil || s.Follows(p) || len(s.Learners) >= MaxLearners {
		return false
	}
	s.Learners, s.Caches = with(s.Learners, p), without(s.Caches, p)
	s.forget(p)
	return true
}

func (l *Ledger) addCache(s *Shard, p wire.Peer) bool {
	if l.Node(p) == nil || len(s.Caches) >= MaxCaches || slices.Contains(s.Caches, p) || slices.Contains(s.Holders(), p) {
		return false
	}
	s.Caches = with(s.Caches, p)
	return true
}

func (l *Ledger) dismiss(s *Shard, p wire.Peer) bool {
	switch {
	case slices.Contains(s.Caches, p):
		s.Caches = without(s.Caches, p)
	case slices.Contains(s.Learners, p):
		// It may have been Leaving before it was a learner.
		s.Learners = without(s.Learners, p)
		s.leave(p, l.Epoch)
	default:
		return false
	}
	return true
}

func (l *Ledger) swap(s *Shard, h *Change) bool {
	seat := slices.Index(s.Members, h.Node)
	if seat < 0 || h.Node == s.Primary || len(h.Holders) != 1 || !l.speaks(h.Holders[0], s.Learners) {
		return false
	}
	members := slices.Clone(s.Members)
	members[seat] = h.Holders[0].Node
	if l.checkMembers(members) != nil {
		return false
	}
	s.Members, s.Learners = members, without(s.Learners, members[seat])
	s.leave(h.Node, l.Epoch)
	return true
}

func (l *Ledger) handBack(s *Shard, h *Change) bool {
	if len(h.Holders) != 1 || !l.speaks(h.Holders[0], s.Members[:1]) || h.HoldsSeq != s.Cut.Seq || s.Primary == s.Members[0] || l.IsFaulty(s.Members[0]) {
		return false
	}
	s.Primary, s.PrimaryBoot = s.Members[0], l.Node(s.Members[0]).Boot
	return true
}

func (l *Ledger) release(s *Shard, h *Change) bool {
	i := slices.Index(s.Leaving, h.Node)
	if i < 0 || !l.outlived(s.Left[i]) || h.HoldsSeq < s.Left[i].Seq ||
		len(h.Holders) != 2 || !l.twoMembers(s, h.Holders[0], h.Holders[1]) {
		return false
	}
	s.forget(h.Node)
	return true
}

// outlived reports whether the usual window has passed a holder's departure. Whether it has one of the last copies
// of a pinned or a held epoch is for the leader to judge, who has heard the holders. Earlier formats waited for both to end.
func (s *State) outlived(left wire.Mark) bool {
	if s.Format >= release.Six {
		return s.WindowStart()+s.HeldEpochs > left.Epoch
	}
	return s.WindowStart() > left.Epoch && (len(s.Pins) == 0 || s.Pins[0] > left.Epoch)
}

func (s *Shard) leave(p wire.Peer, epoch uint64) {
	s.Leaving, s.Left = with(s.Leaving, p), with(s.Left, wire.Mark{Seq: s.Cut.Seq, Epoch: epoch})
}

func (s *Shard) forget(p wire.Peer) {
	if i := slices.Index(s.Leaving, p); i >= 0 {
		s.Leaving, s.Left = without(s.Leaving, p), slices.Concat(s.Left[:i], s.Left[i+1:])
	}
}

// with and without never write to list, which frozen states share.
func with[T any](list []T, v T) []T { return append(slices.Clip(list), v) }

func without[T comparable](list []T, v T) []T {
	if i := slices.Index(list, v); i >= 0 {
		return slices.Concat(list[:i], list[i+1:])
	}
	return list
}
