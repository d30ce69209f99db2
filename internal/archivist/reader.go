package archivist

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/proving"
)

// This file gives package proving the pages, openings and values of a cut. As on a node (R15), the
// page list is checked against the sealed data, and each page against the list.

// A reader is the proving.Source of one read.
type reader struct {
	shard   proving.Shard
	archive *Archive
	cut     *cut
	list    *volume.List
	began   time.Time
}

var errReplayTooSlow = errors.New("the index is damaged, and the objects take too long to read")

// asShard returns what is known of c without its list.
func (c *cut) asShard() proving.Shard {
	return proving.Shard{Number: c.Shard, Lo: c.Lo, Hi: c.Hi, Top: commitment.Opening{A: c.TopA, B: c.TopB}}
}

func (a *Archive) newReader(c *cut) (*reader, error) {
	list, err := a.list(c)
	if err != nil {
		return nil, err
	}
	r := &reader{c.asShard(), a, c, list, time.Now()}
	r.shard.Source, r.shard.Values = r, list.Values
	return r, nil
}

// A listName lets the epochs in which a shard did not change share its list.
type listName struct {
	volume *volume.Volume // A damaged one may give another list.
	shard  uint32
	data   curve.Compressed
}

// list returns a cut's page list, which Open checks.
func (a *Archive) list(c *cut) (*volume.List, error) {
	return a.lists.load(listName{c.volume, c.Shard, c.Data.Bytes()}, func() (*volume.List, int64, error) {
		list, err := c.store.List(c.epoch, &c.SealedShard)
		if err != nil {
			return nil, 0, err
		}
		return list, list.Bytes(), nil
	})
}

func (r *reader) Slot(key []byte) uint32 { return r.list.PageInfo(r.list.Find(key)).Slot }

func (r *reader) Records(key []byte) (*page.Page, error) {
	if _, replays := r.cut.store.(*volume.Replay); replays && time.Since(r.began) > batchTime {
		return nil, errReplayTooSlow
	}
	return r.cut.store.Page(r.cut.epoch, r.list, r.list.Find(key))
}

func (r *reader) Page(key []byte) (*page.Page, page.Tree, error) {
	p, err := r.Records(key)
	if err != nil {
		return nil, nil, err
	}
	return p, p.Tree(), nil
}

func (*reader) Expect([]page.Record) {}

func (r *reader) EachValue(records []page.Record, yield func(value []byte) bool) error {
	return r.cut.store.EachValue(r.cut.epoch, records, yield)
}

// An opener opens one shard's slots.
type opener struct {
	*commitment.Prover
	last atomic.Pointer[commitment.Vector] // of the last read
}

// isNear notes a read, and reports whether most pages are as in the last. Then terms are worth deriving, since
// a reader of one epoch or of successive ones is at work, and each state's terms are a short way from the last's.
func (o *opener) isNear(list *volume.List) bool {
	last, changed := o.last.Swap(new(list.Values)), 0
	if last == nil {
		return false
	}
	for range last.Diff(list.Values) {
		changed++
	}
	return 2*changed <= list.SlotsUsed()
}

// Open costs tens of milliseconds for the first read of a cut.
func (r *reader) Open(pages []proof.Opened) error {
	a, c, list := r.archive, r.cut, r.list
	o, err := a.openers.load(c.Shard, func() (*opener, int64, error) {
		const pointBytes = 64
		slice, err := a.cfg.Keys.Slice(c.Shard)
		if err != nil {
			return nil, 0, err
		}
		return &opener{Prover: commitment.NewProver(slice, a.terms)}, int64(a.params.Slots() * (2 + a.params.Levels()) * pointBytes), nil
	})
	if err != nil {
		return err
	}
	state := commitment.State{Prover: o.Prover, Seq: c.Cut.Seq, Data: c.Data}
	slots := make([]uint32, len(pages))
	for i := range pages {
		slots[i] = pages[i].Slot
	}
	slices.Sort(slots)
	request := commitment.Request{State: state, Values: list.Values, TopB: c.TopB, Slots: slices.Compact(slots)}
	if o.isNear(list) {
		commitment.OpenSlowly(&request)
	} else {
		commitment.OpenOnce(&request)
	}
	if errors.Is(request.Err, commitment.ErrMismatch) {
		a.lists.drop(listName{c.volume, c.Shard, c.Data.Bytes()})
		return c.volume.Condemn(request.Err)
	} else if request.Err != nil {
		return request.Err
	}
	openings := make([]proof.Opening, len(request.Slots))
	for i, made := range request.Openings[:len(openings)] {
		openings[i] = proof.Compress(scheme.Opening{A: slices.Concat(c.TopA, made.A), B: made.B})
	}
	for i := range pages {
		at, _ := slices.BinarySearch(request.Slots, pages[i].Slot)
		pages[i].Compressed = &openings[at]
	}
	return nil
}

// checkList is Open for the answers that carry no opening.
func (r *reader) checkList() error { return r.Open([]proof.Opened{{Slot: r.list.PageInfo(0).Slot}}) }
