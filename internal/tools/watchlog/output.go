package watchlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// This file decides when a step that was shown counts as printed, so that the state may pass it.
//
// A file or a terminal has a step once it is written. A pipe's reader may register, and a step then counts once that
// has confirmed it. Until it is known whether the reader will, no change counts. So one that dies early costs nothing.

const (
	// registerTime is how long after it has taken the start line a reader may register, before it passes for one that
	// never will. That leaves time for a filter between the two. One that is later still goes by its bookmark.
	registerTime = time.Second
	// endPatience is how long a watch that ends waits for its reader to take anything. The next run prints the rest.
	endPatience = 5 * time.Second
)

// An Output is where a Log's steps go. Everything that is printed must go through its Write.
type Output struct {
	log    *Log
	to     io.Writer
	pipe   *os.File // nil unless the reader may confirm steps
	toFile bool     // an import may read the steps from a file
	file   confirmations
	run    string
	isNew  bool          // the state
	copy   *Registration // nil unless the watch itself writes a copy

	// Confirmed says that the last run's reader had registered, and so may have applied steps that are unprinted.
	Confirmed bool

	writtenBytes, startBytes int64
	plain                    bool // the reader has had its time to register
}

// OpenOutput passes the steps that the last run's reader has confirmed. With offers, the reader of a pipe or a socket may confirm this run's.
func (l *Log) OpenOutput(to io.Writer, offers bool) (_ *Output, err error) {
	o := &Output{log: l, to: to, run: rand.Text(), isNew: l.state == nil}
	if l.path == "" {
		return o, nil
	}
	if file, ok := to.(*os.File); ok && offers {
		if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			o.pipe = file
		} else {
			o.toFile = err == nil && info.Mode().IsRegular()
		}
	}
	if o.file, err = openConfirmations(l.path, o.pipe != nil); err != nil || o.file.File == nil {
		return o, err
	}
	last, reader := o.file.read()
	if l.feed.name == "" || last.feed != l.feed.name { // The file is new, or another state's.
		return o, nil
	}
	o.Confirmed = reader.run != ""
	if err := l.pass(len(l.unprinted), reader.end, &reader); err != nil {
		return o, err
	}
	return o, l.setFeed(l.feed.after(nil, &reader)) // A late reader confirms steps that were passed already.
}

// Starves reports whether the state has fed a copy, and no import could read what this output passes.
func (o *Output) Starves() bool {
	f := o.log.feed
	return (f.into != "" || f.mark != "") && o.pipe == nil && !o.toFile
}

// RegisterCopy makes the watch its own reader, which c keeps the bookmark of. Each Print then confirms what it shows,
// so the copy must have sealed that. It returns [ErrOtherCopy], or fails as [Confirmer.Register] does.
func (o *Output) RegisterCopy(ctx context.Context, c *Confirmer, run Run) (*Registration, error) {
	if into := o.log.feed.into; into != "" && into != c.Target {
		return nil, ErrOtherCopy
	} else if err := o.nameFeed(); err != nil {
		return nil, err
	} else if err := o.log.Save(); err != nil { // Otherwise a crash would leave a bookmark that no state names.
		return nil, err
	}
	offer := o.offer(run)
	offer.File, offer.stateless = o.log.path, o.log.path == ""
	o.copy = &Registration{owner: c, run: o.run}
	if err := o.copy.resume(ctx, offer); err != nil {
		return nil, err
	} else if err := o.copy.checkEnd(offer); err != nil {
		return nil, err
	}
	f := o.log.feed
	f.into = c.Target
	return o.copy, o.log.setFeed(f)
}

// AdmitSteps precedes the writing of the unprinted steps up to an epoch into the copy. It may return [ErrPassedOver].
func (o *Output) AdmitSteps(last uint64) error {
	for _, step := range o.log.unprinted {
		if step.To.Epoch > last {
			break
		} else if err := o.copy.Admit(step.To.Epoch, step.Changes > 0); err != nil {
			return err
		}
	}
	return nil
}

// ErrOtherCopy means that a state has passed its changes to another registry, so this one needs a state of its own.
var ErrOtherCopy = errors.New("this state has been used to write a copy into another registry")

// A Run has what an Offer has of the same names.
type Run struct {
	Source           string
	Spans            []verify.Span
	UntilEnd         uint64
	Repeats, CatchUp bool
}

// atEnd returns that of an Offer.
func (o *Output) atEnd() uint64 {
	if steps := o.log.unprinted; len(steps) > 0 && steps[0].Initial() {
		return 0
	}
	return o.log.Printed().Signed.Epoch + 1
}

// nameFeed gives the state a feed, unless it has one.
func (o *Output) nameFeed() error {
	f := o.log.feed
	if f.name != "" {
		return nil
	} else if f.name = rand.Text(); f.into == "" {
		f.beginEnd, f.afterFiles = o.atEnd(), !o.isNew
	}
	return o.log.setFeed(f)
}

