package cache

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file answers other caches. It remembers nothing of them: each request says what the asker has.

const (
	// A reply takes no further page once it has replyBytes, or maxReplyPages.
	replyBytes, maxReplyPages = 1 << 20, 512
	// A page of over maxPageBytes is left to the members.
	maxPageBytes = 8 << 20
	// A cache that has nothing of what it is asked for fetches it, and answers within holdTime.
	holdTime = 150 * time.Millisecond
	// maxSupplying bounds the requests that are held or being answered. It is more than all the caches of a shard send one home.
	maxSupplying = 512
	// maxTold is how many states of a shard that are not sealed a primary keeps for its caches.
	maxTold = 3
)

// Computed tells the homes among a shard's caches of a state that this node has computed as its primary.
func (c *Cache) Computed(shard *shards.Shard, batch *replica.Batch) {
	state := shard.State()
	if len(state.Caches) == 0 || !shard.Leads() || batch.Version == nil || batch.Version.Bare() || shard.Prover == nil {
		return
	}
	r := Replica{Version: batch.Version, State: commitment.State{Prover: shard.Prover, Seq: batch.Seq, Data: batch.Data}}
	ofShard := func(old Replica) bool { return old.Version.Shard() == state.Shard }
	if others := slices.DeleteFunc(slices.Clone(c.told), ofShard); len(c.told)-len(others) >= maxTold {
		i := slices.IndexFunc(c.told, ofShard)
		c.told = slices.Delete(c.told, i, i+1)
	}
	c.told = append(c.told, r)
	s := Shard{Route: state.Route()}
	m := &wire.Upcoming{State: wire.StateName{Shard: state.Shard, Seq: r.Seq, Epoch: wire.NoEpoch, Data: r.Data}}
	for h := range s.homes() {
		c.env.Send(s.home(h), m)
	}
}

// forgetTold lets go of the states that a notice has passed, or whose shards have no more use for them.
func (c *Cache) forgetTold(m *wire.Notice) {
	c.told = slices.DeleteFunc(c.told, func(r Replica) bool {
		return !slices.ContainsFunc(m.Shards, func(s wire.SealedShard) bool {
			return s.Shard == r.Version.Shard() && len(s.Caches) > 0 && s.Primary == c.cfg.Self && s.Cut.Seq <= r.Seq
		})
	})
}

// A heldWant is a request that waits for pages.
type heldWant struct {
	from  wire.Peer
	m     *wire.WantPages
	until time.Duration
	needs []*need // for each want that the cache answers; nil if it had something, or can get nothing
}

func (c *Cache) onWant(from wire.Peer, m *wire.WantPages) {
	if c.supplying >= maxSupplying {
		c.env.Send(from, &wire.SuppliedPages{ID: m.ID, Supplies: make([]wire.Supply, len(m.Wants))})
		return
	}
	h := &heldWant{from: from, m: m, until: c.env.Now() + holdTime, needs: make([]*need, len(m.Wants))}
	for i := range m.Wants {
		h.needs[i] = c.needFor(from, &m.Wants[i])
	}
	if c.supplying++; len(m.Wants) == 0 {
		c.answer(h) // A sign of life takes the way of any reply.
	} else {
		c.held = append(c.held, h)
	}
}

// needFor has the cache fetch what it lacks for another, and returns the need for the first of that.
func (c *Cache) needFor(from wire.Peer, w *wire.PageWant) *need {
	sh := c.ShardOf(w.Keys.Lo)
	if sh == nil || len(w.Keys.Lo) > page.MaxKeyBytes || !page.Below(w.Keys.Lo, w.Keys.Hi) || !slices.Contains(sh.Caches, from) {
		return nil
	} else if w.Kind == wire.WantsStrips {
		if sh.stripsNeed == nil || sh.stripsNeed.ended {
			return nil
		}
		return sh.stripsNeed
	}
	s := c.stateOf(w.State, false)
	if s == nil || !slices.ContainsFunc(sh.Members, func(p wire.Peer) bool { return !c.source(p).silent }) {
		return nil
	} else if w.Kind == wire.WantsValue {
		return c.demand(s, w.Keys.Lo, true)
	}
	rest, lacked := s.list().lacks(wire.KeyRange{Lo: w.Keys.Lo, Hi: page.MinBound(w.Keys.Hi, sh.Hi)})
	var n *need
	switch {
	case !lacked:
	case bytes.Equal(w.Keys.Hi, only(w.Keys.Lo).Hi):
		n = c.demand(s, rest.Lo, true)
	default:
		if n = s.rangeWith(rest.Lo, true); n == nil && !c.full && len(c.queue) < maxQueued {
			n = c.needRange(s, rest, true)
		} else if n != nil {
			c.hasten(n)
		}
	}
	return n
}

