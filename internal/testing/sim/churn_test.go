package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// These stories are of nodes that come and go, under the default waits.

func churnLayout(nodes, shards int) layout {
	l := oneShard
	l.nodes, l.shards, l.interval, l.planner, l.scaling = nodes, shards, 2*time.Second, newPlanner, wire.Scaling{MaxShards: shards}
	return l
}

// bury stops p for good.
func (c *cluster) bury(p *process) {
	p.stop()
	p.harmedAt = c.Now()
	c.replaceDisk(p, sim.NewFiles())
}

// wholeAmongTheLiving requires that every shard takes writes, and proves all its records from n nodes.
func (c *cluster) wholeAmongTheLiving(n int) {
	c.t.Helper()
	c.writeGap = 0
	c.putToEachShard()
	c.seals(3)
	epoch := c.epoch()
	for _, s := range c.epochs[epoch].shards {
		living := slices.DeleteFunc(s.Followers(), func(id wire.Peer) bool { return c.process(id).heldDown })
		if len(living) < n {
			c.t.Fatalf("shard %d is on %v\n%s", s.Shard, living, c.describe())
		}
		for _, id := range living {
			c.serves(c.process(id), c.recount(epoch, s))
		}
	}
}

func (c *cluster) restartLeader() {
	p := c.leadingSealer()
	p.stop()
	p.resume()
}

func TestAShardOutlivesItsMembersDyingInTurn(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*cluster){
		"plain":       func(*cluster) {},
		"pinned":      func(c *cluster) { c.pin(c.epoch()) },
		"new leaders": (*cluster).restartLeader,
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, churnLayout(9, 1))
			c.startWriting(c.interval)
			for range 6 {
				first := slices.IndexFunc(c.shard().Members, func(id wire.Peer) bool { return !c.process(id).heldDown })
				c.bury(c.process(c.shard().Members[first]))
				for range 2 {
					c.Run(20 * time.Second)
					between(c)
				}
			}
			c.wholeAmongTheLiving(3)
		})
	}
}

func TestALastCopyGetsItsQuorumBackInSeconds(t *testing.T) {
	c := scenario(t, churnLayout(6, 1))
	c.startWriting(c.interval / 4)
	c.seals(2)
	c.bury(c.nodes[0])
	c.bury(c.nodes[1])
	began := c.Now()
	if c.put(keyName(0)); c.Now()-began > 20*time.Second {
		t.Errorf("the shard took no writes for %v", c.Now()-began)
	}
	c.bury(c.nodes[2])
	c.wholeAmongTheLiving(2)
}

// The only spare node shares its failure domain with the dead primary, so it can take no other seat.
func TestALearnerReplacesADeadPrimaryWithoutAGrant(t *testing.T) {
	l := churnLayout(4, 1)
	l.domains = 3
	c := scenario(t, l)
	c.startWriting(c.interval / 4)
	c.seals(2)
	c.nodes[0].stop()
	c.nodes[1].stop()
	c.wholeAmongTheLiving(2)
	c.finish()
}

func TestALearnerIsDroppedWhenTheMemberReturns(t *testing.T) {
	c := scenario(t, churnLayout(4, 1))
	c.startWriting(c.interval)
	c.nodes[2].stop()
	c.Run(36 * time.Second)
	if s := c.health().Shards[0]; s.Healthy != 2 || s.Copies != 3 || s.Repair != wire.RepairStandby {
		t.Errorf("got the status %+v, want a learner that stands by", s)
	}
	c.nodes[2].resume()
	if c.seals(5); len(c.shard().Learners) > 0 || !slices.Equal(c.shard().Members, []wire.Peer{1, 2, 3}) {
		t.Errorf("got the members %v and the learners %v", c.shard().Members, c.shard().Learners)
	}
	c.finish()
}

func TestRestartsStartNoCopies(t *testing.T) {
	c := scenario(t, churnLayout(6, 6))
	c.startWriting(c.interval)
	run := func(d time.Duration) {
		t.Helper()
		if c.RunUntil(d, func() bool {
			return slices.ContainsFunc(c.current, func(s *ledger.Shard) bool { return len(s.Learners) > 0 })
		}) {
			t.Fatalf("at %v: a copy began\n%s", c.Now(), c.describe())
		}
	}
	for _, p := range c.nodes {
		p.stop()
		run(20 * time.Second)
		p.resume()
		run(4 * time.Second)
	}
	for _, p := range c.all() {
		p.stop()
	}
	c.Run(time.Hour)
	for _, p := range slices.Backward(c.all()) {
		p.resume()
		run(3 * time.Second)
	}
	run(time.Minute)
	c.finish()
}

