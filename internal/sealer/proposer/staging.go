package proposer

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file sends checked cuts through the log ahead of their seal.

// minStaged is the fewest cuts that are worth an entry of their own, with its fsyncs. They take about 170 KB.
const minStaged = 512

// A staging has the cuts that this leader has put into the log for one epoch.
type staging struct {
	term, epoch uint64
	cuts        []*ledger.StagedCut // by shard number
	// waiting are the shards that have had a candidate checked since the last entry.
	waiting []uint32
}

// staged returns the staging of the next epoch.
func (p *Proposer) staged() *staging {
	if s := &p.staging; s.term != p.term || s.epoch != p.ledger.Epoch+1 {
		*s = staging{term: p.term, epoch: p.ledger.Epoch + 1}
	}
	return &p.staging
}

// stage proposes the cuts that wait, if they are many. A shard is staged once in an epoch, since it may have any number of cuts.
// One that has parts waits for their offers, and is staged as if all were taken.
func (p *Proposer) stage() {
	s := p.staged()
	if len(s.waiting) < minStaged || p.log.Leading() != p.term || p.barred() {
		return
	}
	if s.cuts == nil {
		s.cuts = make([]*ledger.StagedCut, len(p.ledger.Shards))
	}
	cuts := make([]ledger.StagedCut, 0, len(s.waiting))
	for _, number := range s.waiting {
		if cut, ok := p.pool.cut(&p.ledger.State, number); ok && cut.Plain() && s.cuts[number] == nil && p.offers.Foresee(&p.ledger.State, &cut) {
			cuts = append(cuts, ledger.StagedCut(cut))
			s.cuts[number] = &cuts[len(cuts)-1]
		}
	}
	if s.waiting = s.waiting[:0]; len(cuts) > 0 && !p.log.Propose(codec.Append(make([]byte, 0, entryBytes(cuts)), &ledger.Entry{Staged: cuts})) {
		clear(s.cuts)
	}
}

// await notes that a shard's candidate or its offers have passed their check.
func (s *staging) await(shard uint32) {
	if s.cuts == nil || s.cuts[shard] == nil {
		s.waiting = append(s.waiting, shard)
	}
}

// abridge returns a copy of seal that only names the cuts that are staged.
func (s *staging) abridge(seal *ledger.Seal) *ledger.Seal {
	if s.cuts == nil {
		return seal
	}
	short := *seal
	short.Cuts = nil
	for i := range seal.Cuts {
		if cut := &seal.Cuts[i]; s.cuts[cut.Shard].Is(cut) {
			short.Staged.Add(int(cut.Shard))
		} else {
			short.Cuts = append(short.Cuts, *cut)
		}
	}
	return &short
}
