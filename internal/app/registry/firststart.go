package registry

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps a registry from starting twice. After the loss of every disk, its first folders would sign a
// second log under the key that clients have pinned. So a first start takes a right, which is a file in each
// sealer's folder. The right expires, and it ends for good in every folder that is known to have outlived it.

const (
	// FirstStartFile holds the time until which a sealer may help to seal the registry's first epoch.
	FirstStartFile = "first-start"
	// startedFile says, by being there, that the registry has had a root. It is in sealers' folders,
	// and in the registry's own once all the sealers' folders in that have it.
	startedFile = "started"
	// FirstStartLife is how long a right to a first start lasts.
	FirstStartLife = 24 * time.Hour
)

// ErrStarted refuses a right to a first start in a folder that knows of a root.
var ErrStarted = errors.New("this registry has had a root, and a second start would give its epochs two: restore it from its backup")

// FirstStart returns what a sealer's folder says of a first start at the given time. What cannot be read allows none.
func (p *Process) FirstStart(now time.Time) wire.FirstStart {
	if _, err := os.Lstat(p.Path(startedFile)); err == nil {
		return wire.FirstStartOver
	} else if !errors.Is(err, fs.ErrNotExist) {
		return wire.FirstStartUnallowed
	}
	text, err := userfile.ReadText(p.Path(FirstStartFile))
	if err != nil || p.MustClaim() {
		return wire.FirstStartUnallowed
	}
	// A wrong clock, here or where the right was given, may prolong it by one more life at most.
	if until, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text))); err != nil || now.After(until) || until.Sub(now) > 2*FirstStartLife {
		return wire.FirstStartUnallowed
	}
	return wire.FirstStartAllowed
}

// AllowFirstStart gives a sealer the right to a first start for FirstStartLife. A running sealer picks it up by itself.
func (p *Process) AllowFirstStart(now time.Time) error {
	if p.FirstStart(now) == wire.FirstStartOver {
		return ErrStarted
	}
	return userfile.Replace(p.Path(FirstStartFile), []byte(now.Add(FirstStartLife).UTC().Format(time.RFC3339)+"\n"), 0o644)
}

// EndFirstStart records in a sealer's folder that the registry has had a root.
func (p *Process) EndFirstStart() error {
	err := os.Remove(p.Path(FirstStartFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, markStarted(p.Dir), p.dropClaim())
}

func markStarted(dir string) error {
	return userfile.Replace(filepath.Join(dir, startedFile), []byte("This registry has had a root, so its first folders must never start it again.\n"), 0o644)
}

// MayKeepFirstStart reports whether dir is one that Create wrote, and that EndFirstStarts has yet to go through.
func MayKeepFirstStart(dir string) bool {
	if _, err := os.Lstat(filepath.Join(dir, startedFile)); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	machines, err := os.Open(filepath.Join(dir, machinesDir))
	return err == nil && machines.Close() == nil
}

// EndFirstStarts is EndFirstStart for each sealer's folder that is kept in dir, once a root under key has been seen.
// It leaves the folders of another registry alone.
func EndFirstStarts(dir string, key *verify.RegistryKey) error {
	files, err := fs.Glob(os.DirFS(dir), machinesDir+"/*/sealer-*/"+processFile)
	if err != nil {
		return err
	}
	for _, file := range files {
		p, err := ReadProcess(filepath.Join(dir, filepath.Dir(file)))
		if err != nil {
			continue // It cannot start either.
		}
		if own, err := verify.ParseRegistryKey(p.Settings.RegistryKey); err != nil || own.ID() != key.ID() || own.Log() > key.Log() {
			return nil
		}
		if err := p.EndFirstStart(); err != nil {
			return fmt.Errorf("end the right to a first start in %s: %w", p.Dir, err)
		}
	}
	return markStarted(dir)
}
