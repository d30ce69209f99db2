package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
)

func TestAnArchiveIsToldThePresentHoldersOfAnAbsorbedShard(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	request := &wire.CutsRequest{Epoch: r.pinNew(upperKey), Keys: wire.KeyRange{Lo: upperKey}}
	r.reshape(1)
	r.mover = 4
	p := r.leadingSealer()
	// A sealer answers from the state of its last tick, which the model may be ahead of.
	r.await("the move", func() bool { return slices.Contains(p.sealer().State().Shard(1).Members, 5) })
	if cuts := r.cutsFor(request); !slices.Contains(cuts.Shards[0].Members, 5) || !hasAddress(cuts, 5) {
		t.Error("R18: node 5 is not among the holders, or has no address")
	}
}

func TestAnArchiveIsToldWhoHasJoinedAShardSince(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 100
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	c.put(keyName(0))
	request := &wire.CutsRequest{Epoch: c.epoch()}
	c.mover = 3
	c.await("the move", func() bool { return len(c.shard().Leaving) > 0 })
	c.seals(2)
	cuts := c.cutsFor(request)
	if shard := cuts.Shards[0]; !slices.Contains(shard.Members, 3) || !slices.Equal(shard.Leaving, []wire.Peer{4}) || !hasAddress(cuts, 4) {
		t.Errorf("R18: got the members %v and then %v, want node 3 among the first, and then node 4 with its address", shard.Members, shard.Leaving)
	}
}

// cutsFor returns the leader's answer to an archive.
func (c *cluster) cutsFor(request *wire.CutsRequest) (cuts *wire.Cuts) {
	p, answered := c.leadingSealer(), false
	var err error
	p.Go(func() { cuts, err = wire.As[*wire.Cuts](p.sealer().Answer(wire.Archive(1), request)) }, func() { answered = true })
	if c.await("an answer", func() bool { return answered }); err != nil {
		c.t.Fatal(err)
	}
	return cuts
}

func hasAddress(cuts *wire.Cuts, node wire.Peer) bool {
	return slices.ContainsFunc(cuts.Peers, func(p wire.PeerInfo) bool { return p.ID == node })
}
