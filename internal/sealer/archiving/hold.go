package archiving

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file has the two reasons for ending a hold before its time: that no epoch is lost by it, and that the sealers
// would otherwise stop. A node that runs out of room refuses puts instead. See journal/who-ends-the-hold.md.

const (
	// staleEpochs is by how many beats a machine's word may be behind. It is made in one, and reported in the next.
	staleEpochs = health.FreshEpochs + 1
	// A release takes effect within so many seals, which move the window on.
	releaseSeals = 2

	// A sealer with less than crampedBytes free would be glad of the hold's room.
	crampedBytes = 4 << 30
	// Its reserve is one part in reserveShare of what the hold takes on it, up to mostReserveBytes.
	// A hold of less than leastHeldBytes is not what has filled a disk.
	reserveShare, mostReserveBytes, leastHeldBytes = 4, 256 << 20, 256 << 10
)

// A pressure is what the machines have last said of a hold. It belongs to the leading sealer's loop.
type pressure struct {
	words map[wire.Peer]*wire.HoldCost
	// The leader has reviewed this hold from the epoch first to last, without a break.
	first, last uint64
}

// Hear takes a sealer's measurement, or a node's word that it is nearly out of room. A node that is not says nil.
func (p *pressure) Hear(from wire.Peer, cost *wire.HoldCost) {
	if cost == nil {
		delete(p.words, from)
	} else {
		p.words[from] = cost
	}
}

// review comes before each regular seal. It returns why the hold is to end, if it is, and the nodes that need room.
func (p *pressure) review(s *ledger.State) (why ending, cramped map[wire.Peer]bool) {
	stale := s.EpochsIn(staleEpochs)
	if s.HeldEpochs == 0 || s.Epoch > p.last+stale {
		p.first = s.Epoch
	}
	if p.last = s.Epoch; s.HeldEpochs == 0 {
		clear(p.words)
		return stays, nil
	}
	maps.DeleteFunc(p.words, func(_ wire.Peer, cost *wire.HoldCost) bool {
		return cost.Epochs.End+stale < s.WindowStart()+s.HeldEpochs
	})
	cramped = map[wire.Peer]bool{}
	for from, cost := range p.words {
		// The trouble of a node that has no shards holds nobody up.
		if n := s.Node(from); n != nil && len(n.Holds) > 0 || from.IsSealer() && len(cost.Margins) > 0 && cost.FreeBytes < crampedBytes {
			cramped[from] = true
		}
	}
	switch {
	case len(cramped) > 0 && isSpare(s):
		why = othersHaveIt
	case p.stopsTheSealers(s, s.Epoch > p.first+stale):
		why = sealersNeedIt
	}
	return why, cramped
}

// An ending is a reason to end a hold early.
type ending int

const (
	stays ending = iota
	othersHaveIt
	sealersNeedIt
)

// isSpare reports whether archives that are up and undamaged have all that is held for any other.
func isSpare(s *ledger.State) bool {
	d, end := s.Directory(), s.WindowStart()+s.HeldEpochs+releaseSeals
	return !slices.ContainsFunc(d.All, func(a wire.ArchiveInfo) bool {
		return !d.IsPastHold(&a, s.WindowEpochs+releaseSeals) && d.OnlyNodesHave(&a, end)
	})
}

// stopsTheSealers reports whether the hold has brought a sealer to its disk's reserve, and the others are no majority.
// Nobody could then end the hold, since that takes an entry in their log. A silent sealer counts once all could have been heard.
func (p *pressure) stopsTheSealers(s *ledger.State, allHeard bool) bool {
	full, able := 0, 0
	for _, sealer := range s.Sealers {
		switch cost := p.words[sealer.ID]; {
		case cost == nil && allHeard:
		case cost != nil && len(cost.Margins) > 0 && cost.DiskBytes >= leastHeldBytes && cost.FreeBytes < min(cost.DiskBytes/reserveShare, mostReserveBytes) &&
			2*s.WindowStart() < cost.Epochs.First+cost.Epochs.End: // Most of what it measured is still held.
			full++
		default:
			able++
		}
	}
	return full > 0 && 2*able <= len(s.Sealers)
}
