package sim_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// These stories are of primaries that always have an excuse for an appeal, which buys them only time (R21).

// untilUnseated repeats a client's round until node 1 has lost the first shard, and fails if that takes longer than a limit.
func (c *cluster) untilUnseated(limit time.Duration, round func()) {
	began, rounds := c.Now(), 0
	for ; c.shard().Primary == 1 && c.Now()-began < limit; rounds++ {
		round()
	}
	if c.shard().Primary == 1 {
		c.t.Fatalf("it still leads after %v, in which %d transactions needed an appeal", limit, rounds)
	}
	c.t.Log("it lost the shard after", c.Now()-began)
}

// appealAfter waits for a client's patience to end, and appeals.
func (c *cluster) appealAfter(patience time.Duration, x *txn) {
	c.Run(patience)
	c.appealTxn(x)
	c.await("the appeal's end", func() bool { return x.answer.Outcome == wire.Sealed })
}

// feignedBacklog has node 1 and node 4, with which it shares no shard, list a transaction that does not exist. Node 4 says that it has no room.
func feignedBacklog(t *testing.T) *cluster {
	l := usualEpochs(apart)
	l.nodes, l.shards = 6, 4
	c := scenario(t, l)
	sender := replica.Senders{}.Of(&c.newTxn(putOp(2)).Txn)
	c.onSend = func(from, to wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && r.HasHealth && (from == 1 || from == 4) {
			part := wire.WaitingPart{Fingerprint: wire.Fingerprint{1}, Shard: uint32(from - 1), Here: 1, Total: 2, Sender: sender, Work: 1}
			r.Backlog = &wire.Backlog{Home: to, Parts: []wire.WaitingPart{part}}
		}
	}
	return c
}

func TestAPrimaryWhoseAccompliceFeignsABacklogLosesTheShard(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ patience, limit time.Duration }{
		"it says overloaded": {12 * time.Second, 5 * time.Minute},
		"it says forbidden":  {time.Second, 5 * time.Minute},
		"it says nothing":    {30 * time.Second, 7 * time.Minute}, // An appeal stands for at most 20 s.
	} {
		t.Run(name, func(t *testing.T) {
			c := feignedBacklog(t)
			c.untilUnseated(test.limit, func() { c.appealAfter(test.patience, c.newTxn(putOp(2), putOp(3))) })
		})
	}
}

func TestACensorWithAnExcuseStaysAwayAndIsNotForgotten(t *testing.T) {
	c := feignedBacklog(t)
	round := func() { c.appealAfter(12*time.Second, c.newTxn(putOp(2), putOp(3))) }
	c.untilUnseated(5*time.Minute, round)
	round() // Its successor gets an appeal too.
	if c.RunUntil(9*time.Minute, func() bool { return c.shard().Primary == 1 }) {
		t.Fatal("the censor leads again")
	}
	c.Run(time.Minute)
	c.awaitPrimary(1)
	c.untilUnseated(90*time.Second, round)
}

// The part is in every round, behind another writer of its key. Node 1 runs the honest code, so older rivals bring that order about.
func TestAPrimaryThatPutsOneWriterOfAKeyLastLosesTheShard(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	c.untilUnseated(5*time.Minute, func() {
		rivals := several(6, func() *txn { return c.newTxn(putOp(2)) })()
		c.justAfterASeal()
		x := c.newTxn(putOp(2), putOp(3))
		for _, next := range append(rivals, x) {
			c.submitTxn(next)
			c.Run(c.interval / 20)
		}
		c.Run(12 * time.Second)
		if c.shard().Primary != 1 {
			return // Its successor may have taken the transaction.
		} else if x.epoch != 0 {
			t.Fatalf("a transaction landed unasked in epoch %d, from %d", x.epoch, x.ID.Epoch)
		}
		c.appealAfter(0, x)
	})
}

// Node 1 seals a real load in another shard, and says that it has no room. It takes one of the publisher's transactions in each epoch.
func TestAPrimaryThatFeignsToBeFullLosesTheShard(t *testing.T) {
	l := usualEpochs(oneShard)
	l.shards, l.memoryBytes = 4, 64<<20
	c := scenario(t, l)
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 1 && r.Backlog != nil {
			claimNoRoom(r.Backlog)
			r.Backlog.Parts = append(r.Backlog.Parts, wire.WaitingPart{Fingerprint: wire.Fingerprint{1}, Here: 1, Total: 1, Work: 1})
		}
	}
	for i := range 150 {
		c.After(time.Duration(i)*c.interval, func() {
			c.submitTxn(c.newTxn(putOp(4)))
			var load []wire.Op
			for k := range wire.MaxTxnKeys {
				load = append(load, wire.Op{Key: fmt.Append(c.keyIn(c.current[3], '#'), k), Kind: wire.OpDelete})
			}
			c.submitTxn(c.newTxn(load...))
		})
	}
	c.untilUnseated(5*time.Minute, func() { c.appealAfter(12*time.Second, c.newTxn(putOp(2), putOp(3))) })
}

// It has a plain write to the key for every epoch, and those rightly go first. So not even an appeal lands.
func TestAPrimaryThatSpendsPlainWritesOnAnAppealedKeyLosesTheShard(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	c.untilUnseated(5*time.Minute, func() {
		x := c.newTxn(putOp(2), putOp(3))
		for i := range 10 {
			c.justAfterASeal()
			if c.submit(1, c.newWrite(keyName(2))); i == 1 {
				c.appealTxn(x)
			}
		}
	})
}

// outlast runs a load with appeals. Each shard may move twice, and the third member then keeps it until the first may have it back.
func (s *sharedStorm) outlast(span time.Duration, load func() []*txn) {
	const leastAppeals = 20
	before, changes := s.current, 0
	landed := s.appealFor(span, func() []*txn {
		for i, shard := range s.current {
			if shard.Primary != before[i].Primary {
				changes++
				s.t.Logf("at %v shard %d went from %v to %v", s.Now(), shard.Shard, before[i].Primary, shard.Primary)
			}
		}
		before = s.current
		return load()
	})
	s.t.Logf("%d changes of primary in %d shards, %d transactions sealed, %d of them by appeal", changes, len(before), len(s.taken), landed)
	if changes > 2*len(before) || landed < leastAppeals {
		s.t.Errorf("got %d changes and %d appeals, want at most two for each shard and at least %d", changes, landed, leastAppeals)
	}
}

func TestALongContestForAKeyMovesFewShards(t *testing.T) {
	t.Parallel()
	for _, percent := range []time.Duration{0, 30} {
		t.Run(fmt.Sprintf("fsyncs take %d%% of an epoch", percent), func(t *testing.T) {
			s := newSharedStorm(t)
			for _, p := range s.nodes {
				p.Disk.SyncTime = s.interval * percent / 100
			}
			s.outlast(12*time.Minute, s.contest())
		})
	}
}

var longBacklog = flag.Bool("backlog", false, "run a backlog of six minutes, which takes as long to simulate")

func TestALongBacklogMovesFewShards(t *testing.T) {
	if !*longBacklog {
		t.Skip("it needs -backlog")
	}
	for name, alike := range map[string]bool{"the first node has the slowest links": false, "all links are as slow": true} {
		t.Run(name, func(t *testing.T) {
			s := newSharedStorm(t)
			for link := range s.Narrow {
				if alike {
					s.Narrow[link] = s.Narrow[[2]wire.Peer{1, 2}]
				}
			}
			s.outlast(6*time.Minute, s.bulky(45))
		})
	}
}
