// Package asking puts a question to node after node until an answer is accepted. It decides when to
// hedge, to repeat and to give up, and how many questions may be under way.
package asking

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/net/retry"
)

// A ShardMap is told when replies show that it may be wrong.
type ShardMap interface {
	// Refresh asks for the map's changes, first of those nodes.
	Refresh(first ...*remote.Node)
	// Doubt asks for a whole new map.
	Doubt()
}

// Config is what the asks of one client share.
type Config struct {
	Lifetime  context.Context // It ends them all.
	Timeout   time.Duration   // of one, with its retries
	Directory *remote.Directory
	Seeds     []*remote.Node
	Shards    ShardMap
	// OnBadAnswer, unless nil, is told of each answer that did not verify.
	OnBadAnswer func(nodeURL string, err error)
	// OnFailure, unless nil, is told of each attempt that failed. It must not block.
	OnFailure func(*remote.Node, error)
}

// An Asker runs the asks of one client. It is safe for concurrent use.
type Asker struct {
	Config
	KeyPace, HotKeyPace, OldKeyPace, RangePace, RootPace, MapPace, SlowPace, BulkPace *Pace

	// Retries is the client's one budget, for its writes too.
	Retries retry.Budget

	lines               [2]line      // by size
	searchAt, vainUntil atomic.Int64 // see maySearch
}

// New returns an asker that has seen no latency yet.
func New(config Config) *Asker {
	k := &Asker{Config: config}
	k.lines[small] = line{size: small, most: smallWidth, width: smallWidth, timeout: config.Timeout}
	k.lines[large] = line{size: large, most: largeWidth, width: largeWidth, timeout: config.Timeout}
	for _, p := range []**Pace{&k.KeyPace, &k.HotKeyPace, &k.OldKeyPace, &k.RangePace, &k.RootPace, &k.MapPace} {
		*p = newPace(firstLatency, MaxHedgeDelay)
	}
	k.KeyPace.shortest, k.OldKeyPace.shortest, k.RangePace.shortest = minKeyHedgeDelay, minDearHedgeDelay, minDearHedgeDelay
	k.SlowPace, k.BulkPace = newPace(MaxHedgeDelay, MaxHedgeDelay), newPace(MaxHedgeDelay/2, maxBulkHedgeDelay)
	return k
}

// BehindFront reports whether every read goes to a front.
func (k *Asker) BehindFront() bool { return k.Seeds[0].IsFront() }

// CaughtLying has n asked last, and reports its false answer.
func (k *Asker) CaughtLying(n *remote.Node, err error) {
	n.ShunAsLiar()
	if k.OnBadAnswer != nil {
		k.OnBadAnswer(n.URL, err)
	}
}
