package daemon

import (
	"testing"
	"testing/synctest"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

func TestTheLeastOfAllClaimsFitTheRoomForGarbage(t *testing.T) {
	for budgetBytes := int64(MinMemoryBytes); budgetBytes <= 64<<30; budgetBytes += budgetBytes / 8 {
		r, sum := Resources{MemoryBytes: budgetBytes}, int64(0)
		for _, claim := range r.openAccount().account.Claims() {
			sum += claim.Least()
		}
		if room := max(r.runtimeBytes()/minGarbageShare, minGarbageBytes) + budgetBytes/overshootShare; sum > room {
			t.Errorf("with %d MiB they add up to %d bytes, and the room is %d", budgetBytes>>20, sum, room)
		}
	}
}

type deafMachine struct{ machine.Machine }

func (deafMachine) Receive(wire.Peer, wire.Message) {}

func TestNoticesPileUpOnlyInFreeMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent = 5
		c := Resources{MemoryBytes: 1 << 30}.openAccount()
		e := &env{loop: newLoop(c.inbox, nil), ctx: t.Context(), notices: c.notices}
		notice := &wire.Notice{Shards: make([]wire.SealedShard, 4096)}
		for roomBytes, want := range map[int64]int{100 << 20: sent, 14 << 20: 2, -1: 1} {
			c.account.Settle(roomBytes)
			go func() {
				for range sent {
					e.deliverNotice(deafMachine{}, 0, notice, 0)
				}
			}()
			for left := sent; left > 0; {
				synctest.Wait()
				waiting := e.take(nil)
				if len(waiting) != min(want, left) {
					t.Fatalf("with room for %d bytes, %d notices wait, want %d", roomBytes, len(waiting), min(want, left))
				}
				for _, receive := range waiting {
					receive()
					left--
				}
			}
		}
	})
}
