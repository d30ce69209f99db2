package sim_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
)

func TestR7AWriteWhoseIDIsAheadIsAppliedOnce(t *testing.T) {
	for _, ahead := range []uint64{1, 5} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			c := scenario(t, oneShard)
			w := c.newWrite(keyName(0), func(w *wire.Write) { w.ID.Epoch += ahead })
			first := c.attempt(1, w)
			if first.Outcome != wire.Sealed {
				t.Fatalf("the first attempt got %+v", first)
			}
			if second := c.attempt(1, w); second != first {
				t.Errorf("the second attempt got %+v, want %+v", second, first)
			}
			c.finish()
		})
	}
}

// A node cannot tell such an id from one of a sealed epoch that it has yet to hear of, and clients take BadInput as final.
func TestAnIDIsBadInputOnlyIfNoLagExplainsIt(t *testing.T) {
	c := scenario(t, oneShard)
	for _, tt := range []struct {
		ahead uint64
		want  wire.Reason
	}{{uint64(time.Minute / c.interval), wire.Recovering}, {uint64(24 * time.Hour / c.interval), wire.Recovering}, {1 << 40, wire.BadInput}} {
		w := c.newWrite(keyName(0), func(w *wire.Write) { w.ID.Epoch += tt.ahead })
		if got := c.attempt(1, w); got.Outcome != wire.Refused || got.Reason != tt.want {
			t.Errorf("%d epochs ahead: got %v/%v, want refused/%v", tt.ahead, got.Outcome, got.Reason, tt.want)
		}
	}
}

func TestWritesThatWaitForALateLoopAreBounded(t *testing.T) {
	c := scenario(t, oneShard)
	n := c.nodes[0].node()
	c.nodes[0].Pause(time.Hour)
	w := wire.Write{Key: keyName(0), Value: make([]byte, wire.MaxValueBytes)}
	c.sign(&w)
	const offeredMiB, mostMiB = 100, 16
	waiting := offeredMiB
	for range offeredMiB {
		n.Submit([]wire.Write{w}, func(_ int, r wire.Result) {
			if waiting--; r != (wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded}) {
				t.Errorf("a write got %+v from a node that is paused", r)
			}
		})
	}
	if waiting == 0 || waiting > mostMiB {
		t.Errorf("%d MiB of writes wait for the loop, want 1 to %d", waiting, mostMiB)
	}
}

// A stubbornDisk deletes nothing while it is full.
type stubbornDisk struct {
	vfs.FS
	full             bool
	refused, removed int
}

func (d *stubbornDisk) Remove(name string) error {
	if d.full {
		d.refused++
		return syscall.ENOSPC
	}
	d.removed++
	return d.FS.Remove(name)
}

func TestAShardThatCouldNotBeDeletedIsDeletedLater(t *testing.T) {
	disk := &stubbornDisk{FS: vfs.NewMem()}
	l := oneShard
	l.nodes, l.window, l.keyDisks = 4, 4, map[wire.Peer]vfs.FS{3: disk}
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	disk.full, disk.removed, c.mover = true, 0, 3
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.mover = 0
	c.put(keyName(0))
	c.await("an attempt to delete the shard", func() bool { return disk.refused > 0 })
	disk.full = false
	c.await("the shard to be deleted", func() bool { return disk.removed > 0 })
	c.finish()
}
