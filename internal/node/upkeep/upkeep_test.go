package upkeep

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// A rig is an Upkeep on a backup of one shard. It stands in for the commits, the log and the room.
type rig struct {
	*nodetest.Node
	upkeep *Upkeep
	shard  *shards.Shard

	inUse   bool
	dropped []uint32
}

func (r *rig) Deletable(*shards.Shard) bool { return !r.inUse }
func (*rig) Withdraw(*shards.Shard)         {}
func (*rig) Queued() bool                   { return false }
func (*rig) Tidy()                          {}
func (r *rig) AddDropped(numbers []uint32)  { r.dropped = append(r.dropped, numbers...) }

func newRig(t *testing.T) *rig {
	r := &rig{Node: nodetest.New(t)}
	r.shard = r.Serve(nodetest.State(3, 2))
	r.upkeep = New(Config{Env: r.Env, Session: r.Session, Shards: r.Shards, Peers: r.Peers, Recovery: r.Recovery, Store: r.Store, Commits: r, Log: r})
	return r
}

func TestM6ACopyGoesOnceItsNumberIsUsedAgainAndNoJobUsesIt(t *testing.T) {
	r := newRig(t)
	if r.upkeep.EraseOutlived(); len(r.dropped) > 0 {
		t.Fatal("a shard in service was erased")
	}
	r.inUse = true
	r.upkeep.LearnReuses(&wire.Reuses{List: []wire.Reuse{{Shard: 3, FirstSeq: 100}}})
	if r.upkeep.EraseOutlived(); len(r.dropped) > 0 {
		t.Fatal("a shard that a job uses was erased")
	}
	r.inUse = false
	if r.upkeep.EraseOutlived(); !slices.Equal(r.dropped, []uint32{3}) || !r.shard.Is(recovery.Absent) || !r.upkeep.Dropping() {
		t.Fatalf("the log was told of %v; dropping: %v", r.dropped, r.upkeep.Dropping())
	}
	if r.Run(); r.upkeep.Dropping() {
		t.Error("repairs would wait for ever")
	}
}

func TestCluesAreKeptUntilBothOtherMembersHaveTheShard(t *testing.T) {
	r := newRig(t)
	r.Recovery.Erase(r.shard.Copy)
	if got := r.upkeep.keysToMend(); len(got) != 0 {
		t.Errorf("with two able members got %v", got)
	}
	if r.Peers.Down(3); len(r.upkeep.keysToMend()) != 1 {
		t.Error("with one, the shard's keys are not kept")
	}
}
