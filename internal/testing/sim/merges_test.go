package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A reshaper is a cluster whose shard 0, on nodes 1 to 3, splits and merges on demand. Shard 1 starts on nodes 2 to 4.
type reshaper struct {
	*cluster
	want int // shards
}

var upperKey = keyName(keyCount - 1)

func reshaping(t *testing.T, idLife time.Duration) *reshaper {
	l, r := oneShard, &reshaper{want: 2}
	l.nodes, l.shards, l.window, l.merges, l.idLife, l.interval = 5, 2, 8, true, idLife, 2*time.Second
	l.planner = func(*cluster) sealer.Planner { return plannerFunc(r.plan) }
	r.cluster = scenario(t, l)
	return r
}

// plan makes every split go to the number 1, and moves that shard from the mover to node 5.
func (r *reshaper) plan(s *ledger.State, h *health.Tracker) []ledger.Change {
	change, have := ledger.Change{Generation: s.Shard(0).Generation}, len(shardsOf(s))
	switch upper := s.Shard(1); {
	case have > r.want:
		change.Kind = ledger.ReserveMerge
	case have < r.want && upper == nil && s.Shard(0).SplitTo == 0:
		cancel := change
		cancel.Kind = ledger.CancelSplit
		return append(slices.Repeat([]ledger.Change{change, cancel}, slices.Index(s.Spare, 1)), change)
	case r.cluster != nil && upper != nil && slices.Contains(upper.Members, r.mover):
		change = ledger.Change{Kind: ledger.AddLearner, Shard: 1, Generation: upper.Generation, Node: 5, HoldsSeq: upper.Cut.Seq}
		if boot, holds := h.Holds(s, 1, 5); holds && upper.Follows(5) {
			change.Kind, change.Node, change.Holders = ledger.Swap, r.mover, []ledger.NodeBoot{boot}
		}
	default:
		return nil
	}
	return []ledger.Change{change}
}

func (r *reshaper) reshape(shards int) {
	r.t.Helper()
	for end := r.epoch() + 2*r.genesis.NoticedSeals(); len(r.current) != shards; r.seals(1) {
		if r.want = shards; r.epoch() > end {
			r.t.Fatalf("still waiting for %d shards\n%s", shards, r.describe())
		}
	}
}

// referred reports whether a reader who starts at one node, and follows the refusals, gets a proof.
func (c *cluster) referred(first wire.Peer, epoch uint64, key []byte) bool {
	for i, queue := 0, []wire.Peer{first}; i < len(queue); i++ {
		if c.process(queue[i]).node() == nil {
			continue
		}
		err := c.ask(c.process(queue[i]), c.keyAt(epoch, key))
		if err == nil {
			return true
		} else if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
			for _, n := range refusal.Nodes {
				if id, _ := wire.ParsePeer(n.Name); !slices.Contains(queue, id) {
					queue = append(queue, id)
				}
			}
		}
	}
	return false
}

func (c *cluster) stores(p *process, shard uint32) bool {
	s := c.openStore(p.Disk.Files.Clone())
	defer func() { c.must(s.Close()) }()
	return slices.Contains(s.Shards(), shard)
}

func TestM1ARetryIsNotAppliedAgainAfterAMerge(t *testing.T) {
	r := reshaping(t, 0)
	w := r.put(upperKey)[0]
	r.put(upperKey)
	r.reshape(1)
	r.seals(1)
	r.attempt(r.shard().Primary, w)
	r.finish()
}

func TestM2ADeletedRecordStaysDeletedWhenItsKeyComesBack(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	r.reshape(1)
	r.reshape(2)
	w := r.newWrite(upperKey, func(w *wire.Write) { w.Delete, w.Value = true, nil })
	r.seals(1)
	r.attempt(r.current[1].Primary, w)
	r.reshape(1)
	r.seals(2)
	r.unharmedStoresAreWhole()
	if got := r.nodes[0].node().Status().Damaged; got > 0 {
		t.Errorf("a replica was damaged %d times", got)
	}
	r.finish()
}

func TestM3APrimaryCannotForgeAMerge(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	forgeMerges(r.cluster, r.nodes[0])
	if r.reshape(1); !r.leadingSealer().sealer().State().IsFaulty(1) {
		t.Error("the forger is not known to be faulty")
	}
	r.finish()
}

func TestM3AHolderCannotSpoilAMerge(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	lies := 0
	r.Replied = func(m wire.Message) {
		if contents, ok := m.(*wire.Contents); ok && lies < 2 {
			forgeContents(contents, lies)
			lies++
		}
	}
	generation := r.shard().Generation
	if r.reshape(1); lies < 2 || r.shard().Generation != generation+1 {
		t.Errorf("%d lies took the shard from generation %d to %d", lies, generation, r.shard().Generation)
	}
	r.finish()
}

func TestM5AnAbsorbedShardKeepsItsPinThroughMovesAndLosses(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	pin := r.pinNew(upperKey)
	r.put(upperKey)
	r.reshape(1)
	r.put(upperKey)
	if r.seals(2 * ledger.FullEvery); !r.referred(1, pin, upperKey) {
		t.Fatal("R16: the pin cannot be found")
	}
	r.mover = 4
	r.await("the move", func() bool { return slices.Contains(r.numbers[1].Members, 5) })
	r.awaitPins()
	for _, p := range r.nodes[1:4] {
		r.wipe(p)
		r.awaitPins()
	}
	r.nodes[1].stop()
	if r.nodes[2].stop(); !r.referred(1, pin, upperKey) {
		t.Error("R16: the pin cannot be found after the move")
	}
	r.finish()
}

func TestM5AFolderStaysForTheLastCopyOfAnAbsorbedShard(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	pinned := r.epochs[r.pinNew(upperKey)].shards[1]
	r.put(upperKey)
	r.reshape(1)
	r.mover = 4
	r.await("the move", func() bool { return slices.Contains(r.numbers[1].Members, 5) })
	former := r.nodes[3]
	r.spoilSectors(former, former.storeFiles("")...)
	former.CutPower()
	r.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		request, ok := m.(*wire.RepairRequest)
		return ok && request.Shard == 1 && request.Seq == pinned.Cut.Seq
	}
	r.wipeNodes(2, 3, 5)
	r.Run(store.Lasting)
	r.awaitAside(former)
	if r.seals(3 * r.window); len(former.asideFiles("")) == 0 {
		t.Error("R16: the last copy of a pin was deleted")
	}
}

// Nodes 2 and 4 miss the end of shard 1, whose batch numbers are higher than shard 0's. Node 2 gets the next without a repair.
func TestM6OldCopiesGiveWayToAReusedNumber(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	for range 20 {
		r.put(upperKey)
	}
	r.reshape(1)
	r.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, tells := m.(*wire.Reuses)
		_, repairs := m.(*wire.RepairRequest)
		return tells || repairs
	}
	r.seals(2)
	r.nodes[1].stop()
	r.nodes[3].stop()
	r.seals(ledger.FullEvery)
	if r.nodes[1].resume(); !r.stores(r.nodes[1], 1) {
		t.Fatal("node 2 has no old copy")
	}
	r.seals(4)
	r.reshape(2)
	r.serves(r.nodes[1], r.recount(r.epoch(), r.current[1]))
	r.finish()
	if r.seals(4); r.stores(r.nodes[3], 1) {
		t.Error("node 4 keeps its old copy")
	}
}
