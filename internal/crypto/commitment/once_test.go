package commitment_test

import (
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

func TestOpenOnceGivesTheSameOpeningWithoutTerms(t *testing.T) {
	setup := committest.New(t, testShape)
	slice := setup.Slice(t, testShard)
	rapid.Check(t, func(t *rapid.T) {
		anySlot := rapid.Uint32Range(0, uint32(setup.Params.Slots()-1))
		slot, one := anySlot.Draw(t, "slot"), *new(commitment.Scalar).SetOne()
		values := Vector{}.With(changesIn(setup.Params.Slots()).Draw(t, "changes")).With([]commitment.Change{{Slot: slot, Value: one}})
		data, err := commitment.MoveData([]commitment.Move{{Slice: slice, To: values}})
		if err != nil {
			t.Fatal(err)
		}
		ask := func(open func(*commitment.Request), values Vector) commitment.Request {
			state := commitment.State{Prover: commitment.NewProver(slice, commitment.NewBudget(1<<30)), Seq: 1, Data: data[0]}
			r := commitment.Request{State: state, Values: values, TopB: data[0], Slots: []uint32{slot}}
			open(&r)
			return r
		}
		got, want := ask(commitment.OpenOnce, values), ask(commitment.OpenSlowly, values)
		if got.Err != nil || got.Prover.Holds(1) || !reflect.DeepEqual(got.Openings, want.Openings) {
			t.Fatalf("got %v, %v, and terms: %v; want %v", got.Openings, got.Err, got.Prover.Holds(1), want.Openings)
		}

		damage := commitment.Change{Slot: anySlot.Draw(t, "damaged")}
		damage.Value.Add(new(values.Get(damage.Slot)), new(commitment.Scalar).SetUint64(77))
		if r := ask(commitment.OpenOnce, values.With([]commitment.Change{damage})); !errors.Is(r.Err, commitment.ErrMismatch) {
			t.Fatalf("with a wrong value: got %v, want a mismatch", r.Err)
		}
	})
}
