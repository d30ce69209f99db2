package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file has what takes more nodes than TestSeeds draws: many caches, and
// shards that leave all their members at once.

// nomad is a Planner that keeps moving every seat of every shard, and splits the shards
// and gives them caches meanwhile.
type nomad struct{ *cluster }

func newNomad(c *cluster) sealer.Planner { return nomad{c} }

func (n nomad) Plan(s *ledger.State, h *health.Tracker) (changes []ledger.Change) {
	c := n.cluster
	for _, shard := range shardsOf(s) {
		if c.writeGap == 0 {
			break
		}
		add := func(kind ledger.ChangeKind, node wire.Peer, holders ...ledger.NodeBoot) {
			changes = append(changes, ledger.Change{
				Kind: kind, Shard: shard.Shard, Generation: shard.Generation, Node: node, Holders: holders, HoldsSeq: shard.Cut.Seq,
			})
		}
		backups := slices.DeleteFunc(slices.Clone(shard.Members), func(p wire.Peer) bool { return p == shard.Primary })
		for _, learner := range shard.Learners {
			if nodeBoot, holds := h.Holds(s, shard.Shard, learner); holds && len(backups) > 0 {
				add(ledger.Swap, backups[0], nodeBoot)
				add(ledger.Prefer, learner)
				backups = backups[1:]
			}
		}
		for _, i := range c.Rand.Perm(len(c.nodes)) {
			if len(shard.Learners) == 0 {
				add(ledger.AddLearner, c.nodes[i].ID)
			} else if c.Chance(60) {
				add(ledger.AddCache, c.nodes[i].ID)
			}
		}
		if len(shard.Caches) > 0 && c.Chance(20) {
			add(ledger.Dismiss, pick(c, shard.Caches))
		}
		if len(c.current) < 3 && c.Chance(10) {
			add(ledger.ReserveSplit, 0)
		}
	}
	return changes
}

func TestWideSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := randomLayout(seed)
			l.nodes, l.shards, l.planner = 7+int(seed%10), 1, newNomad
			c := runLayout(t, seed, l)
			gone, caches := 0, 0
			for _, e := range c.epochs {
				caches = max(caches, len(e.shards[0].Caches))
				gone = max(gone, len(slices.DeleteFunc(slices.Clone(c.epochs[0].shards[0].Members), func(p wire.Peer) bool {
					return slices.Contains(e.shards[0].Members, p)
				})))
			}
			t.Logf("%d founding members left, %d caches at most, %d shards, %d writes acknowledged, %d proofs",
				gone, caches, len(c.current), c.acknowledged, c.proofs)
		})
	}
}
