package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// withAbsentNode returns a world of four nodes, of which one has been down for a while.
func withAbsentNode(t *testing.T, sealers int) (w *world, absent *standIn, others []*standIn) {
	w = running(t, sealers)
	w.nodes[3].down = true
	w.seals(4)
	return w, w.nodes[3], w.nodes[:3]
}

func TestTwoSealersOfFiveRestartBesideADeadMachine(t *testing.T) {
	w, _, _ := withAbsentNode(t, 5)
	killAll(w.sealers[0], w.sealers[1], w.sealers[4])
	startAll(w.sealers[:2]...)
	w.seals(3)
}

func TestAFullStopWaitsForNoNodeThatWasDownBefore(t *testing.T) {
	w, _, others := withAbsentNode(t, 3)
	w.coldStart(w.copyDisks())
	others[0].start()
	others[1].start()
	w.stalls()
	others[2].start()
	w.seals(3)
}

func TestAnAbsentNodeIsNotTheFirstToKeepARoot(t *testing.T) {
	for name, comeBack := range map[string]func(*standIn){
		"it restarts": (*standIn).start,
		"it goes on":  func(n *standIn) { n.down = false; n.resume() },
	} {
		t.Run(name, func(t *testing.T) {
			w, absent, others := withAbsentNode(t, 3)
			w.run(interval / 2)
			for _, n := range others {
				n.down = true
			}
			comeBack(absent)
			w.stalls()
			for _, p := range w.sealers {
				for _, request := range []wire.Message{&wire.RootRequest{Epoch: w.newest + 1}, &wire.EpochRequest{Epoch: w.newest + 1}} {
					if _, err := p.Answer(absent.id, request); err == nil {
						t.Errorf("%v answered its %T for an epoch that no node has", p.ID, request)
					}
					if _, err := p.Answer(others[0].id, request); err != nil {
						t.Errorf("%v refused another's %T: %v", p.ID, request, err)
					}
				}
			}

			// One root that another has kept is enough, for good.
			others[0].start()
			w.seals(2)
			others[0].down = true
			w.seals(4)
		})
	}
}

func TestAbsentNodesGoOnAloneIfTheOthersAreLost(t *testing.T) {
	w, absent, others := withAbsentNode(t, 3)
	p := w.followers()[0]
	for _, n := range others {
		n.down, p.lost = true, append(p.lost, n.id)
	}
	absent.start()
	w.stalls()
	p.kill()
	p.start()
	w.seals(3)
}

// The log that excuses a node may be older than that node's return.
func TestOldDisksThatExcuseANodeStillLearnOfItsRoots(t *testing.T) {
	w, absent, others := withAbsentNode(t, 3)
	old := w.copyDisks()
	others[1].down, others[2].down = true, true
	absent.start()
	w.await("its return", 5*interval, func() bool { return absent.epoch != wire.NoEpoch })
	others[0].down = true
	w.seals(3)
	w.coldStart(old)
	others[1].start()
	others[2].start()
	w.stalls()
	others[0].start()
	w.requireHistoryLost()
}

func TestANodeThatIsBackIsAwaitedAgain(t *testing.T) {
	w, absent, others := withAbsentNode(t, 3)
	absent.start()
	w.await("its return", 5*interval, func() bool { return absent.epoch != wire.NoEpoch })
	w.coldStart(w.copyDisks())
	for _, n := range others {
		n.start()
	}
	w.stalls()
	absent.start()
	w.seals(2)
}

func TestAnAbsenceCountsOnlyIfANodeShowsALaterEpoch(t *testing.T) {
	w := running(t, 3)
	absent := w.nodes[3]
	absent.down = true
	w.await("the absence", 5*interval, func() bool { return w.leader().State().Absence(absent.id) != nil })
	w.run(50 * time.Millisecond)
	w.coldStart(w.copyDisks())
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.stalls()
}

// Nodes come and go, and then every sealer returns from an earlier copy of its disk, with some of the nodes.
// Whatever was shown to any node must keep its root, which the world checks.
func TestRandomAbsencesGiveNoEpochTwoRoots(t *testing.T) { randomAbsences(t, false) }

func TestRandomNewcomersGiveNoEpochTwoRoots(t *testing.T) { randomAbsences(t, true) }

func randomAbsences(t *testing.T, newcomers bool) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorldOf(t, newRegistry(t, committest.Small(), 3, 5, 4), seed)
			w.Sent = nil // An epoch that nobody was shown may be signed again.
			startAll(w.sealers...)
			w.seals(3)
			var copies [][]*sim.Files
			for range 1 + w.Rand.IntN(6) {
				for _, n := range w.nodes {
					switch {
					case !n.down:
						n.down = w.Rand.IntN(2) == 0
					case w.Rand.IntN(2) == 0:
					case w.Rand.IntN(2) == 0:
						n.start()
					default:
						n.down = false
						n.resume()
					}
				}
				copies = append(copies, w.copyDisks())
				if newcomers && w.Rand.IntN(2) == 0 {
					w.admit().start()
				}
				w.run(w.UpTo(5 * interval))
			}
			away := slices.DeleteFunc(slices.Clone(w.nodes), func(n *standIn) bool { return !n.down })
			w.coldStart(copies[max(0, len(copies)-1-w.Rand.IntN(2))])
			// Those that know least come first.
			for _, n := range away {
				n.start()
			}
			w.run(8 * interval)
			for _, n := range w.nodes {
				if n.down {
					n.start()
				}
			}
			want := w.newest + 2
			w.await("roots, or a stop", time.Minute, func() bool {
				return w.newest >= want || slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) })
			})
		})
	}
}
