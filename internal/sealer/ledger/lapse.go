package ledger

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Lapse says for how long a node has been down. It is in the ledger so that a new leader goes on
// counting where the last one stopped. It counts regular seals, so time stands still while the sealers do.
// No promise depends on it.
type Lapse struct {
	Node wire.Peer
	Down uint64
	// Back is zero while the node is down, and then counts in place of Down.
	Back uint64
}

// Walk implements codec.Walker.
func (a *Lapse) Walk(c *codec.C) {
	codec.Uint(c, &a.Node)
	codec.Uint(c, &a.Down)
	codec.Uint(c, &a.Back)
}

func findLapse(lapses []Lapse, p wire.Peer) (int, bool) {
	return slices.BinarySearchFunc(lapses, p, func(a Lapse, p wire.Peer) int { return cmp.Compare(a.Node, p) })
}

// countLapses is part of each regular seal. It applies the changes that name nodes, and counts the seal.
func (l *Ledger) countLapses(changes []Change) {
	lapses := slices.Clone(l.Lapses)
	for i := range lapses {
		if a := &lapses[i]; a.Back > 0 {
			a.Back++
		}
	}
	known := len(lapses)
	for _, h := range changes {
		for _, v := range h.Holders {
			switch i, found := findLapse(lapses[:known], v.Node); {
			case l.Node(v.Node) == nil:
			case h.Kind == NoteDown && !found:
				lapses = append(lapses, Lapse{Node: v.Node})
			case h.Kind == NoteDown:
				// So a node that keeps coming and going is given up if it is down more than it is up.
				lapses[i].Down, lapses[i].Back = lapses[i].Down-min(lapses[i].Down, lapses[i].Back), 0
			case h.Kind == NoteBack && found:
				lapses[i].Back = max(lapses[i].Back, 1)
			case h.Kind == ForgetLapse && found:
				lapses[i].Down, lapses[i].Back = 0, 1
			}
		}
	}
	for i := range lapses {
		if a := &lapses[i]; a.Back == 0 {
			a.Down++
		}
	}
	lapses = slices.DeleteFunc(lapses, func(a Lapse) bool { return a.Down == 0 || l.Node(a.Node).Standing == Gone })
	slices.SortFunc(lapses, func(a, b Lapse) int { return cmp.Compare(a.Node, b.Node) })
	l.Lapses = slices.CompactFunc(lapses, func(a, b Lapse) bool { return a.Node == b.Node })
}
