package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests sealers that are added to a running registry.

// addSeat makes the next seat, and returns its machine, which has not started.
func (w *world) addSeat() *process {
	w.Helper()
	seat := wire.Sealer(len(w.sealers) + 1)
	_, amendment := replacement(seat)
	amendment.Invite.Place.ID = wire.NewSealer
	seated := func(p *process) bool { return p.up() && p.State() != nil && p.State().Seat(seat) >= 0 }
	for deadline := w.Now() + time.Minute; !slices.ContainsFunc(w.sealers, seated); w.run(200 * time.Millisecond) {
		if w.Now() > deadline {
			w.Fatalf("%v got no seat", seat)
		}
		w.offer(amendment)
	}
	state := w.sealers[slices.IndexFunc(w.sealers, seated)].State()
	p := w.addSealer(seat)
	p.successor, p.Skew = state, 0
	return p
}

func (w *world) allReady() {
	w.Helper()
	for _, p := range w.sealers {
		w.await("every sealer to be ready", 20*interval, func() bool { return p.up() && p.Ready() })
	}
}

func (w *world) grow(sealers int) {
	w.Helper()
	for len(w.sealers) < sealers {
		w.addSeat().start()
		w.allReady()
	}
}

// The world checks each root with the key that the registry began with.
func TestThreeSealersBecomeFiveAndThenSevenWithoutAPause(t *testing.T) {
	w := agreeing(t)
	for _, size := range []int{5, 7} {
		w.longestGap = 0
		w.grow(size)
		w.seals(2)
		w.gapAtMost(interval + 100*time.Millisecond)

		// Any minority can now be lost, and no more.
		killAll(w.sealers[:size/2]...)
		w.seals(3)
		if got := len(w.sawRoot(w.newestRoot).Signatures); got != size/2+1 {
			t.Errorf("a root of %d sealers has %d signatures", size, got)
		}
		w.sealers[size/2].kill()
		w.waitsFor("sealing waits for 1 more of the sealers")
		startAll(w.sealers...)
		w.resumesWithin(5 * time.Second) // They may be ready before that root, which ends this gap.
		w.allReady()
	}
	// The epochs of each size come back from the disks, and to an empty one.
	w.seals(2)
	killAll(w.sealers...)
	w.sealers[0].wipe()
	startAll(w.sealers...)
	w.seals(2)
	w.allReady()
	w.run(interval / 4)
	for _, p := range w.sealers {
		p.servesHistory()
	}
}

func TestAnAddedSealerThatHasNotStartedIsWaitedForOnlyIfAnotherIsDown(t *testing.T) {
	w := agreeing(t)
	added := w.addSeat()
	killAll(w.sealers[:3]...)
	startAll(w.sealers[:3]...)
	w.seals(3)
	w.sealers[0].kill()
	w.waitsFor("sealing waits for 1 more of the sealers sealer-1,sealer-4")
	added.start()
	w.resumesWithin(10 * time.Second)
}

// Raft goes on with two members of three, and seals epochs that only two of four can sign.
func TestEpochsThatWaitedForAnAddedSealerAreSignedOnceItStarts(t *testing.T) {
	w := agreeing(t)
	dead := w.followers()[0]
	added := w.addSeat()
	dead.kill()
	w.waitsFor("sealing waits for 1 more of the sealers " + dead.ID.String() + ",sealer-4")
	added.start()
	w.resumesWithin(5 * time.Second)
	w.await("it to be ready", 20*interval, added.Ready)
	w.seals(tallyEpochs + 2)
	w.run(interval / 4)
	added.servesHistory()
}

// tallyEpochs is how long signatures may be on their way, before the archive fetches them.
const tallyEpochs = 16

func TestSealersFromBeforeTheGrowthDoNotGoOnAsThree(t *testing.T) {
	w := agreeing(t)
	w.hideRoots()
	old := w.copyDisks()
	w.grow(5)
	w.seals(2)
	killAll(w.sealers...)
	for i, p := range w.sealers[:3] {
		p.seats = nil
		p.restartFrom(old[i])
	}
	w.waitsForTheLog()
	// They hear of the new seats from those that have them.
	startAll(w.sealers[3:]...)
	w.sealers[0].Receive(w.sealers[1].ID, &wire.Relay{Seats: w.sealers[3].Seats.Introduction()})
	w.resumesWithin(10 * time.Second)
	w.allReady()
}

func TestGrowthOutlastsPowerCuts(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := agreeingOf(t, 3, 3+int(seed%4), seed)
		w.LossPercent, w.MaxDelay = 2, time.Millisecond+w.UpTo(40*time.Millisecond)
		for len(w.sealers) < 5 {
			w.run(w.UpTo(interval))
			for _, p := range w.sealers {
				if w.Chance(40) {
					w.After(w.UpTo(400*time.Millisecond), func() {
						p.kill()
						w.After(w.UpTo(3*time.Second), p.Start)
					})
				}
			}
			added := w.addSeat()
			w.run(w.UpTo(interval))
			added.start()
			w.run(4 * time.Second)
			w.allReady()
		}
		w.LossPercent = 0
		killAll(w.sealers[:2]...)
		w.seals(3)
		w.run(interval / 4)
		w.sealers[4].servesHistory()
	})
}
