package sim_test

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file holds the faults in which one node lies about transactions.

// offerLies change the offers that a node reports.
var offerLies = map[string]func(*wire.Offer){
	"that its part is the whole":  func(o *wire.Offer) { o.Total = o.Here },
	"that it has all the keys":    func(o *wire.Offer) { o.Here = o.Total },
	"that an offer needs nothing": func(o *wire.Offer) { o.Needs = nil },
	"about a part's place":        func(o *wire.Offer) { o.Part++ },
	"that a part changes nothing": func(o *wire.Offer) { o.Moves = nil },
	"about how far it moves a slot": func(o *wire.Offer) {
		o.Moves = append(slices.Clone(o.Moves), wire.Move{By: *new(commitment.Scalar).SetOne()})
	},
	"about its terms": nil,
}

// misreport has a node change its offers, or without a lie the terms of their units, and with rehash their hash too.
func (c *cluster) misreport(liar wire.Peer, lie func(*wire.Offer), rehash bool) {
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		r, ok := m.(*wire.Report)
		if !ok || from != liar {
			return
		}
		for i, a := range r.Attestations {
			if a.Offers == nil {
				continue
			}
			offers := *a.Offers
			offers.List = slices.Clone(offers.List)
			for k := 0; lie != nil && k < len(offers.List); k++ {
				lie(&offers.List[k])
			}
			if lie == nil {
				offers.Units = slices.Clone(offers.Units)
				for k := range offers.Units {
					unit := offers.Units[k].Open()
					slices.Reverse(unit.Terms)
					offers.Units[k] = wire.UnitOf(unit)
				}
			}
			if rehash {
				offers.Hash = offers.Sum()
			}
			r.Attestations[i].Offers = &offers
		}
	}
}

func lieAboutOffers(c *cluster, p *process) func() {
	name := pick(c, slices.Sorted(maps.Keys(offerLies)))
	c.Tell("%v lies %s", p.ID, name)
	c.misreport(p.ID, offerLies[name], c.Chance(50))
	return func() { c.onSend = nil }
}

// sendForged sends the backups of a shard, in its primary's name, a batch that follows head.
func (c *cluster) sendForged(s *ledger.Shard, head wire.Position, action wire.Action, proofs ...wire.WriteProof) *batch {
	raw := codec.Append(nil, &wire.Batch{
		Shard: s.Shard, Generation: s.Generation, Seq: head.Seq + 1, Previous: head.Hash, Judged: c.epoch(), Action: action,
	})
	for _, id := range s.Members {
		if id != s.Primary {
			c.Send(s.Primary, id, &wire.Replicate{Epoch: c.epoch(), Batches: []wire.ProvenBatch{{Raw: raw, Proofs: wire.Pack(proofs)}}})
		}
	}
	return c.batches[sha256.Sum256(raw)]
}

// forgeCommits has a primary follow each of its offering batches with a commit batch of its own.
func forgeCommits(c *cluster, p *process) func() {
	c.Tell("%v makes its own commit batches", p.ID)
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		r, ok := m.(*wire.Report)
		if !ok || from != p.ID {
			return
		}
		for _, a := range r.Attestations {
			i := slices.IndexFunc(c.current, func(s *ledger.Shard) bool { return s.Shard == a.Shard && s.Primary == from })
			if i >= 0 && a.Offers != nil {
				s, commit := c.current[i], &wire.Commit{Taken: wire.Bitmap{byte(1 + c.Rand.IntN(7))}}
				c.After(0, func() { c.sendForged(s, a.Head, commit) })
			}
		}
	}
	return func() { c.onSend = nil }
}

// replayPart has a shard's primary order its part of a transaction again, which no backup may attest.
func (c *cluster) replayPart(s *ledger.Shard, x *txn) *batch {
	parts := []wire.Txn{x.Part(s.Lo, s.Hi)}
	requests := &wire.Requests{Parts: parts, CutSeq: s.Cut.Seq}
	if c.histories.ObjectionTo(&x.Txn, c.epoch()) == wire.NoReason {
		requests.Kept = c.histories.KeptFor(requests, c.epoch())
	}
	return c.sendForged(s, s.Cut, requests, x.Proof)
}

func replayATransaction(c *cluster, _ *process) func() {
	if len(c.taken) == 0 {
		return nil
	}
	x := pick(c, c.taken)
	if s := shardOf(c.current, pick(c, x.Ops).Key); s.Primary != 0 {
		c.Tell("%v replays %v in shard %d", s.Primary, x, s.Shard)
		if b := c.replayPart(s, x); b != nil {
			b.replay = true
		}
	}
	return nil
}
