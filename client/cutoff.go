package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file notices that the nearest node is cut off from the registry. Such a node goes on proving its
// last epoch, and a client that asked nobody else would believe it for all of Options.MaxRootAge.

const (
	// A latest root that is older than suspectRootAge is compared with those of opinionNodes others, once in opinionGap.
	suspectRootAge = 5 * time.Second
	opinionNodes   = 2
	opinionGap     = 2 * time.Second
)

// A secondOpinion paces those comparisons.
type secondOpinion struct {
	dueAt atomic.Int64
	about atomic.Uint64 // one more than the epoch that was last in doubt
}

// isCutOff reports whether other nodes are well past s, which is n's latest root, and then has n asked last. Only
// one read for each root waits to hear, and briefly, since sealing may have stopped or the client be cut off too.
func (r *read) isCutOff(ctx context.Context, n *remote.Node, s *verify.SignedRoot) bool {
	if time.Since(s.Time) < suspectRootAge || n.IsFront() {
		return false
	}
	c := r.client
	at, due := remote.Now(), c.second.dueAt.Load()
	// A root may have aged during a read that waited for witnesses, or for a slow link.
	if at-r.began > opinionGap || int64(at) < due || !c.second.dueAt.CompareAndSwap(due, int64(at+opinionGap)) {
		return false
	}
	// The farthest are the least likely to be cut off with it.
	others := slices.Compact(slices.DeleteFunc(c.router.NearNodes(), func(other *remote.Node) bool { return other == n }))
	others = others[max(0, len(others)-opinionNodes):]
	ahead := make(chan bool, len(others))
	for _, other := range others {
		go func() {
			is := c.isPast(other, s.Epoch+1)
			if is {
				n.Shun()
			}
			ahead <- is
		}()
	}
	if c.second.about.Swap(s.Epoch+1) == s.Epoch+1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, min(asking.MaxHedgeDelay, c.options.ReadTimeout/4))
	defer cancel()
	for range others {
		select {
		case is := <-ahead:
			if is {
				return true
			}
		case <-ctx.Done():
		}
	}
	return false
}

// isPast reports whether n shows a signed root of a later epoch.
func (c *Client) isPast(n *remote.Node, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(c.lifetime, followUpTimeout)
	defer cancel()
	s, err := c.latestOn(ctx, n)
	return err == nil && s.Epoch > epoch
}

// latestOn returns n's latest root, of which only the sealers' signatures are checked.
func (c *Client) latestOn(ctx context.Context, n *remote.Node) (*verify.SignedRoot, error) {
	answer, err := remote.FetchBinary[httpwire.Answer](ctx, n, httpwire.PathRoot, httpwire.Query{Signed: true, Local: true}, nil)
	if err != nil {
		return nil, err
	}
	s, _, err := c.log.checkSigned(answer.SignedRoot)
	return s, err
}
