package replica

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps every write under a kept prefix in a part, where it gets its version (H1, H4).
//
// A batch names the prefixes that its parts are applied with, so a replay, a mirror and a node without
// sealers need no list of their own. Only those who attest the batch compare it with the sealers'.

var (
	errUnversioned = errors.New("a write under a prefix whose history is kept would leave no version")
	errReservedKey = errors.New("a part names a version, or a key under a closed prefix")
	errWrongKept   = errors.New("it does not name the prefixes whose history is kept")
)

// judgeHistory is judge for these rules. A prefix that is only closed may have been opened again,
// and the primary may have heard of that first, so nobody is blamed for a write to one.
func (r *Replica) judgeHistory(b *Batch) (known bool, _ error) {
	requests, ok := b.Body.Action.(*wire.Requests)
	if !ok {
		return true, nil
	}
	all, judged := r.host.Histories(), b.Body.Judged
	verdict := func(h *wire.History, err error) (bool, error) {
		if !h.IsKept() {
			return false, nil
		}
		return true, err
	}
	mayCover := func(h wire.History) bool { return h.Covers(b.greatest) || h.Meets(b.least, b.greatest) }
	if slices.ContainsFunc(all, mayCover) {
		for i := range requests.Writes {
			if h := all.Of(requests.Writes[i].Key, judged); h != nil {
				return verdict(h, errUnversioned)
			}
		}
	}
	for i := range requests.Parts {
		for _, op := range requests.Parts[i].Ops {
			if h := all.Of(op.Key, judged); h != nil && h.Objection(op.Key, judged) != wire.NoReason {
				return verdict(h, errReservedKey)
			}
		}
	}
	if !slices.Equal(requests.Kept, all.KeptFor(requests.Parts, judged)) {
		return true, errWrongKept
	}
	return true, nil
}

// losesVersion reports whether a version of b would lie beyond the shard. Only false prefixes can do that (H3).
func (r *Replica) losesVersion(b *Batch) bool {
	requests, ok := b.Body.Action.(*wire.Requests)
	separates := func(p kept.Prefix) bool { return p.Separates(r.state.Hi, b.Body.Judged+1) }
	return ok && slices.ContainsFunc(requests.Kept, separates)
}

// WaitingWrites returns how many of the parts that wait for a batch are plain writes.
func (r *Replica) WaitingWrites() int { return r.parts.waitingTo.all }

// Crowds reports whether another write to a key could only take the place of one to a quieter key. A key takes one
// write an epoch, so more than a part has epochs are of no use, unless their conditions fail. Half a batch is left for that.
func (r *Replica) Crowds(key []byte) bool {
	waiting, ordered := &r.parts.waitingTo, &r.parts.orderedTo
	return waiting.all+ordered.all >= crowdParts && waiting.byKey[string(key)]+ordered.byKey[string(key)] >= partEpochs
}

const crowdParts = wire.MaxParts / 2

// Crowded reports whether a batch has so many parts that its primary may have refused others, or had no room for them.
func Crowded(parts []wire.Txn) bool {
	size := 0
	for i := range parts {
		size += parts[i].Size()
	}
	return len(parts) >= crowdParts || size >= MaxBatchBytes
}

// CrowdedKeys returns the keys for which the primary of a crowded batch may have refused further writes.
func CrowdedKeys(parts []wire.Txn) (keys []string) {
	counts := map[string]int{}
	for i := range parts {
		if key := string(parts[i].Ops[0].Key); parts[i].IsWrite {
			if counts[key]++; counts[key] == partEpochs {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// keyCounts counts the writes among some parts.
type keyCounts struct {
	all   int
	byKey map[string]int
}

func (c *keyCounts) add(p *Part, sign int) {
	if !p.Txn.IsWrite {
		return
	}
	if c.all == 0 {
		c.byKey = map[string]int{}
	}
	key := string(p.Txn.Ops[0].Key)
	if c.all, c.byKey[key] = c.all+sign, c.byKey[key]+sign; c.byKey[key] == 0 {
		delete(c.byKey, key)
	}
}
