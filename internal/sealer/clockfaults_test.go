package sealer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file has the wrong clocks that a median alone does not outvote.

func (w *world) rightClocks() {
	w.wrongClocks(0)
	w.seals(2)
	w.datesTruly()
}

// datesWithin requires that the next root is dated within limit of the true time.
func (w *world) datesWithin(limit time.Duration) {
	w.Helper()
	w.seals(1)
	if out := w.sawRoot(w.newestRoot).Time.Sub(w.TrueTime()); out.Abs() > limit {
		w.Fatalf("epoch %d is dated %v from the true time", w.newest, out)
	}
}

// No two clocks are wrong at once, but the leader has not read the first one again.
// Seed 5008429 of the simulation once did this.
func TestAClockGoesWrongJustAfterAnotherIsSetRight(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{true, false} {
		for before := 10 * time.Millisecond; before < interval; before *= 3 {
			t.Run(fmt.Sprint(before, " before a seal, heard again: ", heard), func(t *testing.T) {
				w := running(t, 3)
				w.rightClocks()
				leader, first := w.leader(), w.followers()[0]
				first.Skew = day
				w.datesTruly()
				if w.run(interval - before - 10*time.Millisecond); !heard {
					first.kill()
				}
				first.Skew, leader.Skew = 0, day
				w.datesTruly()
			})
		}
	}
}

func TestAClockCreepsAwayWhileASealerIsDown(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{-10, 10} {
		for _, leads := range []bool{true, false} {
			t.Run(fmt.Sprint(percent, "%, leading: ", leads), func(t *testing.T) {
				// Its timer drifts too, as a bad oscillator makes it.
				t.Parallel()
				w := newWorld(t, 3, 1)
				wrong := w.sealers[0]
				wrong.DriftPercent = percent
				startAll(w.sealers...)
				for w.rightClocks(); (w.leader() == wrong) != leads; w.seals(2) {
					p := w.leader()
					p.kill()
					w.seals(2)
					p.start()
				}
				for _, p := range w.followers() {
					if p != wrong {
						p.kill()
						break
					}
				}
				began := w.Now()
				var creep func()
				creep = func() {
					wrong.Skew = (w.Now() - began) / 100 * time.Duration(percent)
					w.After(50*time.Millisecond, creep)
				}
				creep()
				for range 40 {
					w.datesWithin(2500 * time.Millisecond)
				}
				w.datesTruly()
			})
		}
	}
}

func TestWrongClocksAfterAFullStop(t *testing.T) {
	t.Parallel()
	const outage = 20 * time.Second
	for _, skew := range []time.Duration{-outage, -day, outage} {
		t.Run(skew.String(), func(t *testing.T) {
			w := running(t, 5)
			w.rightClocks()
			killAll(w.sealers...)
			w.run(outage)
			w.sealers[0].Skew, w.sealers[1].Skew = skew, skew
			// Two nodes are on the same machines, so nothing says which clocks are right.
			w.nodes[0].skew, w.nodes[1].skew = skew, skew
			var story strings.Builder
			w.Story = &story
			startAll(w.sealers[:4]...)
			w.stalls()
			w.requireLogged(&story, "clocks disagree")

			w.nodes[1].skew = 0
			w.datesTruly()
			for _, p := range w.sealers[:4] {
				if out := p.ClockError() - p.Skew; out.Abs() > time.Second {
					t.Errorf("%v, which is %v out, reports %v", p.ID, p.Skew, p.ClockError())
				}
			}
		})
	}
}

// The timers still agree, so no node's clock is needed.
func TestAClockJumpsWhileASealerIsDownAndNoNodeTellsTheTime(t *testing.T) {
	w := running(t, 3)
	w.rightClocks()
	w.followers()[0].kill()
	w.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		_, tells := m.(*wire.CheckIn)
		return tells && !from.IsSealer()
	}
	for _, skew := range []time.Duration{day, -day, 0} {
		w.leader().Skew = skew
		w.datesTruly()
	}
}

func TestNoStepOfAClockChangesTheAgeInNotices(t *testing.T) {
	t.Parallel()
	tellsTruly := func(w *world) {
		w.Helper()
		for _, n := range w.nodes {
			if n.toldAhead.Abs() > time.Second {
				w.Fatalf("by its notice of epoch %d, %v is %v from the true time", n.epoch, n.id, n.toldAhead)
			}
		}
	}
	for _, skew := range []time.Duration{day, -day} {
		t.Run(fmt.Sprint("one steps by ", skew), func(t *testing.T) {
			w := running(t, 3)
			w.rightClocks()
			for _, p := range w.sealers {
				for _, to := range []time.Duration{skew, 0} {
					w.seals(1)
					w.run(interval - 60*time.Millisecond)
					p.Skew = to
					w.run(interval / 2)
					tellsTruly(w)
				}
			}
		})
	}
	t.Run("all are set back", func(t *testing.T) {
		w := running(t, 3)
		for before := 100 * time.Millisecond; before < time.Second; before += 100 * time.Millisecond {
			for _, p := range w.sealers {
				p.Skew = day
			}
			w.seals(3)
			w.run(interval - before)
			w.wrongClocks(0)
			for w.seals(1); w.sawRoot(w.newestRoot).Time.Sub(w.TrueTime()) > time.Hour; {
				w.seals(1)
			}
			w.run(interval / 4)
			tellsTruly(w)
		}
	})
}
