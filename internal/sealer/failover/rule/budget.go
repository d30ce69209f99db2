package rule

import (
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
	order  []loss // oldest first, with those of nodes that have restarted since
	living int
}

// A loser counts only once it is heard again in the same boot. So any number of machines
// can die together, and silence stops being believed when it has proved to be only lateness.
type loser struct {
	at    time.Duration
	lives bool
}

type loss struct {
	node wire.Peer
	at   time.Duration
}

func newBudget(span time.Duration) budget {
	return budget{span: span, boots: map[wire.Peer]wire.Boot{}, losers: map[wire.Peer]loser{}}
}

// Hear notes a report of a node's current boot.
func (r *Rule) Hear(node wire.Peer, boot wire.Boot) {
	b := &r.budget
	if l, lost := b.losers[node]; b.boots[node] != boot {
		b.boots[node] = boot
		b.forget(node)
	} else if lost && !l.lives {
		b.losers[node] = loser{l.at, true}
		b.living++
	}
}

func (b *budget) forget(node wire.Peer) {
	if b.losers[node].lives {
		b.living--
	}
	delete(b.losers, node)
}

// size returns how many nodes may lose shards within the span.
func (b *budget) size() int { return max(minBudget, len(b.boots)/budgetPart) }

// left returns how many more nodes may lose shards, not counting what one has spent.
func (b *budget) left(except wire.Peer, now time.Duration) int {
	for ; len(b.order) > 0 && now >= b.order[0].at+b.span; b.order = b.order[1:] {
		if first := b.order[0]; b.losers[first.node].at == first.at {
			b.forget(first.node)
		}
	}
	if b.losers[except].lives {
		return b.size() - b.living + 1
	}
	return b.size() - b.living
}

// spend counts a node that loses a shard.
func (b *budget) spend(node wire.Peer, now time.Duration) {
	if _, counted := b.losers[node]; !counted {
		b.losers[node], b.order = loser{at: now}, append(b.order, loss{node, now})
	}
}

func (b *budget) spentOn(node wire.Peer, now time.Duration) bool {
	l := b.losers[node]
	return l.lives && now-l.at < b.span
}
