// Package audit recomputes a root from every shard's commitment, and each
// commitment from the shard's records (promise 2 and condition 9).
package audit

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// shardsPerCore is how many shards are audited at once for each core, so that
// the cores have work while replies travel.
const shardsPerCore = 3

// Options say how deep an audit goes.
type Options struct {
	Full     bool // recompute each commitment from the records
	KeysOnly bool // with Full: take value hashes in place of values
	// Lease, unless nil, keeps the epoch of a full audit provable until release is called.
	Lease func(epoch uint64) (release func())
	// Progress, unless nil, is told of each shard that a full audit finishes.
	Progress func(done, total int)
}

// A Report says what an audit covered.
type Report struct {
	client.Basis
	Shards         int
	Pages, Records int // only in a full audit
}

// Run audits one epoch. An error that wraps client.ErrBadProof is a finding;
// any other means that the audit could not be finished.
func Run(ctx context.Context, c *client.Client, options Options, when ...client.ReadOption) (Report, error) {
	params := c.Verifier().Key().Params()
	var report Report
	var shards []client.Commitment
	err := c.Commitments(ctx, func(at client.Basis, claimed []client.Commitment) error {
		report.Basis, report.Shards, shards = at, len(claimed), claimed
		return CheckCommitments(params, at.Root, claimed)
	}, when...)
	if err != nil || !options.Full {
		return report, err
	}
	if options.Lease != nil {
		defer options.Lease(report.Epoch)()
	}
	var mu sync.Mutex
	done := 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsPerCore * runtime.GOMAXPROCS(0))
	for _, shard := range shards {
		group.Go(func() error {
			r := NewRecount(params, shard.Shard, options.KeysOnly)
			if err := r.fetch(ctx, c, report.Epoch, shard); err != nil {
				return fmt.Errorf("shard %d at epoch %d: %w", shard.Number, report.Epoch, err)
			}
			mu.Lock()
			defer mu.Unlock()
			report.Pages, report.Records, done = report.Pages+r.Pages(), report.Records+r.Records(), done+1
			if options.Progress != nil {
				options.Progress(done, len(shards))
			}
			return nil
		})
	}
	err = group.Wait()
	return report, err
}

// CheckTiling returns nil only if the shards, in key order, are different ones
// and own every key once.
func CheckTiling(params scheme.Params, shards []verify.Shard) error {
	claims := make([]commitment.Claim, len(shards))
	for i, s := range shards {
		claims[i] = commitment.Claim{Shard: s.Number, Lo: s.Lo, Hi: s.Hi}
	}
	return commitment.CheckTiling(params, claims)
}

// Shards returns the shard of each commitment.
func Shards(commitments []client.Commitment) []verify.Shard {
	shards := make([]verify.Shard, len(commitments))
	for i, c := range commitments {
		shards[i] = c.Shard
	}
	return shards
}

// CheckCommitments returns nil only if the shards' ranges tile the key space,
// and their deeds and data add up to root.
func CheckCommitments(params scheme.Params, root verify.Root, shards []client.Commitment) error {
	claims := make([]commitment.Claim, len(shards))
	for i, s := range shards {
		claims[i] = commitment.Claim{Shard: s.Number, Lo: s.Lo, Hi: s.Hi}
		if _, err := claims[i].Data.SetBytes(s.Data[:]); err != nil {
			return fmt.Errorf("shard %d: %w", s.Number, err)
		}
	}
	return commitment.CheckSum(params, root, claims)
}

// terms are multiples of base points, which are given by their field elements.
type terms struct {
	bases   [][2]fp.Element
	scalars []scheme.Scalar
}

func (t *terms) add(base [2]fp.Element, scalar scheme.Scalar) {
	t.bases, t.scalars = append(t.bases, base), append(t.scalars, scalar)
}

func (t *terms) sum() scheme.Point {
	points := make([]scheme.Point, len(t.bases))
	curve.MapToG1(points, t.bases)
	var out [1]scheme.Point
	curve.Sums(out[:], []curve.Sum{{Points: points, Scalars: t.scalars}})
	return out[0]
}
