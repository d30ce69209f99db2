package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// maxFormer is how many of a shard's earlier primaries are remembered.
	maxFormer = 4

	minRefreshGap = 50 * time.Millisecond
	minReloadGap  = 3 * time.Second
	// spareNodes is how many nodes are asked when the map's choice will not do.
	spareNodes = 6
	// maxFamiliarTries bounds the search for a node that has a connection open.
	maxFamiliarTries = 128
	// maxHolders is more members and mirrors than the sealers give a shard.
	maxHolders = 256
)

// A table is one version of the shard map. It never changes, and it is only a
// hint: a wrong one costs time, never a right answer.
type table struct {
	version uint64
	source  *node   // that sent this version
	routes  []route // in key order; the first starts at the empty key
	nodes   []*node
	// byWriteURL has the same nodes. After a change of the map each of their streams asks for its own.
	byWriteURL map[string]*node

	shards map[uint32]wire.Route
	peers  map[wire.Peer]wire.PeerInfo
}

type route struct {
	shard    uint32
	lo, hi   []byte
	writeURL string   // the primary's; empty if there is none
	backups  []string // the write URLs of the other members
	holders  []*node  // the primary first
	mirrored bool
	members  int             // how many of the holders are no mirrors
	former   []formerPrimary // oldest first
	*history
}

// A formerPrimary led a shard's keys up to about an epoch. It alone has the
// openings of that time ready, and a new holder lacks those epochs altogether.
type formerPrimary struct {
	*node
	until uint64
}

// succeed makes r remember who led its keys before epoch, which was says.
func (r *route) succeed(was *route, epoch uint64) {
	r.former = was.former
	if was.writeURL != r.writeURL && was.writeURL != "" && len(was.holders) > 0 {
		r.former = append(slices.Clip(r.former[max(0, len(r.former)+1-maxFormer):]), formerPrimary{was.holders[0], epoch})
	}
}

// expectCopying marks the holders that a mirrored shard has gained since was.
func (r *route) expectCopying(was *route) {
	for _, n := range r.holders {
		if r.mirrored && !slices.Contains(was.holders, n) {
			n.copyingUntil.CompareAndSwap(0, int64(now()))
		}
	}
}

// A history is what this client has done with a shard.
type history struct {
	floor shardFloor // the newest epochs in which it has read or written the shard

	windowEnd, reads, hotUntil atomic.Int64
	spread                     atomic.Pointer[spread] // nil unless it is hot
	roster                     atomic.Pointer[roster]
	// failingSince is when the attempts at writes began to fail, or zero if one has been decided since.
	failingSince atomic.Int64
	failure      atomic.Pointer[verdict] // why the last of them failed
	failedAt     atomic.Int64
	probedAt     time.Duration // when a transaction last left for it in spite of them; writer.mu guards it
}

func raise(v *atomic.Uint64, to uint64) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}

func (t *table) index(key []byte) int {
	return sort.Search(len(t.routes), func(i int) bool { return bytes.Compare(t.routes[i].lo, key) > 0 }) - 1
}

func (t *table) find(key []byte) *route { return &t.routes[t.index(key)] }

// orderAt is readOrder, after the node that led the shard at epoch if that is another.
func (r *route) orderAt(key []byte, epoch httpwire.Optional) []*node {
	order := r.readOrder(key)
	if i := slices.IndexFunc(r.former, func(f formerPrimary) bool { return epoch.Set && epoch.N <= f.until }); i >= 0 {
		return slices.Insert(order, 0, r.former[i].node)
	}
	return order
}

func shuffle(nodes []*node) {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}

// A router keeps the table up to date.
type router struct {
	current atomic.Pointer[table] // nil until the first load
	// highest is the greatest floor of any shard.
	highest atomic.Uint64
	// swap is held for writing to replace the table, and for reading to raise a
	// floor, so that no floor is raised on a shard that has just been split.
	swap  sync.RWMutex
	byKey *keyFloors // nil until a shard is mirrored

	// Asking a shard's backups has a turn of its own. A primary that is cut off may keep
	// telling of a map that it cannot give, and would take every turn.
	refresh, failover refresher
	doubtedAt         atomic.Int64
}

// A refresher fetches the map once at a time.
type refresher struct {
	busy    atomic.Bool
	endedAt atomic.Int64
}

// witness records that this client has read key at epoch, or with whole any of its shard's keys.
func (r *router) witness(key []byte, epoch uint64, whole bool) {
	r.swap.RLock()
	defer r.swap.RUnlock()
	raise(&r.highest, epoch)
	if t := r.current.Load(); t != nil && whole {
		raise(&t.find(key).floor.all, epoch)
	} else if t != nil {
		t.find(key).floor.raise(key, epoch)
	}
}

