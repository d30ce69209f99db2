package reads

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file knows who holds what. A Notice covers only the node's own shards,
// so the whole map is fetched from a sealer at a slow pace, and routing goes on when no sealer answers.
//
// A fault makes every node's map old, and sends readers to nodes that they would otherwise not ask. Fetching or
// updating a map costs as much as it has entries, so one reader must not cause that. The node passes each reader's
// own question on instead, until those have cost as much as the map (journal/work-that-grows-with-the-nodes.md).

const (
	// mapRetryInterval is the least time between two fetches of the map.
	mapRetryInterval = 100 * time.Millisecond
	// A sealer that was too busy is left alone for one to two times mapBusyInterval.
	mapBusyInterval = 2 * time.Second
	// A question that is passed on costs as much as passOnCost entries of the map, beside those
	// in its answer. A node that has no map takes that to have unknownEntries.
	passOnCost, unknownEntries = 64, 4096
	// All nodes together ask the sealers for one map in mapGap, unless readers need it sooner.
	// No node asks more often than once in minMapRest.
	mapGap, minMapRest = 100 * time.Millisecond, time.Second
	// statusLifetime is how long one Status answers everybody.
	statusLifetime = 250 * time.Millisecond
	// maxSuggestions bounds the nodes that one refusal names.
	maxSuggestions = 12
)

var errNoMap = httpwire.Errorf(httpwire.Unavailable, "this node cannot read its copy of the shard map")

// A dated value was learned at a version of the map, and changed no later.
type dated[T any] struct {
	value   T
	version uint64
}

// A shardMap is an immutable copy of the whole map.
type shardMap struct {
	version uint64
	routes  []dated[wire.Route] // in key order
	peers   map[wire.Peer]dated[wire.PeerInfo]
}

// with returns m after changes.
func (m *shardMap) with(changes *wire.Map) *shardMap {
	next := &shardMap{version: changes.Version, peers: m.peers}
	if len(changes.Peers) > 0 {
		next.peers = make(map[wire.Peer]dated[wire.PeerInfo], len(m.peers))
		maps.Copy(next.peers, m.peers)
	}
	for _, p := range changes.Peers {
		next.peers[p.ID] = dated[wire.PeerInfo]{p, changes.Version}
	}
	changed := make(map[uint32]bool, len(changes.Routes))
	for _, r := range changes.Routes {
		changed[r.Shard] = true
	}
	news := slices.SortedFunc(slices.Values(changes.Routes), func(a, b wire.Route) int { return bytes.Compare(a.Lo, b.Lo) })
	next.routes = make([]dated[wire.Route], 0, len(m.routes)+len(news))
	for old := m.routes; len(old)+len(news) > 0; {
		if len(old) == 0 || len(news) > 0 && bytes.Compare(news[0].Lo, old[0].value.Lo) <= 0 {
			next.routes, news = append(next.routes, dated[wire.Route]{news[0], changes.Version}), news[1:]
			continue
		}
		if !changed[old[0].value.Shard] {
			next.keep(old[0])
		}
		old = old[1:]
	}
	return next
}

func (m *shardMap) route(key []byte) wire.Route {
	i := sort.Search(len(m.routes), func(i int) bool { return page.Below(key, m.routes[i].value.Hi) })
	if i == len(m.routes) {
		return wire.Route{}
	}
	return m.routes[i].value
}

type directory struct {
	current atomic.Pointer[shardMap]
	newest  atomic.Pointer[outline] // of the last that a sealer has given
	// spare is from the disk or a peer, and stands in while there is no current one.
	spare atomic.Pointer[shardMap]
	file  storedMap

	fetching sync.Mutex
	retryAt  time.Time
	err      error // of the last fetch
	// passedOn is what the readers' questions have cost since the last fetch, in entries.
	passedOn atomic.Int64
	// part is the answer to the last partial request. It serves the rest of that reader's refusal.
	part atomic.Pointer[partOfMap]

	statusMu      sync.Mutex
	status        *wire.Status
	statusErr     error
	statusExpires time.Time
}

type partOfMap struct {
	*shardMap
	until time.Time
}

// atHand returns the best map that needs no request, or nil.
func (d *directory) atHand() *shardMap { return cmp.Or(d.current.Load(), d.spare.Load()) }

func (s *Service) mapVersion(v *view) uint64 { return max(v.mapVersion, s.assigned.Load()) }

func (s *Service) fresh(m *shardMap, v *view) bool { return m != nil && s.freshAt(m.version, v) }

func (s *Service) freshAt(version uint64, v *view) bool {
	return version >= s.mapVersion(v) && !s.behind(v)
}

// lacksMap reports whether neither the node's memory nor its disk has the newest map.
func (s *Service) lacksMap(v *view) bool {
	o := s.directory.newest.Load()
	return !v.empty() && (o == nil || !s.freshAt(o.version, v))
}

