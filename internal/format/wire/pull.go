package wire

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the requests with which an archive pulls an epoch. It trusts none of the replies.

func init() {
	register(205, &CutsRequest{}, &Cuts{}, &PagesRequest{}, &PageEdits{}, &RecordsRequest{}, &Records{}, &DeltasRequest{}, &Deltas{})
}

const (
	// PullBytes is the size at which a reply takes no further page or record.
	PullBytes = 1 << 20
	// MaxPulledRanges bounds RecordsRequest.Ranges.
	MaxPulledRanges = 256
	// MaxPulledDeltas bounds DeltasRequest.Pulls.
	MaxPulledDeltas = 32
	// A page's entry takes about entryBytes of a reply beside its first key, and a record recordBytes beside its key and value.
	entryBytes, recordBytes = 40, 16
)

// A CutsRequest asks a sealer or an archive for the shards that overlapped Keys at an epoch.
type CutsRequest struct {
	Epoch uint64
	Keys  KeyRange
}

// Walk implements codec.Walker.
func (r *CutsRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	r.Keys.Walk(c)
}

// Cuts answers a CutsRequest. An archive gives only the shards that it keeps, and names no holders.
type Cuts struct {
	SignedRoot []byte
	Shards     []SealedShard // in key order
	Peers      []PeerInfo    // their holders
}

// Walk implements codec.Walker.
func (r *Cuts) Walk(c *codec.C) {
	c.Bytes(&r.SignedRoot)
	codec.List(c, &r.Shards)
	codec.List(c, &r.Peers)
}

// A Pull names a shard's cut, and an earlier one of the same keys that the asker has, if any.
// A node finds a cut by its Seq, and an archive by its Epoch.
type Pull struct {
	Shard uint32
	Cut   Mark
	Base  *Mark
}

// Walk implements codec.Walker.
func (p *Pull) Walk(c *codec.C) {
	codec.Uint(c, &p.Shard)
	p.Cut.Walk(c)
	codec.Optional(c, &p.Base)
}

// A PagesRequest asks a node or an archive for a cut's page list.
type PagesRequest struct {
	Pull
	Skip uint32 // how many pages of a whole list to leave out
}

// Walk implements codec.Walker.
func (r *PagesRequest) Walk(c *codec.C) {
	r.Pull.Walk(c)
	codec.Uint(c, &r.Skip)
}

// PageEdits answers a PagesRequest with the entries that differ from the base's. If there is no base,
// or they are too many, it has a piece of the Whole list.
type PageEdits struct {
	Pages       []PageInfo
	Whole, More bool
}

// Walk implements codec.Walker.
func (e *PageEdits) Walk(c *codec.C) {
	codec.List(c, &e.Pages)
	c.Bool(&e.Whole)
	c.Bool(&e.More)
}

// A PageList is a shard's pages in key order.
type PageList interface {
	SlotsUsed() int
	PageInfo(i int) PageInfo
}

// EditsOf returns the answer to a PagesRequest. edits is what differs from the base, if known is set.
func EditsOf(list PageList, skip uint32, edits []PageInfo, known bool) *PageEdits {
	size := new(Delta{Edits: edits}).Bytes()
	if known && size < PullBytes {
		return &PageEdits{Pages: edits}
	}
	reply, i := &PageEdits{Whole: true}, int(skip)
	for size = 0; i < list.SlotsUsed() && size < PullBytes; i++ {
		p := list.PageInfo(i)
		reply.Pages, size = append(reply.Pages, p), size+entryBytes+len(p.Lo)
	}
	reply.More = i < list.SlotsUsed()
	return reply
}

// A RecordsRequest asks a node or an archive for a cut's records in some ascending ranges.
// With a base it asks only for the keys that were written since.
type RecordsRequest struct {
	Pull
	Ranges []KeyRange
}

// Walk implements codec.Walker.
func (r *RecordsRequest) Walk(c *codec.C) {
	r.Pull.Walk(c)
	if codec.List(c, &r.Ranges); len(r.Ranges) > MaxPulledRanges {
		c.Fail("too many ranges")
	}
}

// Validate returns a *Failure unless the ranges ascend within a shard's.
func (r *RecordsRequest) Validate(lo, hi []byte) error {
	for i, keys := range r.Ranges {
		if !keys.Valid() || !page.Within(keys.Lo, lo, hi) || !bytes.Equal(page.MinBound(keys.Hi, hi), keys.Hi) ||
			i > 0 && page.Below(keys.Lo, r.Ranges[i-1].Hi) {
			return Failf(Invalid, "the ranges are out of order, or not within shard %d", r.Shard)
		}
	}
	return nil
}

// A Written is a key with its value, or its deletion.
type Written struct {
	Key, Value []byte
	Deleted    bool
}

// Walk implements codec.Walker.
func (w *Written) Walk(c *codec.C) {
	c.Bytes(&w.Key)
	c.Bytes(&w.Value)
	c.Bool(&w.Deleted)
}

// Records answers a RecordsRequest, in key order.
type Records struct {
	Written []Written
	Next    []byte // unless empty, the key from which to ask again

	held []byte
}

// Add copies one more record in, and reports whether there was room for it. If not, it is the Next.
func (r *Records) Add(key, value []byte, deleted bool) bool {
	if len(r.held)+recordBytes*len(r.Written) >= PullBytes {
		r.Next = append([]byte(nil), key...)
		return false
	}
	r.held = append(append(r.held, key...), value...)
	both := r.held[len(r.held)-len(key)-len(value):]
	r.Written = append(r.Written, Written{both[:len(key)], both[len(key):], deleted})
	return true
}

// Walk implements codec.Walker.
func (r *Records) Walk(c *codec.C) {
	codec.List(c, &r.Written)
	c.Bytes(&r.Next)
}

// A DeltasRequest asks a node what several cuts have changed since their bases. It saves a PagesRequest and a RecordsRequest for each.
type DeltasRequest struct {
	Pulls []Pull
}

// Walk implements codec.Walker.
func (r *DeltasRequest) Walk(c *codec.C) {
	if codec.List(c, &r.Pulls); len(r.Pulls) > MaxPulledDeltas {
		c.Fail("too many pulls")
	}
}

// A Delta has the entries that differ from the base's, and the keys that were written in those pages.
// It is empty if the node cannot give that at once, or it is large.
type Delta struct {
	Edits   []PageInfo
	Written []Written
	// Soon says that the node has yet to store the cut.
	Soon bool
}

// Walk implements codec.Walker.
func (d *Delta) Walk(c *codec.C) {
	codec.List(c, &d.Edits)
	codec.List(c, &d.Written)
	c.Bool(&d.Soon)
}

// Bytes returns about how much of a reply d takes.
func (d *Delta) Bytes() (size int) {
	for i := range d.Edits {
		size += entryBytes + len(d.Edits[i].Lo)
	}
	for _, w := range d.Written {
		size += recordBytes + len(w.Key) + len(w.Value)
	}
	return size
}

// Deltas answers the first few pulls of a DeltasRequest.
type Deltas struct {
	All []Delta
}

// Walk implements codec.Walker.
func (d *Deltas) Walk(c *codec.C) { codec.List(c, &d.All) }