// reviewHeld answers the requests for which something has come or failed, or whose time is up.
func (c *Cache) reviewHeld() {
	c.held = slices.DeleteFunc(c.held, func(h *heldWant) bool {
		for i, n := range h.needs {
			w := &h.m.Wants[i]
			if n == nil || n.ended || c.env.Now() >= h.until || w.Kind == wire.WantsPages && n.state.list().find(w.Keys.Lo) != nil {
				c.answer(h)
				return true
			}
		}
		c.due = min(c.due, h.until)
		return false
	})
}

// A supplier makes one reply, in a job.
type supplier struct {
	cache *Cache
	told  []Replica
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

func (c *Cache) answer(h *heldWant) {
	s := &supplier{cache: c, told: slices.Clone(c.told), cached: make([]*cacheOrigin, len(h.needs)), origins: map[stateKey]origin{}, sent: map[sentPage]bool{}}
	reply := &wire.SuppliedPages{ID: h.m.ID, Supplies: make([]wire.Supply, len(h.needs))}
	for i, n := range h.needs {
		w := &h.m.Wants[i]
		sh := c.ShardOf(w.Keys.Lo)
		if sh == nil {
			continue
		}
		s.cached[i] = &cacheOrigin{cache: c, strips: sh.fences}
		// What the cache is not fetching any more will not come.
		reply.Supplies[i].Refused = n == nil || n.failed
	}
	recent := len(h.m.Wants) == 0 || slices.ContainsFunc(h.m.Wants, func(w wire.PageWant) bool { return !c.isOld(&w.State) })
	c.env.Go(machine.UpkeepUnless(recent), func() { s.supplyAll(h.m.Wants, reply.Supplies) }, func() {
		c.supplying--
		c.env.Send(h.from, reply)
	})
}

// origin returns the named state for the i'th want, which is about key.
func (s *supplier) origin(i int, name *wire.StateName, key []byte) (o origin, err error) {
	if known := s.origins[keyOf(name)]; known != nil {
		return known, nil
	}
	c := s.cache
	var r Replica
	if k := slices.IndexFunc(s.told, func(r Replica) bool { return stateKey{r.Version.Shard(), r.Data} == keyOf(name) }); s.cached[i] != nil {
		o = &cacheOrigin{c, c.find(name).list(), s.cached[i].strips}
	} else if k >= 0 && name.Epoch == wire.NoEpoch {
		o = &replicaOrigin{s.told[k], c.cfg.Store}
	} else if name.Epoch == wire.NoEpoch {
		return nil, errNotHeld
	} else if r, err = c.cfg.Sealed(name.Epoch, key); errors.Is(err, ErrLater) && k >= 0 {
		o = &replicaOrigin{s.told[k], c.cfg.Store}
	} else if err != nil {
		return nil, err
	} else if r.Version.Shard() != name.Shard || r.Data != name.Data {
		return nil, errNotHeld
	} else {
		o = &replicaOrigin{r, c.cfg.Store}
	}
	s.origins[keyOf(name)] = o
	return o, nil
}

// supplyAll answers each want, and then opens the pages of each state together.
func (s *supplier) supplyAll(wants []wire.PageWant, supplies []wire.Supply) {
	var origins []origin
	answered := map[origin][]*wire.Supply{}
	for i := range wants {
		w, supply := &wants[i], &supplies[i]
		if s.sizeBytes >= replyBytes || len(s.sent) >= maxReplyPages {
			supply.Refused = false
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
		supply.Fences = o.fences()
	case !held && s.cached[i] == nil:
		return errNotHeld
	case !held:
	case w.Kind == wire.WantsValue:
		supply.Value, err = o.value(w.Keys.Lo)
		s.sizeBytes += len(supply.Value)
	default:
		var base origin
		if w.Base != nil {
			base, _ = s.origin(i, w.Base, w.Keys.Lo) // Without it the pages go whole.
		}
		supply.Refused = false
		return s.supplyPages(o, base, w, supply)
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
