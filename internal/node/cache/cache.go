// Package cache lets any node serve the keys of a hot shard from pages that prove themselves.
//
// A cache holds the pages that its readers ask for, each with the lower levels of its opening. It computes a page's digest
// itself, and checks the opening against the shard's data D_s. The read path joins that with a top opening, which it has checked
// for the same data under a signed root. So whoever sent the page, the proof is good (R15). A cache needs no opening key, stores
// nothing, and is no holder of the shard.
//
// Pages are found by D_s and not by epoch, so a cache fetches a state before it is sealed, and serves it from the
// moment that it is. It asks only for the records that differ from those it has, of whichever shard and epoch those are.
//
// The package has both sides: a [Cache] also supplies other caches, from its pages or from the node's replicas.
// It belongs to the node's loop, but for the methods that say otherwise.
package cache

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// Config describes a Cache.
type Config struct {
	Env     machine.Env
	Self    wire.Peer
	Params  scheme.Params
	Checker *commitment.Checker
	Store   *store.Store
	// Sealed returns the replica that held key at an epoch, or ErrLater. It is called in jobs.
	Sealed func(epoch uint64, key []byte) (Replica, error)
	// MemoryBytes returns how much the cache may hold.
	MemoryBytes func() int64
	// Within is wait.Within. It is nil if readers are jobs of a simulation, and so must not block on a channel.
	Within func(time.Duration, func()) bool
	// Gate, unless nil, has readers pay for the checks.
	Gate *sched.Gate
}

// A Cache is a node's pages of other nodes' shards.
type Cache struct {
	cfg   Config
	env   machine.Env
	bases commitment.SlotBases

	// These are shared with readers and jobs.
	table          atomic.Pointer[[]*Shard]
	byKey          atomic.Pointer[map[stateKey]*state]
	values         longValues
	age            atomic.Uint64 // in epochs
	heldBytes      atomic.Int64
	counts         counters
	inboxMu        sync.Mutex
	inbox          []*waiter
	waiters        atomic.Int64
	supplyingUntil atomic.Int64 // see Supplying
	behindAt       atomic.Int64 // see Behind

	epoch     uint64   // the newest
	states    []*state // oldest first
	usedBytes int64
	round     uint64
	full      bool

	queue     []*need // that nobody has been asked for
	asks      []*ask  // that await their replies
	open      []*ask  // those, and the ones whose replies are being checked
	lapsed    []*ask  // whose replies nothing waits for any more
	unchecked []*reply
	checking  int // jobs
	sources   map[wire.Peer]*source
	usual     time.Duration // from a request to the pages that it brought
	lateAt    time.Duration // see late
	fedUntil  time.Duration // some source counts as being at work for the cache until then
	lastID    uint64
	due       time.Duration

	held      []*heldWant
	supplying int
	desks     [lanes]desk
	told      toldStates // Jobs share it, so it is replaced and never changed.
}

type counters struct{ fetchedPages, fetchedBytes, suppliedPages, suppliedBytes, lies atomic.Uint64 }

// Counts are totals since the Cache was made.
type Counts struct {
	FetchedPages, FetchedBytes uint64
	// These count only what came from the node's replicas.
	SuppliedPages, SuppliedBytes uint64
	Lies                         uint64 // replies that failed their check
	HeldBytes                    int64  // now
}

// New returns an empty Cache.
func New(cfg Config) *Cache {
	c := &Cache{cfg: cfg, env: cfg.Env, sources: map[wire.Peer]*source{}, due: never, lateAt: never}
	c.table.Store(new([]*Shard))
	c.behindAt.Store(int64(never))
	c.byKey.Store(&map[stateKey]*state{})
	return c
}

// Counts returns the totals. Any goroutine may call it.
func (c *Cache) Counts() Counts {
	n := &c.counts
	return Counts{n.fetchedPages.Load(), n.fetchedBytes.Load(), n.suppliedPages.Load(), n.suppliedBytes.Load(), n.lies.Load(), c.heldBytes.Load()}
}

func (c *Cache) shards() []*Shard { return *c.table.Load() }

// Shards returns those that the node caches. Any goroutine may call it, and on a nil Cache.
func (c *Cache) Shards() []*Shard {
	if c == nil {
		return nil
	}
	return c.shards()
}

// ShardOf returns the cached shard that has key, or nil. Any goroutine may call it, and on a nil Cache.
func (c *Cache) ShardOf(key []byte) *Shard {
	for _, s := range c.Shards() {
		if page.Within(key, s.Lo, s.Hi) {
			return s
		}
	}
	return nil
}

// Notice takes a sealed epoch.
func (c *Cache) Notice(m *wire.Notice) {
	c.epoch = m.Epoch
	c.forgetTold(m)
	if len(m.Cached) == 0 && len(c.shards()) == 0 {
		return
	}
	c.age.Add(1)
	table := make([]*Shard, len(m.Cached))
	for i := range m.Cached {
		table[i] = c.shardFor(&m.Cached[i].ShardState)
	}
	c.table.Store(&table)
	for i, s := range table {
		s.staleFences = s.staleFences || m.Epoch%stripEpochs == 0
		c.sealed(s, &m.Cached[i].ShardState, m.Epoch)
	}
	if c.trim(); len(table) == 0 {
		c.bases.Forget()
		c.values.Clear()
	}
	c.pass()
}

