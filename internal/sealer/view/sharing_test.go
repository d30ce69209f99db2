package view_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// largeState returns a state with gaps among its many shards. A view does not check that its points fit each other.
func largeState() (params scheme.Params, deeds []commitment.Point, state *ledger.State) {
	params.Shape = scheme.Shape{Top: []int{5, 16, 16}, Lower: []int{2}}
	deeds = make([]commitment.Point, params.Shards()*4)
	state = &ledger.State{Shards: make([]*ledger.Shard, params.Shards()), Sealers: []wire.PeerInfo{{ID: wire.Sealer(1)}, {ID: wire.Sealer(2)}, {ID: wire.Sealer(3)}}}
	step := params.DeedBase(0)
	point := step
	for i := range uint32(len(state.Shards)) {
		if point = curve.Add(&point, &step); i%11 == 5 {
			state.Spare = append(state.Spare, i)
			continue
		}
		point = curve.Add(&point, &point)
		state.Shards[i] = &ledger.Shard{ShardState: wire.ShardState{Shard: i, Data: point}, Top: []commitment.Point{point, step, point}}
		state.Sum = curve.Add(&state.Sum, &point)
	}
	state.Root = state.Sum.Bytes()
	return params, deeds, state
}

func TestASealerTakesOnlyFittingOpeningsFromTheOthersAndWaitsForNone(t *testing.T) {
	params, deeds, state := largeState()
	var wanted []uint32
	for _, s := range state.Shards {
		if s != nil && s.Shard%3 != 0 {
			wanted = append(wanted, s.Shard)
		}
	}
	build := func(sealer int, heard []*wire.Openings) (openings []commitment.Opening, sent []*wire.Openings) {
		env := new(machinetest.Env)
		b := view.NewBuilder(env, params, deeds)
		b.Share(wire.Sealer(sealer), func(m *wire.Openings) { sent = append(sent, m) })
		for _, m := range heard {
			b.Hear(m)
		}
		b.Sealed(state, false)
		b.Build(func(*ledger.State) []uint32 { return wanted }, func(*ledger.State) {})
		if env.Run(); env.Failure != nil {
			t.Fatal(env.Failure)
		}
		e := b.Show(signedUpTo(1))
		all, want := e.Open(env, nil), e.Top.Open(wanted)
		for i, shard := range wanted {
			if !reflect.DeepEqual(all[shard], want[i]) {
				t.Fatalf("sealer %d has a wrong opening of shard %d, or none", sealer, shard)
			}
		}
		return all, sent
	}
	// Shard 129 is the second sealer's to open, and nobody wants it.
	alone, _ := build(1, nil)
	_, second := build(2, nil)
	if helped, _ := build(1, second); alone[129].A != nil || helped[129].A == nil {
		t.Error("the first sealer does not take the second's openings")
	}
	first := *second[0]
	otherRoot, short, long, beyond := first, first, first, first
	otherRoot.Root[0]++
	short.Points, long.Points, beyond.Stretch = first.Points[1:], slices.Concat(first.Points, first.Points[:1]), 1<<31
	for _, m := range []*wire.Openings{&otherRoot, &short, &long, &beyond} {
		if got, _ := build(1, []*wire.Openings{m}); got[129].A != nil {
			t.Errorf("it takes %d points of stretch %d under the root %x", len(m.Points), m.Stretch, m.Root[:2])
		}
	}
}
