package sim_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

// This file tests multiproofs and state diffs (R19, R20), on nodes that have no memory for pages.

const noRoomBytes = 2 << 10

func (c *cluster) tamper(from, to wire.Peer, m *wire.Aids) {
	if onAid := c.onAid; onAid != nil {
		var list []wire.Aid
		for _, aid := range m.List {
			if aid.Data = bytes.Clone(aid.Data); onAid(from, to, &aid) {
				list = append(list, aid)
			}
		}
		m.List = list
	}
}

// An aidLie changes an aid, given the last of its kind, and reports whether it is to be sent now.
type aidLie func(c *cluster, aid *wire.Aid, last []byte, sendAfter func(time.Duration)) bool

var aidLies = map[string]aidLie{
	"flips a bit": func(c *cluster, aid *wire.Aid, _ []byte, _ func(time.Duration)) bool {
		if len(aid.Data) > 0 {
			aid.Data[c.Rand.IntN(len(aid.Data))] ^= 1 << c.Rand.IntN(8)
		}
		return true
	},
	"repeats the last": func(_ *cluster, aid *wire.Aid, last []byte, _ func(time.Duration)) bool {
		aid.Data = last
		return true
	},
	"cuts them short": func(c *cluster, aid *wire.Aid, _ []byte, _ func(time.Duration)) bool {
		aid.Data = aid.Data[:c.Rand.IntN(len(aid.Data)+1)]
		return true
	},
	"withholds them": func(*cluster, *wire.Aid, []byte, func(time.Duration)) bool { return false },
	"delays them": func(c *cluster, _ *wire.Aid, _ []byte, sendAfter func(time.Duration)) bool {
		sendAfter(c.UpTo(2 * c.interval))
		return false
	},
}

// misaid has one node lie in its aids.
func (c *cluster) misaid(liar wire.Peer, lie aidLie) {
	last, passing := map[bool][]byte{}, false
	c.onAid = func(from, to wire.Peer, aid *wire.Aid) bool {
		if from != liar || passing {
			return true
		}
		before := last[aid.IsStateDiff]
		last[aid.IsStateDiff] = bytes.Clone(aid.Data)
		return lie(c, aid, before, func(wait time.Duration) {
			c.After(wait, func() {
				passing = true
				c.Send(from, to, &wire.Aids{Pulses: 1 << 60, List: []wire.Aid{*aid}})
				passing = false
			})
		})
	}
}

// counts sums those of the running nodes.
func (c *cluster) counts() (sum node.Counts) {
	for _, p := range c.nodes {
		if n := p.node(); n != nil {
			s := n.Status()
			sum.MultiproofBatches, sum.StateDiffBatches = sum.MultiproofBatches+s.MultiproofBatches, sum.StateDiffBatches+s.StateDiffBatches
			sum.FailedAids, sum.Damaged = sum.FailedAids+s.FailedAids, sum.Damaged+s.Damaged
		}
	}
	return sum
}

// coldScenario is scenario without room for pages. In shard 0, node 2 gets multiproofs and node 3 state diffs.
func coldScenario(t *testing.T, l layout) *cluster {
	l.memoryBytes = noRoomBytes
	return scenario(t, l).aided()
}

// aided writes until the backups get aids.
func (c *cluster) aided() *cluster {
	for range 12 {
		if c.nodes[1].node().Status().MultiproofBatches > 0 && c.nodes[2].node().Status().StateDiffBatches > 0 {
			return c
		}
		c.putToEachShard()
	}
	c.t.Fatalf("the backups get no aids\n%s", c.describe())
	return nil
}

func TestBackupsWithoutRoomReadNoPages(t *testing.T) {
	c := coldScenario(t, oneShard)
	reads := func(i int) uint64 { return c.nodes[i].node().StoreStats().PageReads }
	before := []uint64{reads(0), reads(1), reads(2)}
	for i := range 8 {
		c.put(keys(12*i, 12*i+12)...)
	}
	if reads(0) == before[0] || reads(1) > before[1] || reads(2) > before[2] || c.counts().FailedAids > 0 {
		t.Errorf("the nodes' reads went from %v to %d, %d and %d, with %+v", before, reads(0), reads(1), reads(2), c.counts())
	}
	c.finish()
}

func TestBackupsWithRoomGetNoAids(t *testing.T) {
	c := scenario(t, oneShard)
	c.onAid = func(from, to wire.Peer, _ *wire.Aid) bool { c.Failf("%v sends %v an aid", from, to); return true }
	for range 4 {
		c.put(keys(0, keyCount)...)
	}
}

