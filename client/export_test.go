package client

import "context"

// ReplaceMap does what a doubt of the map does, and waits for it.
func (c *Client) ReplaceMap(ctx context.Context) error { return c.router.Load(ctx, true) }
