package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// These stories are of the ways in which an overload once fed itself after a fault.

func sixBusyShards(t *testing.T, bulkTime, yieldTime time.Duration) *cluster {
	l := oneShard
	l.shards = 6
	c := scenario(t, l)
	c.seals(hurryRest)
	for _, p := range c.nodes {
		p.CoreCount, p.BulkTime, p.YieldTime = 1, bulkTime, yieldTime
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
	c := sixBusyShards(t, 5*time.Second, 0)
	generation, epoch := c.shard().Generation, c.epoch()
	const epochs = 40
	if c.Run(epochs * c.interval); c.shard().Generation == generation || c.epoch() > epoch+epochs+1 {
		t.Errorf("%d generations took %d seals in the time of %d", c.shard().Generation-generation, c.epoch()-epoch, epochs)
	}
}

func TestAMemberCatchesUpFromAMemberAndNotFromItsLearner(t *testing.T) {
	for away := 1; away <= 2; away++ {
		c := scenario(t, churnLayout(4, 1))
		c.startWriting(c.interval)
		p := c.nodes[away]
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
}

func TestALearnerGivesWayToAMemberThatIsStarting(t *testing.T) {
	c := scenario(t, churnLayout(5, 1))
	c.startWriting(c.interval)
	starting := c.nodes[1]
	starting.stop()
	c.seals(4)
	c.nodes[2].stop()
	var patient []bool
	c.SlowCalls = func(from wire.Peer, m wire.Message) time.Duration {
		r, asks := m.(*wire.RepairRequest)
		if asks && from == starting.ID {
			return time.Hour
		} else if asks && r.Part == wire.WholePart {
			patient = append(patient, r.Patient)
		}
		return 0
	}
	starting.resume()
	if c.Run(45 * time.Second); len(patient) == 0 || slices.Contains(patient, false) {
		t.Errorf("the learner's requests were patient: %v", patient)
	}
}
