package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// frozenFor is longer than the others need to go on, and to lose their disks.
const frozenFor = time.Minute

// freezeAt pauses the first sealer that is party to a chosen message, and cuts its machine off. That message and those
// of its kind wait in buffers. thaw runs on until the sealer has woken, has heard the other sealers, and they have arrived.
func (w *world) freezeAt(chosen func(sealer wire.Peer, m wire.Message) bool) (frozen *process, thaw func()) {
	var buffered []func()
	var thawAt time.Duration
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		sealer := from
		if !from.IsSealer() {
			sealer = to
		}
		if frozen == nil && sealer.IsSealer() && chosen(sealer, m) {
			frozen, thawAt = w.sealers[sealer.Number()-1], w.Now()+frozenFor
			frozen.Pause(frozenFor)
		}
		if frozen == nil || !slices.Contains(frozen.machine(), from) && !slices.Contains(frozen.machine(), to) {
			return false
		}
		if sealer == frozen.ID && w.Now() < thawAt-frozenFor+100*time.Millisecond && chosen(sealer, m) {
			buffered = append(buffered, func() { w.Send(from, to, m) })
		}
		return true
	}
	w.await("the moment to freeze", 30*time.Second, func() bool { return frozen != nil })
	return frozen, func() {
		w.run(thawAt - w.Now())
		w.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from.IsSealer() != to.IsSealer() }
		w.run(interval / 8)
		w.Blocked = nil
		for _, send := range buffered {
			send()
		}
	}
}

// No disk is old. One machine is frozen, and the others seal, lose their disks, and start again before it wakes.
func TestAFrozenSealerSignsNothingAgainBesideEmptiedMachines(t *testing.T) {
	t.Parallel()
	marks := func(_ wire.Peer, m wire.Message) bool { _, is := m.(*wire.KeeperMark); return is }
	for _, moment := range []string{"a commit and its marks", "a founder's promises and its marks", "a founder's marks and its group"} {
		for _, machines := range []int{3, 4, 5} {
			for _, then := range []string{"runs on", "restarts"} {
				t.Run(fmt.Sprint("between ", moment, ", of ", machines, ", and ", then), func(t *testing.T) {
					t.Parallel()
					w := agreeingOf(t, 3+machines/5*2, machines, 1)
					w.run(interval / 2)
					chosen, old := marks, w.nodes[0].register.Mark.Ballot
					if moment != "a commit and its marks" {
						killAll(w.sealers...)
						w.run(interval)
						for _, p := range w.sealers {
							p.Start()
						}
					}
					if moment == "a founder's marks and its group" {
						chosen = func(_ wire.Peer, m wire.Message) bool {
							a, is := m.(*wire.KeeperAnswer)
							return is && old.Less(a.Mark.Ballot)
						}
					}
					frozen, thaw := w.freezeAt(chosen)
					others := slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == frozen })
					if machines == 3 && moment != "a commit and its marks" {
						// A founding needs all three keepers, so only the sealer is frozen until that is over.
						cut := w.Blocked
						w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
							return cut(from, to, m) && (from == frozen.ID || to == frozen.ID || w.nodes[others[0].ID.Number()-1].register.Mark.Index > frozen.neighbour().register.Mark.Index || !isFounding(m))
						}
					}
					w.seals(4)
					for _, p := range others {
						p.wipe()
					}
					w.run(interval / 10) // Their last messages would tell of the seals.
					for _, n := range w.nodes {
						if n != frozen.neighbour() {
							n.empty()
							n.start()
							n.registered = 0
						}
					}
					startAll(others...)
					thaw()
					if w.run(interval / 4); then == "restarts" {
						frozen.kill()
						frozen.start()
					}
					w.waitsFor("sealing waits for ")
				})
			}
		}
	}
}

func isFounding(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.KeeperSurvey, *wire.KeeperPrepare:
		return true
	case *wire.KeeperAnswer:
		return m.Round != 0
	}
	return false
}
