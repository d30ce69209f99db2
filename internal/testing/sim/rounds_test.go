package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// The times here are simulated, so they test the schedule and not the machine.
func TestWritesMakeTheirSealAcrossDistantSites(t *testing.T) {
	const groupGap, epochs = 100 * time.Millisecond, 4
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
		for _, perSecond := range []int{10, 300} {
			t.Run(fmt.Sprint(roundTrip, "/", perSecond), func(t *testing.T) {
				l := oneShard
				l.interval, l.memoryBytes = 2*time.Second, 64<<20
				c := scenario(t, l)
				c.Distance = roundTrip / 2
				c.seals(8)
				var writes []*write
				for range epochs * l.interval / groupGap {
					for range perSecond / int(time.Second/groupGap) {
						w := c.newWrite(keyName(len(writes) % keyCount))
						writes = append(writes, w)
						c.submit(1, w)
					}
					c.Run(groupGap)
				}
				c.seals(3)
				var longest time.Duration
				for _, w := range writes {
					if !w.decided() {
						t.Fatalf("%v got %+v", w, w.last)
					}
					longest = max(longest, w.answeredAt-w.bornAt+roundTrip)
				}
				if t.Log(longest); longest < l.interval/2 || longest > 2100*time.Millisecond {
					t.Errorf("the slowest write took %v, with its client's round trip", longest)
				}
			})
		}
	}
}

func TestOnlyABusyRegistrySealsItsOffbeatsAndItsLoadsAreOfWholeBeats(t *testing.T) {
	const beats, writesPerBeat = 8, 20
	c := scenario(t, usualEpochs(oneShard))
	c.seals(3)
	before := c.justAfterASeal()
	if c.Run(beats * c.interval); c.epoch()-before != beats {
		t.Errorf("%d idle beats had %d seals", beats, c.epoch()-before)
	}
	write := func(beats int) {
		for i := range beats * writesPerBeat {
			c.submit(c.shard().Primary, c.newWrite(keyName(i%keyCount)))
			c.Run(c.interval / writesPerBeat)
		}
	}
	write(3)
	loads := 0
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == c.shard().Primary && len(r.Loads) > 0 {
			if loads++; r.Loads[0].Writes != writesPerBeat {
				t.Errorf("epoch %d is reported with %d writes, want a beat's %d", r.Epoch, r.Loads[0].Writes, writesPerBeat)
			}
		}
	}
	before = c.epoch()
	if write(beats); c.epoch()-before != 2*beats || loads < beats {
		t.Errorf("%d busy beats had %d seals, and %d reports of the load", beats, c.epoch()-before, loads)
	}
}
