package rows

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file decides when bytes that cannot be read may go. A fold's table outranks those that it
// read, so whatever it leaves out is lost, even if the old file stays.
//
// Nothing goes that the newest version needs: a repair must have stored it again. If the disk failed the
// read, the bytes may be intact, and neither does anything that an earlier version needs: a pin must have
// been copied again or have ended, and the window must have passed.

const (
	// Lasting is how long a read that the disk fails is taken to be one that will soon succeed.
	Lasting = 4 * time.Minute
	// foldRetry is the wait before a part is folded again after a failure.
	foldRetry = 5 * time.Second
)

var (
	errLacking     = errors.New("rows or values that may be needed are damaged or unreadable")
	errLackingPast = errors.New("a pin or the proof window needs them")
)

// lacking returns errLacking, with any failed read that caused it.
func lacking(r *Reader) error { return errors.Join(errLacking, r.Failure()) }

// A loss is rows of one block that a Reader has left out.
type loss struct {
	table *table
	index int
	extent
}

type extent uint8

const (
	wholeBlock extent = iota
	onlyPast
)

func (r *Reader) lose(b *wantedBlock, e extent) {
	r.losses = append(r.losses, loss{b.table, b.index, e})
	r.suspect(b.table)
}

// intact reports whether rows of a block have their checksum, once any one flipped bit is undone.
func (r *Reader) intact(b *wantedBlock, rows []byte, sum uint32) bool {
	if disk.Sum(rows) == sum {
		return true
	}
	if !disk.Mend(rows, sum) {
		return false
	}
	if r.suspect(b.table) { // or the bit would stay on the disk until a second one joined it
		r.db.options.Noticed(fmt.Errorf("%s has a flipped bit, and will be written anew", b.table.file.Name()))
	}
	return true
}

// suspect has a table folded soon, and reports whether that is news.
func (r *Reader) suspect(t *table) bool {
	defer r.db.foldDue.Store(true)
	return !t.suspect.Swap(true)
}

func (r *Reader) omits(b *wantedBlock, e extent) bool {
	return len(r.omitted) > 0 && slices.Contains(r.omitted, loss{b.table, b.index, e})
}

// A setback is what a part remembers of the folds that have failed.
type setback struct {
	retryAt time.Duration
	unread  bool // the last met a failed read
}

// setBack has the parts of a fold that failed wait, so that other folds go on. The caller holds the Set's lock.
func (f *fold) setBack() {
	if errors.Is(f.err, disk.ErrFull) || durable.IsShortage(f.err) {
		return // Every fold would fail alike.
	}
	now := f.db.options.Now()
	b := setback{retryAt: now + foldRetry, unread: disk.IsFailedRead(f.err)}
	if b.unread && (f.before == nil || !f.before.unread) {
		f.db.patientUntil.Store(int64(now + Lasting))
	}
	for _, p := range f.parts {
		p.setback = new(b)
		f.db.markDue(p)
	}
	f.db.trimDue.Store(true)
}

// Repaired lets the folds that have failed be tried again at once.
func (s *Set) Repaired() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.parts {
		if b := p.setback; b != nil {
			p.setback = &setback{unread: b.unread}
		}
	}
}

// excuseBlocks returns an error unless the fold may go on without the rows that r has lost.
func (f *fold) excuseBlocks(r *Reader) error {
	// The disk may give those rows the next time, and they must not vouch for their own replacement.
	without := f.db.NewReader()
	defer without.Release()
	without.omitted = r.losses
	for _, l := range r.losses {
		lo, hi := maxKey(f.lo, l.table.fence(l.index)), page.MinBound(f.hi, l.table.fence(l.index+1))
		if err := f.db.options.Check(without, f.set.ID, lo, hi); err != nil {
			return errors.Join(lacking(r), err)
		}
	}
	if r.Failure() == nil {
		f.giveUp()
	} else if err := f.db.options.CheckPast(without, f.set.ID, r.wants[0].lo.key, r.wants[len(r.wants)-1].hi.key); err != nil {
		return errors.Join(lacking(r), errLackingPast, err)
	} else {
		f.db.losses.Add(1)
	}
	return nil
}

