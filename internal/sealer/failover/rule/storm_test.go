package rule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file puts the real Rule into a model of a large registry, in which machines' cores and links have queues.
// The model has no messages or records: a delay is the time that a queue needs to drain. See journal/bounded-generations.md.

const (
	step, stepsPerBatch       = 250 * time.Millisecond, 4
	stormShards, nodesPerHost = 8192, 30
	// The costs are seconds of a core, and were measured on 3,000 small nodes. A batch's and a write's are for one replica.
	nodeCost, batchCost, writeCost = 8.3e-3, 4.7e-3 / 3, 0.36e-3 / 3
	// These are estimates. A new primary makes its terms and takes the clients' handshakes.
	takeoverCost, refusalCost, complaintCost, grantCost = 30e-3, 20e-6, 20e-6, 200e-6
	writeBytes, linkBytesPerSecond                      = 400, 12.5e6
)

// A queue holds work in seconds of its whole capacity.
type queue struct{ seconds float64 }

func (q *queue) drain(share float64) { q.seconds = max(0, q.seconds-share*step.Seconds()) }

type host struct {
	cpu, link queue
	cores     float64
	left      float64 // the share of the cores that the overload leaves
}

func (h *host) delay() time.Duration {
	return time.Duration((h.cpu.seconds/h.left + h.link.seconds) * float64(time.Second))
}

type stormShard struct {
	members         [3]wire.Peer
	primary         wire.Peer
	generation, seq uint64
	sealsAt         []time.Duration // of its batches
	hopelessAt      time.Duration   // zero unless one of them is too late for any seal
	backlog         float64         // writes that the clients are to send again
	complainedFrom  time.Duration
	lastSealAt      time.Duration
}

// A storm is a power cut everywhere, after which something else takes most of the cores for a while.
type storm struct {
	nodes     int
	perSecond float64 // writes
	overload  time.Duration
	bound     string // "none", "a fixed rate", or "trials"

	rule   *Rule
	random *rand.Rand
	hosts  []host
	leader queue
	shards []stormShard
	now    time.Duration

	perMinute []int         // generations
	backAfter time.Duration // from the end of the overload until 99% of the shards go on sealing
}

func (s *storm) hostOf(p wire.Peer) *host { return &s.hosts[(p.Number()-1)%len(s.hosts)] }

func (s *storm) run() {
	s.rule, s.random = ruleOf(s.nodes), rand.New(rand.NewPCG(1, 2))
	s.hosts, s.shards = make([]host, s.nodes/nodesPerHost), make([]stormShard, stormShards)
	// The machines are about half busy without the overload, and their speeds differ twofold.
	needed := float64(s.nodes)*nodeCost + 3*(stormShards*batchCost+s.perSecond*writeCost)
	for i := range s.hosts {
		s.hosts[i].cores = 2.2 * needed / float64(len(s.hosts)) * (0.7 + 0.7*s.random.Float64())
	}
	for i := range s.shards {
		for j := range 3 {
			s.shards[i].members[j] = wire.Node(1 + (3*i+j*(1+i/s.nodes))%s.nodes)
		}
	}
	const length = 7 * time.Minute
	s.perMinute = make([]int, length/time.Minute)
	for tick := 0; s.now < length; tick, s.now = tick+1, s.now+step {
		s.drain(tick)
		s.review()
		sealing := 0
		for i := range s.shards {
			sh := &s.shards[i]
			if s.advance(sh, (i+tick)%stepsPerBatch == 0); (i+tick)%2 == 0 {
				s.complain(uint32(i), sh)
			}
			if sh.hopelessAt == 0 && s.now-sh.lastSealAt <= 3*time.Second {
				sealing++
			}
		}
		if sealing < stormShards*99/100 {
			s.backAfter = s.now - s.overload
		}
	}
}

func (s *storm) drain(tick int) {
	for i := range s.hosts {
		h := &s.hosts[i]
		if tick%20 == 0 {
			if h.left = 1; s.now < s.overload {
				h.left = 0.05 + 0.3*s.random.Float64()
			}
		}
		// A node's own work does not pile up.
		h.cpu.drain(h.left * (1 - nodesPerHost*nodeCost/h.cores))
		h.link.drain(h.left)
	}
	s.leader.drain(1)
}

func (s *storm) review() {
	cutSeq := func(shard uint32) uint64 { return s.shards[shard].seq }
	if s.bound == "a fixed rate" {
		cutSeq = func(uint32) uint64 { return 0 }
	}
	if s.rule.Review(func() int { return stormShards }, cutSeq, start+s.now); s.bound == "none" {
		s.rule.trials.places, s.rule.trials.open = math.MaxInt, nil
	}
}