// Assign takes what was granted since the newest epoch.
func (c *Cache) Assign(m *wire.Assignment) {
	for i := range m.Shards {
		state := &m.Shards[i]
		if !slices.Contains(state.Caches, c.cfg.Self) {
			continue
		}
		s := c.shardFor(state)
		c.table.Store(new(append(slices.DeleteFunc(slices.Clone(c.shards()), func(old *Shard) bool { return old.Shard == s.Shard }), s)))
		if s.latest == nil {
			c.sealed(s, state, m.Epoch)
		}
		c.needStrips(s)
	}
	c.pass()
}

// shardFor returns the Shard of a state. Both halves of a split go on from the pages of the whole.
func (c *Cache) shardFor(state *wire.ShardState) *Shard {
	s := &Shard{Route: state.Route(), Traffic: new(Traffic), following: &following{staleFences: true, namedAt: c.env.Now()}}
	s.homeList = homesOf(&s.Route)
	c.listStates(s)
	old := c.ShardOf(state.Lo)
	switch {
	case old == nil:
		c.env.Log().Info("caching a hot shard", "shard", s.Shard, "caches", len(s.Caches))
	case old.Shard == s.Shard && bytes.Equal(old.Hi, s.Hi):
		s.Traffic, s.following = old.Traffic, old.following
		if !slices.Equal(old.Caches, s.Caches) {
			s.staleFences = true
			c.succeed(s, old)
		}
	default:
		c.succeed(s, old)
		if s.latest = old.latest; old.fences != nil {
			s.setFences(old.fences)
		}
	}
	return s
}

// succeed readies s for other keys than old had. Clients keep to the former owners for a few seconds, in which the
// new ones fetch their pages. A new home takes its own from the former home, since the members are busy with the split.
func (c *Cache) succeed(s, old *Shard) {
	s.former, s.formerUntil = formerHomes{old.homeList, old.fences}, c.env.Now()+formerTime
	since, followed := c.ago(followedEpochs), 0
	for _, st := range append([]*state{old.latest}, old.earlier...) {
		followed = max(followed, len(slices.DeleteFunc(slices.Clone(st.list()), func(e *entry) bool { return e.read.Load() < since })))
	}
	if s.missedStrips, s.filled, s.namedAt = 0, false, 0; followed >= homeMisses {
		s.missedStrips = homeMisses
	}
}

// sealed moves s to its cut at an epoch.
func (c *Cache) sealed(s *Shard, state *wire.ShardState, epoch uint64) {
	cut := c.stateOf(wire.StateName{Shard: state.Shard, Seq: state.Cut.Seq, Epoch: epoch, Data: state.Data}, true)
	if s.upcoming != nil && s.upcoming.name.Seq <= state.Cut.Seq {
		s.upcoming = nil
	}
	if cut != s.latest {
		if c.judgeSupplier(s); s.latest != nil {
			s.earlier = slices.Insert(s.earlier[:min(len(s.earlier), earlierCuts-1)], 0, s.latest)
		}
		s.latest = cut
		for _, old := range s.earlier { // The last cut may not have had all its pages yet.
			c.follow(s, cut, old.list())
		}
		c.fill(s)
	}
	c.needStrips(s)
}

// Receive takes a message of another node.
func (c *Cache) Receive(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.WantPages:
		c.onWant(from, m)
	case *wire.SuppliedPages:
		c.onSupplied(from, m)
	case *wire.Upcoming:
		c.onUpcoming(from, m)
	}
	c.pass()
}

// onUpcoming fetches a state that is about to be sealed, and on a home tells its group of it.
func (c *Cache) onUpcoming(from wire.Peer, m *wire.Upcoming) {
	i := slices.IndexFunc(c.shards(), func(s *Shard) bool { return s.Shard == m.State.Shard })
	if i < 0 {
		return
	}
	s := c.shards()[i]
	group := s.groupOf(slices.Index(s.Caches, c.cfg.Self))
	home := s.home(group)
	if from != s.Primary && from != home || m.State.Epoch != wire.NoEpoch || m.State.Seq <= s.latest.name.Seq {
		return
	} else if home == c.cfg.Self && s.supplier() != s.Primary {
		return // A backup is asked once the state is sealed.
	}
	for i, p := range s.Caches {
		if home == c.cfg.Self && p != home && s.groupOf(i) == group {
			c.env.Send(p, m)
		}
	}
	if next := c.stateOf(m.State, false); next != nil && next != s.upcoming && next != s.latest {
		s.upcoming = next
		c.follow(s, next, s.latest.list())
	}
}

// earlierCuts is for how many cuts a page that has not come is still followed. After that it takes a reader.
const earlierCuts = 3

// maxFollowedPages is how many pages one need follows. They take a few milliseconds at each end.
const maxFollowedPages = 128

// follow fetches, as they are in a state, those of some pages that have lately been asked for.
func (c *Cache) follow(s *Shard, to *state, pages pageList) {
	var keys wire.KeyRange
	count, since := 0, c.ago(followedEpochs)
	end := func() {
		if count > 0 {
			n := c.needRange(to, wire.KeyRange{Lo: page.MaxKey(keys.Lo, s.Lo), Hi: page.MinBound(keys.Hi, s.Hi)}, false)
			n.early, n.follows = true, true
			to.coming.Add(1)
			c.awaitSupply(s, n)
		}
		count = 0
	}
	for _, e := range overlapping(pages, s.keys()) {
		if _, lacked := to.list().lacks(e.KeyRange); !lacked || e.read.Load() < since || to.rangeWith(e.Lo, false) != nil {
			continue
		}
		if count == maxFollowedPages || !bytes.Equal(e.Lo, keys.Hi) || s.homeOf(e.Lo) != s.homeOf(keys.Lo) {
			end()
		}
		if count++; count == 1 {
			keys.Lo = e.Lo
		}
		keys.Hi = e.Hi
	}
	end()
}
