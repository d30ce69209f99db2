package cache

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
)

// This file makes proofs from the cache's pages. Any goroutine may call what it has.

// maxWaiters bounds the reads that wait for pages.
const maxWaiters = 1 << 13

// ErrMissing means that the cache could not get a page or a value in time.
var ErrMissing = errors.New("the cache could not get the page")

// ErrComing is an ErrMissing for a page that is on its way from members who are short of time.
var ErrComing = fmt.Errorf("%w in time", ErrMissing)

// A Cut is a shard at a sealed epoch. Its Top has been checked for its range and data against the epoch's root (R15).
type Cut struct {
	wire.StateName
	Lo, Hi []byte
	Top    commitment.Opening
}

// A Found is what proves one key.
type Found struct {
	Present bool
	Value   []byte // it must not be changed

	entry *entry
	index int
	cell  page.Cell
}

// entryOf returns the page that holds key, or nil, and notes that it was read.
func (c *Cache) entryOf(name *wire.StateName, key []byte) *entry {
	s, age := c.find(name), c.age.Load()
	e := s.list().find(key)
	if e != nil {
		touch(&s.read, age)
		touch(e.read, age)
	}
	return e
}

// Look fills in f, and reports true, if all that proves key is at hand.
func (c *Cache) Look(cut *Cut, key []byte, f *Found) (ok bool) {
	e := c.entryOf(&cut.StateName, key)
	if e == nil {
		return false
	}
	*f = Found{entry: e}
	f.index, f.cell = e.cell(key)
	if f.Present = bytes.Equal(f.cell.Key, key); !f.Present {
		return true
	}
	f.Value, ok = c.valueOf(e.record(f.index))
	return ok
}

// emptyHash is that of the empty value, which is never fetched.
var emptyHash = sha256.Sum256(nil)

func (c *Cache) valueOf(r record) ([]byte, bool) {
	if r.inline() || valueHash(r) == emptyHash {
		return r.value(), true
	}
	return c.values.get(valueHash(r), c.age.Load())
}

// Has reports whether key's page is at hand.
func (c *Cache) Has(cut *Cut, key []byte) bool { return c.find(&cut.StateName).list().find(key) != nil }

// Settled reports whether none of the pages that the cache follows is on its way into a cut.
func (c *Cache) Settled(cut *Cut) bool {
	s := c.find(&cut.StateName)
	return s != nil && s.coming.Load() == 0
}

// Follows reports whether key's page is at hand, and is being fetched for the state after that too.
func (c *Cache) Follows(cut *Cut, key []byte) bool {
	e := c.find(&cut.StateName).list().find(key)
	return e != nil && e.read.Load() >= c.ago(followedEpochs-1)
}

// longestWait is for a loop that has stopped, and so lets nobody go. A reader may wait for a page, its older version and its value in turn.
const longestWait = 3 * needLife

// A Wait ends when a fetch does, in success or not. The zero Wait has ended.
type Wait struct {
	waiter *waiter
	cache  *Cache
}

// Wait blocks until then, which is a few seconds at most. It returns the error for what is still missing.
func (w Wait) Wait() (ifMissing error) {
	for waited := time.Duration(0); w.waiter != nil && waited < longestWait; {
		select {
		case <-w.waiter.done:
			if w.waiter.outwaited {
				return ErrComing
			}
			return ErrMissing
		default:
		}
		if within := w.cache.cfg.Within; within == nil {
			w.cache.env.Sleep(time.Millisecond)
			waited += time.Millisecond
		} else if !within(longestWait, func() { <-w.waiter.done }) {
			break
		}
	}
	return ErrMissing
}

// Fetch has the cache get what Look lacks.
func (c *Cache) Fetch(cut *Cut, key []byte) Wait {
	if c.waiters.Add(1) > maxWaiters {
		c.waiters.Add(-1)
		return Wait{}
	}
	w := &waiter{name: cut.StateName, key: bytes.Clone(key), done: make(chan struct{})}
	c.inboxMu.Lock()
	c.inbox = append(c.inbox, w)
	first := len(c.inbox) == 1
	c.inboxMu.Unlock()
	if first {
		c.env.Post(c.takeInbox)
	}
	return Wait{w, c}
}

