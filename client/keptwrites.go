package client

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/client/remote"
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

// keptTurns has a *shardTurns for each shard number.
type keptTurns struct{ sync.Map }

// shardTurns counts the writes under kept prefixes that are under way to one shard.
type shardTurns struct {
	*semaphore.Weighted
	decidedAt atomic.Int64 // when the shard last decided one
}

// progress takes the end of an attempt, and returns when the shard last decided a write. A slow shard seals
// few of these writes in an epoch, so they queue at the node as others do in their lane.
func (t *shardTurns) progress(decided bool) time.Duration {
	if decided {
		t.decidedAt.Store(int64(remote.Now()))
	}
	return time.Duration(t.decidedAt.Load())
}

// turnsOf returns what a write to key must hold one of, or nil.
func (w *writer) turnsOf(key []byte) *shardTurns {
	if w.client.kept.Of(key) == nil {
		return nil
	}
	shard := w.client.router.Table().Find(key).Shard
	turns, ok := w.keptTurns.Load(shard)
	if !ok {
		turns, _ = w.keptTurns.LoadOrStore(shard, &shardTurns{Weighted: semaphore.NewWeighted(keptWritesPerShard)})
	}
	return turns.(*shardTurns)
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
