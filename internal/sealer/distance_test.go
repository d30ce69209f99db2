package sealer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestSealersThatAreFarApartElectALeaderAtOnce(t *testing.T) { testElections(t, 5*time.Second, 0) }

// From the third on, leaders that follow each other within five seconds are each given 600 ms more, up to four times.
func TestSealersThatAreFarApartReplaceBriefLeadersToo(t *testing.T) {
	testElections(t, 0, 600*time.Millisecond)
}

func testElections(t *testing.T, lasting, patienceEach time.Duration) {
	t.Parallel()
	for _, sealers := range []int{3, 5} {
		for _, oneWay := range []time.Duration{40, 75, 100, 150, 300} {
			oneWay *= time.Millisecond
			t.Run(fmt.Sprint(sealers, " sealers ", oneWay), func(t *testing.T) {
				w := running(t, sealers)
				w.Distance = oneWay
				w.seals(3)
				longest := time.Duration(0)
				for killed := range 10 {
					w.run(lasting + w.UpTo(interval))
					old, began := w.leader(), w.Now()
					if w.Chance(50) {
						old.Kill()
					} else {
						old.CutPower()
					}
					w.leader()
					longest = max(longest, w.Now()-began-patienceEach*time.Duration(min(max(0, killed-1), 4)))
					w.seals(1)
					old.start()
					w.await("it to be ready", 10*interval, old.Ready)
					w.seals(2)
				}
				if t.Log(longest); longest > time.Second+16*oneWay {
					t.Errorf("an election took %v", longest)
				}
			})
		}
	}
}

// The transport reports a dead peer again each time that it fails to dial it.
func TestRepeatedNewsOfALeadersDeathDoesNotPutOffTheElection(t *testing.T) {
	const redial, oneWay = 200 * time.Millisecond, 300 * time.Millisecond
	w := running(t, 3)
	w.Distance = oneWay
	w.seals(6)
	old, survivors, began := w.leader(), w.followers(), w.Now()
	old.Kill()
	for !w.RunUntil(redial, func() bool { return survivors[0].Leading() || survivors[1].Leading() }) {
		if w.Now()-began > time.Second+16*oneWay {
			t.Fatalf("nobody leads after %v", w.Now()-began)
		}
		for _, p := range survivors {
			p.PeerDown(old.ID)
		}
	}
}

// A new reading of the clocks takes longer than they must hold to a step.
func TestSealersThatAreVeryFarApartAgreeOnTheTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	w.Distance = 600 * time.Millisecond
	startAll(w.sealers...)
	w.await("an epoch", time.Minute, func() bool { return w.sealers[0].State() != nil && w.sealers[0].State().Epoch > 2 })
}

// An election then takes longer than a sealer does to be troubled.
func TestSealersThatAreFarApartFoundOneGroup(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []time.Duration{200, 400, 600, 800} {
		for seed := range uint64(3) {
			w := newWorld(t, 3+2*int(seed%2), seed)
			var story strings.Builder
			w.Distance, w.Story = oneWay*time.Millisecond, &story
			// The founder's word that it is busy may come too late, or never.
			var founder wire.Peer
			w.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
				if founder == 0 && isRaft(m) {
					founder = from
				}
				c, ok := m.(*wire.Consensus)
				return ok && from == founder && c.Kind == wire.Survey
			}
			startAll(w.sealers...)
			w.await("a leader's entry", time.Minute, func() bool { return w.sealers[0].State() != nil })
			if got := strings.Count(story.String(), "founds a group"); got != 1 {
				t.Errorf("%v apart, they founded %d groups", w.Distance, got)
			}
		}
	}
}
