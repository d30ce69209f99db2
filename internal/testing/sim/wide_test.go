package sim_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file has what takes more nodes than TestSeeds draws: trees of mirrors, and
// shards that leave all their members at once.

// nomad is a Planner that keeps moving every seat of every shard, and splits and
// mirrors the shards meanwhile.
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
				add(ledger.AddMirror, c.nodes[i].ID)
			}
		}
		if len(shard.Mirrors) > 0 && c.Chance(20) {
			add(ledger.Dismiss, pick(c, shard.Mirrors))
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
			gone, mirrors := 0, 0
			for _, e := range c.epochs {
				mirrors = max(mirrors, len(e.shards[0].Mirrors))
				gone = max(gone, len(slices.DeleteFunc(slices.Clone(c.epochs[0].shards[0].Members), func(p wire.Peer) bool {
					return slices.Contains(e.shards[0].Members, p)
				})))
			}
			t.Logf("%d founding members left, %d mirrors at most, %d shards, %d writes acknowledged, %d proofs",
				gone, mirrors, len(c.current), c.acknowledged, c.proofs)
		})
	}
}

// TestMirrorsServeNothingThatTheirFeederForges has a mirror change every batch that
// it passes on, with a chain to match. The model judges each proof.
func TestMirrorsServeNothingThatTheirFeederForges(t *testing.T) {
	c := mirrored(t)
	liar, victim := c.shard().Mirrors[0], c.process(c.shard().Mirrors[1])
	forgeries := map[wire.Hash]wire.Hash{}
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok && from == liar {
			for i, b := range r.Batches {
				r.Batches[i].Raw = c.forgeBatch(b.Raw, forgeries)
			}
		}
	}
	c.startReading(c.interval / 20)
	refused := 0
	for range 6 {
		c.seals(1)
		c.Run(c.interval / 4)
		if c.ask(victim, c.recount(c.epoch(), c.shard())) != nil {
			refused++
		}
	}
	if repairs := victim.node().Status().Repairs; refused == 0 || repairs < 2 {
		t.Errorf("a mirror with forged batches refused %d epochs and was repaired %d times, want a refusal and a second repair", refused, repairs)
	}
	c.finish()
}

// forgeBatch returns a batch with other values. forgeries maps true hashes to forged ones.
func (c *cluster) forgeBatch(raw []byte, forgeries map[wire.Hash]wire.Hash) []byte {
	var b wire.Batch
	c.must(codec.Decode(raw, &b))
	for i := range b.Writes() {
		if w := &b.Writes()[i]; !w.Delete {
			w.Value = []byte("forged")
		}
	}
	if previous, ok := forgeries[b.Previous]; ok {
		b.Previous = previous
	}
	forged := codec.Append(nil, &b)
	forgeries[sha256.Sum256(raw)] = sha256.Sum256(forged)
	return forged
}
