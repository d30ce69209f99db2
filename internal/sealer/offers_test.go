package sealer_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// offerTransactions has each pair of shards offer the halves of one transaction in every epoch.
// An offer adds one to slot 0, as a batch does, so the stand-ins check the sums and their openings.
func (w *world) offerTransactions(spoil func(shard uint32, o *wire.Offer)) {
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) {
			for i := range r.Attestations {
				a := &r.Attestations[i]
				list := []wire.Offer{{Here: 1, Total: 2, Delta: w.commitment(a.Shard, 0, true)}}
				list[0].Fingerprint[0] = uint8(a.Shard / 2)
				if a.Offers = (&wire.Offers{Epoch: a.Judged + 1, Hash: wire.HashOffers(list)}); len(a.Terms) > 0 {
					spoil(a.Shard, &list[0])
					a.Offers.List = list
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
	w.offerTransactions(func(uint32, *wire.Offer) {})
	w.seals(2)
	whole := w.newest
	w.offerTransactions(func(shard uint32, o *wire.Offer) {
		if shard == 3 {
			slices.Reverse(o.Delta.Terms)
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
