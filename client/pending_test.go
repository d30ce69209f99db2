package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A dishonest primary may apply a write that it says it refused. With another id it
// could then apply the retry too.
func TestNoRefusalGivesAWriteAnotherID(t *testing.T) {
	for reason := range wire.TimedOut + 1 {
		for _, outcome := range []Outcome{Refused, Unknown} {
			p := &pending{Write: wire.Write{ID: wire.RequestID{Epoch: 7}}, patience: patience{startedAt: remote.Now()}}
			before := p.Digest()
			if p.record(verdict{outcome: outcome, reason: reasonOf(reason)}, time.Minute, outcomes.Date{}); p.Digest() != before || p.attempts == 0 {
				t.Errorf("after %v/%v the write has the id %v and %d attempts", outcome, reason, p.ID, p.attempts)
			}
		}
	}
}

func TestAWriteThatWaitedItsTurnOutlastsAChangeOfPrimary(t *testing.T) {
	for _, reason := range []Reason{notPrimary, NoQuorum, Unreachable} {
		p := &pending{patience: patience{startedAt: remote.Now()}}
		p.record(verdict{outcome: Refused, reason: Overloaded}, time.Minute, outcomes.Date{})
		p.startedAt -= time.Hour
		for attempt := range 2 * maxDetours {
			if !p.record(verdict{outcome: Refused, reason: reason}, time.Minute, outcomes.Date{}) {
				t.Fatalf("it gave up after %d refusals as %s", attempt+1, reason)
			}
		}
		if p.startedAt -= time.Hour; reason != Unreachable && p.record(verdict{outcome: Refused, reason: reason}, time.Minute, outcomes.Date{}) {
			t.Errorf("%s gave it its patience a third time", reason)
		}
	}
}

// The TypeScript client has the same case, in js/test/transactions.test.js.
func TestAPartOutlastsAnotherShardsChangeOfPrimary(t *testing.T) {
	const each = time.Hour
	of, startedAt := new(transaction), remote.Now()-2*each
	moved, sound := pending{part: &part{of: of}, patience: patience{startedAt: startedAt}}, pending{part: &part{of: of}, patience: patience{startedAt: startedAt}}
	moved.record(verdict{outcome: Refused, reason: notPrimary}, each, outcomes.Date{})
	if !sound.record(verdict{outcome: Refused, reason: Conflict}, each, outcomes.Date{}) {
		t.Error("it gave up the transaction, whose other part had just got time for a failover")
	}
}

// The TypeScript client has the same cases, in js/test/transactions.test.js.
func TestChangesOfPrimaryGiveATransactionNoMoreTimeThanDoubtDoes(t *testing.T) {
	const each, step = 10 * time.Second, 8 * time.Second
	moved := verdict{outcome: Refused, reason: notPrimary}
	for name, later := range map[string]verdict{"more of them": moved, "doubt": {reason: "timed_out"}} {
		synctest.Test(t, func(t *testing.T) {
			of, parts, began := new(transaction), make([]pending, 20), remote.Now()
			for i := range parts {
				parts[i].part, parts[i].startedAt = &part{of: of}, began
			}
			for v, again := moved, true; again && len(parts) > 0; v, parts = later, parts[1:] {
				time.Sleep(step)
				again = parts[0].record(v, each, outcomes.Date{})
				for i := 1; i < len(parts); i++ {
					again = parts[i].record(verdict{outcome: Refused, reason: Conflict}, each, outcomes.Date{}) && again
				}
			}
			if got, want := remote.Now()-began, 4*step; got != want {
				t.Errorf("with %s it was given up after %v, want %v", name, got, want)
			}
		})
	}
}

func TestAnAttemptThatOutlastsThePatienceShortensTheAppeal(t *testing.T) {
	const each = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		for took, want := range map[time.Duration]time.Duration{30 * time.Second: appealTime, 40 * time.Second: appealTime - each, time.Hour: leastAppealTime} {
			if got := (&patience{startedAt: remote.Now() - took}).appealWait(each); got != want {
				t.Errorf("after %v the appeal has %v, want %v", took, got, want)
			}
		}
	})
}