// opening returns e's whole opening under a cut, with the A's in room.
func (e *entry) opening(cut *Cut, room []proof.Point) proof.Opening {
	for _, levels := range [...][]commitment.Point{cut.Top.A, e.lower.A} {
		for i := range levels {
			room = append(room, levels[i].Bytes())
		}
	}
	joined := e.joined.Load()
	if joined == nil || joined.topB != cut.Top.B {
		b := curve.Add(&cut.Top.B, &e.lower.B)
		joined = &joinedB{cut.Top.B, b.Bytes()}
		e.joined.Store(joined)
	}
	return proof.Opening{A: room, B: joined.b}
}

// AppendProof appends the proof of the key that f was found for. whole and points are the memory for its opening.
func (f *Found) AppendProof(dst []byte, cut *Cut, key []byte, whole *proof.Opening, points []proof.Point) []byte {
	e := f.entry
	*whole = e.opening(cut, points)
	opened := proof.Opened{Shard: e.shard, Slot: e.slot, DeedLo: cut.Lo, DeedHi: cut.Hi, Tree: e.tree, Compressed: whole}
	return proof.AppendCell(dst, &opened, f.index, f.cell, key, f.Value)
}

// A reader is the proving.Source of one read of several pages, for each of which it may wait.
type reader struct {
	cache  *Cache
	cut    *Cut
	last   *entry
	bySlot map[uint32]*entry
	err    error
}

// Shard returns the cut for one read. It has no Values.
func (c *Cache) Shard(cut *Cut) *proving.Shard {
	return &proving.Shard{Source: &reader{cache: c, cut: cut, bySlot: map[uint32]*entry{}}, Number: cut.Shard, Lo: cut.Lo, Hi: cut.Hi, Top: cut.Top}
}

func (r *reader) entry(key []byte) (*entry, error) {
	if r.err != nil || r.last != nil && r.last.Has(key) {
		return r.last, r.err
	}
	e := r.cache.entryOf(&r.cut.StateName, key)
	if e == nil {
		err := r.cache.Fetch(r.cut, key).Wait()
		if e = r.cache.entryOf(&r.cut.StateName, key); e == nil {
			r.err = err
			return nil, r.err
		}
	}
	r.last, r.bySlot[e.slot] = e, e
	return e, nil
}

func (r *reader) Slot(key []byte) uint32 {
	if e, err := r.entry(key); err == nil {
		return e.slot
	}
	return 0 // Page returns the error.
}

func (r *reader) Page(key []byte) (*page.Page, page.Tree, error) {
	e, err := r.entry(key)
	if err != nil {
		return nil, nil, err
	}
	return e.heads(), e.tree, nil
}

func (r *reader) Records(key []byte) (*page.Page, error) {
	p, _, err := r.Page(key)
	return p, err
}

func (r *reader) Open(pages []proof.Opened) error {
	for i := range pages {
		pages[i].Compressed = new(r.bySlot[pages[i].Slot].opening(r.cut, nil))
	}
	return nil
}

func (r *reader) Expect([]page.Record) {}

// valuesAhead is how many values that are left out of their page a read fetches together.
const valuesAhead = 16

func (r *reader) EachValue(records []page.Record, yield func(value []byte) bool) error {
	value := func(key []byte) ([]byte, bool) {
		e, err := r.entry(key)
		if err != nil {
			return nil, false
		}
		return r.cache.valueOf(e.record(e.search(key)))
	}
	for i := range records {
		v, ok := value(records[i].Key)
		if !ok && r.err == nil {
			wait := r.cache.Fetch(r.cut, records[i].Key)
			for _, next := range records[i+1 : min(len(records), i+valuesAhead)] {
				r.cache.Fetch(r.cut, next.Key)
			}
			_ = wait.Wait()
			v, ok = value(records[i].Key)
		}
		if !ok {
			return ErrMissing
		} else if !yield(v) {
			break
		}
	}
	return nil
}
