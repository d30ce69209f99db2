package aids

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// maxKept is two aids for each unsealed batch that a shard can have.
const maxKept = 128

// An Inbox holds the aids of one shard. One may come before its batch, which is checked first.
type Inbox struct{ kept []kept }

type kept struct {
	wire.Aid
	from wire.Peer
	at   time.Duration
}

// Add keeps an aid, unless the inbox is full or has that sender's already.
func (in *Inbox) Add(from wire.Peer, aid wire.Aid, now time.Duration) {
	if len(in.kept) < maxKept && in.find(from, aid.Batch, aid.IsStateDiff) == nil {
		in.kept = append(in.kept, kept{aid, from, now})
	}
}

func (in *Inbox) find(from wire.Peer, batch wire.Position, isStateDiff bool) *kept {
	for i := range in.kept {
		if k := &in.kept[i]; k.from == from && k.IsStateDiff == isStateDiff && k.Batch == batch {
			return k
		}
	}
	return nil
}

// Multiproof returns what the primary has sent as the multiproof of a batch, and whether it has.
func (in *Inbox) Multiproof(batch wire.Position, primary wire.Peer) (multiproof []byte, came bool) {
	if k := in.find(primary, batch, false); k != nil {
		return k.Data, true
	}
	return nil, false
}

// StateDiff returns the state diff of a batch if two different senders agree on it (R20), and whether both have sent theirs.
func (in *Inbox) StateDiff(batch wire.Position, primary, other wire.Peer) (stateDiff wire.Aid, came bool) {
	a, b := in.find(primary, batch, true), in.find(other, batch, true)
	if came = a != nil && b != nil; came && a != b && len(a.Data) > 0 && bytes.Equal(a.Data, b.Data) && a.Result == b.Result {
		return a.Aid, true
	}
	return wire.Aid{}, came
}

// StateDiffAt returns when a sender's state diff of a batch came, if it has.
func (in *Inbox) StateDiffAt(batch wire.Position, from wire.Peer) (at time.Duration, came bool) {
	if k := in.find(from, batch, true); k != nil {
		return k.at, true
	}
	return 0, false
}

// Drop lets go of the aids of a batch, and returns their size.
func (in *Inbox) Drop(batch wire.Position) (bytes int64) {
	in.kept = slices.DeleteFunc(in.kept, func(k kept) bool {
		if k.Batch == batch {
			bytes += int64(len(k.Data))
		}
		return k.Batch == batch
	})
	return bytes
}

// Expire lets go of the aids that came before a time, unless their batches wait, and returns the size of the others.
func (in *Inbox) Expire(before time.Duration, waits func(batch wire.Position) bool) (bytes int64) {
	in.kept = slices.DeleteFunc(in.kept, func(k kept) bool { return k.at < before && !waits(k.Batch) })
	for i := range in.kept {
		bytes += int64(len(in.kept[i].Data))
	}
	return bytes
}
