package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

const siteRoundTrip = 220 * time.Millisecond

func siteOf(p wire.Peer) int { return (p.Number() - 1) % 3 }

func inDistantSites(t *testing.T) *cluster {
	l := fiveByFive
	l.nodes, l.shards, l.sites = 6, 6, 3
	c := scenario(t, l)
	c.Further = func(from, to wire.Peer) time.Duration {
		if siteOf(from) == siteOf(to) {
			return 0
		}
		return siteRoundTrip / 2
	}
	c.seals(2 * hurryRest)
	return c
}

func (c *cluster) cutOffTheLeadersSite() (lost int) {
	lost = siteOf(c.leadingSealer().ID)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return (siteOf(from) == lost) != (siteOf(to) == lost) }
	return lost
}

func TestAWriteOutlastsTheLeadersDistantSiteWithinFiveSeconds(t *testing.T) {
	c := inDistantSites(t)
	var shown error
	if slowest := c.slowestWrite(1750*time.Millisecond, func() { c.cutOffTheLeadersSite() }); slowest > 5*time.Second {
		shown = fmt.Errorf("the slowest write took %v", slowest)
	}
	known.Bug(t, "far-leaders-site-holds-writes", shown)
}

// The complaints reach a new leader within a round trip, and an entry takes two more.
func TestGrantsFollowAnElectionAcrossDistantSitesAtOnce(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{1300, 2000} {
		t.Run(fmt.Sprint(at*time.Millisecond, " into an epoch"), func(t *testing.T) {
			c := inDistantSites(t)
			c.Run(at * time.Millisecond)
			lost := c.cutOffTheLeadersSite()
			leads := func(p *process) bool { return siteOf(p.ID) != lost && p.sealer().Leading() }
			c.await("an election", func() bool { return slices.ContainsFunc(c.sealers, leads) })
			c.Run(siteRoundTrip * 7 / 2)
			for _, s := range c.sealers[slices.IndexFunc(c.sealers, leads)].sealer().State().Shards {
				if s != nil && siteOf(s.Primary) == lost {
					t.Errorf("%v still leads shard %d", s.Primary, s.Shard)
				}
			}
		})
	}
}
