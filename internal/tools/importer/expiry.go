package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file waits until the writes of a run that was killed can no longer be applied.

// ErrUnwritable says that the registry takes no write of a key from this client.
var ErrUnwritable = errors.New("it cannot be written")

// A Registry is what AwaitExpiry needs of a client.Client.
type Registry interface {
	Write(ctx context.Context, writes ...client.Write) ([]client.Result, error)
	RootFrom(ctx context.Context, epoch uint64) (*verify.SignedRoot, error)
}

// RootFrom implements Registry.
func (c Client) RootFrom(ctx context.Context, epoch uint64) (*verify.SignedRoot, error) {
	return c.Root(ctx, client.MinEpoch(epoch))
}

// AwaitExpiry returns once no write that was signed before the call can be applied. key is that of one of them.
//
// Ids age by regular seals, and no root says whether it is one. So the key's primary, which knows, has the
// last word. It is asked only once the roots bear it out, since it may have lost its table, or be lying.
func AwaitExpiry(ctx context.Context, r Registry, key []byte) error {
	// Any node's latest root may be older than the ids, but a new decision cannot be.
	began, err := probe(ctx, r, key, 0, client.ConditionFailed)
	if err == nil {
		err = awaitSealing(ctx, r, began.Epoch)
	}
	if err == nil {
		_, err = probe(ctx, r, key, began.Epoch, client.IDTooOld)
	}
	return err
}

// probe sends writes whose condition nothing meets, until one ends for the wanted reason. Their ids are of idEpoch, unless that is zero.
func probe(ctx context.Context, r Registry, key []byte, idEpoch uint64, wanted client.Reason) (client.Result, error) {
	for {
		w := client.Write{Key: key, IfValueHash: &[32]byte{1}}
		if w.RetryOf.Epoch = idEpoch; idEpoch > 0 {
			rand.Read(w.RetryOf.Nonce[:])
		}
		switch results, err := r.Write(ctx, w); {
		case errors.Is(err, client.ErrBadProof), errors.Is(err, client.ErrReadOnly):
			return client.Result{}, err
		case err != nil: // The registry is away.
		case results[0].Reason == wanted:
			return results[0], nil
		case results[0].Reason == client.Forbidden, results[0].Reason == client.BadInput:
			return results[0], fmt.Errorf("%w: %s: %s", ErrUnwritable, results[0].Reason, results[0].Detail)
		}
		if !wait.For(ctx, rereadPause) {
			return client.Result{}, ctx.Err()
		}
	}
}

// awaitSealing returns once the roots from an epoch on show idLife of sealing. No gap between two counts for more than the usual one.
func awaitSealing(ctx context.Context, r Registry, next uint64) error {
	gaps := make([]time.Duration, 2) // They ascend. The zeros keep a first, long one from being the median.
	var last *verify.SignedRoot
	for aged := time.Duration(0); aged < idLife; {
		root, err := r.RootFrom(ctx, next)
		if err != nil && (errors.Is(err, client.ErrBadProof) || !wait.For(ctx, rereadPause)) {
			return err
		} else if err != nil {
			continue
		}
		if last != nil {
			seals := time.Duration(root.Epoch - last.Epoch)
			gap := max(0, root.Time.Sub(last.Time)/seals)
			gaps = append(gaps, gap)
			slices.Sort(gaps)
			aged += seals * min(gap, gaps[len(gaps)/2])
		}
		last, next = root, root.Epoch+1
	}
	return nil
}
