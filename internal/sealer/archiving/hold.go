package archiving

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file has the one rule for ending a hold before its time. Epochs that are given up may be lost for good, so the hold
// ends only if that gives some machine room which it needs, and nothing gentler would. See journal/who-ends-the-hold.md.

// staleEpochs is by how many beats a measurement may be behind. It is made in one, and reported in the next.
const staleEpochs = health.FreshEpochs + 1

// Copies says which former holders of shards could go. A health.Tracker is one.
type Copies interface {
	// MayRelease reports whether p could delete a shard now.
	MayRelease(s *ledger.State, shard *ledger.Shard, p wire.Peer) bool
	// MayReleaseEarly reports the same, for a node that otherwise would end the hold.
	MayReleaseEarly(s *ledger.State, shard *ledger.Shard, p wire.Peer) bool
}

// A Judge gathers what the machines have measured of a hold, and says when that must give way. It belongs to the
// leading sealer's loop. Its zero value has heard nothing.
type Judge struct{ machines map[wire.Peer]*burden }

// A burden is one machine's last word on the hold.
type burden struct {
	*wire.HoldCost
	gauge gauge
}

// A Verdict says what the next seal is to do about the hold. The zero Verdict leaves it alone.
type Verdict struct {
	// EndFor, unless zero, is a machine for whose sake the held epochs are given up, and Lack is what it needs.
	EndFor wire.Peer
	Lack   wire.Reason
	// Relieve has the nodes that are to be released early from the shards that have left them.
	Relieve map[wire.Peer]bool
}

// Hear takes a machine's measurement, or nil if it has none.
func (j *Judge) Hear(from wire.Peer, cost *wire.HoldCost) {
	if cost == nil {
		delete(j.machines, from)
		return
	}
	if j.machines == nil {
		j.machines = map[wire.Peer]*burden{}
	}
	b := j.machines[from]
	if b == nil {
		b = new(burden)
		j.machines[from] = b
	}
	b.HoldCost = cost
	b.gauge.note(cost)
}

// Review is called before each regular seal.
func (j *Judge) Review(s *ledger.State, copies Copies) Verdict {
	verdict := Verdict{Relieve: map[wire.Peer]bool{}}
	if s.HeldEpochs == 0 {
		j.machines = nil
		return verdict
	}
	unheld := s.Unheld()
	for p, b := range j.machines {
		// The trouble of a node that has no shards holds nobody up.
		if n := s.Node(p); !b.describes(s) || !p.IsSealer() && (n == nil || len(n.Holds) == 0 || b.predatesRelease(s, p)) {
			continue
		}
		// Most machines are far from any limit, and are spared a look at the copies of their leftovers.
		if b.relievedBy(b.Leftovers) == wire.NoReason {
			continue
		}
		going := slices.DeleteFunc(slices.Clone(b.Leftovers), func(l wire.Leftover) bool {
			shard := unheld.Shard(l.Shard)
			return shard == nil || !unheld.MayFree(shard) && !copies.MayRelease(unheld, shard, p)
		})
		early := func(l wire.Leftover) bool { return copies.MayReleaseEarly(s, s.Shard(l.Shard), p) }
		switch lack := b.relievedBy(going); {
		case lack == wire.NoReason:
		case slices.ContainsFunc(going, early):
			verdict.Relieve[p] = true
		case verdict.EndFor == 0 || p < verdict.EndFor:
			verdict.EndFor, verdict.Lack = p, lack
		}
	}
	return verdict
}

// describes reports whether b is recent, and most of what it measured is still held. An earlier hold's is not.
func (b *burden) describes(s *ledger.State) bool {
	start := s.WindowStart()
	return b.Epochs.End+s.EpochsIn(staleEpochs) >= start+s.HeldEpochs && 2*start < b.Epochs.First+b.Epochs.End
}

// predatesRelease reports whether b counts a shard that p has since been let delete. That room may be all that it needs.
func (b *burden) predatesRelease(s *ledger.State, p wire.Peer) bool {
	return slices.ContainsFunc(b.Leftovers, func(l wire.Leftover) bool {
		shard := s.Shard(l.Shard)
		return shard == nil || !slices.Contains(shard.Holders(), p)
	})
}

// relievedBy returns what the machine needs and would get, if the hold ended and some of its leftovers went.
func (b *burden) relievedBy(going []wire.Leftover) wire.Reason {
	diskBytes, memoryBytes := b.DiskBytes, int64(0)
	for _, l := range going {
		diskBytes, memoryBytes = diskBytes+l.DiskBytes, memoryBytes+l.MemoryBytes
	}
	switch {
	case slices.ContainsFunc(b.Margins, func(margin int64) bool { return b.gauge.isWorth(diskBytes, margin) }):
		return wire.DiskFull
	case b.MemoryBytes > b.MostMemoryBytes, b.OutgrownBytes > 0 && memoryBytes >= b.OutgrownBytes:
		return wire.MemoryFull
	}
	return wire.NoReason
}
