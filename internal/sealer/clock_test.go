package sealer_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const day = 24 * time.Hour

// datesTruly requires that the next few roots have the true time.
func (w *world) datesTruly() {
	w.Helper()
	for range 3 {
		w.seals(1)
		root := w.sawRoot(w.newestRoot)
		if out := root.Time.Sub(w.TrueTime()); out.Abs() > 600*time.Millisecond {
			w.Fatalf("epoch %d is dated %v from the true time", root.Epoch, out)
		}
	}
}

// wrongClocks sets the clock of the leader and of as many others as make a minority.
func (w *world) wrongClocks(skew time.Duration) {
	for i, p := range append([]*process{w.leader()}, w.followers()...) {
		if p.Skew = 0; i < len(w.sealers)/2 {
			p.Skew = skew
		}
	}
}

func TestNoMinorityOfClocksMisdatesRoots(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		for _, skew := range []time.Duration{day, -day, 5 * time.Second, -5 * time.Second} {
			w.wrongClocks(0)
			w.run(time.Second)
			w.wrongClocks(skew)
			w.datesTruly()
		}
		for range 20 { // They stand still.
			w.wrongClocks(w.leader().Skew - interval/4)
			w.run(interval / 4)
		}
		w.datesTruly()
	})
}

// With a bare majority up, the wrong clocks are as many as the right ones, or more.
func TestWrongClocksAmongABareMajority(t *testing.T) {
	eachSize(t, func(_ *testing.T, w *world) {
		w.wrongClocks(0)
		w.seals(1)
		killAll(w.followers()[len(w.sealers)/2:]...)
		w.seals(3)
		for _, skew := range []time.Duration{day, -day} {
			for i, p := range append([]*process{w.leader()}, w.followers()...) {
				if i < len(w.sealers)/2 {
					p.Skew = skew
				}
			}
			w.datesTruly()
		}
	})
}

func TestMisdatedRegistryStepsBack(t *testing.T) {
	w := running(t, 3)
	for _, p := range w.sealers {
		p.Skew = day
	}
	w.seals(2)
	w.wrongClocks(0)
	w.seals(1)
	w.datesTruly()
	killAll(w.sealers...) // The log must give the same roots when it is replayed.
	startAll(w.sealers...)
	w.datesTruly()
}

func TestInvitationIsDatedByTheMajority(t *testing.T) {
	w := running(t, 3)
	w.wrongClocks(-day)
	w.run(time.Second)
	p := w.leader()
	p.Amend(wire.Amendment{UnixMilli: w.TrueTime().Add(p.Skew).UnixMilli(), Invite: &wire.Invite{Place: wire.PeerInfo{Addr: "new"}, ValidFor: time.Hour}})
	w.seals(2)
	invitations := p.State().Invitations
	if len(invitations) != 1 || time.UnixMilli(invitations[0].ExpiresUnixMilli).Sub(w.TrueTime()).Round(time.Minute) != time.Hour {
		t.Errorf("at %d the invitations are %+v, want one that lasts an hour", w.TrueTime().UnixMilli(), invitations)
	}
}

func TestANoticeBoundsItsOwnDelay(t *testing.T) {
	eachSize(t, func(t *testing.T, w *world) {
		w.seals(3)
		for _, n := range w.nodes {
			if n.toldDelay < 0 || n.toldDelay > interval/4 {
				t.Errorf("%v may have waited %v for its notice, by what that says", n.id, n.toldDelay)
			}
		}
	})
}