func TestShardsSurviveRandomChurn(t *testing.T) {
	t.Parallel()
	for seed := range max(1, *seeds/8) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, *firstSeed+seed, churnLayout(16, 8))
			c.put(keys(0, keyCount)...)
			c.startWriting(c.interval)
			for i := range 12 {
				p := pick(c, c.nodes)
				switch c.Run(16*time.Second + c.UpTo(8*time.Second)); {
				case p.heldDown:
					c.restartLeader()
				case i%2 == 0:
					c.bury(p)
				default:
					p.stop()
					c.After(20*time.Second+c.UpTo(100*time.Second), p.resume)
				}
			}
			c.Run(130 * time.Second)
			c.wholeAmongTheLiving(3)
		})
	}
}

// cutFromNodes leaves the given nodes their links to the sealers alone.
func (c *cluster) cutFromNodes(cut func(wire.Peer) bool) {
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return !from.IsSealer() && !to.IsSealer() && (cut(from) || cut(to))
	}
}

// keepChangingLeaders restarts the leading sealer more often than any wait of the planner ends.
func (c *cluster) keepChangingLeaders() {
	c.After(12*time.Second, func() {
		if c.leadingSealer() != nil {
			c.restartLeader()
		}
		c.keepChangingLeaders()
	})
}

func TestAMemberThatReachesNoPeerIsReplaced(t *testing.T) {
	t.Parallel()
	for name, circumstance := range map[string]func(*cluster){"plain": func(*cluster) {}, "new leaders": (*cluster).keepChangingLeaders} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, churnLayout(5, 1))
			c.startWriting(c.interval)
			circumstance(c)
			c.cutFromNodes(func(p wire.Peer) bool { return p == 3 })
			if c.Run(25 * time.Second); len(c.shard().Learners) > 0 {
				t.Fatalf("a copy began early\n%s", c.describe())
			}
			if c.Run(25 * time.Second); len(c.shard().Learners) != 1 || len(c.shard().Leaving) > 0 {
				t.Fatalf("no learner stands by\n%s", c.describe())
			}
			c.Blocked = nil
			c.await("the learner's dismissal", func() bool { return len(c.shard().Learners) == 0 })
			c.cutFromNodes(func(p wire.Peer) bool { return p == 3 })
			if c.Run(6 * time.Minute); slices.Contains(c.shard().Members, 3) {
				t.Fatalf("the member was not given up\n%s", c.describe())
			}
		})
	}
}

// Were it counted as a copy, the next death would lose every write since it was cut off.
func TestAShardOutlivesTwoDeathsBesideAMemberThatReachesNoPeer(t *testing.T) {
	c := scenario(t, churnLayout(8, 1))
	c.startWriting(c.interval)
	c.cutFromNodes(func(p wire.Peer) bool { return p == 3 })
	c.Run(time.Minute)
	c.bury(c.nodes[0])
	c.bury(c.nodes[1])
	c.Run(time.Minute)
	c.Blocked = nil
	c.wholeAmongTheLiving(2)
}

func TestAStalledLearnerIsPassedOverWhateverLeads(t *testing.T) {
	c := scenario(t, churnLayout(6, 1))
	c.startWriting(c.interval)
	var first wire.Peer
	c.cutFromNodes(func(p wire.Peer) bool {
		if first == 0 && len(c.shard().Learners) > 0 {
			first = c.shard().Learners[0]
		}
		return p == first
	})
	c.keepChangingLeaders()
	c.bury(c.nodes[2])
	if c.Run(70 * time.Second); first == 0 || len(c.shard().Learners) != 1 || c.shard().Learners[0] == first {
		t.Fatalf("the first learner was %v\n%s", first, c.describe())
	}
}

// The last copy is on a full disk, which fills as the other two members die. That is no registry that starts again.
func TestALastCopyOnAFullDiskIsCopiedAtOnce(t *testing.T) {
	c := scenario(t, churnLayout(9, 1))
	c.nodes[0].Disk.FreeBytes = func() uint64 { return 1 << 20 }
	c.bury(c.nodes[1])
	c.bury(c.nodes[2])
	if c.Run(12 * time.Second); len(c.shard().Learners) == 0 && c.shard().Generation == 1 {
		t.Fatalf("no copy has begun\n%s", c.describe())
	}
	c.Run(20 * time.Second)
	c.bury(c.nodes[0])
	c.wholeAmongTheLiving(2)
}

// A new leader hears each node a little later than its first plan. That is no lapse, which would make
// the last holder look as if it were only now starting again.
func TestAChangeOfLeaderHoldsUpNoLastCopy(t *testing.T) {
	t.Parallel()
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			c := scenario(t, churnLayout(9, 1))
			c.startWriting(c.interval)
			c.Run(70 * time.Second) // The lapses of the first start are forgotten.
			c.restartLeader()
			c.Run(c.interval)
			c.bury(c.nodes[(survivor+1)%3])
			c.bury(c.nodes[(survivor+2)%3])
			if !c.RunUntil(12*time.Second, func() bool { return len(c.shard().Learners) > 0 }) {
				t.Errorf("no copy has begun, and the lapses are %v", c.leadingSealer().sealer().State().Lapses)
			}
		})
	}
}
