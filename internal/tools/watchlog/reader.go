package watchlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file is the side of whoever writes a copy: an import, or the watch itself. It lets a run go on only if that leaves the copy exact.

// ErrUnreachable means that a reader cannot confirm steps to the watch that it reads.
var ErrUnreachable = errors.New("the watch cannot be told what was imported")

// errOvertaken stops a reader that would write old values over those of a later run's.
var errOvertaken = errors.New("a later run of the watch has begun while this import waited")

// A Copy is the registry that a reader writes.
type Copy interface {
	// Latest returns its latest epoch, which is at least the given one. IsLost then knows of every recovery before that.
	Latest(ctx context.Context, least uint64) (uint64, error)
	IsLost(epoch uint64) bool
	// FirstKey returns that of a span at an epoch, or nil.
	FirstKey(ctx context.Context, span verify.Span, epoch uint64) ([]byte, error)
	// Written returns an epoch by which it had all that this process has seen sealed, and whether any of that is lost.
	Written() (epoch uint64, lost bool)
}

// A Confirmer is the reader's side. A pipe may carry many runs, of many watches. It is safe for concurrent use.
type Confirmer struct {
	// Folder holds the bookmarks, unless it is empty. Target names the copy, since one feed may go into many.
	Folder, Target string
	Copy           Copy
	// Waits is called before a wait for another reader of the same state.
	Waits func()

	mu      sync.Mutex               // also held to write a mark, so that an old run's does not replace a new one's
	files   map[string]confirmations // that it has locked, by path
	reading map[string]*reading      // by feed
}

// A reading is a Confirmer's of one feed, over all its runs.
type reading struct {
	bookmark confirmations // it may have no File
	mark
	readEnd uint64 // the steps before it have been read, or were in the copy
}

// A Registration is a Confirmer's for one run.
type Registration struct {
	// Inherits says that another process may have left writes on their way, which could land over this run's.
	Inherits bool
	// Unreachable, unless nil, is an ErrUnreachable that says why the watch will pass steps without a confirmation.
	Unreachable error
	// Unchecked says that a file goes on from earlier ones, of which no bookmark knows.
	Unchecked bool

	owner       *Confirmer
	feed        *reading
	file        confirmations // it may have no File
	run, source string
	ofFile      bool // no watch waits for it, and its input can be read again
	// The next step is from the epoch before atEnd. Those before checkedEnd are repeats of steps that have fitted the copy.
	atEnd, checkedEnd uint64
}

// Register has the watch keep each step until it is confirmed, if it can be reached. It first waits for an earlier run's
// reader to end. It returns a *GapError, a *WalkError, an *EarlyEndError, a *NotEmptyError or [ErrPassedOver] if the run may leave the copy wrong.
// An offer is input, so nothing is written to the file that it names unless that has its run already.
func (c *Confirmer) Register(ctx context.Context, offer Offer) (_ *Registration, err error) {
	r := &Registration{owner: c, run: offer.Run[:min(len(offer.Run), maxRunBytes)]}
	c.mu.Lock()
	r.file = c.files[offer.File]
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
	} else if err := r.resume(ctx, offer); err != nil {
		return nil, err
	} else if err := r.checkEnd(offer); err != nil && !r.ofFile { // Later files may have the rest.
		return nil, err
	} else if until := r.Owed(); until > 0 && offer.CatchUp {
		return nil, &WalkError{until}
	}
	return r, nil
}

// checkEnd refuses a run that would leave older values beside some that the copy has of later epochs.
func (r *Registration) checkEnd(offer Offer) error {
	if owed := r.Owed(); offer.UntilEnd > 0 && owed >= offer.UntilEnd {
		return &EarlyEndError{owed}
	}
	return nil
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
	return r.tellWatch(&mark{run: r.run})
}

