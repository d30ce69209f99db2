package reads

import "testing"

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
