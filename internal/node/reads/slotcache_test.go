package reads

import (
	"math/rand/v2"
	"testing"
)

func TestASlotCacheIsSmallOnlyWhileMemoryIsShort(t *testing.T) {
	const limitBytes = 1 << 20
	c := slotCache[opening]{limitBytes: limitBytes}
	for seq, short := range []bool{false, true, false} {
		c.pinch(short)
		for slot := range uint32(10_000) {
			name, got := slotName{slot: slot, seq: uint64(seq)}, opening{}
			if c.put(name, &opening{epoch: uint64(slot)}); c.get(name, &got) == 0 || got.epoch != uint64(slot) {
				t.Fatalf("short %v: slot %d has the entry of %d", short, slot, got.epoch)
			}
		}
		if got := c.bytes(); (got <= limitBytes/pinchedShare) != short {
			t.Errorf("short %v: the cache takes %d bytes of %d", short, got, limitBytes)
		}
	}
}

func TestASlotCacheGrowsToHoldAllTheEpochsThatAreRead(t *testing.T) {
	const slots, epochs = 2860, 10
	c, random := slotCache[opening]{limitBytes: 1 << 30}, rand.New(rand.NewPCG(1, 2))
	for newest := range uint64(2 * epochs) {
		c.age()
		misses := 0
		for range 100_000 {
			name, o := slotName{slot: random.Uint32N(slots), seq: newest - random.Uint64N(min(newest+1, epochs))}, opening{}
			if c.get(name, &o) == 0 {
				misses++
				c.put(name, &o)
			}
		}
		if misses > slots*3/2 {
			t.Errorf("epoch %d brought %d slots, and %d were opened", newest, slots, misses)
		}
	}
	if places := ways * len(c.table.Load().sets); places > 3*slots*epochs {
		t.Errorf("the table has %d places for %d entries", places, slots*epochs)
	}
}
