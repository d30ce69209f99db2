package sim_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// flood has a sender offer node 1 about 6 MiB a second, as its window allows, and returns how
// many bytes a second were decided.
func (c *cluster) flood(d time.Duration) (perSecond int) {
	const valueBytes = 64 << 10
	var open []*write
	decided := 0
	for end := c.Now() + d; c.Now() < end; c.Run(machine.TickInterval) {
		for ; len(open) > 0 && open[0].answers > 0; open = open[1:] {
			if open[0].decided() {
				decided += valueBytes
			}
		}
		for i := 0; i < 2 && int64(len(open))*valueBytes < c.nodes[0].node().Window(); i++ {
			w := c.newWrite(keyName(0), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, valueBytes)...) })
			open = append(open, w)
			c.submit(1, w)
		}
	}
	return decided / int(d/time.Second)
}

func TestSendersSlowDownForABackupBeforeItLosesBatches(t *testing.T) {
	const rate = 3 << 20 // Twice that is offered.
	l := oneShard
	l.memoryBytes = 128 << 20
	c := scenario(t, l)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 3}: rate}, 16<<20
	got := c.flood(12 * time.Second)
	c.seals(10)
	if s := c.nodes[2].node().Status(); s.Repairs+s.FailedRecoveries > 0 || s.Unready > 0 || got < rate*8/10 {
		t.Errorf("%d bytes a second passed a link of %d, and its backup has %+v", got, rate, s)
	}
}

func TestAHopelessBackupHoldsSendersUpOnlyBriefly(t *testing.T) {
	c := scenario(t, oneShard)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 3}: 32 << 10}, 8<<20
	c.flood(7 * time.Second)
	if got := c.flood(8 * time.Second); got < 1<<20 {
		t.Errorf("%d bytes a second were decided", got)
	}
}

// A batch that takes over 8 s cannot be sealed at all (R17), and its writes would go round for ever.
func TestAPrimaryTakesNoMoreThanItsStarvedBackupsCanSeal(t *testing.T) {
	const rate = 256 << 10
	l := oneShard
	l.memoryBytes = 64 << 20
	c := scenario(t, l)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 2}: rate, {1, 3}: rate}, 8<<20
	c.put(keyName(0))
	if got := c.flood(30 * time.Second); got < rate/2 {
		t.Errorf("%d bytes a second passed links of %d", got, rate)
	}
}

func TestDecodedWritesCountAsHeld(t *testing.T) {
	const writes = 200
	c := scenario(t, oneShard)
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, reports := m.(*wire.Report)
		return reports && to.IsSealer()
	}
	for range writes {
		c.submit(1, c.newWrite(keyName(0), func(w *wire.Write) { w.Delete, w.Value = true, nil }))
	}
	c.Run(2 * c.interval)
	if got, least := c.nodes[2].node().Status().UnsealedBytes, writes*int64(unsafe.Sizeof(wire.Write{})); got < least {
		t.Errorf("a backup counts %d bytes for writes that take %d once decoded", got, least)
	}
}

func TestABackupThatIsSlowToCheckBatchesIsNotRepaired(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[2].ParallelTime = 1500 * time.Millisecond
	for range 10 {
		c.put(keyName(0))
	}
	if s := c.nodes[2].node().Status(); s.Repairs+s.FailedRecoveries > 0 {
		t.Errorf("the backup has %+v", s)
	}
	c.nodes[2].ParallelTime = 0
	c.finish()
}

// Sealers often share their machines with nodes, and more work would keep starved ones from ever agreeing.
func TestANodeTakesLittleMoreWhileNothingIsSealed(t *testing.T) {
	l := oneShard
	l.memoryBytes = 1 << 30
	c := scenario(t, l)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from.IsSealer() && to.IsSealer() }
	c.flood(3 * time.Second)
	before := c.nodes[0].node().Window()
	if c.flood(3 * time.Second); c.nodes[0].node().Window() > before {
		t.Errorf("the window grew from %d to %d bytes", before, c.nodes[0].node().Window())
	}
}
