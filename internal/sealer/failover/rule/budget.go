package rule

import (
	"maps"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// Within budgetLives of a batch, one living node in budgetPart may lose shards, and at least minBudget.
	// The budget counts nodes and not shards, so that one bad node loses all of its own at once.
	budgetLives           = 4
	budgetPart, minBudget = 16, 2
)

// A budget has the nodes that lately lost shards without being known to be gone.
type budget struct {
	span   time.Duration
	boots  map[wire.Peer]wire.Boot // of each node that has reported
	losers map[wire.Peer]loser
}

// A loser counts only once it is heard again in the same boot. So any number of machines
// can die together, and silence stops being believed when it has proved to be only lateness.
type loser struct {
	at    time.Duration
	lives bool
}

func newBudget(span time.Duration) budget {
	return budget{span, map[wire.Peer]wire.Boot{}, map[wire.Peer]loser{}}
}

// Hear notes a report of a node's current boot.
func (r *Rule) Hear(node wire.Peer, boot wire.Boot) {
	b := &r.budget
	if l, lost := b.losers[node]; b.boots[node] != boot {
		b.boots[node] = boot
		delete(b.losers, node)
	} else if lost {
		b.losers[node] = loser{l.at, true}
	}
}

// size returns how many nodes may lose shards within the span.
func (b *budget) size() int { return max(minBudget, len(b.boots)/budgetPart) }

// left returns how many more nodes may lose shards, not counting what one has spent.
func (b *budget) left(except wire.Peer, now time.Duration) int {
	maps.DeleteFunc(b.losers, func(_ wire.Peer, l loser) bool { return now-l.at >= b.span })
	left := b.size()
	for node, l := range b.losers {
		if l.lives && node != except {
			left--
		}
	}
	return left
}

// spend reports whether node may lose a shard, and if so counts it.
func (b *budget) spend(node wire.Peer, now time.Duration) bool {
	if b.left(node, now) <= 0 {
		return false
	}
	if _, counted := b.losers[node]; !counted {
		b.losers[node] = loser{at: now}
	}
	return true
}

func (b *budget) spentOn(node wire.Peer, now time.Duration) bool {
	l := b.losers[node]
	return l.lives && now-l.at < b.span
}
