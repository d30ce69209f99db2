package commitment_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

func TestMovesArriveOnlyIfEachDoes(t *testing.T) {
	setup := committest.New(t, testShape)
	slice := setup.Slice(t, testShard)
	rapid.Check(t, func(t *rapid.T) {
		dataOf := func(values Vector) commitment.Point {
			data, err := commitment.MoveData([]commitment.Move{{Slice: slice, To: values}})
			if err != nil {
				t.Fatal(err)
			}
			return data[0]
		}
		var moves []commitment.Move
		var wanted []commitment.Point
		for range rapid.IntRange(0, 5).Draw(t, "moves") {
			from := Vector{}.With(changesIn(setup.Params.Slots()).Draw(t, "from"))
			to := from.With(changesIn(setup.Params.Slots()).Draw(t, "to"))
			moves, wanted = append(moves, commitment.Move{Slice: slice, Data: dataOf(from), From: from, To: to}), append(wanted, dataOf(to))
		}
		// Two errors that cancel would pass a sum without weights.
		honest := len(moves) < 2 || rapid.Bool().Draw(t, "honest") || wanted[0] == wanted[1]
		if !honest {
			wanted[0], wanted[1] = wanted[1], wanted[0]
		}
		if arrive, err := commitment.Arrive(moves, wanted); err != nil || arrive != honest {
			t.Fatalf("got %v, %v, want %v", arrive, err, honest)
		}
	})
}
