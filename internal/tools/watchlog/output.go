package watchlog

import (
	"cmp"
	"crypto/rand"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/client"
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
	log  *Log
	to   io.Writer
	pipe *os.File // nil unless the reader may confirm steps
	file confirmations
	part watchPart

	// Confirmed says that the last run's reader had registered, and so may have applied steps that are unprinted.
	Confirmed bool

	writtenBytes, startBytes int64
	plain                    bool // the reader has had its time to register
}

// OpenOutput passes the steps that the last run's reader has confirmed. With offers, the reader of a pipe or a socket may confirm this run's.
func (l *Log) OpenOutput(to io.Writer, offers bool) (_ *Output, err error) {
	o := &Output{log: l, to: to}
	if l.path == "" {
		return o, nil
	}
	if file, ok := to.(*os.File); ok && offers {
		if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			o.pipe = file
		}
	}
	if o.file, err = openConfirmations(l.path, o.pipe != nil); err != nil || o.file.File == nil {
		return o, err
	}
	l.passing = o.notePassing
	last, reader := o.file.read()
	if l.state == nil || last.feed == "" {
		o.part.feed = rand.Text()
		return o, nil
	}
	o.part, o.Confirmed = last, reader.run != ""
	if err := l.pass(len(l.unprinted), reader.end); err != nil {
		return o, err
	}
	// A crash may have come before the state moved, or the state may have been put back.
	printedEnd := l.Printed().Signed.Epoch + 1
	o.part.changedEnd, o.part.unconfirmedEnd = min(o.part.changedEnd, printedEnd), min(o.part.unconfirmedEnd, printedEnd)
	if reader.end >= o.part.unconfirmedEnd {
		o.part.unconfirmedEnd = 0
	}
	return o, nil
}

// notePassing makes it durable that the state is about to pass changes, the last of them in an epoch.
func (o *Output) notePassing(epoch uint64) error {
	o.part.changedEnd = epoch + 1
	if _, reader := o.file.read(); reader.end <= epoch {
		o.part.unconfirmedEnd = epoch + 1
	}
	return cmp.Or(o.file.write(&o.part, 0), o.file.Sync())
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

// Start voids the confirmations of earlier runs, saves the log, and has show write the start line. The offer may be nil.
func (o *Output) Start(repeats bool, show func(*Offer) error) (err error) {
	var offer *Offer
	if o.part.run = rand.Text(); o.file.File != nil {
		err = cmp.Or(o.file.write(&o.part, 0), o.file.Sync())
	}
	if o.pipe != nil {
		offer = &Offer{File: o.file.Name(), Run: o.part.run, Repeats: repeats, Feed: o.part.feed, ChangedEnd: o.part.changedEnd, UnconfirmedEnd: o.part.unconfirmedEnd}
	}
	if err == nil {
		err = o.log.Save()
	}
	if err == nil {
		err = show(offer)
	}
	o.startBytes = o.writtenBytes
	return err
}

// Print is Log.Print, but a pipe's steps may stay unprinted after they were shown.
func (o *Output) Print(last uint64, part func(*Step, []client.Change) error, end func(*Step) error) error {
	if o.pipe == nil {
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

// pass moves the state past the shown steps that count as printed.
func (o *Output) pass(patience time.Duration) error {
	shown := o.log.unprinted[:o.log.shown]
	if !slices.ContainsFunc(shown, func(s Step) bool { return s.Changes > 0 }) {
		return o.log.pass(len(shown), math.MaxUint64) // There is nothing to lose.
	}
	o.plain = o.plain || o.isPlain(patience)
	if _, reader := o.file.read(); reader.run != "" || !o.plain {
		return o.log.pass(len(shown), reader.end)
	}
	return o.log.pass(len(shown), math.MaxUint64)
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
