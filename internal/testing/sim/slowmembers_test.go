package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// flood has every cache read a random key at its newest epoch once in each gap, and writes a key in each epoch, until
// stop is called. That returns how many reads were answered and refused.
func (h *hotCluster) flood(gap time.Duration) (stop func() (answered, refused int)) {
	var answered, refused int
	stopped := false
	var read, write func()
	read = func() {
		for _, id := range h.shard().Caches {
			key := keyName(h.Rand.IntN(keyCount))
			h.read(h.process(id), func(s *reads.Service) error { return h.keyAt(s.Newest().Epoch, key)(s) }, func(err error) {
				if err == nil {
					answered++
				} else {
					refused++
				}
			})
		}
		if !stopped {
			h.After(gap, read)
		}
	}
	write = func() {
		if h.persist(h.newWrite(keyName(h.Rand.IntN(keyCount)))); !stopped {
			h.After(h.interval, write)
		}
	}
	read()
	write()
	return func() (int, int) {
		stopped = true
		return answered, refused
	}
}

// slowMembers gives each one core, on which a reply to a cache takes some time.
func (h *hotCluster) slowMembers(reply time.Duration) {
	for _, id := range h.shard().Members {
		h.process(id).CoreCount, h.process(id).UpkeepTime = 1, reply
	}
}

func TestSlowMembersGetNoMoreWorkThanQuickOnes(t *testing.T) {
	for _, caches := range []int{16, 48} {
		for _, reply := range []time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(caches, " caches, ", reply), func(t *testing.T) {
				const epochs, recordHeadBytes = 8, 36
				h := newHotCluster(t, caches, func(l *layout) { l.pageRecords = 4 })
				shard, askers := h.process(h.shard().Primary).node().Reads().Replicas()[0], map[wire.Peer]bool{}
				h.slowMembers(reply)
				h.onSend = func(from, to wire.Peer, m wire.Message) {
					if _, ok := m.(*wire.WantPages); ok && slices.Contains(h.shard().Members, to) {
						askers[from] = true
					}
				}
				stop := h.flood(h.interval / 8)
				h.seals(epochs)
				answered, refused := stop()
				got, shardBytes := h.totals(), shard.Bytes+recordHeadBytes*shard.Records
				t.Logf("%d askers, %.2f copies, %.2f openings a page and epoch, %d reads answered and %d refused",
					len(askers), float64(got.SuppliedBytes)/float64(shardBytes), float64(got.SuppliedPages)/float64(epochs*shard.SlotsUsed), answered, refused)
				if len(askers) > 16 || got.SuppliedBytes > shardBytes*5/4 || got.SuppliedPages > (epochs+2)*uint64(shard.SlotsUsed) {
					t.Error("want at most 16 askers, one copy, and one opening of each page in each epoch")
				}
				if reply < h.interval/16 && refused > 0 {
					t.Error("the members had time for all the homes, and want no read refused")
				}
			})
		}
	}
}
