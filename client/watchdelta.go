package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// A saved difference is this line, a watchDelta's encoding, and the SHA-256 of both.
const watchDeltaMagic = "shardroot watch step 1\n"

var errDamagedDelta = errors.New("a saved difference between two states is damaged")

// A watchDelta turns one WatchState into a later one.
type watchDelta struct {
	since      uint64
	sinceRoot  verify.Root
	signedRoot []byte
	splices    []splice // in key order
}

// A splice replaces neighbouring pages by others that cover the same keys, and perhaps their versions.
type splice struct {
	at, dropped int // at counts the pages as they are after the splices before
	changes     []Change
	pages       []sizedPage
}

// A sizedPage is the place of a page, and how many records it has.
type sizedPage struct {
	watchedPage
	size int
}

func (d *watchDelta) Walk(c *codec.C) {
	c.Magic(watchDeltaMagic)
	codec.Uint(c, &d.since)
	c.Fixed(d.sinceRoot[:])
	c.Bytes(&d.signedRoot)
	codec.Each(c, &d.splices, func(c *codec.C, s *splice) {
		codec.Int(c, &s.at)
		codec.Int(c, &s.dropped)
		codec.Each(c, &s.changes, func(c *codec.C, change *Change) {
			c.Bytes(&change.Key)
			if c.Bool(&change.Deleted); !change.Deleted {
				c.Fixed(change.ValueHash[:])
			}
		})
		codec.Each(c, &s.pages, func(c *codec.C, p *sizedPage) {
			p.walkPlace(c)
			codec.Int(c, &p.size)
		})
	})
}

// BytesSince encodes how s differs from an older state of the same watch, for ParseWatchState.
// Its size goes with the keys that differ, so save it at each step, and Bytes only now and then.
func (s *WatchState) BytesSince(older *WatchState) []byte {
	d := watchDelta{since: older.Signed.Epoch, sinceRoot: older.Signed.Root, signedRoot: s.Signed.Bytes()}
	for old, now := older.pages, s.pages; len(old) > 0 && len(now) > 0; {
		i, j := commonEnd(old, now)
		if i > 1 || j > 1 || !old[0].isUntouched(&now[0]) {
			next := splice{at: len(s.pages) - len(now), dropped: i, changes: differences(recordsOf(old[:i]), recordsOf(now[:j]))}
			for _, p := range now[:j] {
				next.pages = append(next.pages, sizedPage{p, len(p.records)})
			}
			d.splices = append(d.splices, next)
		}
		old, now = old[i:], now[j:]
	}
	return appendSum(codec.Append(nil, &d))
}

// commonEnd returns the fewest pages of two tilings, at least one of each, that end at the same key.
func commonEnd(a, b []watchedPage) (i, j int) {
	for i, j = 1, 1; i < len(a) && j < len(b); {
		switch order := bytes.Compare(a[i].lo, b[j].lo); {
		case order == 0:
			return i, j
		case order < 0:
			i++
		default:
			j++
		}
	}
	return len(a), len(b)
}

// isUntouched reports whether later, which starts at the same key, is p as a watcher carried it over.
func (p *watchedPage) isUntouched(later *watchedPage) bool {
	return p.slot == later.slot && p.shard.Number == later.shard.Number && bytes.Equal(p.hi, later.hi) &&
		bytes.Equal(p.shard.Lo, later.shard.Lo) && bytes.Equal(p.shard.Hi, later.shard.Hi) &&
		len(p.records) == len(later.records) && (len(p.records) == 0 || &p.records[0] == &later.records[0])
}

// apply changes s, which nobody else has yet, by what BytesSince returned.
func (s *WatchState) apply(data []byte) (err error) {
	var d watchDelta
	if data, sound := cutSum(data); !sound {
		return errDamagedDelta
	} else if err := codec.Decode(data, &d); err != nil {
		return fmt.Errorf("not a difference that this release's watch saves: %w", err)
	} else if d.since != s.Signed.Epoch || d.sinceRoot != s.Signed.Root {
		return fmt.Errorf("a saved difference since epoch %d does not follow the state of epoch %d", d.since, s.Signed.Epoch)
	}
	for _, next := range d.splices {
		if min(next.at, next.dropped) < 0 || next.dropped > len(s.pages)-next.at {
			return errDamagedDelta
		}
		records := changed(s.pages[next.at:][:next.dropped], next.changes)
		pages := make([]watchedPage, len(next.pages))
		for i, p := range next.pages {
			if p.size < 0 || p.size > len(records) {
				return errDamagedDelta
			}
			pages[i] = p.watchedPage
			pages[i].records, records = records[:p.size:p.size], records[p.size:]
		}
		if len(records) > 0 {
			return errDamagedDelta
		}
		s.pages = slices.Replace(s.pages, next.at, next.at+next.dropped, pages...)
	}
	s.Signed, err = verify.ParseSignedRoot(d.signedRoot)
	return err
}

// changed returns the records that pages have after changes.
func changed(pages []watchedPage, changes []Change) []page.Record {
	old := make([]page.Record, 0, countRecords(pages))
	for i := range pages {
		old = append(old, pages[i].records...)
	}
	records := make([]page.Record, 0, len(old)+len(changes))
	for _, c := range changes {
		n, found := findRecord(old, c.Key)
		if records, old = append(records, old[:n]...), old[n:]; found {
			old = old[1:]
		}
		if !c.Deleted {
			records = append(records, page.Record{Key: c.Key, ValueHash: c.ValueHash})
		}
	}
	return append(records, old...)
}
