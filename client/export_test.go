package client

import (
	"context"

	"github.com/shardroot/shardroot/verify"
)

// TakeRoot gives the client a first root, as if it had come before the client knew of any succession.
func (c *Client) TakeRoot(s *verify.SignedRoot) {
	key, tip := c.log.trusted()
	c.log.add(s, key, tip)
}

// ReplaceMap does what a doubt of the map does, and waits for it.
func (c *Client) ReplaceMap(ctx context.Context) error { return c.router.Load(ctx, true) }

// PretendEquallyNear keeps a busy machine from making some nodes of the map seem farther than others.
func (c *Client) PretendEquallyNear() {
	for _, n := range c.router.Table().Nodes {
		n.PretendDistance(0)
	}
}

// ArrivalGap is how long Root waits after an answer at the epoch before.
const ArrivalGap = arrivalGap
