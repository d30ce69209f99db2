package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// feignOverrun has a report say that a shard overruns its sender. The simulated
// readers are too few for that.
func feignOverrun(m wire.Message, shard uint32) {
	if r, ok := m.(*wire.Report); ok {
		r.Heat = []wire.Heat{{Shard: shard, ReadsPerSecond: 100_000, Overrun: true}}
	}
}

// Relieve gives mirrors at random, at whatever point of an epoch it is asked.
func (r restless) Relieve(s *ledger.State, _ *health.Tracker) []ledger.FirstMirrors {
	c := r.cluster
	return []ledger.FirstMirrors{{Shard: pick(c, shardsOf(s)).Shard, Mirrors: []wire.Peer{pick(c, c.nodes).ID, pick(c, c.nodes).ID, pick(c, c.nodes).ID}}}
}

const testMirrors = 10

// mirrored returns a cluster under writes whose only shard has just been given
// every other node as a mirror, within the epoch in which it was overrun.
func mirrored(t *testing.T) *cluster {
	c := unmirrored(t)
	epoch := c.epoch()
	c.Send(c.shard().Primary, c.sealers[0].ID, c.overrunReport())
	c.await("mirrors", func() bool { return len(c.holdersOfOneReplica()) == len(c.nodes) })
	if c.epoch() != epoch {
		t.Fatalf("the mirrors came in epoch %d, want %d", c.epoch(), epoch)
	}
	c.seals(2)
	return c
}

func unmirrored(t *testing.T) *cluster {
	l := oneShard
	l.nodes, l.planner, l.scaling = 3+testMirrors, newPlanner, wire.Scaling{MaxShards: 1}
	c := scenario(t, l)
	c.startWriting(c.interval / 8)
	c.seals(5)
	c.Run(c.interval / 4)
	return c
}

func (c *cluster) overrunReport() wire.Message {
	r := &wire.Report{Boot: c.shard().PrimaryBoot, Epoch: c.epoch()}
	feignOverrun(r, 0)
	return r
}

func (c *cluster) holdersOfOneReplica() []*process {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(p *process) bool { return p.node().Status().Replicas != 1 })
}

// servesNewest requires that each mirror proves the newest epoch, having been
// repaired no more often than given.
func (c *cluster) servesNewest(mirrors []wire.Peer, repairs uint64) {
	c.t.Helper()
	c.Run(c.interval / 4)
	epoch := c.epoch()
	for _, id := range mirrors {
		p := c.process(id)
		if err := c.ask(p, c.recount(epoch, c.epochs[epoch].shards[0])); err != nil || p.node().Status().Repairs > repairs {
			c.t.Errorf("%v at epoch %d: got %v after %d repairs, want a proof after %d at most", id, epoch, err, p.node().Status().Repairs, repairs)
		}
	}
}

func TestMirrorsCopyOnceAndPassBatchesOn(t *testing.T) {
	c := mirrored(t)
	mirrors, fed, before := c.shard().Mirrors, map[wire.Peer]bool{}, c.shard().Cut.Seq
	c.onSend = func(from, to wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok && len(r.Batches) > 0 && from == c.shard().Primary && slices.Contains(mirrors, to) {
			fed[to] = true
		}
	}
	c.seals(4)
	if len(mirrors) != testMirrors || len(fed) != 2 || c.shard().Cut.Seq == before {
		t.Errorf("the primary sent batches to %v of the mirrors %v, want two of %d", fed, mirrors, testMirrors)
	}
	c.servesNewest(mirrors, 1)
	c.finish()
}

func TestMirrorsOutliveTheOneThatFeedsThem(t *testing.T) {
	c := mirrored(t)
	mirrors := c.shard().Mirrors
	c.isolate(mirrors[0])
	c.seals(6)
	if !slices.Contains(c.shard().Mirrors, mirrors[0]) {
		t.Fatal("the silent mirror was dismissed, so the test shows nothing")
	}
	// Batches that were sent before its silence was noticed cost one more repair.
	c.servesNewest(mirrors[1:], 2)
	c.finish()
}

func TestAMirrorCutOffFromItsFeederIsFedByAMember(t *testing.T) {
	for name, test := range map[string]struct {
		mirror   int // the first is fed by the primary, and feeds the second
		bothWays bool
	}{"from a mirror": {1, true}, "from a mirror, one way": {1, false}, "from the primary": {0, true}, "from the primary, one way": {0, false}} {
		t.Run(name, func(t *testing.T) {
			c := mirrored(t)
			mirrors := c.shard().Mirrors
			mirror, feeder := mirrors[test.mirror], []wire.Peer{c.shard().Primary, mirrors[0]}[test.mirror]
			c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
				return from == feeder && to == mirror || test.bothWays && from == mirror && to == feeder
			}
			c.seals(6)
			if !slices.Contains(c.shard().Mirrors, mirror) {
				t.Fatal("the mirror was dismissed, so the test shows nothing")
			}
			// Batches that were sent before the silence was noticed cost one more repair.
			c.servesNewest(mirrors, 2)
			c.finish()
		})
	}
}

func TestAMirrorThatReturnsBeforeItDroppedTheShardGetsItsBatches(t *testing.T) {
	l, wanted := oneShard, true
	l.nodes, l.planner = 4, func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, _ *health.Tracker) []ledger.Change {
			change := ledger.Change{Kind: ledger.Dismiss, Generation: s.Shard(0).Generation, Node: 4}
			if wanted || len(s.Shard(0).Mirrors) == 0 {
				change.Kind, wanted = ledger.AddMirror, true
			}
			return []ledger.Change{change}
		})
	}
	c := scenario(t, l)
	c.startWriting(c.interval / 8)
	c.seals(5)
	mirror := c.nodes[3]
	mirror.JobTime = 8 * c.interval // A shard that a job is using is not dropped.
	c.seals(1)
	wanted = false
	c.await("the dismissal", func() bool { return mirror.node().Status().Replicas == 0 })
	c.await("the return", func() bool { return mirror.node().Status().Replicas == 1 })
	mirror.JobTime = time.Millisecond
	c.seals(20)
	repairs := mirror.node().Status().Repairs
	c.seals(6)
	c.servesNewest([]wire.Peer{mirror.ID}, repairs)
	c.finish()
}

func TestBackupsAreSentTheirPrimarysTerms(t *testing.T) {
	c, copies := scenario(t, oneShard), map[wire.Peer]uint64{}
	c.onSend = func(_, to wire.Peer, m wire.Message) {
		if terms, ok := m.(*wire.Terms); ok {
			copies[to] = terms.Shards[0].Copy.Seq
		}
	}
	for range 3 {
		epoch := c.put(keyName(1), keyName(50))[0].answer.Epoch
		c.Run(c.interval / 4)
		for _, p := range c.nodes[1:] {
			before := p.node().Reads().Counts().SlowOpenings
			if err := c.ask(p, c.keyAt(epoch, keyName(50))); err != nil || copies[p.ID] != c.shard().Cut.Seq {
				t.Errorf("%v got the terms of seq %d, want %d, and answered %v", p.ID, copies[p.ID], c.shard().Cut.Seq, err)
			}
			if p.node().Reads().Counts().SlowOpenings != before {
				t.Errorf("%v had to derive the terms of epoch %d", p.ID, epoch)
			}
		}
	}
}
