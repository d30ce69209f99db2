package consensus

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lets one sealer of three admit a second while the third is dead. A start needs the third's
// answer only because the two may have committed something together. So a leader ends the dead one's boot,
// by naming a later one that no process has. Once the other two have committed under that name, nothing
// is committed without both until the third has been admitted again, which each of them would know of.
//
// That is safe even if the third is alive: it then starts over. See journal/bugs/restart-during-replacement-k16.md.

type ending struct {
	// endedIn is the term in which this boot last learnt that another was ended.
	endedIn uint64
	// While outlived is the newest boot of outlivedSeat, nothing is committed without this boot.
	outlived     wire.SealerBoot
	outlivedSeat int
	// attested says that such a boot has admitted this one.
	attested bool
}

// ended reports whether b only marks the end of the boot before it.
func ended(b wire.SealerBoot) bool { return b.Count > 0 && b.ID == 0 }

// Endable returns the sealer whose boot this leader could end, and the one that would be left. They are
// zero unless one of three is silent, and has not been ended yet.
func (g *Group) Endable() (silent, left wire.Peer) {
	if len(g.Sealers) != 3 || g.Leading() == 0 {
		return 0, 0
	}
	all := g.Silent()
	if len(all) != 1 || ended(g.facts.Boots[slices.Index(g.Sealers, all[0])]) {
		return 0, 0
	}
	return all[0], g.Sealers[slices.IndexFunc(g.Sealers, func(p wire.Peer) bool { return p != g.Self && p != all[0] })]
}

// End ends the boot of the sealer that Endable names. Like any new boot, that costs an election.
func (g *Group) End(p wire.Peer) {
	defer g.advance()
	boots, seat := slices.Clone(g.facts.Boots), slices.Index(g.Sealers, p)
	boots[seat] = wire.SealerBoot{Count: boots[seat].Count + 1}
	g.learnBoots(boots)
}

// Outlive takes word that the last entry applied is the present leader's, and that no committed one is missing before it.
func (g *Group) Outlive() {
	if seat := slices.IndexFunc(g.facts.Boots, ended); seat >= 0 && g.applied.Term > g.endedIn {
		g.outlived, g.outlivedSeat = g.facts.Boots[seat], seat
	}
}

// Attested reports whether this boot was admitted by a sealer without which nothing was committed.
// Once it is Current it then lacks nothing, unless that sealer had a twin.
func (g *Group) Attested() bool { return g.attested }

// indispensable reports whether this boot holds all that was committed, given the boots that it has recorded.
// It cannot know of a twin that has taken its place, so this settles no roll call.
func (g *Group) indispensable(boots []wire.SealerBoot) bool {
	return ended(g.outlived) && boots[g.outlivedSeat] == g.outlived
}
