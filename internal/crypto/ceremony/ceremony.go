// Package ceremony makes an opening key that no one party can abuse (condition 12).
//
// Each party makes a whole key from secrets of its own, and the registry's key
// is their sum, so it is safe if any one party forgot its secrets. No party
// takes another's work as input. A contribution and a sum are the same kind of
// thing: a key folder with a transcript. All work goes shard by shard, so memory
// does not grow with the slices.
package ceremony

import (
	"context"
	crand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// ErrInvalid means that a key is not what it claims to be, and must not be used.
var ErrInvalid = errors.New("the key does not verify")

// RegistryID returns the id of the registry that the parties have agreed to call name.
func RegistryID(name string) [sha256.Size]byte {
	return sha256.Sum256([]byte("shardroot registry 1 " + name))
}

// Contribute writes one party's key to dir, from fresh secrets that it then forgets.
func Contribute(ctx context.Context, fs vfs.FS, dir string, params scheme.Params, party string, progress setup.Progress) (*Key, error) {
	if err := errors.Join(params.Validate(), CheckName(party)); err != nil {
		return nil, err
	}
	secrets, err := setup.NewSecrets(params.Shape)
	if err != nil {
		return nil, err
	}
	defer secrets.Erase()
	contribution, err := prove(params, party, secrets)
	if err != nil {
		return nil, err
	}
	return write(ctx, fs, dir, params, Transcript{contribution}, progress, func(shard uint32) (*setup.ShardKeys, error) {
		return secrets.ShardKeys(params, shard), nil
	})
}

func write(ctx context.Context, fs vfs.FS, dir string, params scheme.Params, t Transcript,
	progress setup.Progress, keys func(shard uint32) (*setup.ShardKeys, error),
) (*Key, error) {
	if err := setup.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	// The transcript goes first, since it is the manifest that marks a folder finished.
	if err := durable.WriteFile(fs, fs.PathJoin(dir, transcriptName), codec.Append(nil, &t)); err != nil {
		return nil, err
	}
	m, err := setup.Write(ctx, fs, dir, params, t.verifyingKey(), progress, keys)
	if err != nil {
		return nil, err
	}
	return &Key{dir, m, t, setup.NewFolder(fs, dir, m, nil)}, nil
}

// Combine writes the sum of one or more keys to dir, and verifies it as it goes.
// If that fails, the error names the input at fault and dir is left unfinished.
func Combine(ctx context.Context, fs vfs.FS, dir string, inputs []*Key, progress setup.Progress) (*Key, error) {
	params := inputs[0].Manifest.Params
	var all Transcript
	for _, in := range inputs {
		if !reflect.DeepEqual(in.Manifest.Params, params) {
			return nil, fmt.Errorf("%s and %s are for different registries or shapes", inputs[0].Dir, in.Dir)
		}
		all = append(all, in.Transcript...)
	}
	if err := all.check(params); err != nil {
		return nil, err
	}
	checker := commitment.NewChecker(params, all.verifyingKey())
	return write(ctx, fs, dir, params, all, progress, func(shard uint32) (*setup.ShardKeys, error) {
		sum, err := addShard(inputs, shard)
		if err != nil || fits(checker, params, shard, sum) {
			return sum, err
		}
		// A verifying key has only one opening key, so while the sum fits it, the
		// inputs need no check of their own.
		for _, in := range inputs {
			if err := in.verifyShard(shard); err != nil {
				return nil, err
			}
		}
		return nil, fmt.Errorf("%w: the inputs verify and their sum does not, so this machine is faulty", ErrInvalid)
	})
}

// addShard returns the sum of the inputs' keys of one shard number.
func addShard(inputs []*Key, shard uint32) (*setup.ShardKeys, error) {
	sum, err := inputs[0].shardKeys(shard)
	if err != nil {
		return nil, err
	}
	for _, in := range inputs[1:] {
		k, err := in.shardKeys(shard)
		if err != nil {
			return nil, err
		}
		sum.Keys = addPoints(sum.Keys, k.Keys)
		sum.Deed = slices.Concat(sum.Deed[:1], addPoints(sum.Deed[1:], k.Deed[1:]))
	}
	return sum, nil
}

func addPoints(a, b []setup.Point) []setup.Point {
	ones := []int64{1, 1}
	pairs, sums := make([][2]setup.Point, len(a)), make([]curve.SmallSum, len(a))
	for i := range a {
		pairs[i] = [2]setup.Point{a[i], b[i]}
		sums[i] = curve.SmallSum{Points: pairs[i][:], Weights: ones}
	}
	out := make([]setup.Point, len(a))
	curve.SmallSums(out, sums)
	return out
}

// Verify checks every point of the key against its verifying key.
func (k *Key) Verify(ctx context.Context, progress setup.Progress) error {
	return setup.EachShard(ctx, k.Manifest.Params.Shards(), progress, k.verifyShard)
}

func (k *Key) shardKeys(shard uint32) (*setup.ShardKeys, error) {
	keys, err := k.folder.ShardKeys(shard)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, k.Dir, err)
	}
	return keys, nil
}

func (k *Key) verifyShard(shard uint32) error {
	keys, err := k.shardKeys(shard)
	if err == nil && !fits(k.folder.Checker(), k.Manifest.Params, shard, keys) {
		return fmt.Errorf("%w: the points in %s do not fit its verifying key", ErrInvalid, k.Dir)
	}
	return err
}

func fits(checker *commitment.Checker, params scheme.Params, shard uint32, k *setup.ShardKeys) bool {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // It never fails.
	return slices.Equal(setup.Bases(params, shard), slices.Concat(k.Bases, k.Deed[:1])) &&
		checker.CheckKeys(shard, k.Deed, k.Bases, k.Keys, rand.NewChaCha8(seed))
}
