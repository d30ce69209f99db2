package ledger

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// An Absence takes a silent node off the roll that sealers call after a start (R14). A log that has it
// does not wait for the node, so the node must never be the first to keep an epoch which such a log lacks.
// No log waits for a node that it has not registered either, so a newcomer begins as one that is back.
type Absence struct {
	Node  wire.Peer
	Since uint64 // the epoch whose seal recorded it
	// Back is zero while the node is away. Then it is an epoch that follows every state in which it was.
	Back uint64
}

// Walk implements codec.Walker.
func (a *Absence) Walk(c *codec.C) {
	codec.Uint(c, &a.Node)
	codec.Uint(c, &a.Since)
	codec.Uint(c, &a.Back)
}

// overBy reports whether nothing is left of the absence once some node has kept an epoch.
func (a *Absence) overBy(kept uint64) bool { return a.Back != 0 && a.Back <= kept }

// A RollChange is what a Seal says of absences.
type RollChange struct {
	Away, Back []wire.Peer
	Kept       uint64 // an epoch whose root is on some node's disk
}

// Walk implements codec.Walker.
func (r *RollChange) Walk(c *codec.C) {
	codec.Each(c, &r.Away, codec.Uint[wire.Peer])
	codec.Each(c, &r.Back, codec.Uint[wire.Peer])
	codec.Uint(c, &r.Kept)
}

func (s *State) findAbsence(p wire.Peer) (int, bool) {
	return slices.BinarySearchFunc(s.Absences, p, func(a Absence, p wire.Peer) int { return cmp.Compare(a.Node, p) })
}

// Absence returns a node's absence, or nil.
func (s *State) Absence(p wire.Peer) *Absence {
	if i, found := s.findAbsence(p); found {
		return &s.Absences[i]
	}
	return nil
}

// MayShow reports whether a node may have the root of an epoch up to this one, given an epoch that some node has kept.
func (s *State) MayShow(p wire.Peer, epoch, kept uint64) bool {
	n, a := s.Node(p), s.Absence(p)
	return epoch <= kept || n != nil && n.BootCount > 0 && (a == nil || a.overBy(kept))
}

// enrol puts a node on the roll, given its record from before the boot that has just been registered.
func (l *Ledger) enrol(before *Node) {
	// Until the first seal every log waits for the founders, and no others hold shards.
	founder := l.Epoch == 0 && len(before.Holds) > 0
	if i, found := l.findAbsence(before.ID); !found && before.BootCount == 0 && !founder && !l.earlier {
		l.Absences = slices.Concat(l.Absences[:i], []Absence{{Node: before.ID, Since: l.Epoch, Back: l.Epoch + 1}}, l.Absences[i:])
	}
	l.welcomeBack(l.Epoch+1, before.ID)
}

// welcomeBack puts nodes on the roll again. No earlier state may have reached the given epoch.
func (l *Ledger) welcomeBack(epoch uint64, nodes ...wire.Peer) {
	shared := true
	for _, p := range nodes {
		if i, found := l.findAbsence(p); found && l.Absences[i].Back == 0 {
			if shared {
				l.Absences, shared = slices.Clone(l.Absences), false
			}
			l.Absences[i].Back = epoch
		}
	}
}

// changeRoll is part of the seal of the present epoch.
func (l *Ledger) changeRoll(r *RollChange) {
	l.welcomeBack(l.Epoch, r.Back...)
	var next []Absence
	for _, p := range slices.Compact(slices.Sorted(slices.Values(r.Away))) {
		if l.Node(p) != nil && l.Absence(p) == nil {
			next = append(next, Absence{Node: p, Since: l.Epoch})
		}
	}
	next = slices.DeleteFunc(append(next, l.Absences...), func(a Absence) bool { return a.overBy(r.Kept) || l.Node(a.Node).Standing == Gone })
	slices.SortFunc(next, func(a, b Absence) int { return cmp.Compare(a.Node, b.Node) })
	l.Absences = next
}