// witnessWrites is witness for the writes that were decided.
func (r *router) witnessWrites(writes []*pending) {
	r.swap.RLock()
	defer r.swap.RUnlock()
	t := r.current.Load()
	for _, p := range writes {
		if epoch := p.last.epoch; p.decided() {
			raise(&r.highest, epoch)
			route := p.routeIn(t)
			if route.floor.raise(p.Key, epoch); route.failingSince.Load() != 0 {
				route.failingSince.Store(0)
			}
			if p.isPart() {
				for _, op := range p.part.of.whole.Ops {
					route := t.find(op.Key)
					if route.floor.raise(op.Key, epoch); p.last.outcome == Sealed {
						route.failingSince.Store(0)
					}
				}
			}
		}
	}
}

// install makes changes to base the current table. A nil base stands for the
// empty table, and then the result replaces even a higher version.
func (r *router) install(base *table, changes *wire.Map, from *node, d *directory, epoch uint64) error {
	if base != nil && changes.Version <= base.version {
		return nil
	}
	t, err := buildTable(base, changes, d)
	if err != nil {
		return err
	}
	r.swap.Lock()
	defer r.swap.Unlock()
	old := r.current.Load()
	if base != nil && old != base {
		return nil
	}
	if t.source = from; old != nil && old.source != nil && t.version < old.version {
		old.source.misledUntil.Store(int64(now() + misledShun))
	}
	for i := range t.routes {
		route := &t.routes[i]
		if old != nil {
			was := old.find(route.lo)
			route.expectCopying(was)
			if route.succeed(was, epoch); bytes.Equal(was.lo, route.lo) && bytes.Equal(was.hi, route.hi) {
				route.history = was.history
			}
		}
		if route.history == nil {
			route.history = new(history)
			route.floor.all.Store(r.highest.Load())
		}
		route.floor.tellKeysApart(r.keyFloorsOf(route))
	}
	r.current.Store(t)
	return nil
}

// keyFloorsOf returns nil unless a route is mirrored. The caller holds swap for writing.
func (r *router) keyFloorsOf(route *route) *keyFloors {
	if !route.mirrored {
		return nil
	}
	if r.byKey == nil {
		r.byKey = new(keyFloors)
	}
	return r.byKey
}

func buildTable(base *table, changes *wire.Map, d *directory) (*table, error) {
	t := &table{version: changes.Version, shards: map[uint32]wire.Route{}, peers: map[wire.Peer]wire.PeerInfo{}}
	if base != nil {
		t.shards, t.peers = maps.Clone(base.shards), maps.Clone(base.peers)
	}
	for _, r := range changes.Routes {
		if len(r.Members)+len(r.Mirrors) > maxHolders {
			return nil, fmt.Errorf("the shard map gives shard %d more than %d holders", r.Shard, maxHolders)
		}
		r.Lo, r.Hi = bytes.Clone(r.Lo), bytes.Clone(r.Hi) // Let go of the reply.
		t.shards[r.Shard] = r
	}
	for _, p := range changes.Peers {
		if t.peers[p.ID] = p; p.Removed() {
			delete(t.peers, p.ID)
		}
	}
	if len(t.peers) > maxKnownNodes {
		return nil, fmt.Errorf("the shard map has more than %d nodes", maxKnownNodes)
	}
	byID := map[wire.Peer]*node{}
	t.byWriteURL = make(map[string]*node, len(t.peers))
	for id, p := range t.peers {
		if n, err := d.node(p.URL); err == nil && !id.IsSealer() {
			byID[id], t.byWriteURL[p.WriteURL], t.nodes = n, n, append(t.nodes, n)
		}
	}
	t.routes = make([]route, 0, len(t.shards))
	for _, r := range t.shards {
		next := route{shard: r.Shard, lo: r.Lo, hi: r.Hi, writeURL: t.peers[r.Primary].WriteURL, mirrored: len(r.Mirrors) > 0}
		for _, id := range slices.Concat([]wire.Peer{r.Primary}, r.Members, r.Mirrors) {
			if n := byID[id]; n != nil && !slices.Contains(next.holders, n) {
				next.holders = append(next.holders, n)
			}
		}
		next.members = min(len(r.Members), len(next.holders))
		for _, id := range r.Members {
			if id != r.Primary {
				next.backups = append(next.backups, t.peers[id].WriteURL)
			}
		}
		t.routes = append(t.routes, next)
	}
	slices.SortFunc(t.routes, func(a, b route) int { return bytes.Compare(a.lo, b.lo) })
	if err := page.CheckTiling(t.routes, func(r route) (uint32, []byte, []byte) { return r.shard, r.lo, r.hi }); err != nil {
		return nil, fmt.Errorf("the shard map: %w", err)
	}
	return t, nil
}

// anyNode returns a random node. With familiar, it looks through a few for one that has
// replied lately, since polling a large cluster would otherwise open a connection each
// time. It never looks through many, so that no one node becomes the client's only source.
func (t *table) anyNode(familiar bool) *node {
	n := t.nodes[rand.IntN(len(t.nodes))]
	for tries := min(len(t.nodes)/8, maxFamiliarTries); familiar && tries > 0 && !n.familiar(); tries-- {
		n = t.nodes[rand.IntN(len(t.nodes))]
	}
	return n
}

