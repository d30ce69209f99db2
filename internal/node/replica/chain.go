package replica

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Receive takes a batch from a peer, or one replayed from the WAL, and reports
// whether it was new.
func (r *Replica) Receive(s *Step) bool {
	if s.from != 0 && (!r.Follows() || !slices.Contains(r.state.Members, s.from) && !r.passedOn(s)) {
		return false
	}
	if r.linked && len(r.loose) == 0 && r.extends(s, r.Head()) {
		r.link(s)
		return true
	}
	same := func(t *Step) bool { return t.Position == s.Position }
	if i := slices.IndexFunc(r.chain, same); i >= 0 {
		if s.from == r.state.Primary {
			r.chain[i].adopt(s)
		}
		return false
	}
	i := slices.IndexFunc(r.loose, same)
	if i < 0 {
		r.loose = append(r.loose, s)
	} else if s.from == r.state.Primary {
		r.loose[i].adopt(s)
	}
	if r.base != nil {
		r.relink()
	}
	return i < 0
}

// passedOn reports whether s came from one mirror to another. Neither attests.
func (r *Replica) passedOn(s *Step) bool {
	return slices.Contains(r.state.Mirrors, r.self) && slices.Contains(r.state.Mirrors, s.from)
}

// Missing reports whether the replica holds batches beyond a gap.
func (r *Replica) Missing() bool { return r.linked && len(r.loose) > 0 }

// After returns the chain's batches after seq, for a follower that lacks them.
func (r *Replica) After(seq uint64) []*Step {
	i, _ := slices.BinarySearchFunc(r.chain, seq+1, bySeq)
	return r.chain[i:]
}

// Shed drops the batches up to the sealed cut from a replica that is to be repaired past
// them. It keeps those that it has logged after storedSeq. It may have attested them, and
// the repair may find that no peer's store has them either (R9).
func (r *Replica) Shed(storedSeq uint64) {
	r.loose = slices.DeleteFunc(r.loose, func(s *Step) bool { return r.sheds(s, storedSeq) })
}

// SheddableBytes returns the memory of the batches that Shed would drop.
func (r *Replica) SheddableBytes(storedSeq uint64) (bytes int64) {
	for _, s := range r.loose {
		if r.sheds(s, storedSeq) {
			bytes += s.MemoryBytes()
		}
	}
	return bytes
}

func (r *Replica) sheds(s *Step, storedSeq uint64) bool {
	return s.Seq <= r.state.Cut.Seq && (!s.Logged || s.Seq <= storedSeq)
}

// Reaches reports whether a replica without a base has every batch from after storedSeq to the sealed cut.
func (r *Replica) Reaches(storedSeq uint64) bool {
	cut := r.state.Cut
	for _, s := range slices.Backward(slices.SortedFunc(slices.Values(r.loose), func(a, b *Step) int { return bySeq(a, b.Seq) })) {
		if cut.Seq > storedSeq && s.Position == cut {
			cut = wire.Position{Seq: s.Seq - 1, Hash: s.Batch.Previous}
		}
	}
	return cut.Seq == storedSeq
}

func bySeq(s *Step, seq uint64) int { return cmp.Compare(s.Seq, seq) }

// extends reports whether s is the current primary's next batch after head.
func (r *Replica) extends(s, head *Step) bool {
	return s.follows(head) && s.Batch.Generation == r.state.Generation &&
		(s.from == 0 || s.from == r.state.Primary || r.passedOn(s)) && !r.splitting(head) && r.fits(s)
}

// splitting reports whether head ended the current generation with a split.
func (r *Replica) splitting(head *Step) bool {
	return head.Batch.SplitTo != 0 && head.Batch.Generation == r.state.Generation
}

func (r *Replica) link(s *Step) {
	r.chain = append(r.chain, s)
	if s.linkedAt == 0 {
		s.linkedEpoch, s.linkedAt = r.epoch, r.host.Now()
	}
	if !s.Logged {
		s.Logged = true
		r.host.Log(r, s)
	}
}

