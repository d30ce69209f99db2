package commitment_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// openedSlots returns the first slots of a new state of a shard.
func openedSlots(tb testing.TB, setup *committest.Setup, shard uint32, used, count int) (slots []commitment.OpenedSlot) {
	p, values := setup.Prover(tb, shard), filled(newRandom(byte(shard)), used)
	data := prepare(tb, p, 1, values).Data
	for slot := range uint32(count) {
		lower, err := p.Open(1, values, data, slot)
		if err != nil {
			tb.Fatal(err)
		}
		slots = append(slots, commitment.OpenedSlot{Shard: shard, Slot: slot, Data: &data, Value: values.Get(slot), Lower: lower})
	}
	return slots
}

func TestCheckSlotsPassesOnlyTrueOpenings(t *testing.T) {
	setup, bases := committest.New(t, committest.Small()), new(commitment.SlotBases)
	good := slices.Concat(openedSlots(t, setup, 2, 50, 50), openedSlots(t, setup, 7, 3, 3))
	if !setup.Checker.CheckSlots(good, bases) || !setup.Checker.CheckSlots(good[49:], bases) || !setup.Checker.CheckSlots(nil, bases) {
		t.Fatal("true openings failed")
	}
	stray := good[0].Lower.B
	type slot = commitment.OpenedSlot
	damages := map[string]func(s, other *slot){
		"value":         func(s, other *slot) { s.Value = other.Value },
		"slot":          func(s, _ *slot) { s.Slot ^= 1 },
		"shard":         func(s, _ *slot) { s.Shard++ },
		"no such slot":  func(s, _ *slot) { s.Slot += 64 },
		"no such shard": func(s, _ *slot) { s.Shard += 12 },
		"data":          func(s, _ *slot) { s.Data = new(plus(*s.Data, stray)) },
		"B":             func(s, _ *slot) { s.Lower.B = plus(s.Lower.B, stray) },
		"a level less":  func(s, _ *slot) { s.Lower.A = s.Lower.A[1:] },
		"errors that cancel": func(s, other *slot) {
			s.Lower.B, other.Lower.B = plus(s.Lower.B, stray), minus(other.Lower.B, stray)
		},
	}
	for level := range setup.Params.Lower {
		damages[fmt.Sprint("A ", level)] = func(s, _ *slot) {
			s.Lower.A = slices.Clone(s.Lower.A)
			s.Lower.A[level] = plus(s.Lower.A[level], stray)
		}
	}
	for name, damage := range damages {
		for _, i := range []int{1, 49, 51} {
			bad := slices.Clone(good)
			if damage(&bad[i], &bad[i-1]); setup.Checker.CheckSlots(bad, bases) {
				t.Errorf("%s of slot %d passed", name, i)
			}
		}
	}
}

func BenchmarkCheckSlots(b *testing.B) {
	setup, bases := committest.New(b, scheme.Shape{Top: []int{2}, Lower: []int{16, 16, 16}}), new(commitment.SlotBases)
	all := openedSlots(b, setup, 0, 2860, 512)
	for _, count := range []int{1, 16, 128, 512} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				setup.Checker.CheckSlots(all[:count], bases)
			}
		})
	}
}
