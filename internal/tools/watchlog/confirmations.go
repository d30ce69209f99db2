package watchlog

import (
	"cmp"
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
	// Feed is the same in all the runs with one state.
	Feed string `json:"feed"`
	// ChangedEnd is one more than the epoch of the last change that the state has passed, or zero.
	ChangedEnd uint64 `json:"changed_end,omitempty"`
	// UnconfirmedEnd is the same for the changes that no reader has confirmed.
	UnconfirmedEnd uint64 `json:"unconfirmed_end,omitempty"`
}

// A watchPart has what an Offer has of the same names.
type watchPart struct{ run, feed string }

func (p *watchPart) Walk(c *codec.C) {
	c.Magic("confirmations 3\n")
	c.String(&p.run)
	c.String(&p.feed)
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

// readBookmark returns zero if there is none, or it cannot be read.
func (f confirmations) readBookmark() (r readerPart) {
	data := make([]byte, readerOffset)
	_, _ = f.ReadAt(data, 0) // The frame has a checksum.
	if _, err := frame.Next(data, &r); err != nil {
		return readerPart{}
	}
	return r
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

// errOvertaken stops a reader that would write old values over those of a later run's.
var errOvertaken = errors.New("a later run of the watch has begun while this import waited")

// A Confirmer is the reader's side. A pipe may carry many runs, of many watches. It is safe for concurrent use.
type Confirmer struct {
	// Folder holds the bookmarks, unless it is empty. Target names the copy, since one feed may go into many.
	Folder, Target string
	// Waits is called before a wait for another reader of the same state.
	Waits func()

	mu        sync.Mutex               // also held to write a part, so that an old run's does not replace a new one's
	files     map[string]confirmations // that it has locked, by path
	bookmarks map[string]confirmations // likewise, by feed
}

// A Registration is a Confirmer's for one run.
type Registration struct {
	// Inherits says that the run repeats steps which another process may have begun to write.
	Inherits bool
	// Unreachable, unless nil, is an ErrUnreachable that says why the watch will pass steps without a confirmation.
	Unreachable error

	owner          *Confirmer
	file, bookmark confirmations // either may have no File
	run            string
}

// Register has the watch keep each step until it is confirmed, if it can be reached. It first waits for an earlier run's
// reader to end. It returns a *GapError if the copy may lack changes that the run does not repeat.
// An offer is input, so nothing is written to the file that it names unless that has its run already.
func (c *Confirmer) Register(ctx context.Context, offer Offer) (_ *Registration, err error) {
	r := &Registration{owner: c, run: offer.Run}
	c.mu.Lock()
	r.file = c.files[offer.File]
	bookmark, known := c.bookmarks[offer.Feed]
	c.mu.Unlock()
	if r.file.File == nil {
		if r.file, err = c.lock(ctx, offer); errors.Is(err, ErrUnreachable) {
			r.Unreachable = err
		} else if err != nil {
			return nil, err
		}
	}
	if err := r.begin(offer.File); err != nil {
		return nil, err
	}
	if r.bookmark = bookmark; known { // All the earlier runs' lines are in this process.
		return r, nil
	}
	if err := r.resume(ctx, offer); err != nil {
		return nil, err
	}
	return r, nil
}

// resume locks the feed's bookmark, and returns a *GapError unless the run begins where the copy is.
func (r *Registration) resume(ctx context.Context, offer Offer) (err error) {
	c := r.owner
	if r.bookmark, err = c.lockBookmark(ctx, offer); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bookmarks == nil {
		c.bookmarks = map[string]confirmations{}
	}
	c.bookmarks[offer.Feed], r.Inherits = r.bookmark, offer.Repeats
	// Confirmations may have come from another copy's reader, so they count only for one that has nothing else to go by.
	needed, last := offer.ChangedEnd, r.bookmark.readBookmark()
	if last.run == "" && r.Unreachable == nil {
		needed = offer.UnconfirmedEnd
	}
	if last.end < needed {
		return &GapError{Changed: needed - 1, End: last.end}
	}
	return r.writeBookmark(max(last.end, offer.ChangedEnd))
}

// begin tells the watch that it has a reader, if the file at path could be locked.
func (r *Registration) begin(path string) error {
	c := r.owner
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files == nil {
		c.files = map[string]confirmations{}
	}
	c.files[path] = r.file
	return r.write(0)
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
			err = errOvertaken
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
	for _, f := range c.bookmarks {
		_ = f.Close() // It was synced.
	}
}

// Confirm says that the steps up to an epoch are finished. The watch is not told once another run has begun, which repeats them.
func (r *Registration) Confirm(epoch uint64) error {
	r.owner.mu.Lock()
	defer r.owner.mu.Unlock()
	// A bookmark that a crash left behind the watch would show a gap where there is none.
	if err := r.writeBookmark(epoch + 1); err != nil {
		return err
	}
	return r.write(epoch + 1)
}

// writeBookmark is called with the owner's mu held.
func (r *Registration) writeBookmark(end uint64) error {
	if r.bookmark.File == nil {
		return nil
	}
	return cmp.Or(r.bookmark.write(&readerPart{run: r.run, end: end}, 0), r.bookmark.Sync())
}

// write is called with the owner's mu held.
func (r *Registration) write(end uint64) error {
	if w, _ := r.file.read(); r.file.File == nil || w.run != r.run {
		return nil
	}
	return r.file.write(&readerPart{run: r.run, end: end}, readerOffset)
}
