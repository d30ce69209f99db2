package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/leave"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// An operator follows the manual's steps in a random order, and takes each only if the function
// behind ready, drain and remove allows it. Roots must then go on, and nothing may be lost.
type operator struct {
	*cluster
	// besideDead says that a machine is gone for good. Otherwise every step must be allowed in time.
	besideDead bool
	taken      int
}

func TestOperatingStepsThatAreAllowedAreSafe(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(6, *seeds/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := churnLayout(4+int(seed/2%4), 3)
			l.interval, l.window, l.machines, l.scaling.ReplaceAfter = time.Second, 25, true, 45*time.Second
			if l.nodes > 4 && seed%3 > 0 {
				l.sealers = 5
			}
			o := &operator{cluster: seededScenario(t, seed, l), besideDead: seed%2 == 1}
			o.pin(o.epoch())
			o.startWriting(3 * o.interval)
			if o.seals(3); o.besideDead {
				for _, p := range o.machine(pick(o.cluster, o.nodes).ID) {
					o.bury(p)
				}
			}
			for range 5 {
				pick(o.cluster, []func(){o.restart, o.newDisk, o.newDisk, o.retire, o.retire, o.removeByForce})()
			}
			t.Logf("%d steps were allowed", o.taken)
		})
	}
}

func (o *operator) state() *ledger.State {
	o.committee() // That waits for a leader.
	return o.leadingSealer().sealer().State()
}

// machine returns the processes beside a node, and the node, unless they are switched off.
func (o *operator) machine(node wire.Peer) (running []*process) {
	for _, p := range o.all() {
		if p.ID.Number() == node.Number() && !p.heldDown {
			running = append(running, p)
		}
	}
	return running
}

func (o *operator) runningNodes() (ids []wire.Peer) {
	for _, p := range o.nodes {
		if !p.heldDown {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// facts gathers what a sealer's desk would, or returns nil if the leader does not answer.
func (o *operator) facts(removed wire.Peer) (f *leave.Facts) {
	o.committee()
	p, done := o.leadingSealer(), false
	s := p.sealer()
	p.Go(func() {
		status, err := wire.As[*wire.Status](s.Ask(s.Leader(), &wire.StatusRequest{}))
		if err != nil {
			return
		}
		f = &leave.Facts{State: s.State(), SilentKeepers: s.SilentKeepers(), Status: status, Sealers: map[wire.Peer]*wire.Readiness{}}
		if removed != 0 {
			f.Expendable, _ = wire.As[*wire.Expendable](s.Ask(s.Leader(), &wire.ExpendableRequest{Node: removed}))
		}
		for _, other := range o.sealers {
			if !other.Down() {
				f.Sealers[other.ID], _ = wire.As[*wire.Readiness](s.Ask(other.ID, &wire.ReadinessRequest{}))
			}
		}
	}, func() { done = true })
	o.await("the facts", func() bool { return done })
	return f
}

// allowed asks a question of fresh facts until there is no objection, or the operator's patience ends.
func (o *operator) allowed(removed wire.Peer, question func(*leave.Facts) error) bool {
	o.t.Helper()
	var objection error
	o.seals(4)
	for deadline := o.Now() + 70*time.Second; o.Now() < deadline; o.seals(1) {
		o.Run(o.interval / 2)
		if f := o.facts(removed); f != nil {
			if objection = question(f); objection == nil {
				o.taken++
				return true
			}
		}
	}
	if !o.besideDead {
		o.t.Fatalf("at %v: a step is refused though no machine is dead: %v\n%s", o.Now(), objection, o.describe())
	}
	return false
}

// unharmed requires roots, a write to each shard, and a proof of every pin and of the window's epochs.
func (o *operator) unharmed() {
	o.t.Helper()
	before := o.epoch()
	o.seals(2)
	s := o.state()
	epochs := slices.Clone(s.Pins)
	for epoch := s.WindowStart(); epoch <= before; epoch += 1 + o.Rand.Uint64N(4) {
		epochs = append(epochs, epoch)
	}
	for _, epoch := range epochs {
		for _, then := range o.epochs[epoch].shards {
			if o.provers(epoch, then) == 0 && o.state().Provable(epoch) {
				o.t.Fatalf("at %v: no node proves shard %d at epoch %d\n%s", o.Now(), then.Shard, epoch, o.describe())
			}
		}
	}
	o.putToEachShard()
}

func (o *operator) restart() { o.takeDown(func(*process) {}) }
func (o *operator) newDisk() { o.takeDown(func(p *process) { o.replaceDisk(p, sim.NewFiles()) }) }

func (o *operator) takeDown(meanwhile func(*process)) {
	nodes := o.runningNodes()
	order := o.Rand.Perm(len(nodes))
	last, next := nodes[order[0]], o.machine(nodes[order[1]])
	if !o.allowed(0, func(f *leave.Facts) error {
		for _, p := range o.machine(last) {
			if !o.caughtUp(p) {
				return fmt.Errorf("%v is not ready", p.ID)
			}
		}
		return f.NextMayGo(last)
	}) {
		return
	}
	o.Tell("the operator takes the machine of %v down", next[0].ID)
	for _, p := range next {
		p.stop()
		meanwhile(p)
	}
	o.unharmed()
	for _, p := range next {
		p.resume()
	}
}

// spare returns some nodes without which the registry keeps three failure domains.
func (o *operator) spare() (ids []wire.Peer) {
	for _, n := range o.state().Nodes {
		if n != nil && n.Standing == ledger.Active {
			ids = append(ids, n.ID)
		}
	}
	o.Rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[3:]
}

func (o *operator) amend(a wire.Amendment, id wire.Peer, want ledger.Standing) {
	o.t.Helper()
	for deadline := o.Now() + patience; o.state().Node(id).Standing != want; o.Run(50 * time.Millisecond) {
		if o.leadingSealer().sealer().Amend(a); o.Now() > deadline {
			o.t.Fatalf("at %v: %+v is not committed\n%s", o.Now(), a, o.describe())
		}
	}
}

// retire drains some nodes, switches them all off, and removes them with no pause.
func (o *operator) retire() {
	nodes := o.spare()
	if len(nodes) == 0 {
		o.newDisk()
		return
	}
	nodes = nodes[o.Rand.IntN(len(nodes))/2:]
	o.leadingSealer().sealer().Amend(wire.Amendment{Unpin: o.state().Pins}) // A drain would wait for that.
	defer func() { o.pin(o.epoch()) }()
	for _, id := range nodes {
		o.amend(wire.Amendment{Drain: id}, id, ledger.Draining)
	}
	if !o.allowed(0, func(f *leave.Facts) error { return f.MayGo(leave.Drained, nodes...) }) {
		for _, id := range nodes {
			o.amend(wire.Amendment{Undrain: id}, id, ledger.Active)
		}
		return
	}
	o.Tell("the operator retires %v", nodes)
	for _, id := range nodes {
		o.process(id).stop()
	}
	for _, id := range nodes {
		o.amend(wire.Amendment{Remove: id}, id, ledger.Gone)
	}
	o.unharmed()
}

func (o *operator) removeByForce() {
	nodes := o.spare()
	if len(nodes) == 0 {
		o.restart()
		return
	}
	id := nodes[0]
	if o.allowed(id, func(f *leave.Facts) error { return f.MayGo(leave.Removed, id) }) {
		o.Tell("the operator removes %v by force", id)
		o.process(id).stop()
		o.amend(wire.Amendment{Remove: id, Force: true}, id, ledger.Gone)
		o.unharmed()
	}
}