func TestAFullLinkCarriesFewMultiproofs(t *testing.T) {
	if err := coldScenario(t, oneShard).floodLink(7 << 10); err != nil {
		t.Error(err)
	}
}

// How many pulses overtake a multiproof depends on when they leave, so this takes many seeds.
func TestANearlyFullLinkCarriesFewMultiproofs(t *testing.T) {
	t.Parallel()
	l := oneShard
	l.memoryBytes = noRoomBytes
	for seed := range uint64(16) {
		for _, kib := range []int{8, 9, 10} {
			t.Run(fmt.Sprint(kib, " KiB a second, seed ", seed+1), func(t *testing.T) {
				if err := seededScenario(t, seed+1, l).aided().floodLink(kib << 10); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// floodLink writes beside a narrow link to node 2, and returns an error if most batches still get multiproofs on it.
func (c *cluster) floodLink(bytesPerSecond int) (err error) {
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 2}: bytesPerSecond}, 1<<20
	multiproofs := func() uint64 { return c.nodes[1].node().Status().MultiproofBatches }
	batches, before := c.shard().Cut.Seq, multiproofs()
	sent := uint64(0)
	c.onAid = func(_, to wire.Peer, aid *wire.Aid) bool {
		if to == 2 && !aid.IsStateDiff {
			sent++
		}
		return true
	}
	for range 30 {
		c.put(keys(0, 30)...)
	}
	if batches = c.shard().Cut.Seq - batches; sent > batches/2 {
		err = fmt.Errorf("%d of %d batches had multiproofs, and %d were used", sent, batches, multiproofs()-before)
	}
	c.Narrow = nil
	c.finish()
	return err
}

func TestFalseAidsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, lie := range aidLies {
		for role, liar := range map[string]wire.Peer{"the primary": 1, "a backup": 2} {
			t.Run(role+" "+name, func(t *testing.T) {
				c := coldScenario(t, oneShard)
				generation := c.shard().Generation
				c.misaid(liar, lie)
				c.startWriting(c.interval / 3)
				c.startReading(c.interval / 2)
				for range 12 {
					c.put(keyName(0))
				}
				if c.finish(); c.counts().FailedAids == 0 || c.counts().Damaged > 0 || c.shard().Generation != generation {
					t.Errorf("R19, R20: generation %d became %d, with %+v", generation, c.shard().Generation, c.counts())
				}
			})
		}
	}
}

// Digests do not show whether a write that changed nothing has met its condition, or which write made a change.
func TestAStateDiffFromOneMemberIsNotBelieved(t *testing.T) {
	t.Parallel()
	for _, liar := range []wire.Peer{1, 2} {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			c := coldScenario(t, oneShard)
			c.seals(1)
			before := c.counts().StateDiffBatches
			c.misaid(liar, func(_ *cluster, aid *wire.Aid, _ []byte, _ func(time.Duration)) bool {
				if aid.IsStateDiff {
					aid.Data = append([]byte{1, 0}, aid.Data[1:]...) // The first write has failed.
				}
				return true
			})
			c.submit(1, c.newWrite(keyName(0)))
			c.put(keyName(0))
			if c.seals(1); c.counts().StateDiffBatches > before || c.counts().FailedAids == 0 {
				t.Errorf("R20: the false state diff was applied: %+v", c.counts())
			}
			c.finish()
		})
	}
}

func TestACommitmentFromOneMemberIsNotBelieved(t *testing.T) {
	t.Parallel()
	for _, liar := range []wire.Peer{1, 2} {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			c := coldScenario(t, oneShard)
			c.misaid(liar, func(_ *cluster, aid *wire.Aid, _ []byte, _ func(time.Duration)) bool {
				aid.Result.Neg(&aid.Result)
				return true
			})
			c.put(keyName(0))
			if c.finish(); c.counts().FailedAids == 0 || c.counts().Damaged > 0 {
				t.Errorf("R20: the false commitment of %v was taken: %+v", liar, c.counts())
			}
		})
	}
}

func TestABatchFromAStateDiffIsNotAttested(t *testing.T) {
	c := coldScenario(t, oneShard)
	before := c.counts().StateDiffBatches
	for range 4 {
		if _, attested := c.put(keyName(0))[0].sealedBy.attested[3]; attested {
			t.Fatal("R1: the backup that got state diffs has attested")
		}
	}
	if c.seals(1); c.counts().StateDiffBatches < before+4 {
		t.Errorf("only %d batches came from state diffs", c.counts().StateDiffBatches-before)
	}
}

