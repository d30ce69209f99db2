package appeals

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file says whether a watched primary has given a part its chance, or had no room for it (R21).
//
// A client appeals to all of a transaction's shards, and only one may be at fault. A primary has done its share once it
// has had the part in two rounds in a row: with offers that the seal had, and while its partners still held theirs.
// The first round has it called or favoured, so the second takes it unless another shard fails, or its key is busy.
// An excuse only puts a change of primary off (bypass.go), so it need not be proof against a lie. See journal/succession.md.

// Excuses are kept for between one and two of these, which outlasts a client's attempts.
const excuseTime = time.Minute

// A round is what a backup knows of the parts that one seal could take.
type round struct {
	epoch, seq uint64
	judged     uint64 // the epoch in which it began
	parts      []triedPart
	crowded    bool // an honest primary would have turned others away
	taken      wire.Bitmap
	// Without a receipt, the primary has the benefit of the doubt. It cannot keep one from coming.
	receipt *wire.Receipt
}

type triedPart struct {
	id     wire.RequestID
	sender uint64 // zero if the batch came without proofs
	alone  bool   // it has no partner
}

// An excuse names a part that has had its chance, or a sender for which there was no room. One field is set.
type excuse struct {
	id     wire.RequestID
	sender uint64
}

type chances struct {
	open map[uint64]*round // by epoch, until the next one is sealed
	// left has the parts that had a fair round in leftIn, and were not taken.
	left   map[wire.RequestID]bool
	leftIn uint64
	// excuses has the last epoch of each since excusesAt, and those of the excuseTime before.
	excuses   [2]map[excuse]uint64
	excusesAt time.Duration
}

func (c *chances) at(epoch uint64) *round {
	if c.open == nil {
		c.open = map[uint64]*round{}
	}
	if c.open[epoch] == nil {
		c.open[epoch] = &round{epoch: epoch}
	}
	return c.open[epoch]
}

func (c *chances) noteBatch(b *replica.Batch) {
	if commit := b.Body.Commit(); commit != nil {
		for _, r := range c.open {
			if r.seq+1 == b.Seq {
				r.taken = commit.Taken
			}
		}
	}
	parts, senders := b.Body.Parts(), replica.Senders{}
	if len(parts) == 0 {
		return
	}
	r := c.at(b.Body.OfferEpoch())
	r.judged, r.seq, r.parts, r.crowded = b.Body.Judged, b.Seq, make([]triedPart, len(parts)), replica.Crowded(parts)
	for i := range parts {
		p := &parts[i]
		r.parts[i] = triedPart{id: p.ID, alone: len(p.Own()) == len(p.Ops)}
		if signers := b.Evidence.PartSigners; len(signers) > 0 {
			r.parts[i].sender = senders.OfSigned(p, signers[i])
		}
	}
}

// sealed judges the rounds before a new epoch.
func (c *chances) sealed(epoch uint64, now, interval time.Duration) {
	if c.excuses[0] == nil || now-c.excusesAt > excuseTime {
		c.excuses[0], c.excuses[1], c.excusesAt = map[excuse]uint64{}, c.excuses[0], now
	}
	for _, e := range slices.Sorted(maps.Keys(c.open)) {
		if e < epoch {
			c.judge(c.open[e], interval)
			delete(c.open, e)
		}
	}
}

func (c *chances) judge(r *round, interval time.Duration) {
	full := r.crowded
	if got := r.receipt; got != nil {
		for _, sender := range got.Queued {
			c.excuses[0][excuse{sender: sender}] = r.epoch
		}
		// A node that claims to be full after so little work only keeps the partners from being called.
		feigns := got.Full && !r.crowded && float64(got.Work) < pace.LeastBudget(interval)/2
		if got.Seq != r.seq || feigns {
			return
		}
		full = full || got.Full
	}
	if full {
		c.excuseCrowd(r)
	}
	before := c.left
	if c.leftIn != r.judged {
		before = nil
	}
	c.left, c.leftIn = map[wire.RequestID]bool{}, r.epoch
	for i, p := range r.parts {
		if before[p.id] && (p.alone || r.judged < replica.HeldUntil(p.id)) {
			c.excuses[0][excuse{id: p.id}] = r.epoch
		}
		if !r.taken.Has(i) {
			c.left[p.id] = true
		}
	}
}

// excuseCrowd finds those who have had some of a full round. Another's crowd excuses nothing. Nor do parts
// that have partners and were not taken, since a primary could offer the same ones in vain for ever.
func (c *chances) excuseCrowd(r *round) {
	for i, p := range r.parts {
		if p.alone || r.taken.Has(i) {
			c.excuses[0][excuse{sender: p.sender}] = r.epoch
		}
	}
}

// excuse reports whether the primary has had an excuse for a part since that was made.
func (c *chances) excuse(part *wire.Txn) bool {
	since := func(e excuse) bool { return max(c.excuses[0][e], c.excuses[1][e]) > part.ID.Epoch }
	return since(excuse{id: part.ID}) || since(excuse{sender: replica.Senders{}.Of(part)})
}