// advance seals what is due, and perhaps closes a batch.
func (s *storm) advance(sh *stormShard, closes bool) {
	for len(sh.sealsAt) > 0 && sh.sealsAt[0] <= s.now {
		sh.sealsAt, sh.seq, sh.lastSealAt = sh.sealsAt[1:], sh.seq+1, s.now
	}
	if !closes || sh.primary == 0 {
		return
	}
	fresh, primary := s.perSecond/stormShards, s.hostOf(sh.primary)
	if sh.hopelessAt != 0 && s.now >= sh.hopelessAt {
		sh.backlog = min(sh.backlog+fresh, 10*fresh)
		primary.cpu.seconds += sh.backlog * refusalCost / primary.cores
		return
	}
	writes, backup := fresh+sh.backlog, time.Duration(math.MaxInt64)
	sh.backlog = 0
	for _, member := range sh.members {
		h := s.hostOf(member)
		if h.delay() < 2*life { // Otherwise it has dropped the batch.
			h.cpu.seconds += (batchCost + writes*writeCost) / h.cores
			h.link.seconds += 2 * writes * writeBytes / linkBytesPerSecond
		}
		if member != sh.primary {
			backup = min(backup, h.delay())
		}
	}
	switch takes := max(primary.delay(), backup) + time.Duration(s.leader.seconds*float64(time.Second)) + time.Second; {
	case sh.hopelessAt != 0:
		sh.backlog = writes
	case takes > life:
		sh.hopelessAt, sh.backlog = s.now+life, writes
	default:
		sh.sealsAt = append(sh.sealsAt, s.now+takes)
	}
}

// complain puts to the rule what the members would say. Pulses overtake batches, and so wait a quarter as long.
func (s *storm) complain(number uint32, sh *stormShard) {
	c := &Case{Shard: number, Generation: sh.generation, CutSeq: sh.seq, Primary: sh.primary, Preferred: sh.members[0], Gone: sh.primary == 0}
	if s.bound == "a fixed rate" {
		c.CutSeq = 0
	}
	if sh.primary != 0 {
		pulseDelay := s.hostOf(sh.primary).delay() / 4
		c.Unheard, c.Gone = pulseDelay > 3*time.Second, pulseDelay > 5*time.Second
		c.Late = !c.Unheard && sh.hopelessAt != 0 && s.now >= sh.hopelessAt
	}
	if !c.Gone && !c.Unheard && !c.Late {
		sh.complainedFrom = s.now
		return
	}
	c.Unsealed, s.leader.seconds = s.now-max(sh.complainedFrom, sh.lastSealAt), s.leader.seconds+complaintCost
	for _, member := range sh.members {
		if delay := s.hostOf(member).delay(); delay/4 <= 3*time.Second {
			c.Able = append(c.Able, Member{Node: member, Strained: delay > time.Second})
			s.rule.Hear(member, 1)
		}
	}
	next := s.rule.Decide(c, start+s.now)
	if next == 0 {
		return
	}
	if h := s.hostOf(next); next != sh.primary {
		h.cpu.seconds += takeoverCost / h.cores
	}
	sh.primary, sh.generation, sh.sealsAt, sh.hopelessAt, sh.complainedFrom = next, sh.generation+1, nil, 0, s.now
	s.leader.seconds += grantCost
	s.perMinute[s.now/time.Minute]++
}

func TestAStormBeginsFewGenerationsAndEndsWithItsCause(t *testing.T) {
	for nodes, perSecond := range map[int]float64{3_000: 40_000, 30_000: 200_000} {
		for _, bound := range []string{"none", "a fixed rate", "trials"} {
			t.Run(fmt.Sprint(nodes, " nodes, ", bound), func(t *testing.T) {
				t.Parallel()
				s := &storm{nodes: nodes, perSecond: perSecond, overload: 3 * time.Minute, bound: bound}
				s.run()
				t.Logf("generations in each minute: %v; 99%% of the shards seal %v after the overload", s.perMinute, s.backAfter)
				// The first minute has the power cut's, and each shard's own.
				worst := max(s.perMinute[1], s.perMinute[2])
				if bound == "none" && worst < 2*stormShards {
					t.Errorf("without a bound a minute had only %d, so this is no storm", worst)
				} else if bound == "trials" && (worst > stormShards || s.backAfter > time.Minute) {
					t.Errorf("a minute had %d, and the shards were back after %v", worst, s.backAfter)
				}
			})
		}
	}
}

func TestGenerationsThatSealNothingAreBoundedAndTakeTurns(t *testing.T) {
	const shards, length = 8192, 4 * time.Minute
	for name, c := range map[string]Case{
		"renewed": {Late: true, Able: []Member{{Node: 1}}},
		"gone":    {Gone: true, Able: []Member{{Node: 2}}},
		"stuck":   {Unsealed: life, Able: []Member{{Node: 2}}},
	} {
		r, generations, all := ruleOf(30_000), make([]uint64, shards), 0
		for now := start; now < start+length; now += time.Second {
			r.Review(func() int { return shards }, func(uint32) uint64 { return 0 }, now)
			for shard := range uint32(shards) {
				if c.Shard, c.Generation, c.Primary = shard, generations[shard], 1; r.Decide(&c, now) != 0 {
					generations[shard]++
					all++
				}
			}
		}
		if most := shards + shards/trialPart*int(1+length/(budgetLives*life)); all > most {
			t.Errorf("%s: %d generations began, want at most %d", name, all, most)
		}
		for shard, count := range generations {
			if count != 2 {
				t.Fatalf("%s: shard %d had %d, want its own and one in its turn", name, shard, count)
			}
		}
		if r.AllowHandBack(HandBack{To: 3}, start+length) {
			t.Errorf("%s: a shard was handed back while others wait", name)
		}
		if r.Decide(&Case{Shard: 0, Generation: 2, Gone: true, Able: []Member{{Node: 2}}}, start+length) == 0 {
			t.Errorf("%s: a shard whose primary has restarted must wait", name)
		}
	}
}
