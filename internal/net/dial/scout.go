package dial

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// roundGap also precedes a Scout's first round, so a short command looks up only what it dials.
	roundGap = 2 * time.Second
	// scoutGap is the least time between two of its lookups.
	scoutGap = 20 * time.Millisecond
	// A name that has an answer is looked up again after minRefresh at the soonest.
	minRefresh        = time.Minute
	defaultRefreshGap = 30 * time.Second
)

// A Scout looks names up before they are needed, so that they have a last answer if DNS is down by then.
// The zero value is ready to use, and is safe for concurrent use. A nil one looks nothing up.
type Scout struct {
	// Resolver, unless nil, stands in for the system's.
	Resolver *net.Resolver
	// RefreshGap, unless zero, is the mean time between two lookups of names that have an answer, however many those are.
	RefreshGap time.Duration

	mu    sync.Mutex
	names map[string]*scouted
}

// Only the Scout's own goroutine uses the fields of a scouted name.
type scouted struct {
	due time.Time
	gap time.Duration // It doubles for as long as the name has no answer.
}

// Expect notes a host that may be dialled some day. The first name starts the lookups, which end with ctx.
func (s *Scout) Expect(ctx context.Context, host string) {
	if s == nil || !isName(host) || host == "localhost" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names == nil {
		s.names = map[string]*scouted{}
		go s.run(ctx)
	}
	if s.names[host] == nil && len(s.names) < maxNames {
		s.names[host] = new(scouted)
	}
}

func (s *Scout) run(ctx context.Context) {
	for wait.For(ctx, roundGap) {
		due, all := s.due()
		for host, n := range due {
			lookUp(s.Resolver, host).await(ctx)
			refresh := max(minRefresh, time.Duration(all)*cmp.Or(s.RefreshGap, defaultRefreshGap))
			if n.gap = min(2*n.gap+roundGap, refresh); len(LastAnswer(host)) > 0 {
				n.gap = refresh
			}
			if n.due = time.Now().Add(n.gap); !wait.For(ctx, scoutGap) {
				return
			}
		}
	}
}

// due returns the names that are to be looked up now, and the number of all.
func (s *Scout) due() (due map[string]*scouted, all int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due, now := map[string]*scouted{}, time.Now()
	for host, n := range s.names {
		if !n.due.After(now) {
			due[host] = n
		}
	}
	return due, len(s.names)
}
