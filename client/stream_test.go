package client

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAnAnswerThatIsNotOwedEndsTheStreamAndLosesNoWrite(t *testing.T) {
	sealed := wire.Result{Outcome: wire.Sealed, Epoch: 3}
	for name, run := range map[string]httpwire.Run{
		"an earlier message": {Message: 6, Count: 1},
		"a later message":    {Message: 8, Count: 1},
		"the same write":     {Message: 7, Count: 1},
		"beyond the end":     {Message: 7, First: 2, Count: 2},
		"a count that wraps": {Message: 7, First: 1<<32 - 1, Count: 2},
	} {
		f := &flight{writes: []*pending{{}, {}, {}}, bytes: []int32{1, 1, 1}, unanswered: 3}
		l := &lane{stream: &stream{credit: 10, flights: []*flight{f}, firstFlight: 7}}
		answered, err := l.takeAnswered([]httpwire.Run{{Message: 7, Count: 1, Result: sealed}, run}, 0)
		if left := l.stream.takeIf(every, verdict{}); !errors.Is(err, errFalseAnswer) || len(answered)+len(left) != 3 {
			t.Errorf("%s: got %v, with %d writes answered and %d left of 3", name, err, len(answered), len(left))
		}
	}
}

func TestABacklogEndsWhenItsNodeHasStoppedDeciding(t *testing.T) {
	l, options := &lane{stream: &stream{credit: 10}}, &Options{WritePatience: DefaultWritePatience}
	l.add(new(pending), 0)
	l.note(verdict{outcome: Sealed}, 1, DefaultWritePatience)
	l.note(verdict{outcome: Refused, reason: NoQuorum}, 1, DefaultWritePatience)
	if got := l.expire(2*DefaultWritePatience, options); len(got) > 0 {
		t.Fatal("its wait behind decided writes was counted")
	}
	if got := l.expire(2*DefaultWritePatience+1, options); len(got) != 1 || got[0].result().Outcome != Refused || got[0].result().Reason != NoQuorum {
		t.Errorf("got %+v, want it refused for no quorum", got)
	}
}
