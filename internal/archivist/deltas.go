package archivist

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file asks a node for the changes of many shards at once, since a request costs it more than a few dozen records do.
// What comes gets the usual checks. A shard for which nothing comes, or something false, is then asked for alone.

const (
	// A node that has yet to store a cut is asked soonTries times in one pause.
	soonTries = 4
	// Then the next source is, for up to soonTurns in all. A busy node stores a cut up to a second after its seal.
	soonTurns = 4
)

// withDeltas passes on each change, with its delta if a node gives that. next may be called concurrently, and may wait.
func (p *puller) withDeltas(ctx context.Context, changes []*change, atOnce int, next func(*change)) {
	for turn := 0; len(changes) > 0; turn++ {
		changes = p.askInTurn(ctx, turn, changes, atOnce, next)
	}
}

// nodeFor returns whom to ask for c's delta in a turn, or zero. Only the first turn asks one that has failed lately.
func (p *puller) nodeFor(c *change, turn int) wire.Peer {
	all := p.peers.inTurn(c.sources)
	if len(all) == 0 || all[0].IsArchive() || turn == soonTurns || c.list != nil || !c.continues() || p.inArrears != nil && p.inArrears(c.Lo, c.Hi) {
		return 0
	}
	others := slices.DeleteFunc(all[1:], func(peer wire.Peer) bool { return peer.IsArchive() || !p.peers.avoided(peer).IsZero() })
	return all[turn%(1+len(others))]
}

// askInTurn returns the changes whose nodes have yet to store them, and passes on the others.
func (p *puller) askInTurn(ctx context.Context, turn int, changes []*change, atOnce int, next func(*change)) (soon []*change) {
	var alone []*change
	byNode := map[wire.Peer][]*change{}
	for _, c := range changes {
		if node := p.nodeFor(c, turn); node == 0 {
			alone = append(alone, c)
		} else {
			byNode[node] = append(byNode[node], c)
		}
	}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	// Each node's first request comes before any second, so that a silent one takes few of the turns.
	for len(byNode) > 0 {
		for node, all := range byNode {
			some := all[:min(len(all), wire.MaxPulledDeltas)]
			if byNode[node] = all[len(some):]; len(some) == len(all) {
				delete(byNode, node)
			}
			asking.Go(func() error {
				left := p.askDeltas(ctx, turn, node, some, next)
				mu.Lock()
				defer mu.Unlock()
				soon = append(soon, left...)
				return nil
			})
		}
	}
	for _, c := range alone {
		next(c)
	}
	_ = asking.Wait() // None fails.
	return soon
}

// askDeltas returns the changes that the node has not stored within a pause.
func (p *puller) askDeltas(ctx context.Context, turn int, node wire.Peer, left []*change, next func(*change)) (late []*change) {
	for until := time.Now().Add(p.pause()); len(left) > 0 && ctx.Err() == nil && p.nodeFor(left[0], turn) == node; {
		request := new(wire.DeltasRequest)
		for _, c := range left {
			request.Pulls = append(request.Pulls, p.pullOf(c, true))
		}
		var reply *wire.Deltas
		if p.firstOf([]wire.Peer{node}, func(wire.Peer) (err error) {
			if reply, err = askOf[*wire.Deltas](p, node, request, true); err == nil && (len(reply.All) == 0 || len(reply.All) > len(left)) {
				return errBadReply
			}
			return err
		}) != nil {
			break
		}
		var given, soon []*change
		for i := range reply.All {
			if c, delta := left[i], &reply.All[i]; delta.Soon && time.Now().Before(until) {
				soon = append(soon, c)
			} else if delta.Soon {
				late = append(late, c)
			} else {
				c.delta, c.lister, given = delta, node, append(given, c)
			}
		}
		p.takeAllEdits(given)
		for _, c := range given {
			next(c)
		}
		if left = slices.Concat(left[len(reply.All):], soon); len(soon) > 0 {
			wait.For(ctx, p.pause()/soonTries)
		}
	}
	for _, c := range left {
		next(c)
	}
	return late
}

// takeAllEdits gives some changes the lists from their deltas, if all those pass one check. Otherwise takeEdits tries each.
func (p *puller) takeAllEdits(changes []*change) {
	var moves []commitment.Move
	var sealed []commitment.Point
	lists := map[*change]*volume.List{}
	for _, c := range changes {
		if c.slice == nil || len(c.delta.Edits) == 0 {
			continue
		} else if list, err := c.older.With(p.params.Shape, c.SealedShard, c.delta.Edits); err == nil {
			moves, sealed, lists[c] = append(moves, c.moveTo(list)), append(sealed, c.Data), list
		}
	}
	if arrive, err := commitment.Arrive(moves, sealed); err == nil && arrive {
		for c, list := range lists {
			c.list = list
		}
	}
}

// takeEdits reports whether c's delta has given it a list. If not, it drops the delta.
func (p *puller) takeEdits(c *change) bool {
	if c.delta != nil && len(c.delta.Edits) > 0 {
		list, err := c.older.With(p.params.Shape, c.SealedShard, c.delta.Edits)
		if err == nil && c.checkList(list) == nil {
			c.list = list
			return true
		}
	}
	c.delta = nil
	return false
}

// takeHints stores the keys of c's delta, and reports whether it has one whose keys all lie in some pages.
func (p *puller) takeHints(c *change, indexes []int) (bool, error) {
	if c.delta == nil {
		return false, nil
	} else if _, _, ok := divide(&wire.Records{Written: c.delta.Written}, c.list.Ranges(indexes)); !ok {
		return false, nil
	}
	p.countPulled(c.delta.Written)
	c.begun = true
	return true, p.writer.Write(c.delta.Written)
}
