package watchlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file lets the reader of a watch's pipe say which steps it has finished, in a file beside the state.
//
// The watch writes a frame at the file's start, and the reader one at readerOffset. The reader's counts only if both
// name the same run. One that is torn or lost confirms nothing, which makes the watch print steps again.
// A reader holds the file's lock for as long as it lives, since its writes may be under way until then.

const (
	confirmationsSuffix = ".confirmed"
	readerOffset        = 512
	// pollGap is the pause between two looks at what the other side has done.
	pollGap = 10 * time.Millisecond
)

// An Offer tells the reader of one run of a watch where to confirm steps. It is part of the start line.
type Offer struct {
	File string `json:"file"`
	Run  string `json:"run"`
	// Repeats says that the first steps are left from an earlier run, whose reader may have begun to write them.
	Repeats bool `json:"repeats,omitempty"`
}

type watchPart struct {
	run string
	// unconfirmed says that changes have been passed on the word of the pipe alone, and that no reader has been told.
	unconfirmed bool
}

func (p *watchPart) Walk(c *codec.C) {
	c.Magic("confirmations 1\n")
	c.String(&p.run)
	c.Bool(&p.unconfirmed)
}

type readerPart struct {
	run string
	end uint64 // the steps to the epochs before it are confirmed
}

func (p *readerPart) Walk(c *codec.C) {
	c.String(&p.run)
	codec.Uint(c, &p.end)
}

type confirmations struct{ *os.File }

// read returns zero for a part that cannot be read.
func (f confirmations) read() (w watchPart, r readerPart) {
	data := make([]byte, 2*readerOffset)
	_, _ = f.ReadAt(data, 0) // The frames have checksums.
	if _, err := frame.Next(data, &w); err != nil {
		return watchPart{}, readerPart{}
	}
	if _, err := frame.Next(data[readerOffset:], &r); err != nil || r.run != w.run {
		r = readerPart{}
	}
	return w, r
}

func (f confirmations) write(part codec.Walker, offset int64) error {
	_, err := f.WriteAt(frame.Append(nil, part), offset)
	return err
}

// tryLock reports false if somebody else has the lock. A file system without locks grants all.
func (f confirmations) tryLock() bool {
	return !errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// isRead reports whether a reader of this run or an earlier one is alive.
func (f confirmations) isRead() bool {
	if !f.tryLock() {
		return true
	}
	_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // It fails only where there are no locks.
	return false
}

// openConfirmations opens the file beside a state. Unless it is to create one, the result may have no File.
func openConfirmations(statePath string, create bool) (confirmations, error) {
	path, flags := userfile.Target(statePath)+confirmationsSuffix, os.O_RDWR
	if dir, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		path = dir + string(filepath.Separator) + path // It is not cleaned, for the reason that Target gives.
	}
	if create {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(path, flags, 0o666)
	if !create && errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return confirmations{file}, err
}

// ErrUnreachable means that a reader cannot confirm steps to the watch that it reads.
var ErrUnreachable = errors.New("the watch cannot be told what was imported")

// A Confirmer is the reader's side. A pipe may carry many runs, of many watches. It is safe for concurrent use.
type Confirmer struct {
	// Waits is called before a wait for another reader of the same state.
	Waits func()

	mu    sync.Mutex               // also held to write a part, so that an old run's does not replace a new one's
	files map[string]confirmations // that it has locked
}

// A Registration is a Confirmer's for one run.
type Registration struct {
	// Inherits says that the run repeats steps which another process may have begun to write.
	Inherits bool
	// Missed says that earlier changes went to a reader which confirmed nothing.
	Missed bool

	owner *Confirmer
	file  confirmations
	run   string
}

// Register has the watch keep each step until it is confirmed. It first waits for an earlier run's reader to end.
// An offer is input, so nothing is written to a file that does not name its run already.
func (c *Confirmer) Register(ctx context.Context, offer Offer) (_ *Registration, err error) {
	c.mu.Lock()
	f, held := c.files[offer.File]
	c.mu.Unlock()
	if !held {
		if f, err = c.lock(ctx, offer); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files == nil {
		c.files = map[string]confirmations{}
	}
	c.files[offer.File] = f
	r := &Registration{Inherits: offer.Repeats && !held, owner: c, file: f, run: offer.Run}
	// The watch writes its part before it reads this one, so either it keeps a step or Missed says so.
	err = r.write(0)
	w, _ := f.read()
	r.Missed = w.unconfirmed
	return r, err
}

// lock opens an offer's file, and waits for its lock.
func (c *Confirmer) lock(ctx context.Context, offer Offer) (_ confirmations, err error) {
	if info, err := os.Stat(offer.File); err != nil || !info.Mode().IsRegular() {
		return confirmations{}, fmt.Errorf("%w: there is no file %s here", ErrUnreachable, offer.File)
	}
	file, err := os.OpenFile(offer.File, os.O_RDWR, 0)
	if err != nil {
		return confirmations{}, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	f := confirmations{file}
	for tries := 0; err == nil; tries++ {
		locked := f.tryLock()
		switch w, r := f.read(); {
		case w.run != offer.Run && tries > 0:
			// To go on would write old values over those of that run's reader.
			err = errors.New("a later run of the watch has begun, and prints these lines again")
		case w.run != offer.Run || w.run == "":
			err = fmt.Errorf("%w: %s is not that of this run of it", ErrUnreachable, offer.File)
		case r.run != "":
			err = fmt.Errorf("%w: another import has read this run of it", ErrUnreachable)
		case locked:
			return f, nil
		case !wait.For(ctx, pollGap):
			err = ctx.Err()
		case tries == 1: // The watch takes the lock for a moment too.
			c.Waits()
		}
	}
	return confirmations{}, errors.Join(err, file.Close())
}

// Close lets the next reader begin.
func (c *Confirmer) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		_ = f.Close() // A confirmation that is lost costs only time.
	}
}

// Confirm says that the steps up to an epoch are finished. It does nothing once another run has begun, which repeats them.
func (r *Registration) Confirm(epoch uint64) error {
	r.owner.mu.Lock()
	defer r.owner.mu.Unlock()
	return r.write(epoch + 1)
}

// write is called with the owner's mu held.
func (r *Registration) write(end uint64) error {
	if w, _ := r.file.read(); w.run != r.run {
		return nil
	}
	return r.file.write(&readerPart{run: r.run, end: end}, readerOffset)
}
