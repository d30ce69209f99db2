package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/planner"
)

var (
	seeds     = flag.Uint64("seeds", 16, "how many seeds to run")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	offbeats  = flag.Bool("offbeats", false, "give every random layout the usual beats, which have offbeats between them")
)

func randomLayout(seed uint64) layout {
	r := rand.New(rand.NewPCG(seed, 0))
	l := layout{
		sealers:     []int{3, 3, 3, 5}[r.IntN(4)],
		nodes:       3 + r.IntN(3),
		shards:      1 + r.IntN(3),
		pageRecords: 2 + r.IntN(8),
		interval:    []time.Duration{time.Second / 2, time.Second, time.Second, 2 * time.Second}[r.IntN(4)],
		window:      []uint64{3, 8, 150}[r.IntN(3)],
		memoryBytes: []int64{32 << 10, 256 << 10, 1 << 20}[r.IntN(3)],
		planner:     []func(*cluster) sealer.Planner{newPlanner, newRestless}[r.IntN(2)],
		scaling: wire.Scaling{
			SplitWrites: []int{0, 8}[r.IntN(2)], MirrorReads: r.IntN(2), ReplaceAfter: time.Duration(r.IntN(3)) * time.Second,
		},
	}
	if *offbeats {
		return usualEpochs(l)
	}
	return l
}

func newPlanner(c *cluster) sealer.Planner { return planner.New(c.genesis.Settings, c.shape()) }

// restless is a Planner that splits, moves and gives caches at random, whatever state
// the nodes are in. The ledger must keep that safe.
type restless struct{ *cluster }

func newRestless(c *cluster) sealer.Planner { return restless{c} }

func (r restless) Plan(s *ledger.State, h *health.Tracker) (changes []ledger.Change) {
	c := r.cluster
	for _, shard := range shardsOf(s) {
		if c.writeGap == 0 || !c.Chance(50) {
			continue
		}
		change := ledger.Change{Shard: shard.Shard, Generation: shard.Generation, Node: pick(c, c.nodes).ID, HoldsSeq: shard.Cut.Seq}
		change.Kind = pick(c, []ledger.ChangeKind{
			ledger.ReserveSplit, ledger.CancelSplit, ledger.AddLearner, ledger.AddLearner, ledger.AddCache, ledger.Dismiss, ledger.Prefer,
		})
		for _, learner := range shard.Learners {
			if nodeBoot, holds := h.Holds(s, shard.Shard, learner); holds {
				change.Kind, change.Node, change.Holders = ledger.Swap, pick(c, shard.Members), []ledger.NodeBoot{nodeBoot}
			}
		}
		changes = append(changes, change)
	}
	return changes
}

// runSeed runs clients amid random faults, and then requires progress. Each seed
// uses only some kinds of fault, so that those few meet each other often.
func runSeed(t *testing.T, seed uint64) *cluster { return runLayout(t, seed, randomLayout(seed)) }

func runLayout(t *testing.T, seed uint64, l layout) *cluster {
	c := newCluster(t, seed, l)
	c.Tell("%+v", c.layout)
	c.MaxDelay = pick(c, []time.Duration{time.Millisecond, 10 * time.Millisecond, 60 * time.Millisecond})
	for _, p := range c.all() {
		p.CoreCount = 1 + c.Rand.IntN(3)
		p.JobTime = pick(c, []time.Duration{time.Millisecond, 5 * time.Millisecond, 40 * time.Millisecond})
		p.CheckTime = time.Duration((seed+uint64(p.ID))%3) * c.interval // So quorums have replicas with undiscovered damage.
	}
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if c.writeGap > 0 && seed%2 == 0 && c.Chance(1) {
			feignOverrun(m, pick(c, c.current).Shard)
		}
		if _, supplies := m.(*wire.SuppliedPages); supplies && c.Chance(10) {
			lieAboutPages(m, pageLies[pick(c, slices.Sorted(maps.Keys(pageLies)))])
		}
	}
	c.startWriting(c.interval / 3)
	c.startTransacting(seed)
	c.startReading(c.interval / 2)
	if l.prelude != nil {
		l.prelude(c)
	}
	kinds := slices.Clone(l.moreFaults)
	for range 1 + c.Rand.IntN(6) {
		kinds = append(kinds, pick(c, faults))
	}
	gap := pick(c, []time.Duration{c.interval, 2 * c.interval, 4 * c.interval})
	end := c.Now() + time.Duration(8+c.Rand.IntN(20)+l.moreEpochs)*c.interval
	for c.Run(c.UpTo(4 * c.interval)); c.Now() < end; c.Run(c.UpTo(2 * gap)) {
		if undo := pick(c, kinds)(c, c.victim()); undo != nil {
			c.After(min(c.UpTo(pick(c, []time.Duration{2, 6, 12})*c.interval), end-c.Now()), undo)
		}
	}
	old := c.sealersDisks()
	if c.Chance(40) {
		disaster(c, nil)
	}
	c.heal()
	c.unharmedStoresAreWhole()
	c.settle()
	if c.Chance(25) {
		c.oldSealers(old)
	}
	if seed%4 == 1 {
		c.blackout()
	}
	if c.Chance(50) {
		c.outlast(c.victim())
	}
	return c
}

