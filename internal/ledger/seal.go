package ledger

import (
	"bytes"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/curve"
	"github.com/shardroot/shardroot/internal/wire"
)

// seal makes the next epoch. Shards without a fitting cut are carried forward (R3).
func (l *Ledger) seal(e *Seal) {
	before := *l.Freeze()
	l.Epoch++
	var added, removed bn254.G1Jac
	for i := range e.Cuts {
		cut := &e.Cuts[i]
		old := l.Shard(cut.Shard)
		if old == nil || old.CutEpoch == l.Epoch || !l.fits(old, cut) {
			continue
		}
		next := *old
		next.Earlier = with(old.Earlier[max(0, len(old.Earlier)+1-wire.MaxEarlier):], wire.Mark{Seq: old.Cut.Seq, Epoch: old.CutEpoch})
		next.Cut, next.CutEpoch, next.Data, next.Top = cut.Head, l.Epoch, cut.Data, slices.Clone(cut.Top)
		removed.AddMixed(&old.Data)
		added.AddMixed(&next.Data)
		if cut.Split == nil {
			l.setShard(&next)
			continue
		}
		// Both halves and their deeds change in this one epoch.
		child := l.split(&next, cut.Split)
		removed.AddAssign(l.deeds(old))
		added.AddMixed(&child.Data).AddAssign(l.deeds(&next, child))
	}
	l.Sum.FromJacobian(added.SubAssign(&removed).AddMixed(&l.Sum))
	l.Head = before.next(l.Sum.Bytes(), e.UnixMilli)
	for i := range e.Changes {
		l.change(&e.Changes[i], &before)
	}
}

// fits applies R2 to a cut.
func (l *Ledger) fits(s *Shard, cut *Cut) bool {
	if cut.Generation != s.Generation || cut.BaseSeq != s.Cut.Seq || cut.Head.Seq <= s.Cut.Seq || len(cut.Top) != len(s.Top) ||
		!l.twoMembers(s, cut.Primary, cut.Backup) || cut.Primary.Node != s.Primary || l.Node(s.Primary).Boot != s.PrimaryBoot {
		return false
	}
	split := cut.Split
	return split == nil || s.SplitTo != 0 && split.Child == s.SplitTo && len(split.Top) == len(s.Top) &&
		s.Covers(split.At) && !bytes.Equal(split.At, s.Lo)
}

// split stores both halves of parent, and returns the upper one.
func (l *Ledger) split(parent *Shard, split *Split) *Shard {
	parent.Generation++
	parent.SplitTo = 0
	child := *parent
	child.Shard, child.Lo = split.Child, bytes.Clone(split.At)
	child.Cut, child.Earlier = wire.ChildPosition(parent.Cut, split.Child), nil
	child.Data, child.Top = split.Data, slices.Clone(split.Top)
	child.Leaving, child.Left = nil, nil // They never held anything under this number.
	parent.Hi = child.Lo
	l.place(parent)
	l.place(&child)
	return &child
}

// deeds returns the sum of the shards' deed terms.
func (l *Ledger) deeds(shards ...*Shard) *bn254.G1Jac {
	fields := make([][2]fp.Element, len(shards))
	sum := curve.Sum{Points: make([]bn254.G1Affine, len(shards))}
	for i, s := range shards {
		fields[i] = l.params.DeedField(s.Shard)
		sum.Scalars = append(sum.Scalars, l.params.Deed(s.Lo, s.Hi))
	}
	curve.MapToG1(sum.Points, fields)
	var out [1]bn254.G1Affine
	curve.Sums(out[:], []curve.Sum{sum})
	return new(bn254.G1Jac).FromAffine(&out[0])
}
