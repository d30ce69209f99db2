package sealer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file runs the leader's checks of offers, and sends its turns. Package offers has the rest of T5 and T10.

// offersPerCore is how many offers one round of checks gives a core, which takes about 40 ms.
// The seal waits for no more than that, and leaves out the offers that are still unchecked (R3).
const offersPerCore = 8192

// checkOffers gives a verdict to some of the offers that wait for one, and then calls done.
func (s *Sealer) checkOffers(done func()) {
	most := offersPerCore * s.env.Cores()
	lists, count := s.offers.Unchecked(&s.ledger.State, most, s.env.Now())
	if len(lists) == 0 {
		done()
		return
	}
	batches := min(s.env.Cores(), len(lists), (count+minCheckBatch-1)/minCheckBatch)
	seeds, failed := make([][32]byte, batches), make([][]*offers.List, batches)
	for i := range seeds {
		_, _ = s.env.Rand().Read(seeds[i][:]) // It never fails.
	}
	s.checking = true
	startedAt := s.env.Now()
	s.env.Go(machine.Urgent, func() {
		s.env.Parallel(batches, func(i int) {
			some := lists[i*len(lists)/batches : (i+1)*len(lists)/batches]
			failed[i] = offers.Misfits(s.checker, some, rand.NewChaCha8(seeds[i]))
		})
	}, func() {
		s.checking, s.checkTime = false, s.checkTime+s.env.Now()-startedAt
		misfits := slices.Concat(failed...)
		offers.Judge(lists, misfits)
		for _, l := range misfits {
			s.env.Log().Warn("a primary's offers are not those attested, or do not fit their terms",
				"node", l.By.Node, "shard", l.Shard, "seq", l.Head.Seq)
		}
		if count >= most {
			s.checkAt = 0 // More are waiting.
		}
		done()
	})
}

// roundEnd returns when the next seal that the nodes expect is due.
func (s *Sealer) roundEnd() time.Duration {
	if s.offers.Halved() && s.env.Now()+s.interval()/interimPart <= s.sealAt {
		return s.sealAt - s.interval()/2
	}
	return s.sealAt
}

// sealHalf ends the first round of a halved epoch.
func (s *Sealer) sealHalf() { s.propose(&ledger.Seal{Cuts: s.cuts(), Interim: true}, 0) }

// callTurns follows the proposal of a seal, so a node has its turns before the notice (T10). One that a fault has hurried ends no round.
func (s *Sealer) callTurns(seal *ledger.Seal) {
	if seal.Interim && s.env.Now() < s.roundEnd() {
		return
	}
	for _, call := range s.offers.Calls(seal, s.roundEnd(), !seal.Interim && s.interval() >= minHurriedEpoch) {
		if call.Home == s.Self {
			s.passTurns(s.Self, &call.Turns)
		} else if slices.Contains(s.others, call.Home) {
			s.env.Send(call.Home, &call.Turns)
		}
	}
}

func (s *Sealer) passTurns(from wire.Peer, m *wire.Turns) {
	if from == s.log.Leader() && s.sessions[m.Node] != nil {
		s.env.Send(m.Node, m)
	}
}

// granting reports whether a grant that ends the shard's generation may be in the log.
func (s *Sealer) granting(shard *ledger.Shard) bool {
	g := s.complaintsByShard[shard.Shard]
	return g != nil && g.generation == shard.Generation && g.notBefore != 0 && s.env.Now() < g.notBefore+complaintLife
}
