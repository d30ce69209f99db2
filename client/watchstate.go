package client

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// A saved state is this line, the WatchState's encoding, and the SHA-256 of both.
const watchMagic = "shardroot watch 1\n"

// A WatchState is all that a Watcher knows at one epoch. It must not be changed.
type WatchState struct {
	Prefix    []byte
	RootsOnly bool
	Signed    *verify.SignedRoot

	pages []watchedPage // they tile the prefix, under Signed
}

// A watchedPage is a part of one slot's page that lies under the prefix.
type watchedPage struct {
	shard   verify.Shard
	slot    uint32
	lo, hi  []byte
	records []page.Record
}

// appendPages appends the pages of r, without the values.
func appendPages(pages []watchedPage, r *verify.Range) []watchedPage {
	records := r.Records
	for _, p := range r.Pages {
		kept := make([]page.Record, p.Records)
		for i := range kept {
			kept[i] = page.Record{Key: records[i].Key, ValueHash: records[i].ValueHash}
		}
		pages, records = append(pages, watchedPage{p.Shard, p.Slot, p.Lo, p.Hi, kept}), records[p.Records:]
	}
	return pages
}

func countRecords(pages []watchedPage) (n int) {
	for i := range pages {
		n += len(pages[i].records)
	}
	return n
}

// Records returns how many records the prefix has.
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
		codec.Uint(c, &p.shard.Number)
		codec.Uint(c, &p.slot)
		for _, bound := range []*[]byte{&p.shard.Lo, &p.shard.Hi, &p.lo, &p.hi} {
			c.Bytes(bound)
		}
		codec.Each(c, &p.records, func(c *codec.C, r *page.Record) {
			c.Bytes(&r.Key)
			c.Fixed(r.ValueHash[:])
		})
	})
}

// Bytes encodes s for ParseWatchState. It takes each key and about 34 bytes.
func (s *WatchState) Bytes() []byte {
	data := codec.Append(nil, codec.Func(func(c *codec.C) { s.walk(c, new(s.Signed.Bytes())) }))
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// ParseWatchState reads what Bytes returned, for Client.ResumeWatch. The result
// aliases data. Its records are believed, so keep it where nobody else can write.
func ParseWatchState(data []byte) (*WatchState, error) {
	end := len(data) - sha256.Size
	if end < len(watchMagic) {
		return nil, errors.New("not a state file of watch")
	}
	if err := codec.Decode(data[:len(watchMagic)], codec.Func(func(c *codec.C) { c.Magic(watchMagic) })); err != nil {
		return nil, fmt.Errorf("not a state file of this release's watch: %w", err)
	}
	if sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, errors.New("the state file is damaged")
	}
	s := new(WatchState)
	var signedRoot []byte
	err := codec.Decode(data[:end], codec.Func(func(c *codec.C) { s.walk(c, &signedRoot) }))
	if err == nil {
		s.Signed, err = verify.ParseSignedRoot(signedRoot)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}
