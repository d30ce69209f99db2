package ledger

import (
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file lets cuts enter the log ahead of their seal, which then only names them. Thousands of cuts take
// megabytes, and no write should wait while those are sent and stored (journal/seal-to-notice.md).
//
// Staging a cut decides nothing. It is tested when a seal names it, just as if the seal had it.

// A StagedCut is a Cut that is Plain. It may have the second outcome that it is expected to get.
type StagedCut Cut

// Walk implements codec.Walker.
func (t *StagedCut) Walk(c *codec.C) {
	(*Cut)(t).Walk(c)
	t.IDs.Walk(c)
	codec.Uint(c, &t.Judged)
	codec.Uint(c, &t.Date)
	codec.Optional(c, &t.Second)
}

// Plain reports whether t has no part in a split or a merge, and no hints.
func (t *Cut) Plain() bool {
	return t.Split == nil && !t.Merges && len(t.Favoured)+len(t.Doomed) == 0
}

// Is reports whether t, which may be nil, can stand for cut.
func (t *StagedCut) Is(cut *Cut) bool {
	return t != nil && cut.Plain() && t.Shard == cut.Shard && t.Generation == cut.Generation && t.BaseSeq == cut.BaseSeq &&
		t.Head == cut.Head && t.Primary == cut.Primary && t.Backup == cut.Backup && t.Data == cut.Data && slices.Equal(t.Top, cut.Top) &&
		t.IDs == cut.IDs && t.Judged == cut.Judged && t.Date == cut.Date && t.Second.is(cut.Second)
}

func (o *Outcome) is(other *Outcome) bool {
	if o == nil || other == nil || o == other {
		return o == other
	}
	return slices.Equal(o.Taken, other.Taken) && o.Data == other.Data && slices.Equal(o.Top, other.Top) && o.IDs == other.IDs
}

// stage keeps cuts until the next seal, each in the place of any other of its shard.
func (s *State) stage(cuts []StagedCut) {
	staged := make([]*StagedCut, len(s.Shards))
	copy(staged, s.staged)
	for i := range cuts {
		if uint64(cuts[i].Shard) < uint64(len(staged)) {
			staged[cuts[i].Shard] = &cuts[i]
		}
	}
	s.staged = staged
}

func (s *State) walkStaged(c *codec.C) {
	var cuts []StagedCut
	for _, cut := range s.staged {
		if cut != nil {
			cuts = append(cuts, *cut)
		}
	}
	if codec.List(c, &cuts); c.Decoding() && len(cuts) > 0 {
		s.stage(cuts)
	}
}

// takeCuts returns a seal's own cuts, with the staged ones that it names among them by number, and forgets all that are staged.
// It reports whether all that it names were staged. If not, some transaction may lack a part.
func (l *Ledger) takeCuts(e *Seal) (_ []*Cut, whole bool) {
	cuts, own := make([]*Cut, 0, len(e.Cuts)+len(l.staged)), e.Cuts
	for number, staged := range l.staged {
		if staged == nil || !e.Staged.Has(number) {
			continue
		}
		for ; len(own) > 0 && own[0].Shard <= staged.Shard; own = own[1:] {
			cuts = append(cuts, &own[0])
		}
		cuts = append(cuts, (*Cut)(staged))
	}
	for i := range own {
		cuts = append(cuts, &own[i])
	}
	named := 0
	for _, b := range e.Staged {
		named += bits.OnesCount8(b)
	}
	l.staged = nil
	return cuts, len(cuts) == len(e.Cuts)+named
}
