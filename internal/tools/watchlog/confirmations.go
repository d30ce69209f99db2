package watchlog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// This file lets the reader of a watch's pipe say which steps it has finished, in a file beside the state.
//
// The watch writes a frame at the file's start, and the reader one with its mark at readerOffset. The reader's counts only if both
// name the same run. One that is torn or lost confirms nothing, which makes the watch print steps again.
// A reader holds the file's lock for as long as it lives, since its writes may be under way until then.

const (
	confirmationsSuffix = ".confirmed"
	readerOffset        = 512
	maxOfferedSpans     = 256
	maxRunBytes         = 64
	// pollGap is the pause between two looks at what the other side has done.
	pollGap = 10 * time.Millisecond
)

// An Offer tells the reader of one run of a watch where to confirm steps. It is part of the start line.
type Offer struct {
	File string `json:"file"` // empty unless the watch prints into a pipe
	Run  string `json:"run"`
	// Repeats says that the first steps are left from an earlier run, whose reader may have begun to write them.
	Repeats bool `json:"repeats,omitempty"`
	// Feed is the same in all the runs with one state.
	Feed string `json:"feed"`
	// ChangedEnd is one more than the epoch of the last change that the state has passed, or zero.
	ChangedEnd uint64 `json:"changed_end,omitempty"`
	// UnconfirmedEnd is the same for the changes that no reader has confirmed.
	UnconfirmedEnd uint64 `json:"unconfirmed_end,omitempty"`
	// LeapEnd is the same for the steps that passed over epochs.
	LeapEnd uint64 `json:"leap_end,omitempty"`
	// BeginEnd is one more than the epoch at which the feed began, and AtEnd than that at which this run does.
	// Each is zero if the records of --initial come first. ReachedEnd is one more than the last epoch that the state has proven.
	BeginEnd   uint64 `json:"begin_end,omitempty"`
	AtEnd      uint64 `json:"at_end,omitempty"`
	ReachedEnd uint64 `json:"reached_end,omitempty"`
	// Spans has the first maxOfferedSpans of the watched keys, if AtEnd is zero.
	Spans []verify.Span `json:"spans,omitempty"`
	// Source names the watched registry together with those keys, and CatchUp says that the run passes over epochs by choice.
	Source  string `json:"source,omitempty"`
	CatchUp bool   `json:"catch_up,omitempty"`
	// UntilEnd is one more than the epoch at which the run is to stop, or zero if it has none.
	UntilEnd uint64 `json:"until_end,omitempty"`
	// Mark is what a reader has last confirmed. It stands in for a bookmark that is gone.
	Mark []byte `json:"mark,omitempty"`
	// OfFiles says that the state has no feed, since it has only been printed to files. Feed is then
	// Source, and Resumes says that the state is not new.
	OfFiles bool `json:"of_files,omitempty"`
	Resumes bool `json:"resumes,omitempty"`
	// AfterFiles says that the state had runs before it got its feed, which may have been printed to files.
	AfterFiles bool `json:"after_files,omitempty"`

	stateless bool // no later run will have this feed
}

// A watchPart has what an Offer has of the same names.
type watchPart struct{ run, feed string }

func (p *watchPart) Walk(c *codec.C) {
	c.Magic("confirmations 3\n")
	c.String(&p.run)
	c.String(&p.feed)
}

type confirmations struct{ *os.File }

// read returns zero for a part that cannot be read.
func (f confirmations) read() (w watchPart, r mark) {
	data := make([]byte, 2*readerOffset)
	_, _ = f.ReadAt(data, 0) // The frames have checksums.
	if _, err := frame.Next(data, &w); err != nil {
		return watchPart{}, mark{}
	}
	if _, err := frame.Next(data[readerOffset:], &r); err != nil || r.run != w.run {
		r = mark{}
	}
	return w, r
}

// readBookmark returns zero if there is none, or it cannot be read.
func (f confirmations) readBookmark() (r mark) {
	data := make([]byte, readerOffset)
	_, _ = f.ReadAt(data, 0) // The frame has a checksum.
	if _, err := frame.Next(data, &r); err != nil {
		return mark{}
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