// relink rebuilds the chain: the hash-chain ancestors of the sealed cut, then
// the current generation's batches.
//
// Sequence numbers alone prove nothing, since each generation numbers its batches
// from the sealed cut on (R5). A batch's hash covers the hash of the one before, so
// the path from the cut's hash back to the base holds exactly the sealed batches.
// When the cut is out of reach, the same holds for a step that this replica knows
// to have been sealed earlier, and the chain ends there.
//
// Any other batch is dropped in two cases only (R9). At or below the base it is
// either in the base already or lost to one that is, and since the replica cannot
// tell which, its writes are answered as unknown. Above the base, and with every
// sealed batch at hand, it is dead if another was sealed at its seq, or if its
// generation has ended, because the sealers reject that generation's cuts (R8). Only
// then may its writes be admitted again without the risk of applying them twice.
// The rest may yet be sealed, and is kept.
func (r *Replica) relink() {
	if !r.known && !r.unlisted || r.base == nil {
		return
	}
	pool := append(r.chain, r.loose...) //nolint:gocritic // Both are rebuilt below.
	slices.SortStableFunc(pool, func(a, b *Step) int { return bySeq(a, b.Seq) })
	var sealed []*Step
	if r.linked = false; r.known {
		sealed, r.linked = ancestors(pool, r.base.Position, r.state.Cut)
	}
	r.followPassed(pool)
	if !r.linked && (r.unlisted || r.replay.Seq < r.state.Cut.Seq) {
		sealed, _ = ancestors(pool, r.base.Position, r.replay)
	}
	r.chain, r.loose = nil, nil
	for _, s := range pool {
		switch {
		case len(sealed) > 0 && s == sealed[len(sealed)-1]:
			sealed = sealed[:len(sealed)-1]
			r.link(s)
		case r.linked && len(sealed) == 0 && r.extends(s, r.Head()):
			r.link(s)
		case s.Seq <= r.base.Seq:
			r.release(s, false)
		case r.linked && (s.Seq <= r.state.Cut.Seq || s.Batch.Generation < r.state.Generation):
			// Committed state shows that it can never be sealed (R9).
			r.release(s, true)
		default:
			r.release(s, false)
			r.loose = append(r.loose, s)
		}
	}
}

// followPassed raises replay to the newest cut that the pool reaches, if that is not the sealed one.
func (r *Replica) followPassed(pool []*Step) {
	r.passed = slices.DeleteFunc(r.passed, func(cut wire.Position) bool { return cut.Seq <= r.base.Seq })
	if r.linked {
		return
	}
	for _, cut := range r.passed {
		if _, reached := ancestors(pool, r.base.Position, cut); !reached {
			return
		}
		if cut.Seq > r.replay.Seq {
			r.replay = cut
		}
	}
}

// ancestors returns the steps from cut back to just after base, newest first,
// and whether the pool, which is sorted by seq, has them all.
func ancestors(pool []*Step, base, cut wire.Position) ([]*Step, bool) {
	var path []*Step
	for _, s := range slices.Backward(pool) {
		if cut.Seq > base.Seq && s.Position == cut {
			path = append(path, s)
			cut = wire.Position{Seq: s.Seq - 1, Hash: s.Batch.Previous}
		}
	}
	if cut != base {
		return nil, false
	}
	return path, true
}

// Splits returns the shards that the replica's batches make: those in its chain,
// and those that wait for a base or for word of a missed cut.
func (r *Replica) Splits() (children []uint32) {
	steps := r.chain
	if _, missed := r.Missed(); missed || r.base == nil {
		steps = slices.Concat(steps, r.loose)
	}
	for _, s := range steps {
		if s.Batch.SplitTo != 0 {
			children = append(children, s.Batch.SplitTo)
		}
	}
	return children
}

// LearnSplits lets a replica that cannot reach its own sealed cut still go as far
// as a split that is the upper half's sealed cut. Its batches may be one of only
// two copies of that half, and a repair would skip them.
func (r *Replica) LearnSplits(stateOf func(shard uint32) *wire.ShardState) {
	for _, s := range r.loose {
		if s.Batch.SplitTo == 0 || s.Seq <= r.replay.Seq {
			continue
		}
		if child := stateOf(s.Batch.SplitTo); child != nil && child.Cut == wire.ChildPosition(s.Position, child.Shard) {
			r.Replay(Mark{wire.Mark{Seq: s.Seq, Epoch: child.CutEpoch}, unknownSeq}, s.Position)
			r.relink()
			return
		}
	}
}
