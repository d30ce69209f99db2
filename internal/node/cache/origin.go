package cache

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	pagestate "github.com/shardroot/shardroot/internal/node/store/state"
)

// This file has the two places from which pages are supplied: a replica, and the cache itself.

// ErrLater means that a node does not have a state yet.
var ErrLater = errors.New("the state has not come yet")

var errNotHeld = errors.New("the node does not have that state")

// A place is a page without its records.
type place struct {
	wire.KeyRange
	shard, slot uint32
	digest      scheme.Scalar
}

// An origin is one state of a shard, or a part of one.
type origin interface {
	// place returns that of the page that holds key, if the origin has it. The other methods are given only such keys.
	place(key []byte) (place, bool)
	heads(key []byte) (*page.Page, error)
	// encode lends yield each of some ascending records, with its value if that is short.
	encode(records []page.Record, yield func(record)) error
	// written returns the records of some keys that were written since a base, if that is known without reading pages.
	written(base origin, keys wire.KeyRange) (records []byte, known bool)
	// whole gives some touching pages all their records, and returns for how many that was before they had passed maxBytes.
	// It returns zero if encode is the better way.
	whole(pages []wire.ProvenPage, maxBytes int) (int, error)
	// recordBytes returns about the size of what it lends.
	recordBytes() int
	value(key []byte) ([]byte, error)
	// open gives each page its opening.
	open(pages []*wire.ProvenPage) error
	// fences returns where the strips start, or nil, and the stretches that are sought.
	fences() ([][]byte, []wire.KeyRange)
}

// A Replica is one state of a shard that the node holds.
type Replica struct {
	Version *store.Version
	commitment.State
	// Failed is told of an error in reading a sealed state. It is nil if the state is not sealed.
	Failed func(error)
	// Sought, unless nil, reports whether a slot was read while the shard was last hot.
	Sought func(slot uint32) bool
	Strips *Strips // may be nil
}

type replicaOrigin struct {
	Replica
	store *store.Store
	told  toldStates
}

func (o *replicaOrigin) failed(err error) error {
	if err != nil && o.Failed != nil {
		o.Failed(err)
	}
	return err
}

func (o *replicaOrigin) place(key []byte) (place, bool) {
	v := o.Version
	if lo, hi := v.Range(); !page.Within(key, lo, hi) {
		return place{}, false
	}
	i := v.PageOf(key)
	info := v.PageInfo(i)
	return place{wire.KeyRange{Lo: info.Lo, Hi: v.PageEnd(i)}, v.Shard(), info.Slot, info.Digest}, true
}

func (o *replicaOrigin) heads(key []byte) (*page.Page, error) {
	_, p, err := o.store.Page(o.Version, key)
	return p, o.failed(err)
}

// maxInlineMeanBytes is the mean size of a shard's records beyond which its pages go without values. A reader would wait
// for too many others.
const maxInlineMeanBytes = 2 << 10

func (o *replicaOrigin) meanBytes() int { return int(o.Version.Bytes() / max(1, o.Version.Records())) }

func (o *replicaOrigin) recordBytes() int {
	if o.meanBytes() > maxInlineMeanBytes {
		return 2 * recordHeadBytes
	}
	return recordHeadBytes + o.meanBytes()
}

func (o *replicaOrigin) encode(records []page.Record, yield func(record)) error {
	var r record
	if o.meanBytes() > maxInlineMeanBytes {
		for i := range records {
			r = appendRecord(r[:0], &records[i], leftOut, nil)
			yield(r)
		}
		return nil
	}
	left := records
	return o.failed(o.store.EachValue(o.Version, records, func(value []byte) bool {
		if len(value) > maxInlineBytes {
			r = appendRecord(r[:0], &left[0], leftOut, nil)
		} else {
			r = appendRecord(r[:0], &left[0], uint16(len(value)), value)
		}
		left = left[1:]
		yield(r)
		return true
	}))
}

