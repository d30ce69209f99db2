package registry

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps two copies of a recovery's folders from both starting (B14). Copies share every key, so only a third party can tell
// them apart. Each sealer claims its seat in the backup, with a number that it draws on its own disk. A first start takes most seats.

const (
	// ClaimFile says where a sealer must claim its seat before its right to a first start counts.
	ClaimFile = "first-start-claim.json"
	// claimantFile, in the DataDir, has the sealer's number.
	claimantFile = "claimant"
)

// A claimPlace is the content of a ClaimFile. One field is set.
type claimPlace struct {
	Bucket *bucket.Place `json:"bucket,omitempty"`
	Folder string        `json:"folder,omitempty"`
}

// These errors of ClaimFirstStart are final.
var (
	ErrClaimed = errors.New("another copy of this folder has claimed the first start, and a second would give the epochs two roots: " +
		"if that cluster is gone, recover the registry again")
	ErrNoArbiter = errors.New("this sealer cannot write in the backup's folder, so nothing keeps a second copy of these folders from starting too")
)

// requireClaim writes the ClaimFile for the backup that a recovery has read.
func (p *Process) requireClaim(from string) (err error) {
	var place claimPlace
	if bucket.IsURL(from) {
		place.Bucket = new(bucket.Place)
		*place.Bucket, err = bucket.FromEnvironment(from, os.Getenv)
	} else {
		place.Folder, err = filepath.Abs(from)
	}
	if err != nil {
		return err
	}
	text, err := encodeJSON(place)
	if err != nil {
		return err
	}
	return userfile.Write(p.Path(ClaimFile), text, 0o600)
}

// MustClaim reports whether the sealer has yet to claim its seat. What cannot be read counts as yes.
func (p *Process) MustClaim() bool {
	_, err := os.Lstat(p.Path(ClaimFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// dropClaim deletes the ClaimFile, and with it the bucket's credential.
func (p *Process) dropClaim() error {
	if err := os.Remove(p.Path(ClaimFile)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, syncPath(p.Dir))
	}
	return nil
}

// ClaimFirstStart ends MustClaim if it returns nil or ErrNoArbiter. It returns ErrHandedOver if a later recovery has replaced this one.
func (p *Process) ClaimFirstStart(ctx context.Context) error {
	var place claimPlace
	text, err := userfile.ReadText(p.Path(ClaimFile))
	if err == nil {
		err = json.Unmarshal(text, &place)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.Path(ClaimFile), err)
	}
	key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
	if err != nil {
		return err
	}
	if place.Bucket == nil {
		err = p.claimInFolder(ctx, place.Folder, key)
	} else if store, invalid := bucket.NewS3(*place.Bucket, nil); invalid != nil {
		return invalid
	} else {
		err = p.claim(ctx, store, key)
	}
	if err == nil || errors.Is(err, ErrNoArbiter) {
		return cmp.Or(p.dropClaim(), err)
	}
	return err
}

// claimInFolder allows for a folder that is only on the machine that ran the recovery, or only that user's.
func (p *Process) claimInFolder(ctx context.Context, dir string, key *verify.RegistryKey) error {
	store := bucket.NewFolder(durable.UserFiles, dir)
	_, ended, err := objects.Logs(ctx, store, key.ID())
	if err == nil && len(ended) == 0 {
		return ErrNoArbiter
	} else if err == nil {
		err = p.claim(ctx, store, key)
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w: %w", ErrNoArbiter, err)
	}
	return err
}

func (p *Process) claim(ctx context.Context, store bucket.Creator, key *verify.RegistryKey) error {
	if _, _, err := objects.Handover(ctx, store, key, key.Log()); err == nil {
		return ErrHandedOver
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := filepath.Join(p.Path(DataDir), claimantFile)
	own, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// It is durable before the backup has it, so after a crash the sealer knows its own claim.
		own = []byte(rand.Text())
		err = userfile.Replace(path, own, 0o600)
	}
	if err != nil {
		return err
	}
	holder, err := objects.ClaimStart(ctx, store, objects.LastLog(key), p.Self.ID, own)
	if err == nil && !bytes.Equal(holder, own) {
		return ErrClaimed
	}
	return err
}
