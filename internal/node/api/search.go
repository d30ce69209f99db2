package api

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds who has a key at an old epoch while no sealer can say. A refusal then names only guesses,
// and a reader follows only a few. So the node tries all the others itself, for one shard and epoch at a time.

const (
	// followedReferrals is how many nodes every client asks on one node's word.
	followedReferrals = 6
	// A search asks searchAtOnce nodes at a time, until enoughHolders have said yes. One of those may lie.
	searchAtOnce, enoughHolders = 16, 2
	// A refusal waits for a search until its request is searchPatience old. The search goes on for the next try.
	searchPatience = time.Second
	// The outcome of a search serves for searchLifetime, and at most maxSearches are remembered.
	searchLifetime, maxSearches = 5 * time.Second, 256
)

type searchName struct {
	epoch uint64
	shard uint32
}

// searches are the one that runs, and those that have ended of late.
type searches struct {
	mu      sync.Mutex
	all     map[searchName]*search
	running bool
}

type search struct {
	// news is closed at the first holder, or else at the end.
	news chan struct{}
	// searches.mu guards these.
	holders []httpwire.Node
	endedAt time.Time
}

// lead puts the nodes that have what a refusal seeks before those that it has guessed.
func (s *Server) lead(x *exchange, refusal *httpwire.Error) {
	// A search's own requests start no other.
	if refusal.Sought == nil || x.q.Local && len(x.q.Tried) > 0 {
		return
	}
	found := s.searchFor(refusal.Sought)
	if found == nil {
		return
	}
	select {
	case <-found.news:
	case <-time.After(time.Until(x.askedAt.Add(searchPatience))):
	}
	s.searches.mu.Lock()
	defer s.searches.mu.Unlock()
	refusal.Nodes = slices.Concat(found.holders, slices.DeleteFunc(slices.Clone(refusal.Nodes), func(n httpwire.Node) bool {
		return slices.Contains(found.holders, n)
	}))
}

// searchFor returns a search that is new or recent, or nil if another is running.
func (s *Server) searchFor(sought *httpwire.Sought) *search {
	all, name := &s.searches, searchName{sought.Epoch, sought.Shard}
	all.mu.Lock()
	defer all.mu.Unlock()
	if old := all.all[name]; old != nil && (old.endedAt.IsZero() || all.running || time.Since(old.endedAt) < searchLifetime) {
		return old
	} else if all.running {
		return nil
	} else if all.all == nil || len(all.all) >= maxSearches {
		all.all = map[searchName]*search{}
	}
	next := &search{news: make(chan struct{})}
	all.all[name], all.running = next, true
	go s.runSearch(next, sought)
	return next
}

func (s *Server) runSearch(own *search, sought *httpwire.Sought) {
	all, tell := &s.searches, sync.OnceFunc(func() { close(own.news) })
	defer tell()
	q := httpwire.Query{
		Key: sought.Key, Epoch: httpwire.Some(sought.Epoch), Binary: true,
		Local: true, Tried: []wire.Peer{s.cfg.Self}, Registry: s.fingerprint()[:httpwire.RegistryDigits],
	}
	if len(q.Key) == 0 {
		q.Key = []byte{0} // The first shard has it too.
	}
	path := httpwire.PathKey + "?" + q.Encode()
	var group errgroup.Group
	group.SetLimit(searchAtOnce)
	nodes := s.cfg.Reads.EveryHolder(sought.Epoch, sought.Key)
	if len(nodes) <= followedReferrals {
		nodes = nil
	}
	for _, node := range nodes {
		all.mu.Lock()
		enough := len(own.holders) >= enoughHolders
		if all.mu.Unlock(); enough {
			break
		}
		group.Go(func() error {
			if !s.liveness.up(node.URL) {
				return nil
			}
			if status, err := getStatus(s.forwarder, node.URL+path); err == nil && status == http.StatusOK {
				all.mu.Lock()
				defer all.mu.Unlock()
				own.holders = append(own.holders, node)[:min(len(own.holders)+1, enoughHolders)]
				tell()
			}
			return nil
		})
	}
	_ = group.Wait() // A node that fails is no holder.
	all.mu.Lock()
	defer all.mu.Unlock()
	own.endedAt, all.running = time.Now(), false
}
