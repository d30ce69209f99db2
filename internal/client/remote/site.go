package remote

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// siteSample is how many of a site's nodes speak for it.
const siteSample = 16

// A site is the nodes to which the shard map gives one site's name, or none. Those that
// the client has measured stand for the thousands that it has not met.
type site struct {
	nearest   atomic.Int64 // of the sample, or zero
	scattered atomic.Bool  // a quarter of the sample is much farther, so the name says little
	soughtAt  atomic.Int64 // when one of its nodes was first asked for anything
	reached   atomic.Bool  // one has accepted a connection
	surveys   schedule

	mu     sync.Mutex
	sample []*Node // the last to be measured
}

// Locate notes that the shard map puts n in the site of that name.
func (d *Directory) Locate(n *Node, name string) {
	d.mu.Lock()
	s := d.sites[name]
	if s == nil {
		if d.sites == nil || len(d.sites) >= MaxKnownNodes {
			d.sites = map[string]*site{}
		}
		s = new(site)
		d.sites[name] = s
	}
	d.mu.Unlock()
	if n.way.site.Swap(s) != s {
		s.note(n)
	}
}

// note takes in what is known of one of the site's nodes. The site may be nil.
func (s *site) note(n *Node) {
	if s == nil {
		return
	}
	if s.soughtAt.CompareAndSwap(0, n.way.soughtAt.Load()); !n.Stranger() {
		s.reached.Store(true)
	}
	if !n.way.certain.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.sample, n) {
		s.sample = append(s.sample[max(0, len(s.sample)+1-siteSample):], n)
	}
	nearest, far := n.RoundTrip(), 0
	for _, other := range s.sample {
		nearest = min(nearest, other.RoundTrip())
	}
	for _, other := range s.sample {
		if other.RoundTrip() > nearest+farMargin {
			far++
		}
	}
	s.nearest.Store(int64(nearest))
	s.scattered.Store(4*far >= len(s.sample))
}

// guess returns the bounds of a stranger's distance. The site may be nil.
func (s *site) guess(at time.Duration) (least, most time.Duration) {
	if s == nil {
		return 0, farMargin
	}
	switch least = time.Duration(s.nearest.Load()); {
	case s.scattered.Load():
		least += farMargin // It comes after the nodes that are known to be near, and before those known to be far.
	case !s.reached.Load():
		least = unanswered(s.soughtAt.Load(), at)
	}
	return least, cmp.Or(least, farMargin)
}

// InSiteOf reports whether the map has n and another node in one site.
func (n *Node) InSiteOf(other *Node) bool {
	return n == other || n.way.site.Load() != nil && n.way.site.Load() == other.way.site.Load()
}
