package sealer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tests the nodes that an old log does not know, or does not wait for (R14).

// admit gives a new node its place, and does not start it.
func (w *world) admit() *standIn {
	w.Helper()
	n := &standIn{world: w, id: wire.Node(len(w.nodes) + 1), down: true}
	w.nodes = append(w.nodes, n)
	w.await(fmt.Sprint(n.id, " to be admitted"), 5*interval, func() bool {
		leader := w.leader()
		leader.Amend(wire.Amendment{Nodes: []wire.PeerInfo{{ID: n.id, Addr: n.id.String(), Domain: n.id.String()}}})
		w.run(interval / 20)
		return leader.State() != nil && leader.State().Node(n.id) != nil
	})
	return n
}

// withNewcomer calls test with running nodes, and a way to get one that has never run.
func withNewcomer(t *testing.T, test func(w *world, older []*standIn, newcomer func() *standIn)) {
	t.Run("it joins", func(t *testing.T) {
		w := running(t, 3)
		test(w, w.nodes, w.admit)
	})
	t.Run("it is a founder that starts late", func(t *testing.T) {
		t.Parallel()
		w := newWorld(t, 3, 1)
		w.nodes[3].down = true
		startAll(w.sealers...)
		w.seals(4)
		test(w, w.nodes[:3], func() *standIn { return w.nodes[3] })
	})
}

// The world fails this if an epoch is shown with two roots.
func TestOldDisksGiveNoEpochThatANewcomerSawASecondRoot(t *testing.T) {
	withNewcomer(t, func(w *world, older []*standIn, newcomer func() *standIn) {
		w.run(interval / 2)
		for _, n := range older {
			n.down = true
		}
		old := w.copyDisks()
		newcomer().start()
		w.run(5 * interval)
		w.Sent = nil // An epoch that nobody was shown may be signed again.
		w.coldStart(old)
		for _, n := range older {
			n.start()
		}
		w.seals(6)
	})
}

func TestANewcomerIsNotTheFirstToKeepARoot(t *testing.T) {
	withNewcomer(t, func(w *world, older []*standIn, newcomer func() *standIn) {
		w.run(interval / 2)
		for _, n := range older {
			n.down = true
		}
		n, next := newcomer(), w.newest+1
		refused := func(when string) {
			for _, p := range w.sealers {
				for _, request := range []wire.Message{&wire.RootRequest{Epoch: next}, &wire.EpochRequest{Epoch: next}} {
					if _, err := p.Answer(n.id, request); err == nil {
						w.Errorf("%s, %v answered its %T for an epoch that no node has", when, p.ID, request)
					}
				}
			}
		}
		w.run(2 * interval)
		refused("before it is registered")
		n.start()
		w.stalls()
		refused("once it is registered")

		// One root that another has kept is enough, for good.
		older[2].start()
		w.seals(2)
		older[2].down = true
		w.seals(4)
	})
}

// The log of a registry's first start does not know a node that joined before the first seal.
func TestANodeThatJoinsBeforeTheFirstSealIsANewcomer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	founders := w.nodes
	startAll(w.sealers...)
	n := w.admit()
	n.start()
	w.await("it to be registered", interval, func() bool { return n.known.Boot == n.boot })
	if got := w.leader().State().Epoch; got != 0 {
		t.Fatalf("it was registered at epoch %d, want 0", got)
	}
	for _, n := range founders {
		n.down = true
	}
	if w.run(5 * interval); w.newest != 0 {
		t.Errorf("it alone was shown epoch %d", w.newest)
	}
}

// An absence rests on the disk of the node that kept the first root after it.
func TestALostNodeDoesNotAnswerForAnAbsentOne(t *testing.T) {
	w, absent, others := withAbsentNode(t, 3)
	old := w.copyDisks()
	others[1].down, others[2].down = true, true
	absent.start()
	w.seals(4)
	var story strings.Builder
	w.Story, w.sealers[0].lost = &story, []wire.Peer{others[0].id}
	w.coldStart(old)
	others[1].start()
	others[2].start()
	w.stalls()
	w.requireLogged(&story, "silent=node-4\n")
	absent.start()
	w.requireHistoryLost()
}

func TestAnEmptyNodeDoesNotAnswerForAnAbsentOne(t *testing.T) {
	w, absent, others := withAbsentNode(t, 3)
	old := w.copyDisks()
	others[1].down, others[2].down = true, true
	absent.start()
	w.seals(4)
	others[0].witness = nil
	var story strings.Builder
	w.Story = &story
	w.coldStart(old)
	for _, n := range others {
		n.start()
	}
	w.stalls()
	w.requireLogged(&story, "silent=node-4\n")
	absent.start()
	w.requireHistoryLost()
}
