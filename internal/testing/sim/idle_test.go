package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

func TestACalmNodePulsesOftenOnlyToThoseThatItLeads(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.seals(3)
	self, pulses := c.shard().Primary, map[wire.Peer]int{}
	sent := c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok && r.Pulse != nil && from == self {
			pulses[to]++
		}
		sent(from, to, m)
	}
	for range 6 { // An epoch's writes come at once.
		for i := range 50 {
			c.submit(self, c.newWrite(fmt.Append(nil, "!", i)))
		}
		c.Run(c.interval)
	}
	for _, p := range c.nodes {
		least, most := 0, 2 // Their shards are asleep.
		if slices.Contains(c.shard().Members, p.ID) {
			least, most = 22, 24
		}
		if got := pulses[p.ID]; p.ID != self && (got < least || got > most) {
			t.Errorf("%v got %d pulses, want %d to %d", p.ID, got, least, most)
		}
	}
}

func TestIdleSealersSleepBetweenHeartbeats(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.seals(3)
	for _, p := range c.sealers {
		p.Ticks = 0
	}
	const chances = 500
	c.Run(chances * machine.TickInterval)
	for _, p := range c.sealers {
		if p.Ticks > chances/2 {
			t.Errorf("%v took %d ticks of %d", p.ID, p.Ticks, chances)
		}
	}
}

func TestNodesOfALargeRegistryHearOfASilentHomeFromTheirNext(t *testing.T) {
	l := fiveByFive
	l.nodes = 130
	c := scenario(t, l)
	silent := c.sealers[c.leadingSealer().ID.Number()%5]
	next, told := map[wire.Peer]wire.Peer{}, map[wire.Peer]wire.Peer{}
	sent := c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		switch m := m.(type) {
		case *wire.Standby:
			if m.Home == silent.ID {
				next[from] = to
			}
		case *wire.SealerDown:
			if from.IsSealer() {
				told[to] = from
			}
		}
		sent(from, to, m)
	}
	c.Run(25 * time.Second)
	if slowest := c.slowestWrite(1600*time.Millisecond, func() { silent.Pause(time.Minute) }); slowest > 3500*time.Millisecond {
		t.Errorf("the slowest write took %v", slowest)
	}
	if len(next) != l.nodes/l.sealers || !maps.Equal(told, next) {
		t.Errorf("%d nodes stood by at %v, and were told by %v", len(next), next, told)
	}
}

func TestALightNodeAttestsEachPrimarysRoundInOneReport(t *testing.T) {
	c := scenario(t, fiveByFive)
	c.startWriting(c.interval / 20)
	c.seals(4)
	reports := 0
	sent := c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && len(r.Attestations) > 0 {
			reports++
		}
		sent(from, to, m)
	}
	const epochs = 10
	if c.seals(epochs); reports > epochs*len(c.nodes)*placement.Replicas {
		t.Errorf("%d nodes sent %d reports with attestations in %d epochs", len(c.nodes), reports, epochs)
	}
}
