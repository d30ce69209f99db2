package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// The complaints reach a new leader within a round trip, and an entry takes two more.
func TestGrantsFollowAnElectionAcrossDistantSitesAtOnce(t *testing.T) {
	t.Parallel()
	const roundTrip = 220 * time.Millisecond
	siteOf := func(p wire.Peer) int { return (p.Number() - 1) % 3 }
	for _, at := range []time.Duration{1300, 2000} {
		t.Run(fmt.Sprint(at*time.Millisecond, " into an epoch"), func(t *testing.T) {
			l := fiveByFive
			l.nodes, l.shards, l.sites = 6, 6, 3
			c := scenario(t, l)
			c.Further = func(from, to wire.Peer) time.Duration {
				if siteOf(from) == siteOf(to) {
					return 0
				}
				return roundTrip / 2
			}
			c.seals(2 * hurryRest)
			c.Run(at * time.Millisecond)
			lost := siteOf(c.leadingSealer().ID)
			c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return (siteOf(from) == lost) != (siteOf(to) == lost) }
			leads := func(p *process) bool { return siteOf(p.ID) != lost && p.sealer().Leading() }
			c.await("an election", func() bool { return slices.ContainsFunc(c.sealers, leads) })
			c.Run(roundTrip * 7 / 2)
			for _, s := range c.sealers[slices.IndexFunc(c.sealers, leads)].sealer().State().Shards {
				if s != nil && siteOf(s.Primary) == lost {
					t.Errorf("%v still leads shard %d", s.Primary, s.Shard)
				}
			}
		})
	}
}