// resume returns nil only if the run begins where the copy is.
func (r *Registration) resume(ctx context.Context, offer Offer) error {
	c := r.owner
	c.mu.Lock()
	r.feed, r.atEnd, r.source, r.ofFile = c.reading[offer.Feed], offer.AtEnd, offer.Source, offer.File == ""
	c.mu.Unlock()
	if r.feed == nil {
		return r.open(ctx, offer)
	}
	// All the earlier runs' lines are in this process.
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.checkedEnd = r.feed.readEnd; r.feed.readEnd < offer.neededEnd() {
		return c.stopAt(offer, &r.feed.mark, false)
	}
	return nil
}

// neededEnd returns the end of the steps that the copy must have.
func (o *Offer) neededEnd() uint64 {
	if o.Resumes {
		return o.AtEnd
	}
	return o.ChangedEnd
}

// open is resume for a feed's first run in this process.
func (r *Registration) open(ctx context.Context, offer Offer) (err error) {
	c, f := r.owner, new(reading)
	if f.bookmark, err = c.lockBookmark(ctx, offer); err != nil {
		return err
	}
	c.mu.Lock()
	if c.reading == nil {
		c.reading = map[string]*reading{}
	}
	c.reading[offer.Feed], r.feed = f, f
	c.mu.Unlock()
	m, latest := r.lastMark(&offer), uint64(0)
	if offer.Feed != "" {
		if latest, err = c.Copy.Latest(ctx, m.copyEpoch()); err != nil {
			return err
		}
	}
	// Files that are imported again bring back what the copy has lost, if they begin where it is whole.
	lost := m.dropLost(c.Copy.IsLost)
	if m.end < offer.neededEnd() || lost && (!r.ofFile || m.end < max(offer.AtEnd, 1)) {
		return c.stopAt(offer, &m, lost)
	}
	if m.run == "" && offer.AtEnd == 0 && len(offer.Spans) > 0 && !offer.OfFiles {
		if err := c.checkEmptied(ctx, offer, latest); err != nil {
			return err
		}
	}
	// A state that was put back from a backup does not know what later runs have sent. A file that is read again is no such state.
	if !r.ofFile && m.run != r.run && offer.ReachedEnd > 0 && m.changedEnd > offer.ReachedEnd {
		m.owedEnd, m.changedEnd = max(m.owedEnd, m.changedEnd), offer.ReachedEnd
		m.moveTo(min(m.end, offer.ReachedEnd), latest)
	}
	if r.Inherits = offer.Repeats || m.run != "" && m.end < m.owedEnd; m.end < min(m.owedEnd, offer.LeapEnd) {
		return r.passedOver()
	}
	if m.run, m.target = r.run, idOf(c.Target); len(m.seals) == 0 {
		m.moveTo(max(m.end, offer.AtEnd), latest)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f.mark, f.readEnd, r.checkedEnd = m, max(m.end, offer.AtEnd), m.end
	return f.save(true)
}

// lastMark returns what is known of the copy as a run begins. It may add to the changes that the offer has passed.
func (r *Registration) lastMark(offer *Offer) mark {
	c, own, carried := r.owner, r.feed.bookmark.readBookmark(), parseMark(offer.Mark)
	if offer.OfFiles && !offer.Resumes {
		own = mark{}
	}
	// The confirmations may have come from another copy's reader.
	switch files := c.markOfFiles(offer); {
	case carried.target == idOf(c.Target) && (own.run == "" || own.end < min(offer.ChangedEnd, carried.end)):
		return carried
	case own.run != "":
		return own
	case offer.Resumes:
		r.Unchecked = offer.AtEnd > 0
		return mark{end: offer.AtEnd}
	case offer.ChangedEnd > 0 && offer.UnconfirmedEnd == 0 && len(offer.Mark) == 0 && r.Unreachable == nil:
		return mark{end: offer.ChangedEnd} // A reader of release 17d23150 has confirmed them all.
	case files.run != "":
		offer.ChangedEnd = max(offer.ChangedEnd, offer.BeginEnd) // The state does not know which of those had changes.
		return files
	case offer.ChangedEnd > 0 && len(offer.Mark) == 0 && r.ofFile && len(c.gapsOf(offer.Source)) == 0:
		r.Unchecked = true // The output has gone through a pipe into a file, as with tee.
		return mark{end: max(offer.AtEnd, offer.ChangedEnd)}
	}
	return c.markOfGap(offer.Source, offer.BeginEnd)
}

// stopAt returns the error for a copy that has the steps of a mark, and may have some of the later ones.
func (c *Confirmer) stopAt(offer Offer, m *mark, lost bool) error {
	g := mark{end: m.end, owedEnd: max(offer.neededEnd(), m.changedEnd, m.owedEnd), seals: m.seals}
	if offer.Repeats {
		g.owedEnd = max(g.owedEnd, offer.ReachedEnd)
	}
	return errors.Join(&GapError{Changed: max(offer.neededEnd(), 1) - 1, End: m.end, Lost: lost}, c.noteGap(offer.Source, g))
}

func (r *Registration) passedOver() error {
	return errors.Join(ErrPassedOver, r.owner.noteGap(r.source, mark{}))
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
	for _, f := range c.reading {
		_, _ = f.bookmark.Sync(), f.bookmark.Close() // If that fails, a file may have to be imported again.
	}
}

// CheckLoss returns [ErrCopyLost] if the copy is known to have lost anything that this process has written or gone on from.
func (c *Confirmer) CheckLoss() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checkLoss()
}

