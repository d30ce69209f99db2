package proposer

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
)

// This file runs the leader's checks of offers and its choice among them, and sends its turns. Package offers has the rest of T5 and T10.

// offersPerCore is how many offers one round of checks gives a core, which takes about 40 ms.
// The seal waits for no more than that, and leaves out the offers that are still unchecked (R3).
const offersPerCore = 8192

// checkOffers gives a verdict to some of the offers that wait for one, and then calls done.
func (p *Proposer) checkOffers(done func()) {
	most := offersPerCore * p.env.Cores()
	lists, count := p.offers.Unchecked(&p.ledger.State, most, p.env.Now())
	if len(lists) == 0 {
		done()
		return
	}
	var misfits []*offers.List
	p.work(func(w workers) {
		misfits = spread(w, len(lists), count, func(from, to int, random *rand.ChaCha8) []*offers.List {
			return offers.Misfits(p.config.Checker, lists[from:to], random)
		})
	}, func() {
		offers.Judge(lists, misfits)
		for _, l := range lists {
			p.staged().await(l.Shard)
		}
		p.warnOf(misfits)
		if count >= most {
			p.checkAt = 0 // More are waiting.
		}
		done()
	})
}

func (p *Proposer) warnOf(misfits []*offers.List) {
	for _, l := range misfits {
		p.env.Log().Warn("a primary's offers are not those attested, or do not fit their terms",
			"node", l.By.Node, "shard", l.Shard, "seq", l.Head.Seq)
	}
}

// choose gives a seal's cuts their second outcomes, and then calls done.
func (p *Proposer) choose(seal *ledger.Seal, done func(*offers.Choice)) {
	granting := func(shard *ledger.Shard) bool { return p.config.Failover.Granting(shard, p.env.Now()) }
	choice := p.offers.Gather(&p.ledger.State, seal, granting)
	if choice.Empty() {
		done(choice)
		return
	}
	p.choosing = true
	p.work(func(w workers) {
		choice.Make(func(shards []uint32, units [][]commitment.Report) []int {
			return spread(w, len(shards), len(shards), func(from, to int, random *rand.ChaCha8) []int {
				bad := p.config.Checker.CheckLists(shards[from:to], units[from:to], random)
				for i := range bad {
					bad[i] += from
				}
				return bad
			})
		}, func(out []curve.Point, sums []curve.Sum) {
			spread(w, len(sums), len(sums), func(from, to int, _ *rand.ChaCha8) []struct{} {
				curve.Sums(out[from:to], sums[from:to])
				return nil
			})
		})
	}, func() {
		p.choosing = false
		done(choice)
	})
}

// callTurns follows the proposal of a seal that was due at dueAt, so a node has its turns before the notice (T10).
func (p *Proposer) callTurns(seal *ledger.Seal, dueAt time.Duration) {
	p.offers.Limit(offers.MostParts(p.env.Cores(), p.config.OfferBytes), min(len(p.ledger.Nodes), len(p.ledger.Shards)), func() uint32 {
		var salt [4]byte
		_, _ = p.env.Rand().Read(salt[:]) // It never fails.
		return binary.LittleEndian.Uint32(salt[:])
	})
	for _, call := range p.offers.Calls(seal, dueAt) {
		p.config.SendToNode(call.Home, &call.Turns)
	}
}
