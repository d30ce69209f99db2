package sealer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file has what tests do to sealers and nodes.

// agreeing returns three running sealers whose clocks agree, since two that have both restarted could not tell whose is right.
func agreeing(t *testing.T) *world {
	t.Parallel()
	return agreeingOf(t, 3, 4, 1)
}

func agreeingOf(t *testing.T, sealers, nodes int, seed uint64) *world {
	w := newWorldOf(t, newRegistry(t, committest.Small(), sealers, nodes, 4), seed)
	for _, p := range w.sealers {
		p.Skew = 0
	}
	startAll(w.sealers...)
	w.seals(4)
	return w
}

// offer has every sealer that runs offer a change to the log.
func (w *world) offer(a wire.Amendment) {
	for _, p := range w.sealers {
		if p.up() {
			p.Amend(a)
		}
	}
}

// restartFrom cuts p's power, and starts it from a copy of a disk.
func (p *process) restartFrom(disk *sim.Files) {
	p.kill()
	p.Disk.Files = disk.Clone()
	p.start()
}

func (w *world) copyDisks() (disks []*sim.Files) {
	for _, p := range w.sealers {
		disks = append(disks, p.Disk.Files.Clone())
	}
	return disks
}

// coldStart stops everything, and starts the sealers alone, from the given disks.
// It returns the disks that they had.
func (w *world) coldStart(disks []*sim.Files) []*sim.Files {
	killAll(w.sealers...)
	had := w.copyDisks()
	for _, n := range w.nodes {
		n.down = true
	}
	for i, p := range w.sealers {
		p.Disk.Files, p.mayFail = disks[i], true
		p.start()
	}
	return had
}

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

func startNodes(nodes ...*standIn) {
	for _, n := range nodes {
		n.start()
	}
}

func stopNodes(nodes ...*standIn) {
	for _, n := range nodes {
		n.down = true
	}
}

// nowhere is the address of a sealer whose own has gone to a twin.
var nowhere = wire.Sealer(9)

// cut isolates each of the peers, and whoever is nowhere.
func (w *world) cut(peers ...wire.Peer) {
	peers = append(peers, nowhere)
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(peers, from) || slices.Contains(peers, to)
	}
}

// fork gives p's address to a twin that starts from a copy of a disk. p runs on, nowhere.
func (p *process) fork(disk *sim.Files) (twin *process) {
	w := p.world
	twin = w.addSealer(p.ID)
	w.sealers = w.sealers[:len(w.sealers)-1]
	w.sealers[slices.Index(w.sealers, p)] = twin
	p.ID, twin.Skew, twin.mayFail = nowhere, p.Skew, true
	twin.restartFrom(disk)
	return twin
}

// oust stops a twin of p, and gives p its address back.
func (p *process) oust(twin *process) {
	twin.kill()
	p.sealers[slices.Index(p.sealers, twin)] = p
	p.ID = twin.ID
}

func (w *world) historyLost() bool {
	return slices.ContainsFunc(w.sealers, func(p *process) bool { return errors.Is(p.failure, sealer.ErrHistoryLost) })
}

// waitsFor requires that nothing is sealed, and that some sealer's status gives a reason with text in it.
func (w *world) waitsFor(text string) {
	w.Helper()
	w.stalls()
	var reasons []string
	for _, p := range w.sealers {
		if !p.up() {
			continue
		}
		if p.Ready() {
			w.Errorf("%v is ready while nothing is sealed", p.ID)
		}
		_, err := p.Answer(0, &wire.StatusRequest{})
		reasons = append(reasons, fmt.Sprint(err))
	}
	if !slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(reason, text) }) {
		w.Errorf("the sealers say %q, want %q", reasons, text)
	}
}

// waitsForTheLog is waitsFor, where no running sealer has all that was kept.
func (w *world) waitsForTheLog() {
	w.Helper()
	w.waitsFor("sealing waits for a sealer whose disk has the ")
}

// resumesWithin requires that the nodes get a root which no sealer has yet, within limit.
func (w *world) resumesWithin(limit time.Duration) {
	w.Helper()
	since := w.TrueTime()
	w.await("a new root", limit, func() bool { return w.newestDate.After(since) })
	w.Logf("roots resumed after %v", w.TrueTime().Sub(since))
	w.seals(2)
}

// requireLogged runs on until some process has logged text.
func (w *world) requireLogged(story *strings.Builder, text string) {
	w.Helper()
	w.await(fmt.Sprintf("%q in a log", text), 10*time.Second, func() bool { return strings.Contains(story.String(), text) })
}
