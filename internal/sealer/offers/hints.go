package offers

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps transactions that cannot be taken from holding up those that can. Only time depends on it.

const (
	// blameEpochs is for how long a shard that has let a favoured transaction down earns its others no favour.
	blameEpochs = 16
	// failedEpochs is for how long a failed condition is remembered. Its other parts are given up by then.
	failedEpochs = 5
)

type hints struct {
	// favoured has the shards of each transaction that the seal of favouredIn favoured.
	favoured   map[wire.Fingerprint][]uint32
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

// hint marks the dropped offers. Those of a transaction whose condition has failed at some shard
// are doomed. Those of one that was wholly offered are favoured, unless one of its shards is blamed.
func (h *hints) hint(seal *ledger.Seal, offerings []offering, txns map[wire.Fingerprint]*txn) {
	// An interim seal comes before most shards have offered anything.
	if !seal.Interim && h.favouredIn+1 == seal.Epoch {
		h.blame(seal.Epoch, txns)
	}
	h.favoured, h.favouredIn = map[wire.Fingerprint][]uint32{}, seal.Epoch
	isBlamed := func(shard uint32) bool { return h.blamed[shard] >= seal.Epoch }
	for _, f := range offerings {
		for i, o := range f.offers {
			switch t := f.txns[i]; {
			case !t.dropped:
			case h.failed[o.Fingerprint] >= seal.Epoch:
				f.cut.Doomed.Add(int(o.Part))
			case t.missing == 0 && !slices.ContainsFunc(t.shards, isBlamed):
				f.cut.Favoured.Add(int(o.Part))
				h.favoured[o.Fingerprint] = t.shards
			}
		}
	}
}

// blame finds the shards that have not offered a favoured part again. Without it, a liar could
// keep a transaction at the head of a page for ever, by offering it in every other epoch.
func (h *hints) blame(epoch uint64, txns map[wire.Fingerprint]*txn) {
	if h.blamed == nil {
		h.blamed = map[uint32]uint64{}
	}
	for f, shards := range h.favoured {
		for _, shard := range shards {
			if t := txns[f]; h.failed[f] < epoch && (t == nil || !slices.Contains(t.shards, shard)) {
				h.blamed[shard] = epoch + blameEpochs - 1
			}
		}
	}
}
