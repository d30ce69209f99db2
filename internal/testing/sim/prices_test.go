package sim_test

import (
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file has what a node's work was measured to cost. journal/priced-simulation.md says where each figure is from.

// A simulated core is so many times slower than those were, so that a few writes fill it.
const slowness = 16

const (
	microsecond = slowness * time.Microsecond
	// A write costs each of its three replicas jobPrice in a batch, and loopPrice in the loop, the peers and the collector.
	jobPrice, loopPrice = 40 * microsecond / 3, 50 * microsecond / 3
	// A read costs readPrice, of which the gate sees readCharge, and a refusal refusalPrice. A backup adds leafPrice,
	// and terms that must be derived cost derivingPrice.
	readPrice, readCharge, refusalPrice = 190 * microsecond, 120 * microsecond, 40 * microsecond
	leafPrice, derivingPrice            = 450 * microsecond, 6000 * microsecond
	// A cache's page costs supplyPrice to prove, and pageCheckPrice to check.
	supplyPrice, pageCheckPrice = 20 * microsecond, 28 * microsecond
	// A thousand bytes of those, or of a copy, cost kilobytePrice at each end.
	kilobytePrice = 44 * microsecond / 10
)

// paid has what the jobs of each class have spent on messages.
type paid [machine.Classes]time.Duration

// A bill has what a node's batches will cost when they are computed.
type bill struct {
	paid    *paid
	owed    time.Duration
	counted map[uint32]uint64 // the last seq of each shard
}

// price gives p one core, and its work the prices above.
func price(p *process, interval time.Duration, paid *paid) {
	b := &bill{paid: paid, counted: map[uint32]uint64{}}
	p.CoreCount, p.Prices = 1, &sim.Prices{Slack: interval / 8, Job: b.job, Message: b.message}
}

func (b *bill) job(name string) (price time.Duration) {
	if strings.Contains(name, "cores.(*Queue") {
		price, b.owed = b.owed, 0
	}
	return price
}

func (b *bill) message(m wire.Message, bytes int, sending bool) (machine.Class, time.Duration) {
	carrying := time.Duration(bytes) * kilobytePrice / 1000
	switch m := m.(type) {
	case *wire.Replicate:
		writes := b.newWrites(m)
		b.owed += writes * jobPrice
		return machine.Urgent, writes * loopPrice
	case *wire.SuppliedPages:
		each := pageCheckPrice
		if sending {
			each = supplyPrice
		}
		for _, s := range m.Supplies {
			carrying += time.Duration(len(s.Pages)) * each
		}
		b.paid[machine.Vital] += carrying
		return machine.Vital, carrying
	case *wire.RepairPages, *wire.RepairRecords, *wire.RepairValues, *wire.RepairWhole, *wire.RepairChanges:
		b.paid[machine.Upkeep] += carrying
		return machine.Upkeep, carrying
	}
	return machine.Urgent, 0
}

// newWrites counts the writes in those of m's batches that the node has neither sent nor taken before.
func (b *bill) newWrites(m *wire.Replicate) (writes time.Duration) {
	for _, proven := range m.Batches {
		var batch wire.Batch
		if codec.Decode(proven.Raw, &batch) == nil && batch.Seq > b.counted[batch.Shard] {
			b.counted[batch.Shard], writes = batch.Seq, writes+time.Duration(len(batch.Writes()))
		}
	}
	return writes
}
