package planner

import (
	"slices"

	"github.com/shardroot/shardroot/internal/sealer/health"
)

// This file tells a hot shard from a registry that has too much to do. Any shard's readers overrun a full node.
// But caches add work, and only move reads to other nodes, so they are of no use if those serve as many already.

// A usualLoad is that of the median node, which a few hot shards do not change.
type usualLoad struct {
	reads float64 // a second, for each core
	// served is the same, without the least that is assumed of full nodes.
	served float64
	full   bool
	// swamped says that readers overrun most nodes.
	swamped bool
	// enough is enoughReads, or what the policy says if that is less.
	enough float64
}

// Under a real flood, a shard's members together serve enoughReads a second even on busy machines.
const enoughReads = 1000

// A shard has a flood once it is read suddenFactor times as much as its mean over about usualEpochs.
const suddenFactor, usualEpochs = 32, 64

// usualLoad goes by the newest heat too, so it sees a surge of all the readers within the epoch.
func (r *round) usualLoad(heat map[uint32]health.Heat) (usual usualLoad) {
	if usual.enough = min(enoughReads, float64(r.policy.MirrorReads)); len(r.lightest) == 0 || len(heat) == 0 {
		return usual
	}
	served, overrun := make([]float64, len(r.hosts)), 0
	for _, s := range r.shards {
		reads := max(s.reads, heat[s.Shard.Shard].Reads)
		if len(s.Caches) == 0 {
			served[s.Primary.Number()], overrun = served[s.Primary.Number()]+reads, overrun+heat[s.Shard.Shard].Overrun
		}
		for _, p := range s.Caches {
			served[p.Number()] += reads / float64(len(s.Caches))
		}
	}
	reads, full := make([]float64, len(r.lightest)), 0
	for i, h := range r.lightest {
		reads[i], full = served[h.ID.Number()]/float64(max(1, h.cores)), full+oneIf(h.taken > fullBusy)
	}
	slices.Sort(reads)
	usual.served, usual.swamped = reads[(len(reads)-1)/2], 2*overrun > len(reads)
	// Full nodes hold their readers back, so what they serve may be little, and comes in bursts.
	if usual.reads, usual.full = usual.served, 2*full > len(reads); usual.full {
		usual.reads = max(usual.reads, min(floodReads, float64(r.policy.MirrorReads)))
	}
	return usual
}

// standsOut reports whether a shard that has no caches is to get some for its heat. A flood gets them at
// once even on full machines, since its usual readers could not have saved up so many reads.
func (u usualLoad) standsOut(s *shard, heat health.Heat) bool {
	return heat.Overrun > 0 && heat.Reads >= u.worthwhile(s) && (u.isSudden(s, heat) || !u.explains(heat) && !u.ordinary(s.reads))
}

// worthwhile returns the reads a second below which caches would cost more than they save, since they follow each page in every epoch.
func (u usualLoad) worthwhile(s *shard) float64 { return min(float64(s.slots), u.enough) }

func (u usualLoad) isSudden(s *shard, heat health.Heat) bool {
	return s.usualReads > 0 && heat.OverrunReads >= max(suddenFactor*s.usualReads, max(floodReads, u.served)*heat.OverrunCores) && !u.swamped
}

// noteReads follows each plan.
func (s *shard) noteReads() {
	if s.usualReads > 0 {
		s.usualReads = max(1, s.usualReads+(s.reads-s.usualReads)/usualEpochs)
	} else if s.reports > 0 {
		s.usualReads = max(1, s.reads)
	}
}

// explains reports whether a shard's overrun holders serve too few of its reads for caches to help.
// It takes surge times the usual to be worth the time of machines that have none.
func (u usualLoad) explains(heat health.Heat) bool {
	if u.full {
		return heat.OverrunReads <= surge*u.reads*heat.OverrunCores
	}
	return heat.OverrunReads <= u.reads*heat.OverrunCores
}

// ordinary reports whether a shard with so many reads a second is to do without caches, since the machines are full. To get
// its first it needs more for a whole epoch, since a backlog of readers passes for a flood whenever it is let in.
func (u usualLoad) ordinary(reads float64) bool { return u.full && headroom*reads <= surge*u.reads }
