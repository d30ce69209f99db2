package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// Statement returns what most sealers have signed with a node's newest root, which is of minEpoch or later.
// It waits a few seconds for that epoch. The statement may be old, which only its Time shows. It must not be changed.
func (c *Client) Statement(ctx context.Context, minEpoch uint64) (*verify.SignedStatement, error) {
	s, err := c.askStatement(ctx, minEpoch, func(ctx context.Context, n *remote.Node, q httpwire.Query) (*httpwire.Annexed, error) {
		q.Binary = true
		data, err := n.Fetch(ctx, httpwire.PathStatement, &q, nil)
		return &httpwire.Annexed{Statement: data}, err
	}, false)
	if err == nil {
		c.log.give(s.Epoch)
	}
	return s.SignedStatement, err
}

// An annexed is a checked statement with its lists.
type annexed struct {
	*verify.SignedStatement
	lists *verify.Annex
}

// annexed is Statement with the annex.
func (c *Client) annexed(ctx context.Context, minEpoch uint64) (annexed, error) {
	return c.askStatement(ctx, minEpoch, func(ctx context.Context, n *remote.Node, q httpwire.Query) (*httpwire.Annexed, error) {
		return remote.FetchBinary[httpwire.Annexed](ctx, n, httpwire.PathAnnex, q, nil)
	}, true)
}

func (c *Client) askStatement(
	ctx context.Context, minEpoch uint64, fetch func(context.Context, *remote.Node, httpwire.Query) (*httpwire.Annexed, error), withAnnex bool,
) (found annexed, _ error) {
	a := asking.Ask[httpwire.Annexed]{
		Pace: c.asker.RootPace, Sealed: true,
		Nodes: func(int) []*remote.Node { return c.router.NearNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Annexed, error) {
			return fetch(ctx, n, httpwire.Query{MinEpoch: minEpoch})
		},
		Accept: func(_ context.Context, n *remote.Node, reply *httpwire.Annexed) (err error) {
			var s annexed
			if s.SignedStatement, err = c.log.checkStatement(reply.Statement); err == nil && withAnnex {
				s.lists, err = s.CheckAnnex(reply.Annex)
			}
			if errors.Is(err, ErrStale) {
				return err
			} else if err != nil {
				return remote.BadProof(n, err)
			} else if s.Epoch < minEpoch {
				return fmt.Errorf("%w: %s has the statement of epoch %d, and epoch %d is wanted", ErrStale, n.URL, s.Epoch, minEpoch)
			}
			found = s
			return nil
		},
	}
	if minEpoch > c.log.signed.Load() {
		a.Pace, a.Blameless, a.Sealed = c.asker.SlowPace, true, c.asker.BehindFront()
	}
	if err := a.Run(ctx, c.asker); remote.CodeOf(err) == httpwire.NotFound {
		return found, fmt.Errorf("the registry signs no statements, so it needs an upgrade before this client: %w", err)
	} else if err != nil {
		return found, err
	}
	return found, nil
}
