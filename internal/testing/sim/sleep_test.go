package sim_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file is about shards that sleep, and nodes that are dormant or have few writes.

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
	if toPeers > seconds/2 || toSealers > 3*seconds || p.Ticks > 3*seconds || syncs > seconds/10 {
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

// A client takes the newest root that any node shows, and then reads no epoch that is over two older.
func TestKnownANewClientReadsADormantShardAfterAPowerCutWithoutSealers(t *testing.T) {
	l := oneShard
	l.nodes, l.shards = 120, 8
	c := asleep(t, l)
	c.seals(20)
	s := c.current[slices.IndexFunc(c.current, func(s *ledger.Shard) bool { return !slices.ContainsFunc(s.Members, c.keeps) })]
	busy := c.current[slices.IndexFunc(c.current, func(o *ledger.Shard) bool {
		return !slices.ContainsFunc(o.Members, func(id wire.Peer) bool { return slices.Contains(s.Members, id) })
	})]
	c.must(c.ask(c.process(busy.Members[1]), c.latest(keyOf(busy), c.epoch()-1)))
	c.restEpoch()
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.Run(2*time.Second + hearsayTime)
	var newest uint64
	for _, p := range c.nodes {
		newest = max(newest, p.node().Reads().Newest().Epoch)
	}
	var shown error
	for _, id := range s.Members {
		c.servesSoon(c.process(id), c.latest(keyOf(s), 0))
		if shown = c.ask(c.process(id), func(r *reads.Service) error {
			epoch, err := r.Await(context.Background(), keyOf(s), httpwire.Optional{}, newest-2)
			if err != nil {
				return err
			}
			return c.keyAt(epoch, keyOf(s))(r)
		}); shown == nil {
			break
		}
	}
	known.Bug(t, "dormant-shards-unreadable", shown)
}

func keyOf(s *ledger.Shard) []byte { return append(slices.Clone(s.Lo), '!') }

func (c *cluster) keeps(id wire.Peer) bool {
	return slices.Contains(c.leadingSealer().sealer().State().Committee.All(), id)
}

// lightlyLoaded returns a cluster that has had a few writes to each shard in every epoch, and a node in it with four backups.
func lightlyLoaded(t *testing.T) (*cluster, *process) {
	l := fiveByFive
	l.nodes, l.shards, l.sealers = 6, 8, 3
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, _ *health.Tracker) []ledger.Change {
			if shard := s.Shard(4); shard.Primary != 0 && shard.Members[0] != 1 {
				return []ledger.Change{{Kind: ledger.Prefer, Shard: 4, Generation: shard.Generation, Node: 1}}
			}
			return nil
		})
	}
	c := scenario(t, l)
	count := 0
	var write func()
	write = func() {
		for _, s := range c.current {
			count++
			c.submit(s.Primary, c.newWrite(fmt.Append(keyOf(s), count)))
		}
		c.After(c.interval/3, write)
	}
	write()
	c.Run(30 * time.Second)
	if c.current[4].Primary != 1 {
		t.Fatalf("node 1 has only two backups\n%s", c.describe())
	}
	return c, c.nodes[0]
}

func TestALightNodeDoesItsWorkInFewGoes(t *testing.T) {
	const seconds = 20
	c, p := lightlyLoaded(t)
	reports, pulses, commits := 0, 0, 0
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == p.ID && len(r.Attestations) > 0 {
			reports++
		} else if r, ok := m.(*wire.Replicate); ok && from == p.ID && r.Pulse != nil {
			pulses++
		}
	}
	p.Disk.Fault = func(call sim.Call, path string) error {
		if call == sim.Sync && strings.HasSuffix(path, ".rows") {
			commits++
		}
		return nil
	}
	c.Run(seconds * time.Second)
	if reports > 3*seconds || pulses > 4*seconds || commits == 0 || commits > seconds/4 {
		t.Errorf("in %d s, %v attested in %d reports, sent %d pulses, and stored cuts %d times", seconds, p.ID, reports, pulses, commits)
	}
}

func TestALightPrimaryThatTheSealersWatchFailsOverAsSoonAsAny(t *testing.T) {
	t.Parallel()
	for at := time.Duration(0); at < 1500*time.Millisecond; at += 270 * time.Millisecond {
		t.Run(fmt.Sprint("at ", at), func(t *testing.T) {
			c, p := lightlyLoaded(t)
			c.Run(at)
			p.Pause(time.Minute)
			c.Run(1200 * time.Millisecond)
			for _, s := range c.leadingSealer().sealer().State().Shards {
				if s != nil && s.Primary == p.ID {
					t.Errorf("%v still leads shard %d", p.ID, s.Shard)
				}
			}
		})
	}
}
