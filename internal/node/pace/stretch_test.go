package pace

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestABacklogLengthensTheRoundUnlessOthersWritePlainly(t *testing.T) {
	const interval = 2 * time.Second
	for name, test := range map[string]struct {
		publishers int
		plain      bool
		want       time.Duration
	}{
		"no plain writes":  {2, false, 1200 * time.Millisecond},
		"one publisher":    {1, true, 1200 * time.Millisecond},
		"another's writes": {2, true, 800 * time.Millisecond},
	} {
		speed := NewSpeed(interval, 1)
		r := NewRounds[int](speed)
		for range test.publishers {
			speed.TookFrom(new(wire.Signer), 0)
		}
		if test.plain {
			r.Took(0, new(Intake), 100, func() time.Duration { return 0 })
		}
		r.Defer(100)
		usual, sealedAt := r.lead(), time.Duration(0)
		nextLead := func() time.Duration {
			sealedAt += interval
			now := sealedAt
			for r.Sealed(now); r.Phase() != Closing; r.Take(now, 0, func(int, bool) {}) {
				now += time.Millisecond
			}
			return sealedAt + interval - now
		}
		r.Called(100, true)
		if got := nextLead(); (got - test.want).Abs() > time.Millisecond {
			t.Errorf("%s: the lead is %v, want %v", name, got, test.want)
		}
		// If it fell back at once, that round would have the transactions of an epoch and a half.
		r.Called(0, false)
		if r.Ease(); nextLead() < test.want*3/4 {
			t.Errorf("%s: the lead fell back at once", name)
		}
		for range 10 {
			r.Ease()
		}
		if got := nextLead(); got > usual {
			t.Errorf("%s: without a backlog the lead stays at %v, want %v", name, got, usual)
		}
	}
}

func TestPartsGetTheLeadThatTheirLastRoundWasTimedToNeed(t *testing.T) {
	const interval = 2 * time.Second
	r, sealedAt := NewRounds[int](NewSpeed(interval, 1)), time.Duration(0)
	for _, round := range []struct {
		name          string
		work, timeFor int
		want          time.Duration
	}{
		{"never timed", 100, 200, 800 * time.Millisecond},
		{"half of what it had time for", 100, 80, 440 * time.Millisecond},
		{"more than it had time for", 100, 300, 590 * time.Millisecond},
		{"far less", 10, 0, 300 * time.Millisecond},
		{"after a late round", 10, 0, 800 * time.Millisecond},
		{"no parts", 0, 0, 300 * time.Millisecond},
	} {
		r.Defer(round.work)
		sealedAt += interval
		now := sealedAt
		for r.Sealed(now); r.Phase() != Closing; r.Take(now, 0, func(int, bool) {}) {
			now += time.Millisecond
		}
		if got := sealedAt + interval - now; (got - round.want).Abs() > 2*time.Millisecond {
			t.Errorf("%s: the lead is %v, want %v", round.name, got, round.want)
		}
		r.Timed(round.timeFor)
	}
}
