package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAnArchiveIsToldThePresentHoldersOfAnAbsorbedShard(t *testing.T) {
	r := reshaping(t, time.Minute/10)
	request := &wire.CutsRequest{Epoch: r.pinNew(upperKey), Keys: wire.KeyRange{Lo: upperKey}}
	r.reshape(1)
	r.mover = 4
	p, answered := r.leadingSealer(), false
	// A sealer answers from the state of its last tick, which the model may be ahead of.
	r.await("the move", func() bool { return slices.Contains(p.sealer().State().Shard(1).Members, 5) })
	var cuts *wire.Cuts
	var err error
	p.Go(func() { cuts, err = wire.As[*wire.Cuts](p.sealer().Answer(wire.Archive(1), request)) }, func() { answered = true })
	r.await("an answer", func() bool { return answered })
	if err != nil || !slices.Contains(cuts.Shards[0].Members, 5) || !slices.ContainsFunc(cuts.Peers, func(p wire.PeerInfo) bool { return p.ID == 5 }) {
		t.Errorf("R18: node 5 is not among the holders, or has no address (%v)", err)
	}
}