func (o *Output) offer(run Run) Offer {
	f := o.log.feed
	offer := Offer{
		Run: o.run, Repeats: run.Repeats, Source: run.Source, CatchUp: run.CatchUp, AtEnd: o.atEnd(), ReachedEnd: o.log.state.Signed.Epoch + 1,
		Feed: f.name, ChangedEnd: f.changedEnd, UnconfirmedEnd: f.unconfirmedEnd, LeapEnd: f.leapEnd, BeginEnd: f.beginEnd, Mark: []byte(f.mark),
		AfterFiles: f.afterFiles, UntilEnd: run.UntilEnd,
	}
	if offer.AtEnd == 0 {
		offer.Spans = run.Spans[:min(len(run.Spans), maxOfferedSpans)]
	}
	if f.name == "" { // The state stays as client.ParseWatchState reads it.
		offer.Feed, offer.OfFiles, offer.Resumes = run.Source, true, !o.isNew
		offer.BeginEnd = offer.AtEnd
	}
	return offer
}

// Close saves nothing.
func (o *Output) Close() {
	if o.file.File != nil {
		_ = o.file.Close() // All that matters was synced.
	}
}

func (o *Output) Write(p []byte) (int, error) {
	n, err := o.to.Write(p)
	o.writtenBytes += int64(n)
	return n, err
}

// Start saves the log, voids the confirmations of earlier runs, and has show write the start line. The offer may be nil.
func (o *Output) Start(run Run, show func(*Offer) error) (err error) {
	var offer *Offer
	if o.pipe != nil || o.toFile && o.log.feed.into != "" {
		err = o.nameFeed()
	}
	if o.pipe != nil || o.toFile {
		offer = new(o.offer(run))
	}
	if o.pipe != nil {
		offer.File = o.file.Name()
	}
	if err == nil {
		err = o.log.Save()
	}
	if err == nil && o.file.File != nil {
		err = cmp.Or(o.file.write(&watchPart{o.run, o.log.feed.name}, 0), o.file.Sync())
	}
	if err == nil {
		err = show(offer)
	}
	o.startBytes = o.writtenBytes
	return err
}

// Print is Log.Print, but a pipe's steps may stay unprinted after they were shown.
func (o *Output) Print(last uint64, part func(*Step, []client.Change) error, end func(*Step) error) error {
	if o.copy != nil {
		return o.log.show(last, part, end, o.passCopied)
	} else if o.pipe == nil {
		return o.log.Print(last, part, end)
	}
	if err := o.pass(0); err != nil {
		return err
	}
	return o.log.show(last, part, end, func() error { return o.pass(0) })
}

// Settle is Log.Settle. It does not wait for confirmations, which the next run finds in the file.
func (o *Output) Settle() error {
	if o.pipe != nil {
		if err := o.pass(endPatience); err != nil {
			return err
		}
	}
	return o.log.Settle()
}

// passCopied moves the bookmark past the step that was shown last, and then the state.
func (o *Output) passCopied() error {
	epoch := o.log.Shown().Signed.Epoch
	if err := o.copy.Confirm(epoch); err != nil {
		return err
	}
	return o.log.pass(o.log.shown, math.MaxUint64, &o.copy.feed.mark)
}

// pass moves the state past the shown steps that count as printed.
func (o *Output) pass(patience time.Duration) error {
	shown := o.log.unprinted[:o.log.shown]
	if !slices.ContainsFunc(shown, func(s Step) bool { return s.Changes > 0 }) {
		return o.log.pass(len(shown), math.MaxUint64, new(mark)) // There is nothing to lose.
	}
	o.plain = o.plain || o.isPlain(patience)
	if _, reader := o.file.read(); reader.run != "" || !o.plain {
		return o.log.pass(len(shown), reader.end, &reader)
	}
	return o.log.pass(len(shown), math.MaxUint64, new(mark))
}

// isPlain reports whether the reader has read on past the start line, and has not registered within registerTime.
// It waits for it to read only as long as patience.
func (o *Output) isPlain(patience time.Duration) bool {
	began := time.Now()
	for readAt := (time.Time{}); ; time.Sleep(pollGap) {
		unread, gone := inspect(o.pipe)
		if _, reader := o.file.read(); reader.run != "" || gone {
			return false
		}
		switch {
		case unread >= o.writtenBytes-o.startBytes || o.file.isRead(): // One that has read an earlier run may not have come to this one.
			if time.Since(began) >= patience {
				return false
			}
		case readAt.IsZero():
			readAt = time.Now()
		case time.Since(readAt) >= registerTime:
			return true
		}
	}
}

// inspect returns how many bytes wait in a pipe, and whether it has lost its reader.
func inspect(pipe *os.File) (unreadBytes int64, gone bool) {
	conn, err := pipe.SyscallConn()
	if err == nil {
		err = conn.Control(func(fd uintptr) {
			polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
			_, _ = unix.Poll(polled, 0) // The caller looks again.
			unreadBytes, gone = unread(int(fd)), polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		})
	}
	return unreadBytes, gone || err != nil
}
