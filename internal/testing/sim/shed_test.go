package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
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

func TestT11OnlyTheNamedQueuesAreRefused(t *testing.T) {
	s := newStorm(t)
	queue := wire.QueueOf(replica.Senders{}.Of(&s.next().Txn))
	for _, named := range []wire.Queue{(queue + 1) % wire.Queues, queue} {
		sheds := wire.Sheds{{Queue: named, Share: wire.ShedParts / 2, Salt: 7}}
		s.onSend = func(_, _ wire.Peer, m wire.Message) {
			if turns, ok := m.(*wire.Turns); ok {
				turns.Sheds, turns.Shed = sheds, wire.ShedParts/2
			}
		}
		s.justAfterASeal()
		s.sendOnce(20)
		for _, x := range s.sendOnce(40) {
			if shed := sheds.Has(uint64(queue), x.Fingerprint()); shed != slices.ContainsFunc(x.answers, isOverloaded) || !shed && x.answer.Outcome != wire.Sealed {
				t.Errorf("with queue %d shed, %v of queue %d got %+v", named, x, queue, x.answers)
			}
		}
	}
}

// A part that was in no batch is refused with the turns, and not only when it is tried again.
func TestT11ABacklogIsShedToo(t *testing.T) {
	s := newStorm(t)
	shed := s.shedHalf()
	s.run(1, 1500)
	s.seals(2)
	s.Run(s.interval / 4)
	waiting := 0
	for _, x := range s.underWay {
		if x.epoch != 0 || slices.Max(x.open) == 0 {
			continue
		}
		if waiting++; shed.Has(x.Fingerprint()) {
			t.Fatalf("%v is shed, and still waits after %+v", x, x.answers)
		}
	}
	taken := len(s.taken)
	if s.seals(4); waiting == 0 || len(s.taken) == taken {
		t.Errorf("%d others waited, and %d were then taken", waiting, len(s.taken)-taken)
	}
}