// excuseValue returns an error unless the fold may go on without the value of an item.
func (f *fold) excuseValue(r *Reader, item *Item, inHead bool) error {
	newest := &f.needs.Ranges[len(f.needs.Ranges)-1]
	if inHead && page.Below(item.Row.Key(), newest.Hi) && !page.Below(item.last().Key(), newest.Lo) {
		return lacking(r)
	}
	if r.Failure() != nil {
		// A row that had been replaced would not be an item. The check only says which version is to be copied again.
		again := f.db.NewReader()
		defer again.Release()
		lo, hi := item.Row.Key(), append(slices.Clone(item.last().Key()), 0)
		return errors.Join(lacking(r), errLackingPast, f.db.options.CheckPast(again, f.set.ID, lo, hi))
	}
	f.giveUp()
	return nil
}

func (f *fold) giveUp() {
	f.db.losses.Add(1)
	f.gaveUp = true
}

// Losses counts the times that a fold has left something out.
func (db *DB) Losses() uint64 { return db.losses.Load() }

// lacked reports whether the fold has failed for want of some rows or values.
func (f *fold) lacked() bool { return errors.Is(f.err, errLacking) }

// review asks for a repair of what a fold lacked. It also follows the fold of a table that has given
// trouble, since the range may have stale records that an unread block hid from a repair.
func (f *fold) review() {
	troubled := slices.ContainsFunc(f.parts, func(p *part) bool { return p.table != nil && p.table.suspect.Load() })
	if f.lacked() && f.before == nil {
		f.db.options.Log.Warn("a fold waits for rows that it cannot read", "error", f.err)
	}
	if f.gaveUp && f.err == nil {
		f.db.options.GaveUp(f.set.ID)
	} else if troubled && f.err == nil || f.lacked() {
		r := f.db.NewReader()
		defer r.Release()
		if err := f.db.options.Check(r, f.set.ID, f.lo, f.hi); err != nil {
			f.db.options.Lost(f.set.ID, err)
		} else if errors.Is(f.err, errLackingPast) {
			f.db.AwaitPast()
		}
	}
}

// doubt is what a DB holds back while it has bytes that may yet be read.
type doubt struct {
	losses atomic.Uint64
	// patientUntil is when the latest failure will have lasted, and pastUntil when the latest AwaitPast lapses.
	patientUntil, pastUntil atomic.Int64
	// After a start that could not read everything, these tables and the segments through this one
	// stay. The log's lock guards them.
	unreadTables   []unreadTable
	doubtedThrough uint32
	// unreadEnd is past all that such a start found, and before all that is logged since.
	unreadEnd seglog.Position
}

// beginDoubt keeps every Set from being folded, since any may have rows in what Open could not read.
func (db *DB) beginDoubt() {
	db.unreadEnd = db.log.End() - 1
	for _, s := range db.sets {
		s.Doubt()
	}
	db.doubtedThrough = db.log.Last().Segment()
	db.patientUntil.Store(int64(db.options.Now() + Lasting))
}

// AwaitPast says that folds wait for past versions, which may take any time. It holds until they have been tried again.
func (db *DB) AwaitPast() { db.pastUntil.Store(int64(db.options.Now() + 3*foldRetry)) }

// Doubt says that a Set of which Open found no rows may have some in what it could not read.
func (s *Set) Doubt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubted, s.unreadEnd = true, s.db.unreadEnd
}

// Doubted reports whether the Set may have rows in what Open could not read.
func (s *Set) Doubted() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.doubted
}

// Trust says that the Set needs nothing that Open could not read.
func (s *Set) Trust() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubted = false
	s.db.foldDue.Store(true)
}

// GiveUpUnread says that of every Set, and lets those files go.
func (db *DB) GiveUpUnread() {
	for _, s := range db.Sets() {
		s.Trust()
	}
	db.log.Lock()
	defer db.log.Unlock()
	for _, t := range db.unreadTables {
		db.dir.Retire(t.file)
	}
	db.unreadTables, db.doubtedThrough = nil, 0
	db.trimDue.Store(true)
}

// Clogged reports whether the pending rows have passed their limit while folds wait for a failure to pass,
// or with forPast for past versions.
func (db *DB) Clogged(forPast bool) bool {
	now := int64(db.options.Now())
	return (now < db.patientUntil.Load() || forPast && now < db.pastUntil.Load()) && db.pendingMemoryBytes.Load() > db.memoryLimitBytes.Load()/4*5
}
