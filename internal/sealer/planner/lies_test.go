package planner

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Whatever figures the nodes report, the sealer that plans keeps running, and every
// shard keeps its three members.
func FuzzLyingReports(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		// The last makes a shard's size wrap round to nothing.
		figures := []uint64{0, 1, 1000, 1 << 20, 1 << 31, 1 << 63, math.MaxUint64, math.MaxUint64 - slotBytes*testSlots + 1}
		figure := func() uint64 { return figures[r.IntN(len(figures))] }
		w := newWorld(t, 4+r.IntN(12), 1<<r.IntN(4))
		w.heat = func(p wire.Peer) (heat []wire.Heat) {
			report := &wire.Report{Epoch: w.Epoch, HasHealth: true, Cores: uint32(figure())}
			for _, shard := range append([]uint32{uint32(figure())}, w.Node(p).Holds...) {
				report.Loads = append(report.Loads, wire.Load{
					Shard: shard, SlotsUsed: uint32(figure()), Records: figure(), Bytes: figure(), Writes: figure(), Reads: figure(), Narrow: r.IntN(2) == 0,
				})
				heat = append(heat, wire.Heat{Shard: shard, ReadsPerSecond: uint32(figure()), Overrun: r.IntN(4) == 0, BusyPercent: uint8(figure())})
			}
			w.tracker.Hear(w.Node(p).CurrentBoot(), report)
			return heat
		}
		w.run(40, func() {
			w.Apply(&ledger.Entry{Reliefs: w.planner.Relieve(w.Freeze(), w.tracker)})
			p := wire.Node(1 + r.IntN(len(w.Nodes)-1))
			w.down = map[wire.Peer]bool{p: r.IntN(8) == 0}
		})
		for _, s := range w.used() {
			if len(s.Members) != 3 {
				t.Errorf("shard %d has the members %v", s.Shard, s.Members)
			}
		}
	})
}
