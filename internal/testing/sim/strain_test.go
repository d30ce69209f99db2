package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// These stories are of the ways in which an overload once fed itself after a fault.

func sixBusyShards(t *testing.T, batchTime, yieldTime time.Duration) *cluster {
	l := oneShard
	l.shards = 6
	c := scenario(t, l)
	c.seals(hurryRest)
	for _, p := range c.nodes {
		p.CoreCount, p.BatchTime, p.YieldTime = 1, batchTime, yieldTime
	}
	c.startWriting(c.interval / 16)
	return c
}

func TestBatchesStopYieldingBeforeTheyGrowTooOld(t *testing.T) {
	c := sixBusyShards(t, 0, 5*time.Second)
	generation := c.shard().Generation
	if c.Run(40 * time.Second); c.shard().Generation != generation {
		t.Errorf("the shard needed %d new generations", c.shard().Generation-generation)
	}
}

func TestNewGenerationsForOverloadedPrimariesBringNoInterimSeals(t *testing.T) {
	c := sixBusyShards(t, 1700*time.Millisecond, 0)
	sent := c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		sent(from, to, m)
		if r, ok := m.(*wire.Report); ok { // The first shard's batches all grow too old.
			r.Attestations = slices.DeleteFunc(r.Attestations, func(a wire.Attestation) bool { return a.Shard == 0 })
		}
	}
	generation, epoch := c.shard().Generation, c.epoch()
	const epochs = 40
	if c.Run(epochs * c.interval); c.shard().Generation == generation || c.epoch() > epoch+epochs+1 {
		t.Errorf("%d generations took %d seals in the time of %d", c.shard().Generation-generation, c.epoch()-epoch, epochs)
	}
}

// An interim seal is made only if there is a cut for it, so here the second shard has one early in each epoch.
func TestNewGenerationsForOverloadedPrimariesHurryNoOtherShardsCut(t *testing.T) {
	l := oneShard
	l.shards = 2
	c := scenario(t, l)
	c.seals(hurryRest)
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok { // The first shard's batches all grow too old.
			r.Attestations = slices.DeleteFunc(r.Attestations, func(a wire.Attestation) bool { return a.Shard == 0 })
		}
	}
	for _, p := range c.nodes {
		p.BatchTime = c.interval * 6 / 10
	}
	epoch := c.justAfterASeal()
	generation := c.shard().Generation
	const epochs = 20
	for range 10 * epochs {
		for _, s := range c.current {
			c.submit(s.Primary, c.newWrite(c.keyIn(s, '#')))
		}
		c.Run(c.interval / 10)
	}
	if c.shard().Generation == generation || c.epoch() > epoch+epochs {
		t.Errorf("%d generations took %d seals in the time of %d", c.shard().Generation-generation, c.epoch()-epoch, epochs)
	}
}

func TestAMemberCatchesUpFromAMemberAndNotFromItsLearner(t *testing.T) {
	c := scenario(t, churnLayout(4, 1))
	c.startWriting(c.interval)
	p := c.nodes[2] // Its number would pick the second of two equal sources.
	p.stop()
	if c.Run(40 * time.Second); len(c.nodes[3].ready()) == 0 {
		t.Fatal("there is no learner")
	}
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		if _, asks := m.(*wire.RepairRequest); asks && to == c.nodes[3].ID {
			t.Errorf("%v asked the learner", from)
		}
		return false
	}
	p.resume()
	c.await("the member to serve", func() bool { return len(p.ready()) == 1 })
}

// learnersPatience lets time pass, and returns what the learners' requests for pages have said.
func (c *cluster) learnersPatience() (patient []bool) {
	c.SlowCalls = func(_ wire.Peer, m wire.Message) time.Duration {
		r, asks := m.(*wire.RepairRequest)
		if !asks {
			return 0
		} else if r.Part == wire.WholePart {
			patient = append(patient, r.Patient)
		}
		return 1800 * time.Millisecond // It has then taken the silent members for dead.
	}
	c.Run(45 * time.Second)
	return slices.Compact(patient)
}

func TestALearnerGivesWayToAMemberThatIsStarting(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+4; seed++ {
		learnerGivesWay(t, seed)
	}
}

func learnerGivesWay(t *testing.T, seed uint64) {
	c := seededScenario(t, seed, churnLayout(5, 1))
	c.startWriting(c.interval)
	c.seals(3)
	c.nodes[1].stop()
	c.seals(4)
	c.nodes[2].stop()
	c.nodes[1].resume()
	c.await("the start", func() bool { return c.nodes[1].node() != nil })
	c.nodes[1].slowStore(time.Minute)
	if got := c.learnersPatience(); !slices.Equal(got, []bool{true}) {
		t.Errorf("the learner's requests were patient: %v", got)
	}
}

func TestALearnerHurriesOnceItKnowsThatItHasTheLastCopy(t *testing.T) {
	c := scenario(t, churnLayout(4, 1))
	c.put(keyName(1))
	c.nodes[1].stop()
	c.nodes[2].stop()
	if got := c.learnersPatience(); !slices.Equal(got, []bool{false}) {
		t.Errorf("the learner's requests were patient: %v", got)
	}
}
