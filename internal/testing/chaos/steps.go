package chaos

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file holds the steps of which faults are made.

type process = *devcluster.Process

// A fault lasts from too short to be noticed to well past a failover.
const minHold, maxHold = 200 * time.Millisecond, 8 * time.Second

// step records what is being done to whom.
func (r *runner) step(what string, whom ...process) {
	var names []string
	for _, p := range whom {
		names = append(names, p.Name)
	}
	text := strings.TrimSpace(what + " " + strings.Join(names, ","))
	r.steps = append(r.steps, text)
	r.recorder.Notef("%s", text)
}

func (r *runner) sleep(d time.Duration) { wait.For(r.ctx, d) }

func (r *runner) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.rand.Int64N(int64(most-least)))
}

func (r *runner) hold() { r.sleep(r.between(minHold, maxHold)) }

func (r *runner) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *runner) shuffled(from []process) []process {
	from = slices.Clone(from)
	r.rand.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from
}

func (r *runner) node() process { return r.shuffled(r.cluster.Nodes)[0] }

// sealer returns the leading sealer, or half of the time any.
func (r *runner) sealer() process {
	chosen := r.shuffled(r.cluster.Sealers)[0]
	if r.oneIn(2) {
		return chosen
	}
	if status, err := r.client.Status(r.ctx); err == nil {
		for _, p := range r.cluster.Sealers {
			if p.Name == status.Leader {
				return p
			}
		}
	}
	return chosen
}

// members returns the nodes of some shard, its primary first.
func (r *runner) members() []process {
	holders := r.layout.Shards[r.rand.IntN(len(r.layout.Shards))].Holders
	// Other nodes come last, in case the map still names one that was removed.
	rank := func(p process) uint { return uint(slices.Index(holders, p.URL)) }
	return slices.SortedStableFunc(slices.Values(r.cluster.Nodes), func(a, b process) int { return cmp.Compare(rank(a), rank(b)) })[:replicas]
}

func (r *runner) expectEnd(p process, may bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mayEnd[p] = may
}

// kill freezes its victims first, so that they all stop at one moment.
func (r *runner) kill(victims ...process) {
	r.step("kill", victims...)
	for _, p := range victims {
		r.expectEnd(p, true)
		p.Pause()
	}
	for _, p := range victims {
		p.Kill()
	}
}

func (r *runner) pause(victims ...process) {
	r.step("pause", victims...)
	for _, p := range victims {
		p.Pause()
	}
}

// start starts those that are not running.
func (r *runner) start(processes ...process) error {
	for _, p := range processes {
		if !p.Running() {
			r.expectEnd(p, false)
			r.recorder.Notef("start %s", p.Name)
			if err := p.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// A link is one direction between two processes.
type link struct{ from, to wire.Peer }

// links returns those from each of one group to each of another.
func links(from, to []process) (all []link) {
	for _, a := range from {
		for _, b := range to {
			all = append(all, link{a.Folder.Self.ID, b.Folder.Self.ID})
		}
	}
	return all
}

func bothWays(a, b []process) []link { return append(links(a, b), links(b, a)...) }

// cut replaces the partition. Clients still reach every node.
func (r *runner) cut(cuts []link) {
	set := map[link]bool{}
	for _, l := range cuts {
		set[l] = true
	}
	r.cluster.Network.Partition(func(from, to wire.Peer) bool { return set[link{from, to}] })
}

// wake gets processes going, whether they are dead or paused.
func (r *runner) wake(processes ...process) error {
	for _, p := range processes {
		p.Resume()
	}
	return r.start(processes...)
}
