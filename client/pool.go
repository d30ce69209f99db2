package client

import (
	"context"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file pools the cosignatures of several relays. A witness keeps one size for a log, so the relay
// that is nearest to it may always move it on first, and then no relay has the cosignatures of all.

// poolTries is how often relays are asked for what they have, since at one moment they may differ by a checkpoint.
const poolTries = 3

// pooled returns a root that passes the policy with the cosignatures of all relays together, or nil.
func (c *Client) pooled(ctx context.Context, key *verify.RegistryKey, request httpwire.CosignedRequest) *verify.SignedRoot {
	w := &c.witnessing
	if len(w.relays) < 2 || w.need < 2 {
		return nil
	}
	request.Need = 1
	pool := map[verify.Checkpoint][]verify.Cosignature{}
	for range poolTries {
		least := request.MinSize
		for _, s := range c.offers(ctx, key, codec.Append(nil, &request)) {
			if s == nil || s.Checkpoint.Size < least {
				continue
			}
			good := pool[s.Checkpoint]
			for _, witness := range w.witnesses {
				its := func(c verify.Cosignature) bool { return c.KeyHash == witness.KeyHash() }
				if !slices.ContainsFunc(good, its) && key.CheckWitnesses(s, []verify.Witness{witness}, 1) == nil {
					good = append(good, s.Cosignatures[slices.IndexFunc(s.Cosignatures, its)])
				}
			}
			if pool[s.Checkpoint], s.Cosignatures = good, good; w.check(key, s) == nil {
				return s
			}
			request.MinSize = max(request.MinSize, s.Checkpoint.Size)
		}
	}
	return nil
}

// offers returns each relay's reply to a request if the sealers signed it, and otherwise nil.
func (c *Client) offers(ctx context.Context, key *verify.RegistryKey, body []byte) []*verify.SignedRoot {
	ctx, cancel := context.WithTimeout(ctx, followUpTimeout)
	defer cancel()
	offers := make([]*verify.SignedRoot, len(c.witnessing.relays))
	var asked sync.WaitGroup
	for i, relay := range c.witnessing.relays {
		asked.Go(func() {
			if data, err := c.fetch(ctx, relay, httpwire.PathCosigned, &httpwire.Query{}, body); err == nil {
				offers[i], _ = key.CheckSignedRoot(data) // The usual request reports a relay's faults.
			}
		})
	}
	asked.Wait()
	return offers
}
