package node

import (
	"sync"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file tells the operator of damage that takes no replica out of service, or that would
// pass for a replica's being behind. The disk may have to be replaced all the same.

// noticed gathers such damage from any goroutine, also before the loop runs.
type noticed struct {
	mu     sync.Mutex
	errors []error
}

func (d *noticed) add(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.errors = append(d.errors, err)
}

func (n *Node) tickNoticed() {
	d := &n.upkeep.noticed
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, err := range d.errors {
		n.env.Log().Warn("the store is damaged", "error", err)
		n.counts.Damaged++
	}
	d.errors = nil
}

// A storedEntry says which batch the store had of each shard at a seal. A store
// that has lost its newest steps cannot tell that from a crash by itself.
type storedEntry []storedShard

type storedShard struct {
	shard uint32
	seq   uint64
}

func (e *storedEntry) Walk(c *codec.C) {
	codec.Each(c, (*[]storedShard)(e), func(c *codec.C, s *storedShard) {
		codec.Uint(c, &s.shard)
		codec.Uint(c, &s.seq)
	})
}

func (n *Node) logStored() {
	var e storedEntry
	for _, s := range n.shards.All() {
		if seq, ok := n.store.StoredSeq(s.Shard()); ok && s.Base() != nil {
			e = append(e, storedShard{s.Shard(), seq})
		}
	}
	n.log.add(storedRecord, codec.Append(nil, &e))
}

// logDropped takes back what logStored has said of shards that the node is about to delete.
func (n *Node) logDropped(numbers []uint32) {
	for _, number := range numbers {
		n.log.add(storedRecord, codec.Append(nil, &storedEntry{{shard: number}}))
	}
}