// anyNodes returns first, then a few nodes of the map, then a few seeds.
func (c *Client) anyNodes(first ...*node) []*node {
	if c.behindFront() {
		return slices.Clone(c.seeds)
	}
	nodes := slices.Clone(first)
	if t := c.router.current.Load(); t != nil && len(t.nodes) > 0 {
		for range spareNodes {
			nodes = append(nodes, t.anyNode(len(nodes) < spareNodes/2))
		}
	}
	return append(nodes, c.someSeeds()...)
}

// mapSources returns whom to ask for the map. One that is in doubt must not choose the sources of the next.
func (c *Client) mapSources(afresh bool, first []*node) []*node {
	if c.behindFront() {
		return c.anyNodes()
	}
	var doubted *node
	if t := c.router.current.Load(); afresh && t != nil {
		doubted, first = t.source, c.someSeeds()
	}
	nodes, at := c.anyNodes(first...), int64(now())
	putLast(nodes, func(n *node) bool { return n == doubted || at < n.misledUntil.Load() })
	return nodes
}

// loadRoutes brings the table up to date, from one of first if they answer.
// With afresh it starts again from nothing, in case a node has lied about the map.
func (c *Client) loadRoutes(ctx context.Context, afresh bool, first ...*node) error {
	base := c.router.current.Load()
	var q httpwire.Query
	var reached uint64
	if base != nil && afresh {
		// This may go back to a lower version, which a node that is cut off has too.
		base, reached = nil, c.log.signed.Load()
	} else if base != nil {
		q.Since = base.version
	}
	return ask[httpwire.Map]{
		pace:  c.mapPace,
		nodes: func(int) []*node { return c.mapSources(afresh, first) },
		fetch: func(ctx context.Context, n *node) (*httpwire.Map, error) {
			return c.fetchMap(ctx, n, q, reached)
		},
		accept: func(_ context.Context, n *node, m *httpwire.Map) error {
			if err := c.router.install(base, &m.Map, n, &c.directory, c.log.signed.Load()); err != nil {
				return fmt.Errorf("%s: %w", n.url, err)
			}
			if c.writer != nil && c.router.current.Load() != base {
				c.writer.wakeSoon()
			}
			return nil
		},
	}.run(ctx, c)
}

// fetchMap returns n's map, if n has reached an epoch. Its word for that is enough, since a liar could show true roots too.
func (c *Client) fetchMap(ctx context.Context, n *node, q httpwire.Query, reached uint64) (*httpwire.Map, error) {
	var check errgroup.Group
	if reached > 0 {
		check.Go(func() error {
			reply, err := fetchBinary[httpwire.Answer](ctx, c, n, httpwire.PathRoot, httpwire.Query{MinEpoch: reached}, nil)
			if err == nil && reply.Epoch < reached {
				return fmt.Errorf("%s: %w: its shard map is from before epoch %d", n.url, ErrStale, reached)
			}
			return err
		})
	}
	m, err := fetchBinary[httpwire.Map](ctx, c, n, httpwire.PathMap, q, nil)
	return m, cmp.Or(err, check.Wait())
}

// refreshRoutes brings the table up to date in the background, unless that is being done or has just been.
func (c *Client) refreshRoutes(first ...*node) { c.router.refresh.start(c, first) }

func (r *refresher) start(c *Client, first []*node) {
	if now()-time.Duration(r.endedAt.Load()) < minRefreshGap || !r.busy.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer r.busy.Store(false)
		_ = c.loadRoutes(c.lifetime, false, first...) // Whoever needs the map asks again.
		r.endedAt.Store(int64(now()))
	}()
}

// doubtRoutes has a seed replace the whole table in the background, unless one has lately. It
// waits for no refresh, which the nodes of a false map could keep under way for ever.
func (c *Client) doubtRoutes() {
	r := &c.router
	if at := r.doubtedAt.Load(); (at == 0 || now()-time.Duration(at) > minReloadGap) && r.doubtedAt.CompareAndSwap(at, int64(now())) {
		go func() { _ = c.loadRoutes(c.lifetime, true) }() // Whoever still doubts the map asks again.
	}
}

// sawMapVersion refreshes the table if n knows a newer one.
func (c *Client) sawMapVersion(n *node, version uint64) {
	if t := c.router.current.Load(); t != nil && version > t.version {
		c.refreshRoutes(n)
	}
}

// holders returns the nodes to ask about key in each round. If a whole
// round fails, the map may be out of date, and other nodes can name the holders.
func (r *read) holders(key []byte) func(round int) []*node {
	return func(round int) []*node {
		c := r.client
		if c.behindFront() {
			return c.anyNodes()
		}
		order := c.router.current.Load().find(key).orderAt(key, r.epoch)
		if round == 0 && len(order) > 0 {
			return order
		}
		if c.refreshRoutes(); round > 1 {
			c.doubtRoutes()
		}
		others := c.anyNodes()
		return append(order, others[0], others[len(others)-1])
	}
}
