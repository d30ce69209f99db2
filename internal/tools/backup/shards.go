package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/tools/audit"
	"github.com/shardroot/shardroot/verify"
)

// This file finds out which shards an epoch had.

// fetchManifest needs either a sealer, which lists even the shards that nobody serves, or a holder of every shard.
func fetchManifest(ctx context.Context, c *client.Client, when []client.ReadOption) (m manifest, err error) {
	params := c.Verifier().Key().Params()
	err = c.Commitments(ctx, func(at client.Basis, claimed []client.Commitment) error {
		m = manifest{at.Signed.Bytes(), audit.Shards(claimed)}
		return audit.CheckCommitments(params, at.Root, claimed)
	}, when...)
	// Until a node has found the sealers silent, the readers who wait for them make it say overloaded.
	if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Code != string(httpwire.Unavailable) && refusal.Code != string(httpwire.Overloaded) {
		return m, err
	}
	signed, err := c.Root(ctx, when...)
	if err != nil {
		return m, err
	}
	shards, err := provenShards(ctx, c, signed.Epoch)
	if err != nil {
		return m, err
	}
	return manifest{signed.Bytes(), shards}, audit.CheckTiling(params, shards)
}

// provenShards returns an epoch's shards in key order, from the deeds that their proofs show.
// The map may be older or newer than the epoch, and only divides the work.
func provenShards(ctx context.Context, c *client.Client, epoch uint64) (shards []verify.Shard, err error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	parts := make([]verify.Shard, len(layout.Shards))
	for i := range parts {
		parts[i] = layout.Shards[i].Shard
	}
	var mu sync.Mutex
	err = inParallel(ctx, parts, func(int, int) {}, func(ctx context.Context, part verify.Shard) error {
		for key := part.Lo; ; {
			owner, err := ownerOf(ctx, c, epoch, key, part.Hi)
			if err != nil {
				return fmt.Errorf("no sealer lists the shards, and the one with key %.80q does not answer: %w", key, err)
			}
			if mu.Lock(); bytes.Equal(owner.Lo, key) {
				shards = append(shards, owner)
			}
			mu.Unlock()
			if key = owner.Hi; len(key) == 0 || !page.Below(key, part.Hi) {
				return nil
			}
		}
	})
	slices.SortFunc(shards, func(a, b verify.Shard) int { return bytes.Compare(a.Lo, b.Lo) })
	return shards, err
}

// ownerOf proves which shard has the first key of a range.
func ownerOf(ctx context.Context, c *client.Client, epoch uint64, start, end []byte) (owner verify.Shard, err error) {
	for segment, e := range c.Range(ctx, verify.Question{Start: start, End: end, Limit: 1, KeysOnly: true}, client.AtEpoch(epoch), client.WithVersions()) {
		if err = e; err == nil {
			owner = segment.Shards[0]
		}
		break
	}
	return owner, err
}
