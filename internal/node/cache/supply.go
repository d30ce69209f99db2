package cache

import (
	"bytes"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file makes the replies to other caches.

const (
	// A reply takes no further page once it has replyBytes, or maxReplyPages.
	replyBytes, maxReplyPages = 1 << 20, 512
	// A page of over maxPageBytes is left to the members.
	maxPageBytes = 8 << 20
)

// A supplier makes one reply, in a job.
type supplier struct {
	cache *Cache
	told  toldStates
	// cached has the fences of each want's shard, if the node caches that.
	cached    []*cacheOrigin
	origins   map[stateKey]origin
	sent      map[sentPage]bool
	sizeBytes int
}

type sentPage struct {
	from origin
	slot uint32
}

// origin returns the named state for the i'th want, which is about key.
func (s *supplier) origin(i int, name *wire.StateName, key []byte) (o origin, err error) {
	if known := s.origins[keyOf(name)]; known != nil {
		return known, nil
	}
	c := s.cache
	var r Replica
	if told := s.told.find(name); s.cached[i] != nil {
		o = &cacheOrigin{c, c.find(name).list(), s.cached[i].strips, s.cached[i].sought}
	} else if told != nil && name.Epoch == wire.NoEpoch {
		o = s.replica(told.Replica)
	} else if name.Epoch == wire.NoEpoch {
		return nil, errNotHeld
	} else if r, err = c.cfg.Sealed(name.Epoch, key); errors.Is(err, ErrLater) && told != nil {
		o = s.replica(told.Replica)
	} else if err != nil {
		return nil, err
	} else if r.Version.Shard() != name.Shard || r.Data != name.Data {
		return nil, errNotHeld
	} else {
		o = s.replica(r)
	}
	s.origins[keyOf(name)] = o
	return o, nil
}

func (s *supplier) replica(r Replica) origin { return &replicaOrigin{r, s.cache.cfg.Store, s.told} }

// base returns the state that the asker of the i'th want has, or nil. The pages then go whole.
func (s *supplier) base(i int, w *wire.PageWant) origin {
	if w.Base == nil {
		return nil
	} else if told := s.told.find(w.Base); told != nil && s.cached[i] == nil {
		return s.replica(told.Replica)
	}
	base, _ := s.origin(i, w.Base, w.Keys.Lo)
	return base
}

// supplyAll answers each want, and then opens the pages of each state together.
func (s *supplier) supplyAll(wants []wire.PageWant, supplies []wire.Supply) {
	var origins []origin
	answered := map[origin][]*wire.Supply{}
	for i := range wants {
		w, supply := &wants[i], &supplies[i]
		if s.sizeBytes >= replyBytes || len(s.sent) >= maxReplyPages {
			*supply = wire.Supply{Coming: true}
			continue
		}
		o, err := s.origin(i, &w.State, w.Keys.Lo)
		if err == nil {
			err = s.supply(i, o, w, supply)
		}
		if err != nil {
			*supply = wire.Supply{Refused: !errors.Is(err, ErrLater)}
		} else if len(supply.Pages) > 0 {
			if supply.Refused = false; answered[o] == nil {
				origins = append(origins, o)
			}
			answered[o] = append(answered[o], supply)
		}
	}
	for _, o := range origins {
		var pages []*wire.ProvenPage
		sizeBytes := 0
		for _, supply := range answered[o] {
			for k := range supply.Pages {
				pages, sizeBytes = append(pages, &supply.Pages[k]), sizeBytes+len(supply.Pages[k].Records)
			}
		}
		if o.open(pages) != nil {
			for _, supply := range answered[o] {
				*supply = wire.Supply{Refused: true}
			}
		} else if _, ofReplica := o.(*replicaOrigin); ofReplica {
			s.cache.counts.suppliedPages.Add(uint64(len(pages)))
			s.cache.counts.suppliedBytes.Add(uint64(sizeBytes))
		}
	}
}

// supply answers the i'th want, but for the openings.
func (s *supplier) supply(i int, o origin, w *wire.PageWant, supply *wire.Supply) (err error) {
	_, held := o.place(w.Keys.Lo)
	switch {
	case w.Kind == wire.WantsStrips:
		supply.Fences, supply.Sought = o.fences()
	case !held && s.cached[i] == nil:
		return errNotHeld
	case !held:
	case w.Kind == wire.WantsValue:
		supply.Value, err = o.value(w.Keys.Lo)
		s.sizeBytes += len(supply.Value)
	default:
		supply.Refused = false
		return s.supplyPages(o, s.base(i, w), w, supply)
	}
	return err
}

// An edit is a record that a page is sent with.
type edit struct {
	page    int
	deleted []byte // the key of one that only the base has
}

// supplyPages gives a supply the pages from the start of a want's keys on, as far as o has them and they fit.
func (s *supplier) supplyPages(o, base origin, w *wire.PageWant, supply *wire.Supply) error {
	if base != nil {
		_, supply.Based = base.place(w.Keys.Lo)
	}
	if !supply.Based {
		if err := s.supplyWhole(o, w, supply); err != nil || len(supply.Pages) > 0 {
			return err
		}
	}
	var edits []edit
	var records []page.Record // those of the edits that are no deletions
	var sizes []int
	for key := w.Keys.Lo; s.sizeBytes < replyBytes && len(s.sent) < maxReplyPages; {
		at, held := o.place(key)
		if !held || s.sent[sentPage{o, at.slot}] {
			break
		}
		var old []page.Record
		var written []byte
		same := false // as the asker has it, but for what was written
		if supply.Based && w.Held.Has(at.Lo) && bytes.Equal(page.MinBound(at.Hi, w.Held.Hi), at.Hi) {
			written, same = o.written(base, at.KeyRange)
		}
		if supply.Based && !same {
			written = nil
			if old, same, held = heldOf(base, at, w.Held); !held && len(supply.Pages) > 0 {
				break
			}
			supply.Based = held
		}
		before := len(records)
		if !same {
			p, err := o.heads(key)
			if err != nil {
				return err
			}
			edits, records = appendEdits(edits, records, len(supply.Pages), old, p.Records)
		}
		sizeBytes := (len(records) - before) * o.recordBytes()
		if sizeBytes > maxPageBytes {
			return errNotHeld
		}
		supply.Pages, sizes = append(supply.Pages, wire.ProvenPage{Slot: at.slot, Keys: at.KeyRange, Records: written}), append(sizes, sizeBytes)
		s.sent[sentPage{o, at.slot}], s.sizeBytes = true, s.sizeBytes+sizeBytes+len(written)
		if key = at.Hi; len(key) == 0 || !page.Below(key, w.Keys.Hi) {
			break
		}
	}
	return encodeEdits(o, edits, records, supply.Pages, sizes)
}

// supplyWhole is supplyPages for an asker that has none of them, unless it leaves the supply empty.
func (s *supplier) supplyWhole(o origin, w *wire.PageWant, supply *wire.Supply) error {
	var pages []wire.ProvenPage
	for key := w.Keys.Lo; len(s.sent)+len(pages) < maxReplyPages; {
		at, held := o.place(key)
		if !held || s.sent[sentPage{o, at.slot}] {
			break
		}
		if pages, key = append(pages, wire.ProvenPage{Slot: at.slot, Keys: at.KeyRange}), at.Hi; len(key) == 0 || !page.Below(key, w.Keys.Hi) {
			break
		}
	}
	if len(pages) == 0 {
		return nil
	}
	done, err := o.whole(pages, replyBytes-s.sizeBytes)
	for _, p := range pages[:done] {
		s.sent[sentPage{o, p.Slot}], s.sizeBytes = true, s.sizeBytes+len(p.Records)
	}
	supply.Pages = pages[:done]
	return err
}

// heldOf returns the records that the asker has for a page's keys, unless it has that very page. ok says that base has them too.
func heldOf(base origin, at place, held wire.KeyRange) (records []page.Record, same, ok bool) {
	keys := wire.KeyRange{Lo: page.MaxKey(at.Lo, held.Lo), Hi: page.MinBound(at.Hi, held.Hi)}
	for key := keys.Lo; page.Below(key, keys.Hi); {
		old, ok := base.place(key)
		if !ok {
			return nil, false, false
		} else if old.digest == at.digest && bytes.Equal(keys.Lo, at.Lo) && bytes.Equal(keys.Hi, at.Hi) {
			return nil, true, true
		}
		p, err := base.heads(key)
		if err != nil {
			return nil, false, false
		} else if records == nil {
			records = slices.Clip(p.Within(keys.Lo, keys.Hi))
		} else {
			records = append(records, p.Within(keys.Lo, keys.Hi)...)
		}
		if key = old.Hi; len(key) == 0 {
			break
		}
	}
	return records, false, true
}

// appendEdits appends what turns the records old into those of a page.
func appendEdits(edits []edit, records []page.Record, number int, old, now []page.Record) ([]edit, []page.Record) {
	for len(old)+len(now) > 0 {
		order := -1
		if len(old) == 0 {
			order = 1
		} else if len(now) > 0 {
			order = bytes.Compare(old[0].Key, now[0].Key)
		}
		if order < 0 {
			edits, old = append(edits, edit{number, old[0].Key}), old[1:]
			continue
		}
		if order > 0 || old[0].ValueHash != now[0].ValueHash {
			edits, records = append(edits, edit{page: number}), append(records, now[0])
		}
		if now = now[1:]; order == 0 {
			old = old[1:]
		}
	}
	return edits, records
}

// encodeEdits gives pages their records, whose values it reads together. sizes has about the size of each page's.
func encodeEdits(o origin, edits []edit, records []page.Record, pages []wire.ProvenPage, sizes []int) error {
	for i := range pages {
		pages[i].Records = slices.Grow(pages[i].Records, sizes[i]+sizes[i]/8)
	}
	deletions := func() {
		for ; len(edits) > 0 && edits[0].deleted != nil; edits = edits[1:] {
			p := &pages[edits[0].page]
			p.Records = appendRecord(p.Records, &page.Record{Key: edits[0].deleted}, deleted, nil)
		}
	}
	deletions()
	if len(records) == 0 {
		return nil
	}
	return o.encode(records, func(r record) {
		p := &pages[edits[0].page]
		p.Records, edits = append(p.Records, r...), edits[1:]
		deletions()
	})
}
