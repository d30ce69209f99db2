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

// This file is about shards that sleep, and nodes that are dormant.

// asleep returns a cluster that has had no write for long.
func asleep(t *testing.T, l layout) *cluster {
	c := scenario(t, l)
	c.seals(25)
	return c
}

func TestAnIdleNodeSendsTicksAndSyncsLittle(t *testing.T) {
	const seconds = 130
	l := fiveByFive
	l.nodes, l.shards = 60, 8
	c := asleep(t, l)
	p := c.process(c.current[slices.IndexFunc(c.current, func(s *ledger.Shard) bool { return !c.keeps(s.Primary) })].Primary)
	toPeers, toSealers, syncs := 0, 0, 0
	c.onSend = func(from, to wire.Peer, _ wire.Message) {
		if from == p.ID && to.IsSealer() {
			toSealers++
		} else if from == p.ID {
			toPeers++
		}
	}
	p.Ticks, p.Disk.Fault = 0, func(call sim.Call, _ string) error {
		if call == sim.Sync {
			syncs++
		}
		return nil
	}
	c.Run(seconds * time.Second)
	if toPeers > seconds/2 || toSealers > 3*seconds || p.Ticks > 4*seconds || syncs > seconds/10 {
		t.Errorf("in %d s, %v sent %d messages to peers and %d to sealers, and had %d ticks and %d syncs", seconds, p.ID, toPeers, toSealers, p.Ticks, syncs)
	}
}

// Awake, a pulse may be half a second away, and then has a grace of 0.55 s.
func TestASleepingShardFailsOverAsSoonAsOneThatIsAwake(t *testing.T) {
	t.Parallel()
	for _, withHome := range []bool{false, true} {
		for at := time.Duration(0); at < 2*time.Second; at += 330 * time.Millisecond {
			t.Run(fmt.Sprint("with its home: ", withHome, ", at ", at), func(t *testing.T) {
				c := asleep(t, fiveByFive)
				p := c.nodes[slices.IndexFunc(c.nodes, func(p *process) bool { return !c.sealers[p.ID.Number()%5].sealer().Leading() })]
				c.Run(at)
				if p.Pause(time.Minute); withHome {
					c.sealers[p.ID.Number()%5].Pause(time.Minute)
				}
				c.Run(1200 * time.Millisecond)
				for _, s := range c.leadingSealer().sealer().State().Shards {
					if s != nil && s.Primary == p.ID {
						t.Errorf("%v still leads shard %d", p.ID, s.Shard)
					}
				}
			})
		}
	}
}

func TestTheFirstWriteAfterASleepIsNotLate(t *testing.T) {
	t.Parallel()
	for at := time.Duration(0); at < 2*time.Second; at += 250 * time.Millisecond {
		t.Run(fmt.Sprint(at, " into an epoch"), func(t *testing.T) {
			c := asleep(t, fiveByFive)
			c.Run(at)
			start, generation := c.Now(), c.shard().Generation
			if got := c.attempt(c.shard().Primary, c.newWrite(keyName(0))); got.Outcome != wire.Sealed || c.Now()-start > 2500*time.Millisecond {
				t.Errorf("the write got %v after %v", got.Outcome, c.Now()-start)
			}
			if c.seals(10); c.shard().Generation != generation {
				t.Error("waking or falling asleep began a generation")
			}
		})
	}
}

func TestAWriteFindsThatASleepingPrimaryIsCutOffFromItsBackups(t *testing.T) {
	c := asleep(t, fiveByFive)
	old := c.shard().Primary
	c.cutFrom(old, false)
	c.Run(time.Second)
	c.submit(old, c.newWrite(keyName(0)))
	if c.Run(1300 * time.Millisecond); c.leadingSealer().sealer().State().Shard(0).Primary == old {
		t.Errorf("%v still leads", old)
	}
}

func TestAPrimaryLearnsThatItsSleepingBackupsAreGone(t *testing.T) {
	c := asleep(t, oneShard)
	for _, id := range c.shard().Members {
		if id != c.shard().Primary {
			c.process(id).Pause(time.Minute)
		}
	}
	c.Run(10 * time.Second)
	c.refuses(c.shard().Primary, wire.NoQuorum)
}

func TestDormantNodesServeAfterAPowerCutWithoutSealers(t *testing.T) {
	// Each returns the oldest epoch at which a shard may then be served as the latest.
	for name, before := range map[string]func(*cluster, *ledger.Shard) uint64{
		"all stop at once":       func(c *cluster, _ *ledger.Shard) uint64 { return c.restEpoch() - 32 },
		"the sealers stop first": func(c *cluster, _ *ledger.Shard) uint64 { defer c.Run(c.interval); return c.restEpoch() },
		"it has just been read": func(c *cluster, s *ledger.Shard) uint64 {
			epoch := c.restEpoch()
			c.must(c.ask(c.process(s.Members[1]), c.latest(keyOf(s), epoch)))
			c.Run(c.interval / 10)
			return epoch
		},
	} {
		for _, seals := range []uint64{10, 100} {
			t.Run(fmt.Sprint(name, " after ", seals), func(t *testing.T) {
				l := oneShard
				l.nodes, l.shards = 120, 8
				c := asleep(t, l)
				c.seals(seals)
				s := c.current[slices.IndexFunc(c.current, func(s *ledger.Shard) bool { return !slices.ContainsFunc(s.Members, c.keeps) })]
				least := before(c, s)
				for _, p := range c.nodes {
					p.CutPower()
				}
				c.Run(2 * time.Second)
				for _, id := range s.Members {
					c.servesSoon(c.process(id), c.latest(keyOf(s), least))
				}
			})
		}
	}
}

func keyOf(s *ledger.Shard) []byte { return append(slices.Clone(s.Lo), '!') }

func (c *cluster) keeps(id wire.Peer) bool {
	return slices.Contains(c.leadingSealer().sealer().State().Committee.All(), id)
}
