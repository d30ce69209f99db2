package chaos

import (
	"slices"
	"time"
)

const (
	replicas = 3
	// A crash loop has up to this many lives, none longer than this.
	maxLives, maxLife = 8, 1500 * time.Millisecond
	// keysProvenApart is how many of the last acknowledged keys the disks must show.
	keysProvenApart = 2000
)

// A fault may leave processes dead or paused, and links cut.
type fault struct {
	name   string
	inject func(*runner) error
	traits trait
}

// A trait says what a fault needs, and what it leaves of the promises.
type trait uint8

const (
	// A single fault strikes one process. If no other overlaps it, service goes on.
	single trait = 1 << iota
	// A lossy fault may destroy what one disk holds.
	lossy
	// A fussy fault must start in a whole cluster, because it asks something of it.
	fussy
	// A companion may overlap other faults.
	companion
)

func (f fault) is(t trait) bool { return f.traits&t != 0 }

var faults = slices.Concat(
	forEachRole("kill", (*runner).killOne, single|companion),
	forEachRole("pause", (*runner).pauseOne, single|companion),
	forEachRole("isolate", (*runner).isolate, single|companion),
	forEachRole("crash-loop", (*runner).crashLoop, single|companion),
	forEachRole("wipe", (*runner).wipe, single|lossy),
	forEachRole("restore", (*runner).restore, single|lossy),
	forEachRole("corrupt", (*runner).corrupt, single|lossy),
	forEachRole("twin", (*runner).twin, lossy),
	[]fault{
		{"partition", (*runner).partition, companion},
		{"flaky-links", (*runner).flakyLinks, companion},
		{"lose-quorum", (*runner).loseQuorum, fussy},
		{"lose-sealers", (*runner).loseSealers, companion},
		{"old-majority", (*runner).oldMajority, lossy},
		{"old-sealers", (*runner).oldSealers, fussy},
		{"wrong-clock", (*runner).wrongClock, 0},
		{"overload", (*runner).overload, companion},
		{"restart-all", (*runner).restartAll, companion},
		{"restart-apart", (*runner).restartApart, fussy},
		{"storm", (*runner).storm, 0},
		{"drain-node", (*runner).drain, fussy},
		{"replace-node", (*runner).replace, fussy | lossy},
	},
)

func forEachRole(name string, inject func(*runner, process) error, traits trait) []fault {
	return []fault{
		{name + "-node", func(r *runner) error { return inject(r, r.node()) }, traits},
		{name + "-sealer", func(r *runner) error { return inject(r, r.sealer()) }, traits},
	}
}

// FaultNames lists the faults.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func (r *runner) killOne(p process) error {
	r.kill(p)
	r.hold()
	return nil
}

func (r *runner) pauseOne(p process) error {
	r.pause(p)
	r.hold()
	return nil
}

// isolate cuts p off from the nodes, the sealers or both, in one or both directions.
func (r *runner) isolate(p process) error {
	who := r.rand.IntN(3)
	name := [...]string{"the nodes", "the sealers", "everyone"}[who]
	others := [...][]process{r.cluster.Nodes, r.cluster.Sealers, r.cluster.Processes()}[who]
	switch alone := []process{p}; r.rand.IntN(4) {
	case 0:
		r.step("nothing reaches "+name+" from", p)
		r.cut(links(alone, others))
	case 1:
		r.step("nothing from "+name+" reaches", p)
		r.cut(links(others, alone))
	default:
		r.step("cut "+name+" off from", p)
		r.cut(bothWays(alone, others))
	}
	r.hold()
	return nil
}

// partition splits the cluster in two, and sometimes leaves a process that reaches both sides.
func (r *runner) partition() error {
	all := r.shuffled(r.cluster.Processes())
	if r.oneIn(2) {
		r.step("bridge", all[0])
		all = all[1:]
	}
	size := 1 + r.rand.IntN(len(all)/2)
	r.step("split off", all[:size]...)
	r.cut(bothWays(all[:size], all[size:]))
	r.hold()
	return nil
}

// flakyLinks cuts a random fifth of all links, and then others.
func (r *runner) flakyLinks() error {
	for range 3 {
		r.step("cut random links")
		all := r.cluster.Processes()
		r.cut(slices.DeleteFunc(links(all, all), func(link) bool { return !r.oneIn(5) }))
		r.sleep(r.between(minHold, maxHold/2))
	}
	return nil
}

func (r *runner) crashLoop(p process) error {
	for range 2 + r.rand.IntN(maxLives-1) {
		r.kill(p)
		if err := r.start(p); err != nil {
			return err
		}
		r.sleep(r.between(0, maxLife))
	}
	return nil
}

// loseQuorum kills two members of a shard. It keeps the other nodes from the third at
// first, since a copy would give the shard its quorum back before it could be judged.
func (r *runner) loseQuorum() error {
	members := r.shuffled(r.members())
	victims := members[:replicas-1]
	r.kill(victims...)
	r.step("cut off from the other nodes", members[replicas-1])
	r.cut(bothWays(members[replicas-1:], r.cluster.Nodes))
	r.result.Frozen += r.recorder.DemandFreeze(r.ctx, []string{victims[0].URL, victims[1].URL})
	r.step("end the cut")
	r.cut(nil)
	r.hold()
	return nil
}

func (r *runner) loseSealers() error {
	r.kill(r.shuffled(r.cluster.Sealers)[:len(r.cluster.Sealers)/2+1]...)
	r.hold()
	return nil
}

func (r *runner) restartAll() error {
	r.kill(r.cluster.Processes()...)
	for _, p := range r.shuffled(r.cluster.Processes()) {
		if err := r.start(p); err != nil {
			return err
		}
		r.sleep(r.between(0, maxLife) / time.Duration(len(r.cluster.Nodes)))
	}
	return nil
}

// restartApart restarts everything while no node can reach another. None can be
// repaired then, so what a node proves was on its own disk when all stopped. The
// cut comes first, to leave each primary with batches that it alone has.
func (r *runner) restartApart() error {
	if r.oneIn(2) {
		r.pause(r.node())
		r.hold()
	}
	r.step("cut every node off from the others")
	r.cut(links(r.cluster.Nodes, r.cluster.Nodes))
	r.sleep(r.between(r.Cluster.Spec.EpochInterval, 3*r.Cluster.Spec.EpochInterval))
	r.kill(r.cluster.Processes()...)
	if err := r.start(r.cluster.Processes()...); err != nil {
		return err
	}
	r.recorder.DemandCopies(r.ctx, keysProvenApart)
	return nil
}

// storm overlaps faults that destroy nothing, with no time to recover between them.
func (r *runner) storm() error {
	for range 4 + r.rand.IntN(8) {
		switch all := r.shuffled(r.cluster.Processes()); r.rand.IntN(5) {
		case 0:
			r.kill(all[0])
		case 1:
			r.pause(all[0])
		case 2:
			r.step("cut off", all[:2]...)
			r.cut(bothWays(all[:2], all[2:]))
		default:
			r.step("start and resume all")
			if err := r.wake(all...); err != nil {
				return err
			}
		}
		r.sleep(r.between(0, maxLife))
	}
	return nil
}
