package replica

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Receive takes a batch from a peer, or one replayed from the WAL, and reports
// whether it was new.
func (r *Replica) Receive(b *Batch) bool {
	if b.from != 0 && (!r.Follows() || !slices.Contains(r.state.Members, b.from)) {
		return false
	}
	if r.linked && len(r.loose) == 0 && r.extends(b, r.Head()) {
		r.link(b)
		return true
	}
	same := func(t *Batch) bool { return t.Position == b.Position }
	if i := slices.IndexFunc(r.chain, same); i >= 0 {
		if b.from == r.state.Primary {
			r.chain[i].adopt(b)
		}
		return false
	}
	i := slices.IndexFunc(r.loose, same)
	if i < 0 {
		r.loose = append(r.loose, b)
	} else if b.from == r.state.Primary {
		r.loose[i].adopt(b)
	}
	if r.base != nil {
		r.relink()
	}
	return i < 0
}

// Missing reports whether the replica holds batches beyond a gap.
func (r *Replica) Missing() bool { return r.linked && len(r.loose) > 0 }

// After returns the chain's batches after seq, for a follower that lacks them.
func (r *Replica) After(seq uint64) []*Batch {
	i, _ := slices.BinarySearchFunc(r.chain, seq+1, bySeq)
	return r.chain[i:]
}

// Shed drops the batches up to the sealed cut from a replica that is to be repaired past
// them. It keeps those that it has logged after storedSeq. It may have attested them, and
// the repair may find that no peer's store has them either (R9). It keeps their commit batches too.
func (r *Replica) Shed(storedSeq uint64) {
	r.loose = slices.DeleteFunc(r.loose, func(b *Batch) bool { return r.sheds(b, storedSeq) })
}

// SheddableBytes returns the memory of the batches that Shed would drop.
func (r *Replica) SheddableBytes(storedSeq uint64) (bytes int64) {
	for _, b := range r.loose {
		if r.sheds(b, storedSeq) {
			bytes += b.MemoryBytes()
		}
	}
	return bytes
}

func (r *Replica) sheds(b *Batch, storedSeq uint64) bool {
	return b.Seq <= r.state.Cut.Seq && (!b.Logged && b.Body.Commit() == nil || b.Seq <= storedSeq)
}

// Reaches reports whether a replica without a base has every batch from after storedSeq to the sealed cut.
func (r *Replica) Reaches(storedSeq uint64) bool {
	cut := r.state.Cut
	for _, b := range slices.Backward(slices.SortedFunc(slices.Values(r.loose), func(a, b *Batch) int { return bySeq(a, b.Seq) })) {
		if cut.Seq > storedSeq && b.Position == cut {
			cut = wire.Position{Seq: b.Seq - 1, Hash: b.Body.Previous}
		}
	}
	return cut.Seq == storedSeq
}

func bySeq(b *Batch, seq uint64) int { return cmp.Compare(b.Seq, seq) }

// extends reports whether b is the current primary's next batch after head.
func (r *Replica) extends(b, head *Batch) bool {
	return b.follows(head) && b.Body.Generation == r.state.Generation && b.Body.Commit() == nil &&
		(b.from == 0 || b.from == r.state.Primary) && !r.ended(head) && r.fits(b)
}

// ended reports whether the shard was absorbed, or head ended the current generation with a split or a merge.
func (r *Replica) ended(head *Batch) bool {
	return r.state.Absorbed() || (head.Body.Split() != nil || head.Body.Merge() != nil) && head.Body.Generation == r.state.Generation
}

func (r *Replica) link(b *Batch) {
	r.chain = append(r.chain, b)
	if b.linkedAt == 0 {
		b.linkedEpoch, b.linkedAt = r.epoch, r.host.Now()
	}
	if !b.Logged {
		b.Logged = true
		r.host.Log(r, b)
	}
}

// relink rebuilds the chain: the hash-chain ancestors of the sealed cut, then
// the current generation's batches.
//
// Sequence numbers alone prove nothing, since each generation numbers its batches
// from the sealed cut on (R5). A batch's hash covers the hash of the one before, so
// the path from the cut's hash back to the base holds exactly the sealed batches.
// When the cut is out of reach, the same holds for a batch that this replica knows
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
	slices.SortStableFunc(pool, func(a, b *Batch) int { return bySeq(a, b.Seq) })
	var sealed []*Batch
	if r.linked = false; r.known {
		sealed, r.linked = ancestors(pool, r.base.Position, r.state.Cut)
	}
	if r.followPassed(pool); r.linked {
		r.skippedAt = nil
	}
	if !r.linked && (r.unlisted || r.replay.Seq < r.state.Cut.Seq) {
		sealed, _ = ancestors(pool, r.base.Position, r.replay)
	}
	r.chain, r.loose = nil, nil
	for _, b := range pool {
		switch {
		case len(sealed) > 0 && b == sealed[len(sealed)-1]:
			sealed = sealed[:len(sealed)-1]
			r.link(b)
		case r.linked && len(sealed) == 0 && r.extends(b, r.Head()):
			r.link(b)
		case b.Seq <= r.base.Seq:
			r.release(b, false)
		case r.linked && (b.Seq <= r.state.Cut.Seq || b.Body.Generation < r.state.Generation):
			// Committed state shows that it can never be sealed (R9).
			r.release(b, true)
		default:
			r.release(b, false)
			r.loose = append(r.loose, b)
		}
	}
}

// followPassed raises replay to the newest cut that the pool reaches, if that is not the sealed one.
func (r *Replica) followPassed(pool []*Batch) {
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

// ancestors returns the batches from cut back to just after base, newest first,
// and whether the pool, which is sorted by seq, has them all.
func ancestors(pool []*Batch, base, cut wire.Position) ([]*Batch, bool) {
	var path []*Batch
	for _, b := range slices.Backward(pool) {
		if cut.Seq > base.Seq && b.Position == cut {
			path = append(path, b)
			cut = wire.Position{Seq: b.Seq - 1, Hash: b.Body.Previous}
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
	batches := r.chain
	if _, missed := r.Missed(); missed || r.base == nil {
		batches = slices.Concat(batches, r.loose)
	}
	for _, b := range batches {
		if split := b.Body.Split(); split != nil {
			children = append(children, split.To)
		}
	}
	return children
}

// LearnSplits lets a replica that cannot reach its own sealed cut still go as far
// as a split that is the upper half's sealed cut. Its batches may be one of only
// two copies of that half, and a repair would skip them.
func (r *Replica) LearnSplits(stateOf func(shard uint32) *wire.ShardState) {
	for _, b := range r.loose {
		split := b.Body.Split()
		if split == nil || b.Seq <= r.replay.Seq {
			continue
		}
		if child := stateOf(split.To); child != nil && child.Cut == wire.ChildPosition(b.Position, split.To, split.FirstSeq) {
			r.Replay(Mark{wire.Mark{Seq: b.Seq, Epoch: child.CutEpoch}, unknownSeq}, b.Position)
			r.relink()
			return
		}
	}
}
