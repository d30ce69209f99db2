package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// This file reads the versions of the keys under the prefixes in Config.History.

// MaxKeptKeyBytes is the longest key under such a prefix: 1,013. None has a zero byte.
const MaxKeptKeyBytes = kept.MaxKeyBytes

// ErrNoHistory means that Config.History lists no prefix of the key. An operator's keep-history adds one.
var ErrNoHistory = verify.ErrNoHistory

// A Version is what a key became in one epoch. Its fields are Epoch, Value and Deleted, and Era for restored registries.
type Version = verify.Version

// WithVersions has Range yield the versions under kept prefixes as the records that they are.
func WithVersions() ReadOption { return func(r *read) { r.withVersions = true } }

// OnSegment has History and GetAsOf pass on each segment that they prove. Segment.AddTo makes a receipt of those.
func OnSegment(f func(*Segment)) ReadOption { return func(r *read) { r.onSegment = f } }

// History proves every version of a key, newest first, back to and including those of the epoch since. With 0 it
// yields all. One root proves them, however old they are, and memory stays bounded. An error ends the sequence.
func (c *Client) History(ctx context.Context, key []byte, since uint64, options ...ReadOption) iter.Seq2[Version, error] {
	p, err := c.verifier.KeptPrefixOf(key)
	if err != nil {
		return func(yield func(Version, error) bool) { yield(Version{}, err) }
	}
	q := verify.VersionsSince(p, key, since)
	return func(yield func(Version, error) bool) {
		err := c.versions(ctx, q, max(p.From, since), []uint64{p.From}, options, func(v Version) bool { return yield(v, nil) })
		if err != nil {
			yield(Version{}, err)
		}
	}
}

// GetAsOf proves what a key was at an epoch, under the latest root. A key that had never existed is Deleted in epoch 0.
// An epoch from before the history began is read as Get reads it, if it is still provable, and also gives epoch 0.
func (c *Client) GetAsOf(ctx context.Context, key []byte, epoch uint64, options ...ReadOption) (Version, error) {
	p, err := c.verifier.KeptPrefixOf(key)
	if err != nil {
		return Version{}, err
	}
	if epoch < p.From {
		answer, err := c.Get(ctx, key, append(slices.Clip(options), AtEpoch(epoch))...)
		if err != nil {
			return Version{}, fmt.Errorf("the history of %.80q begins with epoch %d: %w", p.Prefix, p.From, err)
		}
		return Version{Value: answer.Value, Deleted: !answer.Present, Era: p.Era}, nil
	}
	found := Version{Deleted: true, Era: p.Era}
	err = c.versions(ctx, verify.VersionAsOf(p, key, epoch), epoch, []uint64{p.From, epoch}, options, func(v Version) bool {
		found = v
		return true
	})
	if err != nil {
		return Version{}, err
	}
	return found, nil
}

// versions yields the answer to q, which holds only under the root of the epoch from or a later one,
// and only if no hand-over has undone the epochs in past.
func (c *Client) versions(ctx context.Context, q verify.Question, from uint64, past []uint64, options []ReadOption, yield func(Version) bool) error {
	r, err := c.newRead(options)
	if err != nil {
		return err
	} else if r.epoch.Set && r.epoch.N < from {
		return fmt.Errorf("the root of epoch %d cannot prove these versions; that takes epoch %d or a later one", r.epoch.N, from)
	}
	for segment, err := range c.Range(ctx, q, append(slices.Clip(options), MinEpoch(from))...) {
		if err != nil {
			return err
		} else if i := slices.IndexFunc(past, func(epoch uint64) bool { return !c.Key().Precedes(epoch, segment.Epoch) }); i >= 0 {
			return errLost(past[i])
		} else if r.onSegment != nil {
			r.onSegment(segment)
		}
		for i := range segment.Records {
			_, version, err := verify.VersionOf(&segment.Records[i])
			if err != nil {
				return fmt.Errorf("%w: %w", ErrBadProof, err)
			} else if !yield(version) {
				return nil
			}
		}
	}
	return nil
}

// hideVersions has q leave out the versions in its range, unless it asks for nothing else.
func (r *read) hideVersions(q *verify.Question) {
	q.HideVersions = nil
	if r.withVersions {
		return
	}
	epoch := uint64(math.MaxUint64)
	if r.epoch.Set {
		epoch = r.epoch.N
	}
	q.HideVersions = r.client.kept.HiddenIn(q.Start, q.End, epoch)
	for _, prefix := range q.HideVersions {
		r.raiseFloor(r.client.kept.Of([]byte(prefix)).From)
	}
}

// recordsFor returns how many records to ask a node for, which counts the versions that q hides.
func recordsFor(q *verify.Question) uint64 {
	const recordsPerKey, spare = 4, 64
	if len(q.HideVersions) == 0 {
		return uint64(q.Limit)
	}
	return recordsPerKey*uint64(min(q.Limit, 1<<30)) + spare
}
