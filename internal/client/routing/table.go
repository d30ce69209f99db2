package routing

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// maxFormer is how many of a shard's earlier primaries are remembered.
	maxFormer = 4

	// maxFamiliarTries bounds the search for a node that has a connection open.
	maxFamiliarTries = 128
	// maxHolders is more members and caches than the sealers give a shard.
	maxHolders = 256
)

// A Table is one version of the shard map. It never changes, and it is only a
// hint: a wrong one costs time, never a right answer.
type Table struct {
	Version uint64
	source  *remote.Node // that sent this version
	Routes  []Route      // in key order; the first starts at the empty key
	Nodes   []*remote.Node
	// byWriteURL has the same nodes. After a change of the map each of their streams asks for its own.
	byWriteURL map[string]*remote.Node
	byID       map[wire.Peer]*remote.Node

	Peers map[wire.Peer]wire.PeerInfo
}

// A Route says who holds a shard.
type Route struct {
	Shard    uint32
	Lo, Hi   []byte
	WriteURL string         // the primary's; empty if there is none
	Backups  []string       // the write URLs of the other members
	Holders  []*remote.Node // the primary first
	mapped   *wire.Route    // as the map has it
	cached   bool
	members  int             // how many of the holders are no caches
	former   []formerPrimary // oldest first
	*History
}

// A formerPrimary led a shard's keys up to about an epoch. It alone has the
// openings of that time ready, and a new holder lacks those epochs altogether.
type formerPrimary struct {
	*remote.Node
	until uint64
}

// succeed makes r remember who led its keys before epoch, which was says.
func (r *Route) succeed(was *Route, epoch uint64) {
	r.former = was.former
	if was.WriteURL != r.WriteURL && was.WriteURL != "" && len(was.Holders) > 0 {
		r.former = append(slices.Clip(r.former[max(0, len(r.former)+1-maxFormer):]), formerPrimary{was.Holders[0], epoch})
	}
}

// A History is what this client has done with a shard.
type History struct {
	Reads asking.Subject
	floor shardFloor // the newest epochs in which it has read or written the shard

	windowEnd, reads, hotUntil atomic.Int64
	spread                     atomic.Pointer[spread] // nil unless it is hot
	roster                     atomic.Pointer[roster]
	strips                     strips
	trouble
}

// Index returns the place of key's route.
func (t *Table) Index(key []byte) int {
	return sort.Search(len(t.Routes), func(i int) bool { return bytes.Compare(t.Routes[i].Lo, key) > 0 }) - 1
}

// Find returns key's route.
func (t *Table) Find(key []byte) *Route { return &t.Routes[t.Index(key)] }

// buildTable returns base with some changes, or with a nil base those alone. A route that shares a key with a changed one goes,
// as an absorbed shard's does. The others are only copied, since a large registry in trouble has a change every few milliseconds.
func buildTable(base *Table, changes *wire.Map, d *remote.Directory) (*Table, error) {
	t, old := &Table{Version: changes.Version}, []Route(nil)
	if base != nil {
		old, t.Peers, t.Nodes, t.byID, t.byWriteURL = base.Routes, base.Peers, base.Nodes, base.byID, base.byWriteURL
	}
	// Most changes name no node, and a large registry's list takes tens of milliseconds to make.
	if base == nil || len(changes.Peers) > 0 {
		if err := t.changePeers(changes.Peers, d); err != nil {
			return nil, err
		}
	}
	changed := make(map[uint32]*wire.Route, len(changes.Routes))
	for _, r := range changes.Routes {
		if len(r.Members)+len(r.Caches) > maxHolders {
			return nil, fmt.Errorf("the shard map gives shard %d more than %d holders", r.Shard, maxHolders)
		}
		r.Lo, r.Hi = bytes.Clone(r.Lo), bytes.Clone(r.Hi) // Let go of the reply.
		changed[r.Shard] = &r
	}
	news := slices.SortedFunc(maps.Values(changed), func(a, b *wire.Route) int { return bytes.Compare(a.Lo, b.Lo) })
	t.Routes = make([]Route, 0, len(old)+len(news))
	keepWhile := func(keeps func(*Route) bool) {
		for ; len(old) > 0 && keeps(&old[0]); old = old[1:] {
			if r := old[0]; changed[r.Shard] == nil && len(changes.Peers) > 0 {
				t.Routes = append(t.Routes, t.routeOf(r.mapped))
			} else if changed[r.Shard] == nil {
				r.History = nil // It is the installer's to give.
				t.Routes = append(t.Routes, r)
			}
		}
	}
	for _, r := range news {
		keepWhile(func(o *Route) bool { return !page.Below(r.Lo, o.Hi) })
		for len(old) > 0 && page.Below(old[0].Lo, r.Hi) {
			old = old[1:]
		}
		t.Routes = append(t.Routes, t.routeOf(r))
	}
	keepWhile(func(*Route) bool { return true })
	if err := page.CheckTiling(t.Routes, func(r Route) (uint32, []byte, []byte) { return r.Shard, r.Lo, r.Hi }); err != nil {
		return nil, fmt.Errorf("the shard map: %w", err)
	}
	return t, nil
}