// fetch brings a map up to date, which may be nil, and makes that the current one. Calls may overlap, and the newest map stays.
func (d *directory) fetch(s *Service, base *shardMap, ask func(*Service, wire.Message) (*wire.Map, error)) error {
	changes, err := ask(s, &wire.MapRequest{Since: cmp.Or(base, new(shardMap)).version})
	if err != nil {
		return err
	}
	if base == nil || base.version < changes.Version {
		base = cmp.Or(base, new(shardMap)).with(changes)
	}
	for m := d.current.Load(); m == nil || m.version < base.version; m = d.current.Load() {
		if d.current.CompareAndSwap(m, base) {
			d.newest.Store(base.outline())
			break
		}
	}
	d.passedOn.Store(0)
	return nil
}

// FirstMapDelay returns when to call KeepMap after a start, at which all nodes may be starting.
func (s *Service) FirstMapDelay() time.Duration { return time.Duration(s.cfg.Self.Number()) * mapGap }

// KeepMap fetches what has changed in the map, if anything, and returns when to call it again.
// No reader waits for it.
func (s *Service) KeepMap() time.Duration {
	d, v := &s.directory, s.view.Load()
	if !s.lacksMap(v) {
		return minMapRest
	}
	base := d.current.Load()
	if base == nil && d.newest.Load() != nil {
		if m := s.readMap(); m != nil && m.version == d.file.written.Load() {
			base = m
		}
	}
	if d.fetch(s, base, askPatiently[*wire.Map]) != nil {
		return max(minMapRest, s.FirstMapDelay())
	}
	s.past.hurry()
	return max(minMapRest, time.Duration(s.nodeCount())*mapGap)
}

// AwaitOldMap waits until KeepMap has something to fetch, and reports false once ctx has ended.
func (s *Service) AwaitOldMap(ctx context.Context) bool {
	return s.awaitView(ctx, s.lacksMap)
}

// shardMap returns the newest whole map that can be had.
func (s *Service) shardMap() (*shardMap, error) {
	_, m, err := s.answerOrMap(nil)
	return m, err
}

// answerOrMap returns a sealer's answer to a question, if passing that on is the cheaper way, or else the newest map that can
// be had. With the sealers out of reach that is an old one, and only one caller at a time waits for them. question may be nil.
func (s *Service) answerOrMap(question *wire.MapRequest) (answer *wire.Map, _ *shardMap, _ error) {
	d := &s.directory
	v, m := s.view.Load(), d.current.Load()
	if s.fresh(m, v) {
		s.noteMapUse()
		return nil, m, nil
	}
	if m = d.atHand(); v.empty() || v.hearsay {
		if m = s.anyMap(); m != nil {
			return nil, m, nil
		}
	}
	costs, entries := d.passedOn.Add(passOnCost), unknownEntries
	if m != nil {
		entries = m.outline().entries
	} else if o := d.newest.Load(); o != nil {
		entries = o.entries
	}
	if m == nil {
		d.fetching.Lock()
	} else if !d.fetching.TryLock() {
		return nil, m, nil
	}
	defer d.fetching.Unlock()
	if m = d.current.Load(); !s.fresh(m, v) && !s.cfg.Now().Before(d.retryAt) {
		if question == nil || costs > int64(entries) {
			s.noteMapUse()
			d.err = d.fetch(s, m, ask[*wire.Map])
		} else if answer, d.err = ask[*wire.Map](s, question); d.err == nil {
			d.passedOn.Add(int64(answer.Entries()))
			return answer, nil, nil
		}
		d.retryAt = s.cfg.Now().Add(mapRetryInterval)
		if refusal, ok := errors.AsType[*httpwire.Error](d.err); ok && refusal.Code == httpwire.Overloaded {
			d.retryAt = d.retryAt.Add(mapBusyInterval + rand.N(mapBusyInterval))
		}
	}
	if m = s.anyMap(); m == nil {
		return nil, nil, cmp.Or(d.err, error(errNoMap))
	}
	return nil, m, nil
}

// mapWith returns the newest map that can be had of what a partial request names, or nil. It may have nothing else.
func (s *Service) mapWith(question *wire.MapRequest) *shardMap {
	d := &s.directory
	if p := d.part.Load(); p != nil && p.version >= s.mapVersion(s.view.Load()) && s.cfg.Now().Before(p.until) && p.answers(question) {
		return p.shardMap
	}
	answer, m, _ := s.answerOrMap(question) // The caller names nobody.
	if answer != nil {
		m = new(shardMap).with(answer)
		d.part.Store(&partOfMap{m, s.cfg.Now().Add(mapRetryInterval)})
	}
	return m
}

// answers reports whether m has all that a partial request names.
func (m *shardMap) answers(question *wire.MapRequest) bool {
	lacksKey := func(key []byte) bool { r := m.route(key); return r.Members == nil || !page.Within(key, r.Lo, r.Hi) }
	lacksPeer := func(p wire.Peer) bool { _, ok := m.peers[p]; return !ok }
	return !slices.ContainsFunc(question.Keys, lacksKey) && !slices.ContainsFunc(question.Peers, lacksPeer)
}

