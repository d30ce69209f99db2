package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// In these stories something else wants a node's core, and its writes must keep their limit.

const ackLimit = 3 * time.Second

func oneCoreNodes(t *testing.T, l layout) *cluster {
	c := scenario(t, usualEpochs(l))
	for _, p := range c.nodes {
		p.CoreCount, p.BatchTime = 1, 50*time.Millisecond
	}
	return c
}

// Each of its jobs takes ten times as long as the others'.
func TestASlowMachineMakesNoWriteLate(t *testing.T) {
	c := oneCoreNodes(t, fiveByFive)
	for _, at := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
		c.nodes[0].YieldTime = 0
		if got := c.slowestWrite(at, func() { c.nodes[0].YieldTime = 450 * time.Millisecond }); got > ackLimit {
			t.Errorf("slowed %v into a beat, the slowest write took %v", at, got)
		}
	}
}

// Its jobs take fifty times as long. Its shards move only once the planner has judged it, which takes several beats.
func TestKnownAVerySlowMachineMakesNoWriteLate(t *testing.T) {
	c := oneCoreNodes(t, fiveByFive)
	var shown error
	if got := c.slowestWrite(0, func() { c.nodes[0].YieldTime = 2450 * time.Millisecond }); got > ackLimit {
		shown = fmt.Errorf("the slowest write took %v", got)
	}
	known.Bug(t, "slow-machine-gets-writes-refused", shown)
}

// A replica is no copy until all its pages are hashed. The times are those of 37 million records: a start takes 15 CPU-seconds,
// and a node has under half of a virtual core for it (journal/power-cut.md).
func TestKnownAFullNodeIsACopyAgainThirtySecondsAfterItsReturn(t *testing.T) {
	const checksTake, checksAtOnce = 15 * time.Second * 100 / 45, 2
	l := oneShard
	l.shards = 6
	c := oneCoreNodes(t, l)
	c.putToEachShard()
	p := c.nodes[0]
	p.stop()
	p.CheckTime = checksTake * checksAtOnce / time.Duration(l.shards)
	p.resume()
	c.Run(30 * time.Second)
	var shown error
	if status := p.node().Status(); !status.Ready() {
		shown = fmt.Errorf("%d of its %d replicas are no copies yet", status.Unready, status.Replicas)
	}
	known.Bug(t, "full-size-recovers-slowly", shown)
}

// Each piece of a copy takes half a beat at both its ends.
func TestCopiesMakeNoWriteLate(t *testing.T) {
	c := oneCoreNodes(t, churnLayout(6, 8))
	c.putToEachShard()
	lost := c.nodes[0]
	lost.stop()
	for _, p := range c.nodes {
		p.UpkeepTime = c.interval / 2
	}
	copying := func() bool {
		return slices.ContainsFunc(c.current, func(s *ledger.Shard) bool {
			return s != nil && len(s.Learners) > 0 && slices.Contains(s.Members, lost.ID)
		})
	}
	c.await("learners", copying)
	if got := c.slowestWrite(0, func() {}); got > ackLimit {
		t.Errorf("the slowest write took %v", got)
	}
	if !slices.ContainsFunc(c.nodes[1:], func(p *process) bool { return p.node().Status().Repairs > 0 }) {
		t.Error("nothing was copied meanwhile")
	}
}

// lateBesideABusyMachine has one machine so busy that a batch takes it a second. No write is late for that until another machine
// is lost. It judges the writes from so long after that one's shards have learners. Each piece of a copy takes pieceTime.
func lateBesideABusyMachine(t *testing.T, pieceTime, after time.Duration) error {
	const beats = 8
	c := oneCoreNodes(t, churnLayout(6, 8))
	c.putToEachShard()
	lost, busy := c.nodes[0], c.nodes[1]
	busy.BatchTime = time.Second
	c.writeTimes(beats, 0, func() {}) // The planner has yet to judge it.
	if got := slices.Max(c.writeTimes(beats, 0, func() {})); got > ackLimit {
		t.Fatalf("without a fault the slowest write took %v", got)
	}

	lost.stop()
	for _, p := range c.nodes {
		p.UpkeepTime = pieceTime
	}
	c.await("learners", func() bool {
		return slices.ContainsFunc(c.current, func(s *ledger.Shard) bool {
			return s != nil && len(s.Learners) > 0 && slices.Contains(s.Members, lost.ID)
		})
	})
	c.writeTimes(int(after/c.interval), 0, func() {})
	times := c.writeTimes(beats, 0, func() {})
	late := slices.DeleteFunc(slices.Clone(times), func(took time.Duration) bool { return took <= ackLimit })
	if len(late)*100 > len(times) {
		return fmt.Errorf("%d of %d writes were late, and the slowest took %v", len(late), len(times), slices.Max(late))
	}
	return nil
}

// Until the copy is whole, each seal needs the busy member.
func TestKnownALostMachineMakesNoWriteLateBesideABusyOne(t *testing.T) {
	known.Bug(t, "copies-make-acknowledgements-late", lateBesideABusyMachine(t, 10*time.Second, 0))
}

func TestALearnerTakesOverTheAttestingFromABusyMachine(t *testing.T) {
	if err := lateBesideABusyMachine(t, 0, 6*time.Second); err != nil {
		t.Error(err)
	}
}

// The complaints about the first shard are lost until the others have their writes.
func TestOnlyANodeWithTimeToSpareLeadsAShardAheadOfItsCheck(t *testing.T) {
	for batchTime, ahead := range map[time.Duration]bool{0: true, 400 * time.Millisecond: false} {
		l := oneShard
		l.shards = 3
		c := seededScenario(t, *firstSeed, l)
		c.putToEachShard()
		generation, preferred := c.shard().Generation, c.process(c.shard().Members[0])
		for _, p := range c.nodes {
			p.BatchTime = batchTime
			c.restartSlowToCheck(p)
		}
		c.onSend = func(_, _ wire.Peer, m wire.Message) {
			if r, ok := m.(*wire.Report); ok {
				r.Complaints = slices.DeleteFunc(slices.Clone(r.Complaints), func(c wire.Complaint) bool { return c.Shard == 0 })
			}
		}
		write := func(epochs int) {
			for range 4 * epochs {
				for _, s := range c.current[1:] {
					c.submit(s.Primary, c.newWrite(c.keyIn(s, '#')))
				}
				c.Run(c.interval / 4)
			}
		}
		write(6)
		c.onSend = nil
		if write(4); c.shard().Generation > generation != ahead || len(preferred.ready()) > 0 {
			t.Errorf("with batches of %v the shard has generation %d after %d, and its preferred member serves %v", batchTime, c.shard().Generation, generation, preferred.ready())
		}
		c.await("a grant", func() bool { return c.shard().Generation > generation })
	}
}
