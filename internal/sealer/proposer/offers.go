package proposer

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
)

// This file runs the leader's choice among the offers, and sends its turns. Package offers has the rest of T5 and T10.

// A seal is late if it is proposed over 1/latePart of the gap between two seals after it was due.
const latePart = 5

func (p *Proposer) warnOf(l *offers.List) {
	p.env.Log().Warn("a primary's offers are not those attested, or do not fit their terms", "node", l.By.Node, "shard", l.Shard, "seq", l.Head.Seq)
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
			return w.misfits(len(shards), len(shards), minBatch, func(i int) (uint32, []commitment.Report) { return shards[i], units[i] })
		}, w.sums)
	}, func() {
		p.choosing = false
		done(choice)
	})
}

// callTurns follows the proposal of a seal that was due at dueAt, so a node has its turns before the notice (T10).
func (p *Proposer) callTurns(seal *ledger.Seal, dueAt time.Duration) {
	late := p.env.Now() - dueAt
	room := p.offers.Room(offers.MostParts(p.env.Cores(), p.config.OfferBytes), late > p.config.Settings.SealGap()/latePart)
	p.offers.Limit(room, min(len(p.ledger.Nodes), len(p.ledger.Shards)), func() uint32 {
		var salt [4]byte
		_, _ = p.env.Rand().Read(salt[:]) // It never fails.
		return binary.LittleEndian.Uint32(salt[:])
	})
	calls := p.offers.Calls(seal, dueAt)
	for _, call := range calls {
		p.config.SendToNode(call.Home, &call.Turns)
	}
	if log := p.env.Log(); log.Enabled(context.Background(), slog.LevelDebug) {
		line := []any{"epoch", seal.Epoch, "late_ms", late.Milliseconds(), "room", room, "cuts", len(seal.Cuts), "checks_ms", p.lastCheckTime.Milliseconds()}
		log.Debug("a seal is proposed", append(line, p.offers.Summary(calls)...)...)
	}
}