// unharmedStoresAreWhole requires that a disk on which no byte was harmed gives its shards without a
// peer. A repair would hide that it does not, unless the other copies happened to be gone.
// What a node gave up while its reads failed is on that disk too, in the folders that it has set aside.
func (c *cluster) unharmedStoresAreWhole() {
	c.t.Helper()
	for _, p := range c.nodes {
		if p.harmedAt != 0 {
			continue
		}
		s := c.openStore(p.Disk.Files.Clone())
		heads, folders := c.lastBatches(s), repair.NewAsides(s, c.Now)
		for _, shard := range c.current {
			// A part of a shard that was dropped on a full disk may come back, so only members count.
			seq, stored := heads[shard.Shard]
			if !stored || !slices.Contains(shard.Members, p.ID) {
				continue
			}
			err := loads(s, shard.Shard, seq)
			if err != nil && folders.Refill(shard.Shard) {
				err = loads(s, shard.Shard, seq)
			}
			if err != nil {
				c.t.Errorf("at %v: %v has lost data that no fault took: %v", c.Now(), p.ID, err)
			}
		}
		folders.Close()
		c.must(s.Close())
	}
}

// lastBatches returns each shard's last batch in a store or any of its folders.
func (c *cluster) lastBatches(s *store.Store) map[uint32]uint64 {
	heads := map[uint32]uint64{}
	add := func(s *store.Store) {
		for _, shard := range s.Shards() {
			seq, _ := s.StoredSeq(shard)
			heads[shard] = max(heads[shard], seq)
		}
	}
	add(s)
	for _, folder := range s.Asides() {
		old, _, err := folder.Open()
		c.must(err)
		add(old)
		c.must(old.Close())
	}
	return heads
}

func loads(s *store.Store, shard uint32, seq uint64) error {
	v, _, err := s.Load(shard)
	if err == nil && v.Seq() != seq {
		return fmt.Errorf("shard %d is at batch %d, want %d", shard, v.Seq(), seq)
	}
	return err
}

// outlast requires that every shard takes writes and transactions while one process stays faulty.
func (c *cluster) outlast(p *process) {
	c.t.Helper()
	c.Run(c.UpTo(c.interval))
	hopsFit := true
	switch kind := c.Rand.IntN(8); kind {
	case 0:
		p.stop()
	case 1, 2:
		c.Tell("%v's disk stalls: %v, fills up: %v", p.ID, kind == 1, kind == 2)
		p.Disk.Stalled, p.Disk.Full = kind == 1, kind == 2
	default:
		c.cutLinks(20+c.Rand.IntN(60), func(from, to wire.Peer) bool { return from == p.ID || to == p.ID })
		// A notice, a batch and its attestation must fit in one epoch, and around cut links they take about twelve hops.
		hopsFit = 12*c.MaxDelay <= c.interval
	}
	c.Run(c.UpTo(c.interval))
	c.putToEachShard()
	if hopsFit {
		c.commitToEachShard()
	}
}

