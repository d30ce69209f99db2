package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A storedPage is an entry of a step's page list. A zero digest frees the slot.
type storedPage struct {
	slot   uint32
	lo     []byte
	digest [fr.Bytes]byte
}

// Walk implements codec.Walker.
func (p *storedPage) Walk(c *codec.C) {
	codec.Uint(c, &p.slot)
	c.Bytes(&p.lo)
	c.Fixed(p.digest[:])
}

// What a storedPage takes: at least, and with a short fence.
const minStoredPageBytes, storedPageBytes = 2 + fr.Bytes, 40

// setPages stores a count and then each page.
func (r *storedStep) setPages(count int, at func(i int) wire.PageInfo) {
	r.pages = codec.Append(make([]byte, 0, count*storedPageBytes), codec.Func(func(c *codec.C) {
		codec.Uint(c, new(uint64(count)))
		for i := range count {
			info := at(i)
			p := storedPage{info.Slot, info.Lo, info.Digest.Bytes()}
			p.Walk(c)
		}
	}))
}

// A replayer follows a page list through steps. Most entries are superseded, so
// it converts only the digests that remain.
type replayer struct {
	pages []storedPage // the whole list, then the pages that steps have added
	index []int32      // by slot: one more than its place in pages
	list  []wire.PageInfo
}

var replayers = sync.Pool{New: func() any { return new(replayer) }}

// replay returns the version after a chain of steps, given newest first.
func (s *Store) replay(shard uint32, seq uint64, chain []storedStep) (*Version, error) {
	r := replayers.Get().(*replayer)
	defer r.release()
	sorted := 0
	for i := len(chain) - 1; i >= 0; i-- {
		if r.follow(chain[i].pages, s.params.Slots()) != nil {
			return nil, errBadRow
		}
		if i == len(chain)-1 {
			sorted = len(r.pages)
		}
	}
	if r.merge(r.pages[:sorted], r.pages[sorted:]) != nil {
		return nil, errBadRow
	}
	if err := s.checkList(chain[0].lo, chain[0].hi, r.list); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	v := fromList(shard, seq, chain[0].hi, r.list)
	v.totals = chain[0].totals
	return v, nil
}

func (r *replayer) release() {
	clear(r.pages)
	clear(r.list)
	r.pages, r.index, r.list = r.pages[:0], r.index[:0], r.list[:0]
	replayers.Put(r)
}

// follow applies one step's encoded pages.
func (r *replayer) follow(encoded []byte, slots int) error {
	touch(encoded)
	return codec.Decode(encoded, codec.Func(func(c *codec.C) {
		var count uint64
		if codec.Uint(c, &count); count > uint64(len(encoded)/minStoredPageBytes) {
			c.Fail("list longer than its input")
			return
		}
		for range count {
			var p storedPage
			if p.Walk(c); uint64(p.slot) >= uint64(slots) {
				c.Fail("slot out of range")
				return
			}
			r.set(&p)
		}
	}))
}

func (r *replayer) set(p *storedPage) {
	r.index = append(r.index, make([]int32, max(0, int(p.slot)+1-len(r.index)))...)
	if at := r.index[p.slot]; at > 0 {
		old := &r.pages[at-1]
		if bytes.Equal(old.lo, p.lo) {
			old.digest = p.digest
			return
		}
		clear(old.digest[:])
	}
	r.pages = append(r.pages, *p)
	r.index[p.slot] = int32(len(r.pages))
}

// merge makes r.list of the pages that remain, in key order.
func (r *replayer) merge(sorted, added []storedPage) error {
	slices.SortFunc(added, func(a, b storedPage) int { return bytes.Compare(a.lo, b.lo) })
	for len(sorted)+len(added) > 0 {
		next := &sorted
		if len(sorted) == 0 || len(added) > 0 && bytes.Compare(added[0].lo, sorted[0].lo) < 0 {
			next = &added
		}
		p := &(*next)[0]
		if *next = (*next)[1:]; p.digest == [fr.Bytes]byte{} {
			continue
		}
		digest, err := fr.BigEndian.Element(&p.digest)
		if err != nil {
			return err
		}
		r.list = append(r.list, wire.PageInfo{Slot: p.slot, Lo: p.lo, Digest: digest})
	}
	return nil
}

// checkList returns why list cannot be the pages of a shard that owns [lo, hi).
func (s *Store) checkList(lo, hi []byte, list []wire.PageInfo) error {
	if len(list) == 0 || len(hi) > wire.MaxKeyBytes || !bytes.Equal(list[0].Lo, lo) || !page.Below(list[len(list)-1].Lo, hi) {
		return errors.New("the pages do not cover the shard's range")
	}
	used := make([]bool, s.params.Slots())
	for i, p := range list {
		if int(p.Slot) >= len(used) || used[p.Slot] || p.Digest.IsZero() {
			return fmt.Errorf("page %d cannot be in slot %d", i, p.Slot)
		}
		if len(p.Lo) > wire.MaxKeyBytes || i > 0 && bytes.Compare(list[i-1].Lo, p.Lo) >= 0 {
			return fmt.Errorf("page %d has an impossible fence", i)
		}
		used[p.Slot] = true
	}
	return nil
}
