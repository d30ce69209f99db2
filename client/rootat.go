package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/dates"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/verify"
)

const (
	// nextRootPatience is how long RootAt asks for later roots. The first that a cache gives may be some epochs old.
	nextRootPatience = 3 * time.Second
	// A root is dated about now if that is within aboutNow of the client's clock.
	aboutNow = 10 * time.Second
	// A canvass asks up to canvassNodes, for one part in canvassShare of a read's time.
	canvassNodes, canvassShare = 4, 3
)

// RootAt returns the root that was the latest at a time: it is dated no later, and the next one is. Pass its epoch to AtEpoch.
// It takes about thirty requests, and needs no sealer if a node or an archive has the roots near that time.
//
// It goes by the signed dates, and returns ErrAmbiguousTime for every period that the sealers have seen to be misdated. It is
// right within 2 s, unless most sealers' clocks were wrong and the log in reach shows no step that set them right.
// For a time that no later root has passed yet, it waits a few seconds, and then returns ErrFutureEpoch.
// For one before the registry's first root it returns ErrOutsideWindow.
func (c *Client) RootAt(ctx context.Context, at time.Time) (*verify.SignedRoot, error) {
	latest, err := c.root(ctx)
	if err != nil {
		return nil, err
	}
	s, err := c.annexed(ctx, max(latest.Epoch, c.canvassEpoch(ctx)))
	for began := time.Now(); err == nil && !s.Time.After(at); s, err = c.annexed(ctx, s.Epoch+1) {
		if time.Since(began) > nextRootPatience {
			return nil, fmt.Errorf("%w: the newest root is of %s", ErrFutureEpoch, s.Time.Format(time.RFC3339))
		}
	}
	if err != nil {
		return nil, err
	}
	log := dates.NewLog(&s.Statement, s.lists)
	if log.MayEndBefore(at) {
		// The nodes in reach may all be cut off from the roots that undid a jump ahead. They can show
		// no new root, and a later one that is not dated about now may be another such node's last.
		next, err := c.annexed(ctx, s.Epoch+1)
		if err != nil || time.Since(next.Time).Abs() > aboutNow || !next.Time.After(at) {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: they have jumped ahead, and no root after epoch %d, dated about now, shows that the log is current", ErrAmbiguousTime, s.Epoch))
		}
		log = dates.NewLog(&next.Statement, next.lists)
	}
	epoch, err := log.Find(at, func(epoch uint64) (time.Time, error) {
		root, err := c.root(ctx, AtEpoch(epoch))
		if err != nil {
			return time.Time{}, err
		}
		return root.Time, nil
	})
	if err != nil {
		return nil, err
	}
	return c.Root(ctx, AtEpoch(epoch))
}

// canvassEpoch asks several nodes at once, and returns the last epoch that any has shown to be signed by the time that
// most have answered. A root's date cannot tell whether its node is cut off, since the date may be wrong.
func (c *Client) canvassEpoch(ctx context.Context) (newest uint64) {
	_ = c.ready(ctx, false) // The map names nodes to compare a lone seed with. An archive has none.
	ctx, cancel := context.WithTimeout(ctx, c.options.ReadTimeout/canvassShare)
	defer cancel()
	nodes := c.router.AnyNodes() // They are drawn at random, and may all be one.
	if t := c.router.Table(); t != nil && !c.asker.BehindFront() {
		nodes = append(nodes, t.Nodes...)
	}
	var asked []*remote.Node
	replies := make(chan remote.Reply[verify.SignedRoot], canvassNodes)
	for _, n := range nodes {
		if len(asked) < canvassNodes && !slices.Contains(asked, n) {
			asked = append(asked, n)
			go func() {
				root, err := c.latestOn(ctx, n)
				replies <- remote.Reply[verify.SignedRoot]{Answer: root, Err: err}
			}()
		}
	}
	for left, answered := len(asked), 0; left > 0 && answered <= len(asked)/2; left-- {
		if reply := <-replies; reply.Err == nil {
			newest, answered = max(newest, reply.Answer.Epoch), answered+1
		}
	}
	return newest
}