// written has the answer for recent batches, and so for nearly all that caches follow.
func (o *replicaOrigin) written(base origin, keys wire.KeyRange) (records []byte, known bool) {
	from, ok := base.(*replicaOrigin)
	if !ok {
		return nil, false
	}
	var changes []rows.Change // the newest first
	for l, end := o.Version.Top(), from.Version.Top(); l != end; {
		d := cmp.Or(l.Delta(), o.told.kept(l))
		if d == nil || d.Merges {
			return nil, false
		}
		changes, l = append(changes, pagestate.ChangesWithin(d.Changes, keys.Lo, keys.Hi)...), d.Below
	}
	slices.SortStableFunc(changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	for _, c := range slices.CompactFunc(changes, func(a, b rows.Change) bool { return bytes.Equal(a.Key, b.Key) }) {
		switch {
		case c.Deleted:
			records = appendRecord(records, &c.Record, deleted, nil)
		case len(c.Value) > maxInlineBytes || o.meanBytes() > maxInlineMeanBytes:
			records = appendRecord(records, &c.Record, leftOut, nil)
		default:
			records = appendRecord(records, &c.Record, uint16(len(c.Value)), c.Value)
		}
	}
	return records, len(records) <= maxPageBytes
}

// whole checks nothing, since the cache does.
func (o *replicaOrigin) whole(pages []wire.ProvenPage, maxBytes int) (done int, _ error) {
	if o.meanBytes() > maxInlineMeanBytes || len(pages) == 1 {
		return 0, nil
	}
	v := o.Version
	first, pageBytes := v.PageOf(pages[0].Keys.Lo), int(v.Records())/v.SlotsUsed()*o.recordBytes()
	all := make([]byte, 0, min(maxBytes, len(pages)*pageBytes)+pageBytes)
	start := 0
	err := o.store.Dump(v, first, first+len(pages), func(key, value []byte) {
		if len(value) > maxInlineBytes {
			all = appendRecord(all, &page.Record{Key: key, ValueHash: sha256.Sum256(value)}, leftOut, nil)
		} else if len(all)-start <= maxPageBytes {
			all = appendRecord(all, &page.Record{Key: key}, uint16(len(value)), value)
		}
	}, func() bool {
		if len(all)-start > maxPageBytes {
			return false
		}
		pages[done].Records, start, done = all[start:], len(all), done+1
		return len(all) < maxBytes
	})
	return done, o.failed(err)
}

func (o *replicaOrigin) value(key []byte) ([]byte, error) {
	p, err := o.heads(key)
	if err != nil {
		return nil, err
	}
	r := p.Cell(p.Find(key)).Record
	if !bytes.Equal(r.Key, key) {
		return nil, errNotHeld
	}
	value, err := o.store.Value(o.Version, r)
	return value, o.failed(err)
}

func (o *replicaOrigin) open(pages []*wire.ProvenPage) error {
	pages = slices.SortedFunc(slices.Values(pages), func(a, b *wire.ProvenPage) int { return cmp.Compare(a.Slot, b.Slot) })
	requests := []commitment.Request{{State: o.State, Values: o.Version.Values()}}
	r := &requests[0]
	for _, p := range pages {
		r.Slots = append(r.Slots, p.Slot)
	}
	if commitment.OpenAll(requests); r.Err != nil && o.Failed != nil {
		commitment.OpenSlowly(r)
	}
	if r.Err != nil {
		return o.failed(r.Err)
	}
	for i, p := range pages {
		p.A, p.B = r.Openings[i].A, r.Openings[i].B
	}
	return nil
}

func (o *replicaOrigin) fences() ([][]byte, []wire.KeyRange) {
	return o.Strips.Of(o.Version), soughtIn(&o.Replica)
}

type cacheOrigin struct {
	cache  *Cache
	pages  pageList
	strips [][]byte
	sought []wire.KeyRange
}

func (o *cacheOrigin) place(key []byte) (place, bool) {
	e := o.pages.find(key)
	if e == nil {
		return place{}, false
	}
	touch(e.read, o.cache.age.Load())
	return place{e.KeyRange, e.shard, e.slot, e.digest}, true
}

func (o *cacheOrigin) heads(key []byte) (*page.Page, error) {
	e := o.pages.find(key)
	return e.heads(), nil
}

func (o *cacheOrigin) recordBytes() int {
	if len(o.pages) == 0 {
		return recordHeadBytes
	}
	e := o.pages[len(o.pages)/2]
	return e.liveBytes / max(1, len(e.starts))
}

func (o *cacheOrigin) encode(records []page.Record, yield func(record)) error {
	var e *entry
	at := 0
	for i := range records {
		key := records[i].Key
		if at++; e == nil || at >= len(e.starts) || !bytes.Equal(e.record(at).key(), key) {
			e = o.pages.find(key)
			at = e.search(key)
		}
		r := e.record(at)
		yield(r[:r.size()])
	}
	return nil
}

func (*cacheOrigin) written(origin, wire.KeyRange) ([]byte, bool) { return nil, false }

func (o *cacheOrigin) whole(pages []wire.ProvenPage, maxBytes int) (done int, _ error) {
	for ; done < len(pages) && maxBytes > 0; done++ {
		p := &pages[done]
		e := o.pages.find(p.Keys.Lo)
		p.Records = e.appendRecords(make([]byte, 0, e.liveBytes))
		maxBytes -= len(p.Records)
	}
	return done, nil
}

func (o *cacheOrigin) value(key []byte) ([]byte, error) {
	e := o.pages.find(key)
	i := e.search(key)
	if i == len(e.starts) || !bytes.Equal(e.record(i).key(), key) {
		return nil, errNotHeld
	}
	value, _ := o.cache.valueOf(e.record(i))
	return value, nil
}

func (o *cacheOrigin) open(pages []*wire.ProvenPage) error {
	for _, p := range pages {
		e := o.pages.find(p.Keys.Lo)
		p.A, p.B = e.lower.A, e.lower.B
	}
	return nil
}

func (o *cacheOrigin) fences() ([][]byte, []wire.KeyRange) { return o.strips, o.sought }
