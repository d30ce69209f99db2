package replica

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A writeIndex finds the writes of one batch by their fingerprints, so that a retry waits for the first attempt.
// Unlike a map of all the shard's, it has no pointers, and goes with its batch without a deletion for each.
//
// An entry is zero, or has a tag above one more than a write's index. At most half are in use.
type writeIndex []uint64

// tagFactor keeps publishers from lining their writes up into one long search.
var tagFactor = rand.Uint64() | 1

func newWriteIndex(writes int) writeIndex {
	return make(writeIndex, 2<<bits.Len(uint(max(writes, 1)-1)))
}

// search returns the index of a write among those that x has, or else -1 and the entry and tag for it.
func (x writeIndex) search(writes []wire.Write, id wire.Fingerprint) (index int, free *uint64, tag uint64) {
	tag = binary.LittleEndian.Uint64(id[:]) * tagFactor >> 32
	for at := tag * uint64(len(x)) >> 32; ; at++ {
		entry := &x[at&uint64(len(x)-1)]
		if index = int(uint32(*entry)) - 1; index < 0 || *entry>>32 == tag && writes[index].Fingerprint() == id {
			return index, entry, tag
		}
	}
}

// add takes the last of some writes, which is not among the others.
func (x writeIndex) add(writes []wire.Write) {
	_, free, tag := x.search(writes, writes[len(writes)-1].Fingerprint())
	*free = tag<<32 | uint64(len(writes))
}

// await has a ticket wait for a write's outcome, and reports whether b has that write and has not answered it.
func (b *Batch) await(id wire.Fingerprint, t Ticket) bool {
	if len(b.waiters) == 0 {
		return false
	}
	index, _, _ := b.awaited.search(b.Body.Writes(), id)
	if index >= 0 {
		b.waiters = append(b.waiters, waiter{index, t})
	}
	return index >= 0
}
