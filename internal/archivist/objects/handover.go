package objects

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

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

// PutHandover stores the charter that follows key's root log, and returns nil only if the store then has no other.
// One that was proposed and never stored has stopped nothing, so the registry may have gone on. It is finished only if it loses no more.
func PutHandover(ctx context.Context, store bucket.Creator, key *verify.RegistryKey, signed *wire.SignedCharter) error {
	path, data := handoverPath(key.ID(), key.Log()), codec.Append(nil, charterFile(signed))
	stored, err := bucket.SettleIf(ctx, store, path, data, maxObjectBytes, func(proposal []byte) error {
		if err := keepsAsMuch(proposal, signed, key); err != nil {
			return fmt.Errorf("an earlier recovery has left a hand-over unfinished, and %w; nothing was declared lost: "+
				"if no other recovery is running, delete %v/%s%s/ and run this again", err, store, path, bucket.BallotsSuffix)
		}
		return nil
	})
	if err == nil && !bytes.Equal(stored, data) {
		return ErrHandedOver
	}
	return err
}

// keepsAsMuch says what a proposed object would lose of all that own keeps. Both follow key.
func keepsAsMuch(proposal []byte, own *wire.SignedCharter, key *verify.RegistryKey) error {
	wanted, err := own.Check(key)
	if err != nil {
		return err
	}
	var proposed *wire.Charter
	signed := new(wire.SignedCharter)
	if err = codec.Decode(proposal, charterFile(signed)); err == nil {
		proposed, err = signed.Check(key)
	}
	if err != nil {
		return fmt.Errorf("it does not fit the backup: %w", err)
	}
	handoverOf := func(c *wire.Charter) *verify.Handover {
		later, _ := c.Follow(key) // Check has followed it.
		if chain := later.Successions(); later.Log() > key.Log() {
			return chain[len(chain)-1].Handover
		}
		return nil
	}
	switch theirs := handoverOf(proposed); {
	case theirs == nil:
		return errors.New("it is no hand-over")
	case theirs.Base < handoverOf(wanted).Base:
		return fmt.Errorf("it would declare all after epoch %d, of %s, lost", theirs.Base, theirs.BaseTime.UTC().Format(time.RFC3339))
	case len(proposed.Revoked) < len(wanted.Revoked):
		return errors.New("it lacks some revocations")
	}
	return nil
}

// The seeds of a recovered root log lie beside the hand-overs, one a line, after the signature of that log's first sealer.
func seedsPath(key *verify.RegistryKey) string {
	return fmt.Sprintf("%s%s/seeds-%d", registryPrefix(key.ID()), handoversFolder, key.Log())
}

// seedsMessage returns what is signed. No other signed text starts as it does.
func seedsMessage(key *verify.RegistryKey, lines []byte) []byte {
	return fmt.Appendf(nil, "seeds of %s %d\n%s", key.Fingerprint(), key.Log(), lines)
}

// PutSeeds stores where the cluster of key's root log is to run. Until that has an archive, nothing else shows a later recovery if it does (B12).
func PutSeeds(ctx context.Context, store bucket.Store, key *verify.RegistryKey, seeds []string, firstSealer ed25519.PrivateKey) error {
	lines := []byte(strings.Join(seeds, "\n"))
	return store.Put(ctx, seedsPath(key), bytes.NewReader(append(ed25519.Sign(firstSealer, seedsMessage(key, lines)), lines...)))
}

// Seeds returns what PutSeeds has stored. Root log 0 has none, nor has one that release 17d23150 began.
func Seeds(ctx context.Context, store bucket.Store, key *verify.RegistryKey) ([]string, error) {
	if key.Log() == 0 {
		return nil, nil
	}
	data, err := bucket.Get(ctx, store, seedsPath(key), maxObjectBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	const n = ed25519.SignatureSize
	if len(data) < n || !ed25519.Verify(key.Sealers(key.Log() * verify.LogEpochs)[0], seedsMessage(key, data[n:]), data[:n]) {
		return nil, fmt.Errorf("%v/%s: %w", store, seedsPath(key), ErrDamaged)
	}
	return strings.Fields(string(data[n:])), nil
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
