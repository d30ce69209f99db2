package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

const (
	maxFilesDamaged, maxBitsFlipped = 3, 8
	// twinHost is a second loopback address, on which a twin can have its original's ports.
	twinHost = "127.0.0.2"
)

func (r *runner) wipe(p process) error {
	r.kill(p)
	r.step("wipe", p)
	if err := os.RemoveAll(p.DataDir); err != nil {
		return err
	}
	return r.rebuild(p)
}

// rebuild starts a process whose disk was harmed, and sometimes interrupts its repair.
func (r *runner) rebuild(p process) error {
	if err := r.start(p); err != nil || !r.oneIn(3) {
		return err
	}
	r.sleep(r.between(0, maxLife))
	return r.crashLoop(p)
}

// snapshot copies a folder of p as a disk's snapshot would, and returns the copy.
func (r *runner) snapshot(p process, dir string) (string, error) {
	r.step("copy the disk of", p)
	copied := filepath.Join(r.cluster.Dir, "copy-of-"+p.Name)
	p.Pause()
	defer p.Resume()
	// The signal takes a moment, and a system call that is under way finishes.
	r.sleep(minHold)
	return copied, os.CopyFS(copied, os.DirFS(dir))
}

// replaceDisk gives a dead process an old copy of its data.
func (r *runner) replaceDisk(p process, old string) error {
	r.step("restore", p)
	if err := os.RemoveAll(p.DataDir); err != nil {
		return err
	}
	return os.Rename(old, p.DataDir)
}

func (r *runner) restore(p process) error {
	old, err := r.snapshot(p, p.DataDir)
	if err != nil {
		return err
	}
	r.hold()
	r.kill(p)
	if err := r.replaceDisk(p, old); err != nil {
		return err
	}
	return r.rebuild(p)
}

// oldMajority leaves the last writes with one replica or sealer that is down, while
// one of the others lags and one has an old disk. Those two must not go on alone.
func (r *runner) oldMajority() error {
	group := r.members()
	if r.oneIn(3) {
		group = r.shuffled(r.cluster.Sealers)
	}
	// A bare majority stays, and all of it but the last goes down with the only copies.
	majority := len(group)/2 + 1
	restored := group[majority-1]
	old, err := r.snapshot(restored, restored.DataDir)
	if err != nil {
		return err
	}
	r.kill(group[majority:]...)
	r.sleep(r.between(maxHold/2, maxHold))
	r.kill(group[:majority]...)
	if err := r.replaceDisk(restored, old); err != nil {
		return err
	}
	if err := r.start(group[majority-1:]...); err != nil {
		return err
	}
	r.sleep(r.between(maxHold/2, maxHold))
	return nil
}

func (r *runner) corrupt(p process) error {
	r.kill(p)
	// Files are drawn by kind, or the many slices of the opening key would take all the damage.
	// The lock and the label hold no data.
	byKind := map[string][]string{}
	var kinds []string
	err := filepath.WalkDir(p.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && entry.Name() != lockfile.Name && !strings.HasPrefix(entry.Name(), registry.OwnerPrefix) {
			kind := filepath.Dir(path) + filepath.Ext(path)
			if byKind[kind] = append(byKind[kind], path); len(byKind[kind]) == 1 {
				kinds = append(kinds, kind)
			}
		}
		return err
	})
	for n := 1 + r.rand.IntN(maxFilesDamaged); n > 0 && err == nil && len(kinds) > 0; n-- {
		files := byKind[kinds[r.rand.IntN(len(kinds))]]
		err = r.damage(p, files[r.rand.IntN(len(files))])
	}
	if err != nil {
		return err
	}
	return r.rebuild(p)
}

// damage flips bits in a file, zeroes a stretch of it, truncates it or deletes it.
func (r *runner) damage(p process, path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It was drawn twice.
	} else if err != nil {
		return err
	}
	name := path[len(p.DataDir)+1:]
	if len(data) == 0 || r.oneIn(6) {
		r.step("delete "+name+" of", p)
		return os.Remove(path)
	}
	switch at := r.rand.IntN(len(data)); r.rand.IntN(4) {
	case 0:
		r.step(fmt.Sprintf("truncate %s from %d to %d bytes on", name, len(data), at), p)
		data = data[:at]
	case 1:
		r.step("zero part of "+name+" of", p)
		clear(data[at : at+1+r.rand.IntN(len(data)-at)])
	default:
		r.step("flip bits in "+name+" of", p)
		for range 1 + r.rand.IntN(maxBitsFlipped) {
			data[r.rand.IntN(len(data))] ^= 1 << r.rand.IntN(8)
		}
	}
	return os.WriteFile(path, data, 0o600)
}

// twin runs a second process from a copy of p's folder. Either may end by itself.
// The twin's disk is thrown away with whatever it alone has attested.
func (r *runner) twin(p process) error {
	copied, err := r.snapshot(p, p.Folder.Dir)
	if err != nil {
		return err
	}
	log, err := os.Create(p.Log + ".twin")
	if err != nil {
		return err
	}
	defer log.Close()
	command := append(slices.Clone(p.Command), "--dir", copied, "--bind", twinHost)
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	twin := daemon.Child(ctx, command, log)
	r.step("start a twin of", p)
	r.expectEnd(p, true)
	if err := twin.Start(); err != nil {
		return err
	}
	r.sleep(r.between(maxLife, maxHold))
	_ = twin.Process.Kill()
	_ = twin.Wait()
	// The original may not have heard yet that it was replaced.
	r.kill(p)
	return os.RemoveAll(copied)
}
