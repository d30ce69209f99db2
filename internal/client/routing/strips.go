package routing

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file divides a shard's keys among its caches by the strips that those use themselves.
//
// Each cache then holds only its own part, however many clients there are and however little each reads. A sample
// is wrong by a cache's whole share, so it is only for reads that the strips would divide very unevenly.

const (
	// Strips are asked for again after stripsLife, or after stripsRest if nobody gave any.
	stripsLife, stripsRest = time.Minute, 250 * time.Millisecond
	// A holder may get skewShare of the reads beyond its own, or else half as many again, before strips are given up.
	skewShare = 0.06
)

// strips is what a client knows of a shard's.
type strips struct {
	fences atomic.Pointer[fences]
	dueAt  atomic.Int64 // zero until the first read, which may be the only one
	lanes  atomic.Pointer[lanes]
}

// lanes divide the reads of a shard by their keys, so that those which wait for one cache do not take all the turns.
type lanes [64]asking.Subject

// SubjectOf returns what a read of key waits its turn by.
func (r *Route) SubjectOf(key []byte) *asking.Subject {
	f := r.strips.fences.Load()
	if f == nil || !r.cached {
		return &r.Reads
	}
	if r.strips.lanes.Load() == nil {
		r.strips.lanes.CompareAndSwap(nil, new(lanes))
	}
	all := r.strips.lanes.Load()
	return &all[f.part(key, len(all))]
}

// fences are the keys at which a shard's strips start, but for the first.
type fences [][]byte

// fencesWithin returns those of some ascending keys that cut a range.
func fencesWithin(keys [][]byte, lo, hi []byte) *fences {
	inside := slices.DeleteFunc(slices.Clone(keys), func(f []byte) bool { return bytes.Compare(f, lo) <= 0 || !page.Below(f, hi) })
	return new(fences(slices.CompactFunc(inside, bytes.Equal)))
}

// part returns which of n even parts has key.
func (f fences) part(key []byte, n int) int { return rankAfter(f, key) * n / (len(f) + 1) }

// suit reports whether they divide a sample of reads well enough among n holders. One that has only a few reads
// passes if those differ, since a crowd that is after one key must not all go to one cache.
func (f fences) suit(sample [][]byte, n int) bool {
	counts := make([]int, n)
	for _, key := range sample {
		counts[f.part(key, n)]++
	}
	most, mean := slices.Max(counts), float64(len(sample))/float64(n)
	chance := 3 + 4*math.Sqrt(mean)
	return len(f)+1 >= n && most < len(sample) && float64(most) <= mean+chance+max(mean/2, skewShare*float64(len(sample)))
}

// A suitability is the last verdict of suit, which takes as long as many reads.
type suitability struct {
	of      *fences
	sample  [][]byte
	holders int
	suits   bool
}

// judge returns f.suit(sample, n).
func (s *suitability) judge(f *fences, sample [][]byte, n int) bool {
	if s.of != f || s.holders != n || len(sample) == 0 || len(s.sample) != len(sample) || &s.sample[0] != &sample[0] {
		*s = suitability{f, sample, n, f.suit(sample, n)}
	}
	return s.suits
}

// inherit has the half of a split go on from the floors and the roster of the whole, and by its strips until it has its own.
func (r *Route) inherit(was *Route) {
	r.floor.inherit(&was.floor)
	r.roster.Store(was.roster.Load())
	if f := was.strips.fences.Load(); f != nil {
		r.strips.fences.Store(fencesWithin(*f, r.Lo, r.Hi))
	}
}

var errStripsOrder = errors.New("its strips are out of order")

// wantStrips fetches those of a route in the background, if that is due. A hot shard's come before its caches do.
func (r *Router) wantStrips(route *Route, key []byte) {
	at, s := int64(remote.Now()), &route.strips
	if !route.cached && at >= route.hotUntil.Load() {
		return
	}
	dueAt := s.dueAt.Load()
	if at < dueAt || dueAt == 0 && s.dueAt.CompareAndSwap(0, 1) || !s.dueAt.CompareAndSwap(dueAt, math.MaxInt64) {
		return
	}
	q := httpwire.Query{Key: bytes.Clone(key), Local: true}
	ask := asking.Ask[httpwire.Strips]{
		Pace: r.asker.SlowPace, Background: true, Vital: true, Blameless: true,
		Nodes: func(int) []*remote.Node {
			members, caches := route.Holders[:route.members], route.Holders[route.members:]
			if len(caches) > 0 {
				return slices.Insert(slices.Clone(members), 0, caches[rand.N(len(caches))])
			}
			return slices.Clone(members)
		},
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Strips, error) {
			return remote.FetchBinary[httpwire.Strips](ctx, n, httpwire.PathStrips, q, nil)
		},
		Accept: func(_ context.Context, n *remote.Node, reply *httpwire.Strips) error {
			if !slices.IsSortedFunc(reply.Starts, bytes.Compare) {
				return remote.BadProof(n, errStripsOrder)
			}
			r.swap.Lock()
			defer r.swap.Unlock()
			s.fences.Store(fencesWithin(reply.Starts, route.Lo, route.Hi))
			route.floor.cutAt(*s.fences.Load())
			return nil
		},
	}
	go func() {
		rest := stripsLife
		if err := ask.Run(r.asker.Lifetime, r.asker); err != nil && asking.MayPass(err) {
			rest = stripsRest
		}
		s.dueAt.Store(int64(remote.Now() + rest/2 + rand.N(rest)))
	}()
}
