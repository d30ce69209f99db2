package offers

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps transactions that cannot be taken from holding up those that can. Only time depends on it.

const (
	// blameEpochs is for how long a shard that has let a favoured transaction down is blamed.
	blameEpochs = 32
	// unblamed is added to the rank of a transaction that has no blamed shard.
	unblamed = 128
	// failedEpochs is for how long a failed condition is remembered. Its other parts are given up by then.
	failedEpochs = 10
)

// A favour is that of a transaction which has been whole, and yet dropped, in streak epochs in a row.
type favour struct {
	shards       []uint32
	streak, rank uint8
}

type hints struct {
	favoured   map[wire.Fingerprint]favour // by the seal of favouredIn
	favouredIn uint64
	// These have the last epoch in which each entry counts.
	blamed map[uint32]uint64
	failed map[wire.Fingerprint]uint64
}

func (h *hints) noteFailed(failed []wire.Fingerprint, epoch uint64) {
	if h.failed == nil {
		h.failed = map[wire.Fingerprint]uint64{}
	}
	for _, f := range failed {
		h.failed[f] = epoch + failedEpochs
	}
}

func (h *hints) forget(sealedEpoch uint64) {
	maps.DeleteFunc(h.blamed, func(_ uint32, until uint64) bool { return until <= sealedEpoch })
	maps.DeleteFunc(h.failed, func(_ wire.Fingerprint, until uint64) bool { return until <= sealedEpoch })
}

// hint marks the dropped offers. Those of a transaction whose condition has failed at some shard are doomed.
// Those of one that was wholly offered are favoured, and the more for each epoch in a row in which it was:
// a transaction that often loses a key to plain writes then falls behind those that it would drop.
func (h *hints) hint(seal *ledger.Seal, offerings []offering, txns map[wire.Fingerprint]*txn, before map[wire.Fingerprint]favour) {
	h.favoured, h.favouredIn = map[wire.Fingerprint]favour{}, seal.Epoch
	for f, was := range before {
		h.blame(seal.Epoch, f, was.shards, txns[f])
	}
	isBlamed := func(shard uint32) bool { return h.blamed[shard] >= seal.Epoch }
	for k := range offerings {
		f := &offerings[k]
		for i := 0; f.drops && i < len(f.offers); i++ {
			switch t, o := f.txns[i], &f.offers[i]; {
			case !t.dropped:
			case h.failed[o.Fingerprint] >= seal.Epoch && t.missing != 0: // Only a liar calls a whole one failed.
				f.cut.Doomed.Add(int(o.Part))
			case t.missing == 0 && !t.yields:
				streak := min(before[o.Fingerprint].streak+1, unblamed-1)
				rank := streak
				if !slices.ContainsFunc(t.shards, isBlamed) {
					rank += unblamed
				}
				h.favoured[o.Fingerprint] = favour{t.shards, streak, rank}
				f.cut.Favoured.Set(int(o.Part), rank)
			}
		}
	}
}

// blame finds the shards that have not offered a favoured transaction again. Otherwise a liar could keep
// a page blocked, by withholding its oldest one in each epoch. Honest shards are blamed too, for a plain
// write or a missed seal, so it only lowers a rank: where all are blamed, the order is as if none were.
func (h *hints) blame(epoch uint64, f wire.Fingerprint, shards []uint32, now *txn) {
	if h.blamed == nil {
		h.blamed = map[uint32]uint64{}
	}
	for _, shard := range shards {
		if h.failed[f] < epoch && (now == nil || !slices.Contains(now.shards, shard)) {
			h.blamed[shard] = epoch + blameEpochs - 1
		}
	}
}
