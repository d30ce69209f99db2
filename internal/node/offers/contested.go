package offers

import (
	"hash/maphash"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A key is remembered for at least contestedEpochs, unless contestedKeys others have come since.
const (
	contestedEpochs = 32
	contestedKeys   = 4096
)

var keySeed = maphash.MakeSeed()

// Contested remembers the keys of a shard for which parts have lately vied with plain writes or each other. The zero value is empty.
//
// A transaction that has one may be offered in this epoch and not in the next. If it were first among the favoured
// then, it would drop them all once more. So the sealers rank it after the others (T5).
type Contested struct {
	young, old map[uint64]bool
	since      uint64 // the epoch in which young began
}

// Mark learns from the list that was made of some parts in an epoch, and returns those that have a contested key.
func (c *Contested) Mark(l *List, parts []wire.Txn, epoch uint64) (marked wire.Bitmap) {
	if epoch >= c.since+contestedEpochs || len(c.young) >= contestedKeys {
		c.young, c.old, c.since = nil, c.young, epoch
	}
	for _, key := range l.contested[:min(len(l.contested), contestedKeys)] {
		if c.young == nil {
			c.young = map[uint64]bool{}
		}
		c.young[key] = true
	}
	for i := 0; i < len(parts) && len(c.young)+len(c.old) > 0; i++ {
		if slices.ContainsFunc(parts[i].Own(), c.has) {
			marked.Add(i)
		}
	}
	return marked
}

func (c *Contested) has(op wire.Op) bool {
	key := maphash.Bytes(keySeed, op.Key)
	return c.young[key] || c.old[key]
}
