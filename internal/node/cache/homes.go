package cache

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file says from whom a cache gets each page.
//
// A shard's keys are cut into strips of as many pages each, and a few of its caches are homes, each of an even part of the
// strips. Only a page's home asks the members for it. The homes are in the order in which clients divide the keys, so most of
// a cache's pages are its own or a neighbour's. Caches that disagree on any of this only cause more copies.

const (
	maxStrips = wire.MaxStrips
	// maxHomes is the members' fan-out.
	maxHomes = 16
	// All caches ask for the strips again at each multiple of stripEpochs.
	stripEpochs = 64
	// The homes from before a change are asked for formerTime.
	formerTime = 5 * time.Second
)

// A Shard is one that lists this node as a cache. Readers may use only what it exports, and change only its Traffic.
type Shard struct {
	wire.Route
	*Traffic

	homeList []wire.Peer
	states   []*state // those of the cache that have pages among its keys, oldest first
	*following
}

// Traffic is what the read path notes of a cached shard, until it takes that.
type Traffic struct {
	Reads    atomic.Uint64
	Refusing atomic.Bool
	far      farMisses
}

// following is what the loop knows of a cached shard. It outlasts a change of its route.
type following struct {
	latest       *state   // the cut of the newest epoch
	earlier      []*state // a few before that, the newest first
	upcoming     *state   // nil unless the primary has told of one since
	fences       [][]byte
	shown        atomic.Pointer[[][]byte] // the same, for readers
	sought       []wire.KeyRange          // as the source of the fences said
	missedStrips int
	filled       bool          // it has had all the strips that it owns
	namedAt      time.Duration // when the node came to cache the shard, until it has logged its first pages
	stripsNeed   *need
	staleFences  bool
	former       formerHomes
	formerUntil  time.Duration
	suppliers    suppliers
}

// formerHomes are those of a shard's keys before it split, or its caches changed.
type formerHomes struct {
	homes  []wire.Peer
	fences [][]byte
}

// of returns zero if there was none.
func (f formerHomes) of(key []byte) wire.Peer {
	if len(f.homes) == 0 || len(f.fences) == 0 {
		return 0
	}
	return OwnerAmong(f.homes, f.fences, key)
}

func (s *Shard) keys() wire.KeyRange { return wire.KeyRange{Lo: s.Lo, Hi: s.Hi} }

// heads reports whether a state is the newest, sealed or not.
func (s *Shard) heads(st *state) bool { return st == s.latest || st == s.upcoming }

func (s *Shard) homes() int { return len(s.homeList) }

func (s *Shard) home(h int) wire.Peer { return s.homeList[h%s.homes()] }

// homesOf returns one cache of each group. It goes by their numbers and not their places, since all those move when one
// cache goes, and a new home has the members send its pages again.
func homesOf(r *wire.Route) []wire.Peer {
	homes := make([]wire.Peer, min(maxHomes, len(r.Caches)))
	for i, p := range r.Caches {
		if home := &homes[groupAmong(i, len(r.Caches))]; *home == 0 || wire.HomeRank(r.Shard, p) < wire.HomeRank(r.Shard, *home) {
			*home = p
		}
	}
	return homes
}

func groupAmong(i, caches int) int { return (2*i + 1) * min(maxHomes, caches) / (2 * caches) }

// groupOf returns the number of the home that passes news on to the i'th cache.
func (s *Shard) groupOf(i int) int { return groupAmong(i, len(s.Caches)) }

// stripOf returns the strip that holds key. There must be fences.
func (s *Shard) stripOf(key []byte) int { return stripAmong(s.fences, key) }

func stripAmong(fences [][]byte, key []byte) int {
	return max(0, sort.Search(len(fences), func(i int) bool { return bytes.Compare(fences[i], key) > 0 })-1)
}

func (s *Shard) strip(i int) wire.KeyRange {
	keys := s.keys()
	if i > 0 {
		keys.Lo = s.fences[i]
	}
	if i+1 < len(s.fences) {
		keys.Hi = s.fences[i+1]
	}
	return keys
}

// homeOf returns the number of key's home.
func (s *Shard) homeOf(key []byte) int {
	if len(s.fences) == 0 {
		return 0
	}
	return s.stripOf(key) * s.homes() / len(s.fences)
}

// setFences takes those of some fences that lie in the shard, and reports whether they were well formed.
func (s *Shard) setFences(fences [][]byte) bool {
	if len(fences) > maxStrips || !slices.IsSortedFunc(fences, bytes.Compare) ||
		slices.ContainsFunc(fences, func(f []byte) bool { return len(f) > page.MaxKeyBytes }) {
		return false
	}
	inside := slices.DeleteFunc(slices.Clone(fences), func(f []byte) bool { return bytes.Compare(f, s.Lo) <= 0 || !page.Below(f, s.Hi) })
	s.fences = append([][]byte{s.Lo}, slices.CompactFunc(inside, bytes.Equal)...)
	s.fences = s.fences[:min(len(s.fences), maxStrips)]
	s.shown.Store(new(s.fences))
	return true
}

// Strips returns the keys at which the shard's strips start, or nil if they have not come.
func (s *Shard) Strips() [][]byte {
	if fences := s.shown.Load(); fences != nil {
		return *fences
	}
	return nil
}

// Owner returns the cache that clients ask about key, or zero if that is not known.
func (s *Shard) Owner(key []byte) wire.Peer {
	if fences := s.Strips(); fences != nil && len(s.Caches) > 0 {
		return OwnerAmong(s.Caches, fences, key)
	}
	return 0
}

// owns reports whether a cache is a strip's home, or the one that clients ask about it.
func (s *Shard) owns(p wire.Peer, strip int) bool {
	return p == s.home(strip*s.homes()/len(s.fences)) || p == s.Caches[strip*len(s.Caches)/len(s.fences)]
}

// sources returns whom self asks for a need, best first, and how many of those are caches.
// If a home fails, the next stands in for it, so that only homes ever ask the members.
func (s *Shard) sources(self wire.Peer, n *need) (order []wire.Peer, caches int) {
	home := s.homeOf(n.keys.Lo)
	if n.kind == wire.WantsStrips {
		home = s.groupOf(slices.Index(s.Caches, self))
	}
	for i := 0; i < s.homes() && !n.direct && s.home(home+i) != self; i++ {
		order = append(order, s.home(home+i))
	}
	if p := s.former.of(n.keys.Lo); len(order) == 0 && n.whole && n.began < s.formerUntil && p != self && slices.Contains(s.Caches, p) {
		order = append(order, p)
	}
	caches = len(order)
	members := s.membersFor(home)
	if n.state.name.Epoch == wire.NoEpoch { // Only the primary is sure to keep a state that it has told of.
		members = slices.DeleteFunc(members, func(p wire.Peer) bool { return p != s.Primary })
	} else if i := slices.Index(members, s.supplier()); i > 0 {
		members[0], members[i] = members[i], members[0]
	}
	return append(order, members...), caches
}
