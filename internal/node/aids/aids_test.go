package aids

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAStateDiffNeedsTwoSenders(t *testing.T) {
	batch, twin := wire.Position{Seq: 7}, wire.Position{Seq: 7, Hash: wire.Hash{1}}
	stateDiff := func(of wire.Position, text string) wire.Aid {
		return wire.Aid{Batch: of, IsStateDiff: true, Data: []byte(text)}
	}
	for name, c := range map[string]struct {
		from   wire.Peer
		second wire.Aid
		want   string
		came   bool
	}{
		"they agree":        {2, stateDiff(batch, "a"), "a", true},
		"they differ":       {2, stateDiff(batch, "b"), "", true},
		"one sends twice":   {1, stateDiff(batch, "a"), "", false},
		"a stranger agrees": {4, stateDiff(batch, "a"), "", false},
		"for another batch": {2, stateDiff(twin, "a"), "", false},
		"as a multiproof":   {2, wire.Aid{Batch: batch, Data: []byte("a")}, "", false},
	} {
		var in Inbox
		in.Add(1, stateDiff(batch, "a"), 0)
		in.Add(c.from, c.second, 0)
		if got, came := in.StateDiff(batch, 1, 2); string(got.Data) != c.want || came != c.came {
			t.Errorf("%s: got %q, %v, want %q, %v", name, got.Data, came, c.want, c.came)
		}
		if got, _ := in.StateDiff(batch, 1, 1); got.Data != nil {
			t.Errorf("%s: one sender counts as two", name)
		}
	}
}

func TestAnInboxIsBounded(t *testing.T) {
	var in Inbox
	for i := range 2 * maxKept {
		in.Add(1, wire.Aid{Batch: wire.Position{Seq: uint64(i)}, Data: []byte{1}}, time.Duration(i))
	}
	in.Drop(wire.Position{Seq: 20})
	if got := in.Expire(10, func(wire.Position) bool { return false }); got != maxKept-11 {
		t.Errorf("it holds %d bytes, want %d", got, maxKept-11)
	}
}

func TestRestsDoubleUntilThereIsCalm(t *testing.T) {
	var r Rest
	var now time.Duration
	var got []time.Duration
	for _, calm := range []time.Duration{0, 0, 5, calmEpochs - 1, calmEpochs} {
		now += calm
		start := now
		for r.Begin(now, 1, mostEpochs); r.Lasts(now); now++ {
			r.Begin(now, 1, mostEpochs)
		}
		got = append(got, now-start)
	}
	if want := []time.Duration{2, 4, 8, 16, 2}; !slices.Equal(got, want) {
		t.Errorf("got %d, want %d", got, want)
	}
}

func TestTwoSendersMustAgreeOnTheCommitmentToo(t *testing.T) {
	var in Inbox
	honest := wire.Aid{IsStateDiff: true, Data: []byte("same")}
	lie := honest
	lie.Result.X.SetOne()
	in.Add(1, lie, 0)
	in.Add(2, honest, 0)
	if got, came := in.StateDiff(wire.Position{}, 1, 2); got.Data != nil || !came {
		t.Errorf("got %q, and that both came: %v; want nothing of two", got.Data, came)
	}
}
