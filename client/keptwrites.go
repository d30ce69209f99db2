package client

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds what a writer does about kept prefixes. The nodes enforce their rules, whatever the config says.

// keptWritesPerShard keep a shard busy. It seals half as many in an epoch, so
// more would spend their patience and their request ids on waiting.
const keptWritesPerShard = 2 * wire.MaxParts

// checkKept returns why no node would take a write of key, if that is because of its prefix.
func (c *Client) checkKept(key []byte) error {
	if c.kept.Of(key) == nil {
		return nil
	}
	return kept.ValidateKey(key)
}

// keptTurns has a *semaphore.Weighted for each shard number, of the writes under kept prefixes that are under way.
type keptTurns struct{ sync.Map }

// turnsOf returns what a write to key must hold one of, or nil.
func (w *writer) turnsOf(key []byte) *semaphore.Weighted {
	if w.client.kept.Of(key) == nil {
		return nil
	}
	shard := w.client.router.Table().Find(key).Shard
	turns, ok := w.keptTurns.Load(shard)
	if !ok {
		turns, _ = w.keptTurns.LoadOrStore(shard, semaphore.NewWeighted(keptWritesPerShard))
	}
	return turns.(*semaphore.Weighted)
}

// takeTurn reports whether p may be admitted now. It waits only if mayWait is set, and p's context may end that.
func (w *writer) takeTurn(p *pending, mayWait bool) bool {
	turns := w.turnsOf(p.Key)
	if turns != nil && !turns.TryAcquire(1) && (!mayWait || turns.Acquire(p.from.ctx, 1) != nil) {
		return false
	}
	p.turns = turns
	return true
}
