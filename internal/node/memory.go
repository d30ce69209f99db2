package node

// This file keeps a node within its memory. Caches and queues have fixed parts of
// it. What grows with the load is measured, and taken from the page cache and then
// from new writes. What grows with the shards cannot be given up, and has a limit (fit.go).

// The parts of Config.MemoryBytes, in percent.
const (
	storeMemoryPercent = 55
	ledMemoryPercent   = 55 // more for the store, as far as the others leave it unused
	termsMemoryPercent = 15
	readsMemoryPercent = 10
	batchMemoryPercent = 10
	lentMemoryPercent  = 15 // more for batches, of what is above smallNodeBytes, while the store has no use for it
	relayMemoryPercent = 5  // only while shards are copied or mended
	hotMemoryPercent   = 15 // up to twice, and only while a shard is hot
)

const smallNodeBytes = 128 << 20

func (n *Node) memory(percent int64) int64 { return n.config.MemoryBytes * percent / 100 }

func (n *Node) short() bool { return n.shortBytes.Load() > 0 }

// OutsideBytes returns the memory that the node holds outside Go's heap. Any goroutine may call it.
func (n *Node) OutsideBytes() int64 { return n.store.OutsideBytes() }

// rankShards tells the store whose pages to keep in memory. The first member is about to be handed its shard,
// and a mirror to be read.
func (n *Node) rankShards() {
	n.store.Lead(func(shard uint32) bool {
		s := n.shards.Get(shard)
		return s != nil && (s.Leads() || s.Listed() && (s.Preferred() || s.Mirrored()))
	})
	// A node with large values has few records, and the memory for batches is all that limits its rate.
	n.allowance.Borrow(max(0, n.config.MemoryBytes-smallNodeBytes)*lentMemoryPercent/100, n.store.Ample() && !n.short())
}

// Squeeze tells the node that its process holds overBytes more than is best, or if that is
// negative how much more it may. If its caches cannot bring that down to slackBytes, it reports
// that it is short, and takes fewer writes until a later call. Any goroutine may call it.
func (n *Node) Squeeze(overBytes, slackBytes int64) (short bool) {
	n.shortBytes.Store(max(0, n.store.Squeeze(overBytes, slackBytes)-slackBytes))
	short = n.short()
	n.terms.Spare(-overBytes)
	n.terms.Pinch(short)
	n.reads.Pinch(short)
	// The window's terms of full-size shards outgrow their part, and take what they lack
	// from the page cache. So do a hot shard's pages.
	if short {
		n.terms.Stretch(0)
		n.reads.Stretch(0)
	} else {
		n.terms.Stretch(n.memory(termsMemoryPercent))
		n.reads.Stretch(n.memory(hotMemoryPercent))
	}
	return short
}
