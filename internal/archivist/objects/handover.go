package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps each hand-over, as the first charter of the new root log. Its name has no
// hash, but is the number of the log which it ends, and it is never replaced, so the hand-overs form one line (B10).

// ErrHandedOver means that another hand-over has ended the same root log.
var ErrHandedOver = errors.New("another restore has handed the registry over meanwhile")

const handoversFolder = "/handovers"

func handoverPath(id [32]byte, endedLog uint64) string {
	return registryPrefix(id) + handoversFolder + "/" + strconv.FormatUint(endedLog, 10)
}

// Handover returns the charter that has followed a root log, and key with its successions. The error wraps fs.ErrNotExist if there is none.
func Handover(ctx context.Context, store bucket.Store, key *verify.RegistryKey, endedLog uint64) (*wire.SignedCharter, *verify.RegistryKey, error) {
	path, signed := handoverPath(key.ID(), endedLog), new(wire.SignedCharter)
	data, err := bucket.Get(ctx, store, path, maxObjectBytes)
	if err != nil {
		return nil, nil, err
	}
	var charter *wire.Charter
	if err = codec.Decode(data, charterFile(signed)); err == nil {
		charter, err = signed.Check(key)
	}
	if err == nil {
		key, err = charter.Follow(key)
	}
	if err == nil && verify.LogOf(signed.Epoch) <= endedLog {
		err = errors.New("it is no hand-over")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%v/%s: %w: %w", store, path, ErrDamaged, err)
	}
	return signed, key, nil
}

// PutHandover stores the charter that follows a root log, and returns nil only if the store then has no other.
func PutHandover(ctx context.Context, store bucket.Creator, id [32]byte, endedLog uint64, signed *wire.SignedCharter) error {
	path, data := handoverPath(id, endedLog), codec.Append(nil, charterFile(signed))
	stored, err := bucket.Settle(ctx, store, path, data, maxObjectBytes)
	if err == nil && !bytes.Equal(stored, data) {
		return ErrHandedOver
	}
	return err
}

// Logs returns the numbers of the root logs that have a folder in a store, and of those that a hand-over there has ended. Both ascend.
func Logs(ctx context.Context, store bucket.Store, id [32]byte) (begun, ended []uint64, err error) {
	numbersIn := func(folder string) (numbers []uint64) {
		entries, failure := store.List(ctx, folder)
		for _, e := range entries {
			if n, err := strconv.ParseUint(e.Name, 10, 64); err == nil && strconv.FormatUint(n, 10) == e.Name {
				numbers = append(numbers, n)
			}
		}
		err = errors.Join(err, failure)
		return slices.Sorted(slices.Values(numbers))
	}
	begun, ended = numbersIn(registryPrefix(id)), numbersIn(registryPrefix(id)+handoversFolder)
	return begun, ended, err
}

// ClaimStart stores who has a sealer's seat at the first start of a root log, unless another has. It returns the one that has (B14).
func ClaimStart(ctx context.Context, store bucket.Creator, log Log, seat wire.Peer, claimant []byte) ([]byte, error) {
	return bucket.Settle(ctx, store, fmt.Sprintf("%s/starts/%d-%v", registryPrefix(log.Registry), log.Number, seat), claimant, maxObjectBytes)
}