// routeOf finds the nodes that the map names for a shard.
func (t *Table) routeOf(r *wire.Route) Route {
	route := Route{Shard: r.Shard, Lo: r.Lo, Hi: r.Hi, WriteURL: t.Peers[r.Primary].WriteURL, cached: len(r.Caches) > 0, mapped: r}
	for _, id := range slices.Concat([]wire.Peer{r.Primary}, r.Members, r.Caches) {
		if n := t.byID[id]; n != nil && !slices.Contains(route.Holders, n) {
			route.Holders = append(route.Holders, n)
		}
	}
	route.members = min(len(r.Members), len(route.Holders))
	for _, id := range r.Members {
		if id != r.Primary {
			route.Backups = append(route.Backups, t.Peers[id].WriteURL)
		}
	}
	return route
}

// changePeers gives a new table peers and nodes of its own, which are those that it shares with some changes.
func (t *Table) changePeers(changes []wire.PeerInfo, d *remote.Directory) error {
	if t.Peers = maps.Clone(t.Peers); t.Peers == nil {
		t.Peers = map[wire.Peer]wire.PeerInfo{}
	}
	for _, p := range changes {
		if t.Peers[p.ID] = p; p.Removed() {
			delete(t.Peers, p.ID)
		}
	}
	if len(t.Peers) > remote.MaxKnownNodes {
		return fmt.Errorf("the shard map has more than %d nodes", remote.MaxKnownNodes)
	}
	t.Nodes, t.byID, t.byWriteURL = nil, make(map[wire.Peer]*remote.Node, len(t.Peers)), make(map[string]*remote.Node, len(t.Peers))
	for id, p := range t.Peers {
		if n, err := d.Node(p.URL); err == nil && !id.IsSealer() {
			t.byID[id], t.byWriteURL[p.WriteURL], t.Nodes = n, n, append(t.Nodes, n)
			d.Locate(n, p.Site)
		}
	}
	return nil
}

// anyNode returns a random node. With familiar, it looks through a few for one that has
// replied lately, since polling a large cluster would otherwise open a connection each
// time. It never looks through many, so that no one node becomes the client's only source.
func (t *Table) anyNode(familiar bool) *remote.Node {
	n := t.Nodes[rand.IntN(len(t.Nodes))]
	for tries := min(len(t.Nodes)/8, maxFamiliarTries); familiar && tries > 0 && !n.Familiar(); tries-- {
		n = t.Nodes[rand.IntN(len(t.Nodes))]
	}
	return n
}

// ReaderAt returns the node that has a write URL, if there is one.
func (t *Table) ReaderAt(writeURL string) []*remote.Node {
	if n := t.byWriteURL[writeURL]; n != nil {
		return []*remote.Node{n}
	}
	return nil
}

// ChangedIn yields the routes of t whose keys do not all have the same primary and backups in another table.
func (t *Table) ChangedIn(other *Table) iter.Seq[*Route] {
	return func(yield func(*Route) bool) {
		at := 0
		for i := range t.Routes {
			was := &t.Routes[i]
			for at+1 < len(other.Routes) && bytes.Compare(other.Routes[at+1].Lo, was.Lo) <= 0 {
				at++
			}
			now := &other.Routes[at]
			if (!bytes.Equal(was.Hi, now.Hi) || was.WriteURL != now.WriteURL || !slices.Equal(was.Backups, now.Backups)) && !yield(was) {
				return
			}
		}
	}
}