func (c *Confirmer) checkLoss() error {
	_, lost := c.Copy.Written()
	for _, f := range c.reading {
		lost = lost || c.Copy.IsLost(f.copyEpoch())
	}
	if lost {
		return ErrCopyLost
	}
	return nil
}

// Owed returns the epoch up to which the run must not pass over any, or zero if it is past that.
func (r *Registration) Owed() uint64 {
	r.owner.mu.Lock()
	defer r.owner.mu.Unlock()
	if r.feed.owedEnd <= max(r.atEnd, r.checkedEnd) {
		return 0
	}
	return r.feed.owedEnd - 1
}

// Admit takes note of the next step, before any of its changes is sent. It may return [ErrPassedOver].
func (r *Registration) Admit(epoch uint64, changes bool) error {
	r.owner.mu.Lock()
	defer r.owner.mu.Unlock()
	f := r.feed
	// Steps that are read again end at the last that was sent. One that passes over it is from a state that was put back.
	putBack := 0 < r.atEnd && r.atEnd < f.changedEnd && f.changedEnd <= epoch
	if putBack || epoch > r.atEnd && r.atEnd < f.owedEnd && epoch >= r.checkedEnd {
		return r.passedOver()
	}
	// An old file takes the copy back with its first write, whether or not its import lives to confirm that.
	if r.ofFile && changes && r.atEnd < f.end {
		f.moveTo(r.atEnd, f.copyEpoch())
		if err := f.save(true); err != nil {
			return err
		}
	}
	if r.atEnd, f.readEnd = epoch+1, epoch+1; !changes || epoch < f.changedEnd {
		return nil
	}
	f.changedEnd = epoch + 1
	return f.save(false) // It matters only if the state is put back, and a power cut as well leaves just this step unknown.
}

// Confirm says that the steps up to an epoch are finished. The watch is not told once another run has begun, which repeats them.
func (r *Registration) Confirm(epoch uint64) error {
	c, f := r.owner, r.feed
	c.mu.Lock()
	defer c.mu.Unlock()
	// A write in a later root log has shown its hand-over, so that is read first.
	written, _ := c.Copy.Written()
	if err := c.checkLoss(); err != nil {
		return err
	}
	f.run = r.run
	f.moveTo(epoch+1, written)
	// A bookmark that a crash left behind the watch would show a gap where there is none.
	if err := f.save(!r.ofFile); err != nil {
		return err
	}
	return r.tellWatch(&f.mark)
}

// save is called with the owner's mu held.
func (f *reading) save(sync bool) error {
	if f.bookmark.File == nil {
		return nil
	} else if err := f.bookmark.write(&f.mark, 0); err != nil || !sync {
		return err
	}
	return f.bookmark.Sync()
}

// tellWatch is called with the owner's mu held.
func (r *Registration) tellWatch(m *mark) error {
	if w, _ := r.file.read(); r.file.File == nil || w.run != r.run {
		return nil
	}
	return r.file.write(m, readerOffset)
}
