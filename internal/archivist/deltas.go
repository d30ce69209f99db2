package archivist

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file asks a node for the changes of many shards at once, since a request costs it more than a few dozen records do.
// What comes gets the usual checks. A shard for which nothing comes, or something false, is then asked for alone.

// A node that has yet to store a cut is asked soonTries times in one pause.
const soonTries = 4

// withDeltas passes on each change, with its delta if the first of its sources gives that. next may be called concurrently, and may wait.
func (p *puller) withDeltas(ctx context.Context, changes []*change, atOnce int, next func(*change)) {
	var alone []*change
	byNode := map[wire.Peer][]*change{}
	for _, c := range changes {
		if first := p.peers.inTurn(c.sources); len(first) == 0 || first[0].IsArchive() || c.list != nil || !c.continues() ||
			p.inArrears != nil && p.inArrears(c.Lo, c.Hi) {
			alone = append(alone, c)
		} else {
			byNode[first[0]] = append(byNode[first[0]], c)
		}
	}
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
				p.askDeltas(ctx, node, some, next)
				return nil
			})
		}
	}
	for _, c := range alone {
		next(c)
	}
	_ = asking.Wait() // None fails.
}

func (p *puller) askDeltas(ctx context.Context, node wire.Peer, left []*change, next func(*change)) {
	for until := time.Now().Add(p.pause()); len(left) > 0 && ctx.Err() == nil && p.peers.inTurn(left[0].sources)[0] == node; {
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
		var soon []*change
		for i := range reply.All {
			if c, delta := left[i], &reply.All[i]; delta.Soon && time.Now().Before(until) {
				soon = append(soon, c)
			} else {
				c.delta, c.lister = delta, node
				next(c)
			}
		}
		if left = slices.Concat(left[len(reply.All):], soon); len(soon) > 0 {
			wait.For(ctx, p.pause()/soonTries)
		}
	}
	for _, c := range left {
		next(c)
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
	return true, p.writer.Write(c.delta.Written)
}
