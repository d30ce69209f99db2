package heat

import (
	"math"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has a very hot shard's slots opened before their state is sealed. Its readers would otherwise open them all
// within milliseconds of the seal, and keep each other waiting. Nobody can tell which batch the seal
// will take, so the primary attests none until it has opened it (journal/turning-hot.md).

// From aheadReads a second, a shard's readers ask for most of its slots within 200 ms.
const aheadReads = 15_000

// An ahead is a shard for which a job is opening slots.
type ahead struct {
	attestable uint64         // the last batch that need not wait for that
	next       *replica.Batch // the newest that has been computed meanwhile, or nil
}

// OpenAhead follows the computing of some batches of s. superseded says that another will come before the next seal.
func (h *Gauge) OpenAhead(s *shards.Shard, batches []*replica.Batch, superseded bool) {
	last := batches[len(batches)-1]
	if last.Version == nil {
		return
	}
	shard := last.Version.Shard()
	a := h.ahead[shard]
	switch {
	case a != nil && (superseded || !mayWait(batches)):
		a.attestable, a.next = last.Seq, nil
	case a != nil:
		a.next = last
	case superseded:
	case mayWait(batches):
		h.open(s, last, batches[0].Seq-1)
	default:
		h.open(s, last, last.Seq)
	}
}

// mayWait reports whether some batches are as good in one seal as in the next.
func mayWait(batches []*replica.Batch) bool {
	for _, b := range batches {
		if r, ok := b.Body.Action.(*wire.Requests); !ok || r.Date != 0 || len(r.Parts) > 0 {
			return false
		}
	}
	return true
}

func (h *Gauge) open(s *shards.Shard, batch *replica.Batch, attestable uint64) {
	shard := s.State().Shard
	if batch.Version == nil || h.rates[shard] < aheadReads || h.held {
		return
	}
	job, seq := h.reads.OpenAhead(batch.Version, batch.Data), batch.Seq
	if job == nil {
		return
	}
	a := &ahead{attestable: attestable}
	h.ahead[shard] = a
	h.env.Go(machine.Vital, job, func() {
		if delete(h.ahead, shard); h.shards.Get(shard) != s {
			return
		}
		if h.shards.Touch(s); a.next != nil {
			h.open(s, a.next, max(a.attestable, seq))
		}
	})
}

// Attestable returns the last batch of s that may be attested just now.
func (h *Gauge) Attestable(s *shards.Shard) uint64 {
	if a := h.ahead[s.State().Shard]; a != nil && s.Leads() {
		return a.attestable
	}
	return math.MaxUint64
}