// The liar's state diffs are true, so the other backup finds out only when a seal passes it by.
func TestABackupThatSendsStateDiffsAndDoesNotAttestDelaysFewEpochs(t *testing.T) {
	c := coldScenario(t, oneShard)
	generation, late := c.shard().Generation, 0
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 2 {
			r.Attestations = nil
		}
	}
	for range 60 {
		epoch := c.epoch()
		switch took := c.put(keyName(0))[0].answer.Epoch - epoch; {
		case took > 2:
			t.Fatalf("a write took %d epochs", took)
		case took == 2:
			late++
		}
	}
	if late == 0 || late > 6 || c.shard().Generation != generation {
		t.Errorf("%d of 60 writes were late, and generation %d became %d", late, generation, c.shard().Generation)
	}
	c.finish()
}

// The limit is that of TestAFaultCostsItsWritesLessThanAnEpoch. The node leads one shard, attests another and stands by in a third.
func TestAFaultCostsNoMoreWithAids(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster){
		"a node dies":                 func(c *cluster) { c.nodes[1].stop() },
		"a node dies with the leader": func(c *cluster) { c.nodes[1].stop(); c.leadingSealer().stop() },
		"a disk is slow, but not stuck": func(c *cluster) {
			c.nodes[1].Disk.SyncTime = 480 * time.Millisecond
			c.After(2*c.interval, func() { c.nodes[1].Disk.SyncTime = 0 })
		},
		"a disk crawls": func(c *cluster) { c.nodes[1].Disk.SyncTime = 3 * time.Second },
	} {
		for _, at := range []time.Duration{1300, 1750} {
			t.Run(fmt.Sprint(name, " at ", at*time.Millisecond), func(t *testing.T) {
				c := coldScenario(t, fiveByFive)
				c.seals(hurryRest)
				slowest := c.slowestWrite(at*time.Millisecond, func() { fault(c) })
				if t.Log(slowest); slowest > 3800*time.Millisecond {
					t.Errorf("the slowest write took %v", slowest)
				}
			})
		}
	}
}

// No primary fails over, so only the other backup's word brings interim seals.
func TestTheDeathOfAnAttesterThatLeadsNothingCostsLessThanAnEpoch(t *testing.T) {
	t.Parallel()
	for at := 100 * time.Millisecond; at < fiveByFive.interval; at += 400 * time.Millisecond {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			l := fiveByFive
			l.shards = 1
			c := coldScenario(t, l)
			c.seals(hurryRest)
			slowest := c.slowestWrite(at, c.nodes[1].stop)
			if t.Log(slowest); slowest > 3*time.Second {
				t.Errorf("the slowest write took %v", slowest)
			}
		})
	}
}

// No write makes such a backup read its pages, so the scrub and the compactions must.
func TestDamageIsFoundOnABackupThatGetsAids(t *testing.T) {
	t.Parallel()
	for _, backup := range []wire.Peer{2, 3} {
		t.Run(fmt.Sprint(backup), func(t *testing.T) {
			c := coldScenario(t, oneShard)
			p := c.process(backup)
			for _, path := range p.Disk.Files.Paths() {
				if strings.HasSuffix(path, ".table") || strings.HasSuffix(path, ".rows") {
					for range 8 {
						c.rot(p, path, c.flipBit)
					}
				}
			}
			for start := c.Now(); p.node().Status().Repairs == 0; c.put(keys(0, 4)...) {
				if c.Now() > start+5*patience {
					t.Fatalf("the damage is not repaired\n%s", c.describe())
				}
			}
			c.finish()
		})
	}
}

func TestSeedsWithAids(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := randomLayout(seed)
			l.memoryBytes = noRoomBytes << (seed / 2 % 2 * 2)
			l.moreFaults = []fault{func(c *cluster, _ *process) func() {
				name, liar := pick(c, slices.Sorted(maps.Keys(aidLies))), wire.Node(int(1+seed%3))
				c.Tell("%v %s, of its aids", liar, name)
				c.misaid(liar, aidLies[name])
				return func() { c.onAid = nil }
			}}
			c := runLayout(t, seed, l)
			t.Logf("%d epochs, %d writes acknowledged, %+v", c.epoch(), c.acknowledged, c.counts())
		})
	}
}
