package ledger

import (
	"bytes"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// seal makes the next epoch. Shards without a fitting cut are carried forward (R3).
func (l *Ledger) seal(e *Seal) {
	cuts, whole := l.takeCuts(e)
	before := *l.Freeze()
	l.Epoch++
	l.countSeal(e.Interim)
	l.ageArchivedLeases(e.Interim)
	l.holdWindow(before.WindowStart(), e.Interim)
	// The root moves by what each cut adds and removes, in one batched sum.
	sum := make([]bn254.G1Affine, 0, 1+2*len(cuts))
	add := func(p bn254.G1Affine, sign int) {
		if sign < 0 {
			p.Y.Neg(&p.Y)
		}
		sum = append(sum, p)
	}
	add(l.Sum, 1)
	seconds := whole && l.secondsFit(cuts)
	for _, cut := range cuts {
		old := l.Shard(cut.Shard)
		if old == nil || old.CutEpoch == l.Epoch || !l.fits(old, cut) || yields(old, cut, cuts) {
			continue
		}
		next := *old
		next.Commit, next.Favoured, next.Doomed = nil, bytes.Clone(cut.Favoured), bytes.Clone(cut.Doomed)
		if seconds && cut.Second != nil {
			cut, next.Commit = l.withSecond(*cut)
		}
		next.Earlier = with(old.Earlier[max(0, len(old.Earlier)+1-wire.MaxEarlier):], wire.Mark{Seq: old.Cut.Seq, Epoch: old.CutEpoch})
		next.Cut, next.CutEpoch, next.Data, next.Top = cut.Head, l.Epoch, cut.Data, cut.Top
		if cut.IDs != (wire.Hash{}) {
			next.IDs = old.IDChain().Next(l.Epoch, cut.IDs).Hash
		}
		add(old.Data, -1)
		add(next.Data, 1)
		if cut.IDs != noIDs {
			next.IDsEpoch = l.Epoch
		}
		if cut.Merges {
			// Both deeds change in this one epoch.
			right := l.merge(&next)
			add(right.Data, -1)
			add(l.deeds(old, right), -1)
			add(l.deeds(&next), 1)
			continue
		}
		if cut.Split == nil {
			l.setShard(&next)
			continue
		}
		// Both halves and their deeds change in this one epoch.
		child := l.split(&next, cut.Split)
		add(child.Data, 1)
		add(l.deeds(old), -1)
		add(l.deeds(&next, child), 1)
	}
	var out [1]bn254.G1Affine
	curve.Totals(out[:], [][]bn254.G1Affine{sum})
	l.Sum = out[0]
	l.Head = before.next(l.Sum.Bytes(), e)
	for i := range e.Changes {
		l.change(&e.Changes[i], &before)
	}
	if l.reviewMerges(); !e.Interim {
		l.countLapses(e.Changes)
	}
	if l.Format >= release.Six {
		l.state(e, &before.Head)
	}
}

// MinInterimSpan is at least Settings.NoticedSeals, for any interval that has interim seals.
const MinInterimSpan = 256

// countSeal keeps an interim seal from shortening the spans that stand for times.
func (l *Ledger) countSeal(interim bool) {
	if interim {
		l.Interims, l.Pinned = with(l.Interims, l.Epoch), slices.Clone(l.Pinned)
		for i := range l.Pinned {
			if pin := &l.Pinned[i]; pin.Until != wire.NoEpoch {
				pin.Until++
			}
		}
		l.Bans = l.Bans.prolonged(l.Epoch)
	}
	l.Interims = l.Interims.From(l.Interims.Back(l.Epoch, max(l.WindowEpochs, MinInterimSpan)))
}

// fits applies R2, S2 and H1 to a cut.
func (l *Ledger) fits(s *Shard, cut *Cut) bool {
	if cut.Generation != s.Generation || cut.BaseSeq != s.Cut.Seq || cut.Head.Seq <= s.Cut.Seq || len(cut.Top) != len(s.Top) ||
		!l.twoMembers(s, cut.Primary, cut.Backup) || cut.Primary.Node != s.Primary || l.Node(s.Primary).Boot != s.PrimaryBoot {
		return false
	}
	if s.Absorbed() || cut.Judged < l.judgedFrom || cut.Date != 0 && cut.Date != l.Epoch || cut.Merges && !l.mergeStands(s) {
		return false
	}
	split := cut.Split
	return split == nil || s.SplitTo != 0 && split.Child == s.SplitTo && len(split.Top) == len(s.Top) &&
		s.Covers(split.At) && !bytes.Equal(split.At, s.Lo) && !l.separates(split.At)
}

// split stores both halves of parent, and returns the upper one.
func (l *Ledger) split(parent *Shard, split *Split) *Shard {
	parent.Generation++
	parent.SplitTo, parent.SplitFirstSeq, parent.SplitEpoch = 0, 0, l.Epoch
	child, reuse := *parent, l.Reuse(split.Child)
	child.FirstEpoch, child.FirstSeq, child.Generation = l.Epoch, reuse.FirstSeq, max(parent.Generation, reuse.FirstGeneration)
	child.Shard, child.Lo = split.Child, bytes.Clone(split.At)
	child.Cut, child.Earlier = wire.ChildPosition(parent.Cut, split.Child, child.FirstSeq), nil
	child.Data, child.Top = split.Data, split.Top
	child.Leaving, child.Left = nil, nil // They never held anything under this number.
	if n := len(parent.Caches); l.Format >= release.Six {
		// Clients divide a shard's keys among its caches in order, so each half keeps those that have its pages.
		parent.Caches, child.Caches = parent.Caches[:(n+1)/2], parent.Caches[n/2:]
	}
	parent.Hi = child.Lo
	l.place(parent)
	l.place(&child)
	return &child
}

// deeds returns the sum of the shards' deed terms.
func (l *Ledger) deeds(shards ...*Shard) bn254.G1Affine {
	fields := make([][2]fp.Element, len(shards))
	sum := curve.Sum{Points: make([]bn254.G1Affine, len(shards))}
	for i, s := range shards {
		fields[i] = l.params.DeedField(s.Shard)
		sum.Scalars = append(sum.Scalars, l.params.Deed(s.Lo, s.Hi))
	}
	curve.MapToG1(sum.Points, fields)
	var out [1]bn254.G1Affine
	curve.Sums(out[:], []curve.Sum{sum})
	return out[0]
}