func (c *cluster) putToEachShard() {
	c.t.Helper()
	var keys [][]byte
	for _, s := range c.current {
		keys = append(keys, c.keyIn(s, '!'))
	}
	c.put(keys...)
}

// victim favours the processes whose loss matters most.
func (c *cluster) victim() *process {
	if primary := pick(c, c.current).Primary; primary != 0 && c.Chance(30) {
		return c.process(primary)
	}
	if c.Chance(70) {
		return pick(c, c.nodes)
	}
	return pick(c, c.sealers)
}

// settle stops the clients, and requires that every shard takes a write and a transaction, that
// every process catches up, and that each replica's records are the model's.
func (c *cluster) settle() {
	c.t.Helper()
	c.writeGap, c.readGap = 0, 0
	defer c.answerForEmptiedKeepers()()
	c.putToEachShard()
	c.commitToEachShard()
	c.everyReplicaServes()
	c.windowIsProvable()
}

func (c *cluster) everyReplicaServes() {
	c.t.Helper()
	// Latent damage shows only now, and takes another round.
	for deadline := c.Now() + patience; ; c.seals(1) {
		c.await("every process to catch up", func() bool {
			return !slices.ContainsFunc(c.all(), func(p *process) bool { return !c.caughtUp(p) })
		})
		epoch := c.epoch()
		var refusal error
		for _, s := range c.epochs[epoch].shards {
			for _, id := range s.Followers() {
				if err := c.ask(c.process(id), c.recount(epoch, s)); err != nil {
					refusal = fmt.Errorf("%v does not serve shard %d at epoch %d: %w", id, s.Shard, epoch, err)
				}
			}
		}
		if refusal == nil {
			return
		} else if c.Now() > deadline {
			c.t.Fatalf("at %v: %v\n%s", c.Now(), refusal, c.describe())
		}
	}
}

// windowIsProvable requires that, at a few epochs of the window, some node proves
// a key (R16).
func (c *cluster) windowIsProvable() {
	c.t.Helper()
	served := c.nodes[0].node().Reads().Newest().Epoch - 1
	for range 8 {
		epoch, key := served-c.Rand.Uint64N(min(c.window-1, served)), keyName(c.Rand.IntN(keyCount))
		var refusals []error
		proved := slices.ContainsFunc(c.nodes, func(p *process) bool {
			refusals = append(refusals, c.ask(p, c.keyAt(epoch, key)))
			return refusals[len(refusals)-1] == nil
		})
		if !proved && epoch+c.window > c.epoch() && !c.mayBeLost(epoch, key) {
			c.t.Fatalf("at %v: R16: no node proves %s at epoch %d: %q\n%s", c.Now(), key, epoch, refusals, c.describe())
		}
	}
}

// mayBeLost reports whether harm to disks may have taken every copy of a key's shard as it was at an
// epoch. Only pinned history is repaired, so that takes harm since then, and to each node that attested the cut.
func (c *cluster) mayBeLost(epoch uint64, key []byte) bool {
	harmedSince := func(p *process, t time.Duration) bool { return c.rots(p.ID) || p.harmedAt != 0 && p.harmedAt >= t }
	e := c.epochs[epoch]
	if b := c.batches[shardOf(e.shards, key).Cut.Hash]; b != nil {
		for id := range b.attested {
			if !harmedSince(c.process(id), b.heardAt) {
				return false
			}
		}
	}
	return slices.ContainsFunc(c.nodes, func(p *process) bool { return harmedSince(p, e.sealedAt) })
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := runSeed(t, seed)
			t.Logf("%d epochs, %d shards, %d writes acknowledged, %d transactions, %d proofs, trace %016x",
				c.epoch(), len(c.current), c.acknowledged, len(c.taken), c.proofs, c.Trace())
		})
	}
}

// Most seeds draw beats that are too short for interim seals, which every real registry has. Here they get the usual ones.
func TestOffbeatSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if l := randomLayout(seed); l.interval != usualEpochs(l).interval {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				runLayout(t, seed, usualEpochs(l))
			})
		}
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if got, want := runSeed(t, seed).Trace(), runSeed(t, seed).Trace(); got != want {
				t.Errorf("the second run's trace is %x, and the first's %x", got, want)
			}
		})
	}
}
