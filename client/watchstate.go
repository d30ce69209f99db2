package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// A saved state is this line, the WatchState's encoding, and the SHA-256 of both.
const watchMagic = "shardroot watch 1\n"

// A WatchState is all that a Watcher knows at one epoch. It must not be changed.
type WatchState struct {
	Prefix    []byte // that all the watched keys have
	RootsOnly bool
	Signed    *verify.SignedRoot

	pages []watchedPage // they tile the watched keys, under Signed
}

// A watchedPage is a part of one slot's page that lies under the prefix.
type watchedPage struct {
	shard   verify.Shard
	slot    uint32
	lo, hi  []byte
	records []page.Record
}

// appendPages appends the pages of r, without the values. They share no memory with r, whose keys lie in one
// reply with its values.
func appendPages(pages []watchedPage, r *verify.Range) []watchedPage {
	records := r.Records
	for _, p := range r.Pages {
		kept := watchedPage{p.Shard, p.Slot, p.Lo, p.Hi, make([]page.Record, p.Records)}
		for i := range kept.records {
			kept.records[i] = page.Record{Key: records[i].Key, ValueHash: records[i].ValueHash}
		}
		kept.detach()
		pages, records = append(pages, kept), records[p.Records:]
	}
	return pages
}

func (p *watchedPage) bounds() []*[]byte { return []*[]byte{&p.shard.Lo, &p.shard.Hi, &p.lo, &p.hi} }

// detach moves all of p's keys to one array of their own.
func (p *watchedPage) detach() {
	keys, size := slices.Grow(p.bounds(), len(p.records)), 0
	for i := range p.records {
		keys = append(keys, &p.records[i].Key)
	}
	for _, key := range keys {
		size += len(*key)
	}
	room := make([]byte, size)
	for _, key := range keys {
		n := copy(room, *key)
		*key, room = room[:n:n], room[n:]
	}
}

func (p *watchedPage) walkPlace(c *codec.C) {
	codec.Uint(c, &p.shard.Number)
	codec.Uint(c, &p.slot)
	for _, bound := range p.bounds() {
		c.Bytes(bound)
	}
}

func countRecords(pages []watchedPage) (n int) {
	for i := range pages {
		n += len(pages[i].records)
	}
	return n
}

func recordsOf(pages []watchedPage) []verify.Record {
	records := make([]verify.Record, 0, countRecords(pages))
	for i := range pages {
		for _, r := range pages[i].records {
			records = append(records, verify.Record{Key: r.Key, ValueHash: r.ValueHash})
		}
	}
	return records
}

// Records returns how many records the prefix has, with any versions.
func (s *WatchState) Records() int { return countRecords(s.pages) }

func (s *WatchState) walk(c *codec.C, signedRoot *[]byte) {
	c.Magic(watchMagic)
	watching := !s.RootsOnly
	if c.Bool(&watching); c.Decoding() {
		s.RootsOnly = !watching
	}
	c.Bytes(&s.Prefix)
	c.Bytes(signedRoot)
	codec.Each(c, &s.pages, func(c *codec.C, p *watchedPage) {
		p.walkPlace(c)
		codec.Each(c, &p.records, func(c *codec.C, r *page.Record) {
			c.Bytes(&r.Key)
			c.Fixed(r.ValueHash[:])
		})
	})
}

// Bytes encodes s for ParseWatchState. It takes each key and about 34 bytes.
func (s *WatchState) Bytes() []byte {
	return appendSum(codec.Append(nil, codec.Func(func(c *codec.C) { s.walk(c, new(s.Signed.Bytes())) })))
}

func appendSum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// cutSum undoes appendSum, and reports whether the sum was right.
func cutSum(data []byte) (_ []byte, ok bool) {
	end := max(0, len(data)-sha256.Size)
	sum := sha256.Sum256(data[:end])
	return data[:end], bytes.Equal(sum[:], data[end:])
}

func findRecord(records []page.Record, key []byte) (at int, found bool) {
	return slices.BinarySearchFunc(records, key, func(r page.Record, key []byte) int { return bytes.Compare(r.Key, key) })
}

// ParseWatchState reads what Bytes returned, and then what BytesSince returned for each later state, for
// Client.ResumeWatch. The result aliases them. Its records are believed, so keep them where nobody else can write.
func ParseWatchState(data []byte, later ...[]byte) (*WatchState, error) {
	data, sound := cutSum(data)
	if len(data) < len(watchMagic) {
		return nil, errors.New("not a state file of watch")
	}
	if err := codec.Decode(data[:len(watchMagic)], codec.Func(func(c *codec.C) { c.Magic(watchMagic) })); err != nil {
		return nil, fmt.Errorf("not a state file of this release's watch: %w", err)
	}
	if !sound {
		return nil, errors.New("the state file is damaged")
	}
	s := new(WatchState)
	var signedRoot []byte
	err := codec.Decode(data, codec.Func(func(c *codec.C) { s.walk(c, &signedRoot) }))
	if err == nil {
		s.Signed, err = verify.ParseSignedRoot(signedRoot)
	}
	for ; err == nil && len(later) > 0; later = later[1:] {
		err = s.apply(later[0])
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}
