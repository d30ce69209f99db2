package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file is about links that are long or narrow and disks that are slow, while nothing fails.

func TestKnownALeaderWhoseLinkGrowsSlowGivesWay(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	leader, delay := c.leadingSealer(), time.Duration(0)
	c.Further = func(from, to wire.Peer) time.Duration {
		if from == leader.ID || to == leader.ID {
			return delay
		}
		return 0
	}
	for ; delay < 600*time.Millisecond; c.Run(time.Second) {
		delay += 20 * time.Millisecond
	}
	c.Run(time.Minute)
	times := slices.Sorted(slices.Values(c.writeTimes(4, 0, func() {})))
	var shown error
	if typical := times[len(times)/2]; leader.sealer().Leading() && typical > ackLimit {
		shown = fmt.Errorf("it still leads, and the typical write took %v", typical)
	}
	known.Bug(t, "far-leader-keeps-leading", shown)
}

// loneTxnsThatFail sends two transactions a second, which share no key, beside ten puts. It returns an error if some do
// not land within a client's patience. It tries some seeds, and leaves the nodes time to learn their strides.
func loneTxnsThatFail(t *testing.T, seeds uint64, slow func(*cluster)) error {
	const count, learning, clientPatience = 120, 40, 10 * time.Second
	for seed := range seeds {
		l := usualEpochs(apart)
		l.shards = 8
		s := seededStorm(t, seed, l)
		slow(s.cluster)
		var sent []*txn
		for range count + 2*clientPatience/time.Second {
			sent = append(sent, s.next())
			s.underWay = append(s.underWay, sent[len(sent)-1])
			for range 5 {
				s.underWay = slices.DeleteFunc(s.underWay, func(x *txn) bool { return x.epoch != 0 || s.Now() > x.bornAt+clientPatience })
				s.submitMissing()
				w := s.newWrite(fmt.Append(keyName(s.Rand.IntN(keyCount)), "!", s.Rand.Uint64()))
				s.submit(shardOf(s.current, w.Key).Primary, w)
				s.Run(100 * time.Millisecond)
			}
		}
		s.Run(clientPatience)
		if failed := len(slices.DeleteFunc(sent[learning:count], func(x *txn) bool { return x.epoch != 0 })); failed > 0 {
			return fmt.Errorf("with the seed %d, %d of %d transactions did not land", seed, failed, count-learning)
		}
	}
	return nil
}

func TestLoneTransactionsLandAmongSoundNodes(t *testing.T) {
	t.Parallel()
	if err := loneTxnsThatFail(t, 1, func(*cluster) {}); err != nil {
		t.Error(err)
	}
}

func TestKnownLoneTransactionsLandAmongFarNodes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "far-nodes-refuse-transactions", loneTxnsThatFail(t, 10, func(c *cluster) { c.Distance = 220 * time.Millisecond }))
}

func TestKnownLoneTransactionsLandOnSlowDisks(t *testing.T) {
	t.Parallel()
	known.Bug(t, "lone-txns-fail-on-slow-disks", loneTxnsThatFail(t, 10, func(c *cluster) {
		for i, p := range c.nodes { // From 0.5 to 0.86 s.
			p.Disk.SyncTime = time.Duration(500+90*i) * time.Millisecond
		}
	}))
}

// The two backups share a link of 5 Mbit/s, and one gets a little more of it.
func TestKnownABackfillLeavesEveryCopyCurrentOnNarrowLinks(t *testing.T) {
	l := usualEpochs(oneShard)
	l.memoryBytes = 128 << 20
	c := scenario(t, l)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 2}: 375_000, {1, 3}: 250_000}, 16<<20
	c.flood(40 * time.Second)
	var shown error
	if s := c.nodes[2].node().Status(); s.Repairs+s.FailedRecoveries > 0 || s.Unready > 0 {
		shown = fmt.Errorf("the slower backup has had %d repairs and %d that failed, and has %d replicas that are no copies", s.Repairs, s.FailedRecoveries, s.Unready)
	}
	known.Bug(t, "backfill-floods-narrow-links", shown)
}

// The first shard's links have time for about 45 of these in an interval, and the other shard has a twentieth of their bytes.
func TestKnownTransactionsGoOnWhileTheyFillTheLinks(t *testing.T) {
	const each, intervals = 45, 25
	s := newSharedStorm(t)
	narrowest := s.Narrow[[2]wire.Peer{1, 2}]
	for link := range s.Narrow {
		s.Narrow[link] = narrowest
	}
	s.appealFor(intervals*s.interval, s.bulky(each))
	var shown error
	if len(s.taken) < each*intervals/3 {
		shown = fmt.Errorf("%d of %d transactions were sealed", len(s.taken), each*intervals)
	}
	known.Bug(t, "full-links-stop-transactions", shown)
}
