package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// shedHalf has the leader's turns say so, since it would take tens of thousands of parts to make it.
func (s *storm) shedHalf() (shed wire.Shed) {
	shed = wire.ShedParts / 2
	s.onSend = func(_, _ wire.Peer, m wire.Message) {
		if turns, ok := m.(*wire.Turns); ok {
			turns.Shed = shed
		}
	}
	return shed
}

// sendOnce returns so many new transactions, after time for their answers.
func (s *storm) sendOnce(count int) (sent []*txn) {
	for range count {
		sent = append(sent, s.next())
		s.submitTxn(sent[len(sent)-1])
	}
	s.seals(2)
	s.Run(s.interval / 4)
	return sent
}

func isOverloaded(r wire.Result) bool {
	return r.Outcome == wire.Refused && r.Reason == wire.Overloaded
}

func TestT11AllShardsRefuseTheSameTransactions(t *testing.T) {
	s := newStorm(t)
	shed := s.shedHalf()
	s.justAfterASeal()
	s.sendOnce(20)
	for _, x := range s.sendOnce(40) {
		if shed.Has(x.Fingerprint()) {
			if x.epoch != 0 || len(x.answers) != len(x.Ops) || slices.ContainsFunc(x.answers, func(r wire.Result) bool { return !isOverloaded(r) }) {
				t.Errorf("%v is shed, and got %+v", x, x.answers)
			}
		} else if x.answer.Outcome != wire.Sealed {
			t.Errorf("%v is not shed, and got %+v", x, x.answers)
		}
	}
	// With no word from the leader, the nodes take all again.
	for range 8 {
		w := s.newWrite(keyName(lowKey))
		s.submit(s.current[0].Primary, w)
		s.seals(1)
	}
	for _, x := range s.sendOnce(20) {
		if x.answer.Outcome != wire.Sealed {
			t.Errorf("%v came afterwards, and got %+v", x, x.answers)
		}
	}
}

func TestT11ABacklogIsShedToo(t *testing.T) {
	s := newStorm(t)
	s.run(1, 1500)
	s.seals(2)
	shed, taken := s.shedHalf(), len(s.taken)
	s.seals(2)
	s.Run(s.interval / 4)
	for _, x := range s.underWay {
		if shed.Has(x.Fingerprint()) && x.epoch == 0 && slices.Max(x.open) > 0 {
			t.Fatalf("%v is shed, and still waits after %+v", x, x.answers)
		}
	}
	if s.seals(4); len(s.taken) == taken {
		t.Error("none of the others was taken")
	}
}