// Map returns the routes and peers that changed after version since, and
// perhaps more; since 0 asks for all. The caller must not change them.
func (s *Service) Map(since uint64) (*wire.Map, error) {
	var question *wire.MapRequest
	if v := s.view.Load(); since > 0 && !v.hearsay {
		if s.directory.current.Load() == nil && since >= s.mapVersion(v) && !s.behind(v) {
			return &wire.Map{Version: s.mapVersion(v)}, nil
		}
		question = &wire.MapRequest{Since: since}
	}
	answer, m, err := s.answerOrMap(question)
	if m != nil {
		answer = m.changes(since)
	}
	return answer, err
}

// changes returns what changed in m after a version, or all of it after 0.
func (m *shardMap) changes(since uint64) *wire.Map {
	out := &wire.Map{Version: m.version}
	if since == 0 { // Growing by quarters would take five times the memory.
		out.Routes, out.Peers = slices.Grow(out.Routes, len(m.routes)), slices.Grow(out.Peers, len(m.peers))
	}
	for _, r := range m.routes {
		if since == 0 || r.version > since {
			out.Routes = append(out.Routes, r.value)
		}
	}
	for _, p := range m.peers {
		if since == 0 || p.version > since {
			out.Peers = append(out.Peers, p.value)
		}
	}
	slices.SortFunc(out.Peers, func(a, b wire.PeerInfo) int { return cmp.Compare(a.ID, b.ID) })
	return out
}

// Status returns the cluster's health. The caller must not change it.
func (s *Service) Status() (*wire.Status, error) {
	d := &s.directory
	d.statusMu.Lock()
	defer d.statusMu.Unlock()
	if !s.cfg.Now().Before(d.statusExpires) {
		d.status, d.statusErr = ask[*wire.Status](s, &wire.StatusRequest{})
		d.statusExpires = s.cfg.Now().Add(statusLifetime)
	}
	return d.status, d.statusErr
}

// SampleStatus returns the part of Status that wire.StatusRequest calls a sample, and where this node and the sealers are.
func (s *Service) SampleStatus() (*wire.Status, []wire.PeerInfo, error) {
	status, err := ask[*wire.Status](s, &wire.StatusRequest{Sample: true})
	return status, slices.Collect(maps.Values(s.view.Load().peers)), err
}

// Primary returns the node that leads key's shard, as far as this one knows.
func (s *Service) Primary(key []byte) (httpwire.Node, bool) {
	route, _ := s.route(key)
	if route.Primary == s.cfg.Self {
		return httpwire.NodeOf(wire.PeerInfo{ID: route.Primary}), true
	}
	return s.Address(route.Primary)
}

// Address returns where the map says that a node is.
func (s *Service) Address(p wire.Peer) (httpwire.Node, bool) {
	if p == 0 {
		return httpwire.Node{}, false
	} else if p.IsArchive() {
		return s.archiveAddress(p)
	}
	if info, ok := s.view.Load().peers[p]; ok {
		return httpwire.NodeOf(info), true
	}
	m := s.mapWith(&wire.MapRequest{Peers: []wire.Peer{p}})
	if m == nil {
		return httpwire.Node{}, false
	}
	info, ok := m.peers[p]
	return httpwire.NodeOf(info.value), ok
}

// route returns who holds key's shard, as far as this node knows. Leaving
// holders are known only for the node's own shards.
func (s *Service) route(key []byte) (route wire.Route, leaving []wire.Peer) {
	v := s.view.Load()
	if cached := s.cfg.Cache.ShardOf(key); cached != nil && !s.behind(v) {
		route = cached.Route
		route.Caches = nil // What this cache cannot answer, no other can.
		return route, nil
	} else if h := v.holding(key); h != nil && !s.behind(v) {
		holders := h.holders.Load()
		return holders.Route, holders.leaving
	}
	// A request to a sealer may outlast the call.
	if m := s.mapWith(&wire.MapRequest{Keys: [][]byte{bytes.Clone(key)}}); m != nil {
		route = m.route(key)
	}
	return route, nil
}

// elsewhere returns a refusal that names other nodes to ask about key: those
// that held it at the epoch asked for, then those that do now. The primary comes first, because only
// it keeps a cold shard's opening terms ready. A shard with caches is hot, so
// its readers are spread.
func (s *Service) elsewhere(key []byte, former []wire.Peer, code httpwire.Code, format string, args ...any) error {
	route, leaving := s.route(key)
	peers := slices.Concat(route.Members, route.Caches)
	// The order follows from the node and a count, so that a simulation replays.
	rand.New(rand.NewPCG(uint64(s.cfg.Self), s.referrals.Add(1))).Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if i := slices.Index(peers, route.Primary); i > 0 && len(route.Caches) == 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
	first := min(len(former), maxSuggestions/2)
	peers = slices.Concat(former[:first], peers, leaving, former[first:])
	refusal := httpwire.Errorf(code, format, args...)
	for i, p := range peers {
		if p == s.cfg.Self || slices.Contains(peers[:i], p) || len(refusal.Nodes) == maxSuggestions {
			continue
		}
		if node, ok := s.Address(p); ok {
			refusal.Nodes = append(refusal.Nodes, node)
		}
	}
	return refusal
}
