package proposer

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file runs the leader's checks of offers, and sends its turns. Package offers has the rest of T5 and T10.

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
	batches := min(p.env.Cores(), len(lists), (count+minCheckBatch-1)/minCheckBatch)
	seeds, failed := make([][32]byte, batches), make([][]*offers.List, batches)
	for i := range seeds {
		_, _ = p.env.Rand().Read(seeds[i][:]) // It never fails.
	}
	assert.That(!p.checking, "one check of attestations or offers runs at a time")
	p.checking = true
	startedAt := p.env.Now()
	p.env.Go(machine.Urgent, func() {
		p.env.Parallel(batches, func(i int) {
			some := lists[i*len(lists)/batches : (i+1)*len(lists)/batches]
			failed[i] = offers.Misfits(p.config.Checker, some, rand.NewChaCha8(seeds[i]))
		})
	}, func() {
		p.checking, p.checkTime = false, p.checkTime+p.env.Now()-startedAt
		misfits := slices.Concat(failed...)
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

// choose gives a seal's cuts their second outcomes.
func (p *Proposer) choose(seal *ledger.Seal) {
	granting := func(shard *ledger.Shard) bool { return p.config.Failover.Granting(shard, p.env.Now()) }
	p.warnOf(p.offers.Choose(&p.ledger.State, seal, granting, func(shards []uint32, units [][]commitment.Report) []int {
		var seed [32]byte
		_, _ = p.env.Rand().Read(seed[:]) // It never fails.
		return p.config.Checker.CheckLists(shards, units, rand.NewChaCha8(seed))
	}))
}

// callTurns follows the proposal of a seal that was due at dueAt, so a node has its turns before the notice (T10).
func (p *Proposer) callTurns(seal *ledger.Seal, dueAt time.Duration) {
	p.offers.Limit(p.env.Cores(), min(len(p.ledger.Nodes), len(p.ledger.Shards)), func() uint32 {
		var salt [4]byte
		_, _ = p.env.Rand().Read(salt[:]) // It never fails.
		return binary.LittleEndian.Uint32(salt[:])
	})
	for _, call := range p.offers.Calls(seal, dueAt) {
		p.config.SendToNode(call.Home, &call.Turns)
	}
}
