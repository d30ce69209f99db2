package sealer_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// offerTransactions has each pair of shards offer the halves of one transaction in every epoch.
// An offer adds one to slot 0, as a batch does, so the stand-ins check the sums and their openings.
func (w *world) offerTransactions(spoil func(shard uint32, o *wire.Offers)) {
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) {
			for i := range r.Attestations {
				a := &r.Attestations[i]
				o := &wire.Offers{
					Epoch: a.Judged + 1, All: w.commitment(a.Shard, a.Head.Seq+1, true), Units: []wire.Unit{wire.UnitOf(w.commitment(a.Shard, 0, true))},
					List: []wire.Offer{{Fingerprint: wire.Fingerprint{uint8(a.Shard / 2)}, Here: 1, Total: 2, Moves: []wire.Move{{By: *new(curve.Scalar).SetOne()}}}},
				}
				if o.Hash, a.Offers = o.Sum(), o; len(a.Terms) > 0 {
					spoil(a.Shard, o)
				} else {
					a.Offers = &wire.Offers{Epoch: o.Epoch, Hash: o.Hash}
				}
			}
		}
	}
}

func TestTransactionsAreSealedWholeAndArchived(t *testing.T) {
	w := running(t, 3)
	committed := func(epoch uint64) (shards []uint32) {
		for _, s := range ask[*wire.EpochReply](w.leader(), &wire.EpochRequest{Epoch: epoch, All: true}).Shards {
			if s.Commit != nil && s.CutEpoch == epoch {
				shards = append(shards, s.Shard)
			}
		}
		return shards
	}
	w.offerTransactions(func(uint32, *wire.Offers) {})
	w.seals(2)
	whole := w.newest
	w.offerTransactions(func(shard uint32, o *wire.Offers) {
		if shard == 3 {
			slices.Reverse(o.All.Terms)
		}
	})
	w.seals(2)
	spoiled := w.newest
	if w.shard(3).CutEpoch != spoiled {
		t.Error("false offers cost a shard its plain cut")
	}
	killAll(w.sealers...)
	startAll(w.sealers...)
	w.seals(2)
	for epoch, want := range map[uint64][]uint32{whole: {0, 1, 2, 3}, spoiled: {0, 1}} {
		if got := committed(epoch); !slices.Equal(got, want) {
			t.Errorf("epoch %d: the shards %v have commit batches, want %v", epoch, got, want)
		}
	}
}