// The last attempt begins just in time, and its node never answers.
func TestAnAttemptThatIsHeldKeepsACommitWithinItsTime(t *testing.T) {
	const each, promised = 10 * time.Second, 54 * time.Second
	synctest.Test(t, func(t *testing.T) {
		w := &writer{client: &Client{options: Options{WritePatience: each}}}
		s, began := &stream{sending: true}, remote.Now()
		p := &pending{part: &part{of: new(transaction)}, patience: patience{startedAt: began}}
		time.Sleep(mostPatience * each)
		w.launch(s, []*pending{p, {patience: patience{startedAt: remote.Now()}}}, nil)
		var ended []*pending
		for ; len(ended) == 0 && remote.Now()-began < time.Hour; ended = s.takeOverheld(remote.Now(), each) {
			time.Sleep(watchInterval)
		}
		took := remote.Now() - began
		if all := took + p.appealWait(each); len(ended) != 1 || all > promised || took-mostPatience*each <= httpwire.DefaultTxnWait {
			t.Errorf("%d attempts were ended after %v, and the appeal after %v", len(ended), took, all)
		}
	})
}

// The TypeScript client has the same case, in js/test/patience.test.js.
func TestPartsThatHaveMissedEachOtherAreSentAgainTogether(t *testing.T) {
	conflict, lost := verdict{outcome: Refused, reason: Conflict}, verdict{reason: Unreachable}
	of := &transaction{whole: wire.Txn{Ops: make([]wire.Op, 2)}}
	var parts [2]pending
	for i := range parts {
		parts[i].part = &part{Txn: wire.Txn{Ops: of.whole.Ops, Before: uint8(i), After: uint8(1 - i)}, of: of}
	}
	for n, step := range []struct {
		ends  int
		as    verdict
		waits [2]bool
	}{
		{0, conflict, [2]bool{}}, // The other may have just reached its shard.
		{0, conflict, [2]bool{}},
		{1, conflict, [2]bool{}},
		{0, conflict, [2]bool{true, false}},
		{1, conflict, [2]bool{}},
		{1, conflict, [2]bool{false, true}},
		{0, lost, [2]bool{}},
	} {
		parts[step.ends].record(step.as, time.Hour, outcomes.Date{})
		if got := [2]bool{parts[0].part.isAhead(), parts[1].part.isAhead()}; got != step.waits {
			t.Errorf("after step %d, that the parts wait is %v, want %v", n, got, step.waits)
		}
	}
}

// The other part may be at a silent node, which takes longer to notice than a conflict takes to come.
func TestAConflictEarnsNoLaterDeadlineUntilEveryPartHasHadAnAnswer(t *testing.T) {
	const first = 4
	of, date := &transaction{unfinished: 2, term: term{deadline: first}}, outcomes.Date{Beat: 3}
	sound, other := pending{part: &part{of: of}}, pending{part: &part{of: of}}
	conflict := verdict{outcome: Refused, reason: Conflict}
	if sound.record(conflict, time.Hour, date); sound.leave(date, false) != first {
		t.Error("its deadline moved while the other part was unanswered")
	}
	other.record(conflict, time.Hour, date)
	if sound.record(conflict, time.Hour, date); sound.leave(date, false) == first {
		t.Error("its deadline stayed, though both shards answer")
	}
}

func TestASilentBackupIsTheLastDetour(t *testing.T) {
	const deadline = 4
	for beat, want := range map[uint64]bool{deadline + 1: true, deadline + 4: false} {
		p := &pending{term: term{deadline: deadline}, detours: 1, patience: patience{startedAt: remote.Now() - time.Hour, turnedAway: true}}
		if got := p.record(verdict{outcome: Refused, reason: Unreachable}, time.Second, outcomes.Date{Beat: beat, JudgedFromBeat: beat - 4}); got != want {
			t.Errorf("in beat %d, that it goes to the other backup is %v", beat, got)
		}
	}
}
