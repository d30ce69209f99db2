package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

// These stories are of transactions that land only by appeal, and of whose fault that is (R21).

// The primary puts each transaction in its batches, and hides its offers from the sealers until that is appealed.
func TestAPrimaryThatOffersOnlyAppealedTransactionsLosesTheShard(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	appealed, sealed := false, 0
	c.editAttestations(1, func(a *wire.Attestation) {
		if !appealed {
			a.Offers = nil
		}
	})
	for began := c.Now(); c.shard().Primary == 1 && c.Now()-began < 5*time.Minute; sealed++ {
		x := c.newTxn(putOp(2), putOp(3))
		appealed = false
		c.submitTxn(x)
		c.Run(12 * time.Second)
		appealed = true
		c.appealTxn(x)
		c.await("the appeal's end", func() bool { return x.answer.Outcome == wire.Sealed })
	}
	if c.shard().Primary == 1 {
		t.Errorf("it still leads after five minutes, in which %d transactions were sealed, all by appeal", sealed)
	}
}

// A stall is how node 1, which leads the first of two shards, keeps a transaction of both from being taken.
type stall struct {
	// attest and list change what it tells the sealers, until the appeal. With list it also heeds no word to wait.
	attest func(*wire.Attestation)
	list   func(*wire.Backlog)
	// It takes its own part so many seals after its partner, or never if that is negative.
	seals int
	// beside, unless nil, is called as each transaction is sent.
	beside func(c *cluster)
}

// run appeals each transaction that has not landed in 20 s, until node 1 has lost its shard or five minutes have passed.
func (s stall) run(t *testing.T) (c *cluster, appeals int) {
	l := usualEpochs(apart)
	l.shards, l.memoryBytes = 2, 64<<20
	c, appealed := scenario(t, l), false
	c.onSend = func(from, to wire.Peer, m wire.Message) {
		if turns, ok := m.(*wire.Turns); ok && to == 1 && s.list != nil {
			turns.Queued, turns.Incomplete = nil, nil
		}
		r, ok := m.(*wire.Report)
		if !ok || from != 1 || appealed {
			return
		}
		for i := range r.Attestations {
			if a := &r.Attestations[i]; s.attest != nil && a.Shard == 0 && a.Offers != nil {
				a.Offers = new(*a.Offers)
				s.attest(a)
			}
		}
		if s.list != nil && r.Backlog != nil {
			s.list(r.Backlog)
		}
	}
	partner := c.current[1].Generation
	for began := c.Now(); c.shard().Primary == 1 && c.Now()-began < 5*time.Minute; {
		c.justAfterASeal()
		x, until := c.crossTxn(), c.Now()+20*time.Second
		appealed = false
		if c.submitTxn(x, 0); s.beside != nil {
			s.beside(c)
		}
		if s.seals >= 0 {
			c.Run(time.Duration(s.seals) * c.interval)
			c.submitTxn(x, 1)
		}
		if c.Run(until - c.Now()); x.epoch == 0 {
			appealed, appeals = true, appeals+1
			c.appealTxn(x)
			c.await("the appeal's end", func() bool { return x.epoch != 0 })
		}
	}
	if c.current[1].Generation != partner {
		t.Errorf("its honest partner has lost its shard\n%s", c.describe())
	}
	return c, appeals
}

func claimNoRoom(b *wire.Backlog) {
	b.Room, b.LateRoom, b.Parts = 0, 0, slices.Clone(b.Parts)
	for i := range b.Parts {
		b.Parts[i].InRound = false
	}
}

// crowd has another publisher fill half a batch of the first shard.
func crowd(c *cluster) {
	own := c.signer
	c.signer = signingtest.Signer(c.t, signingtest.Acme)
	for i := range wire.MaxParts / 2 {
		c.submitTxn(c.newTxn(wire.Op{Key: fmt.Append([]byte("acme/"), i)}))
	}
	c.signer = own
}

func TestOnlyThePrimaryThatStallsTransactionsLosesItsShard(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]stall{
		"it hides its offers":                       {attest: func(a *wire.Attestation) { a.Offers = nil }},
		"it shows an empty list":                    {attest: func(a *wire.Attestation) { a.Offers.List = nil }},
		"it shows a list that nobody seconds":       {attest: func(a *wire.Attestation) { a.Offers.Hash[0]++ }},
		"it offers when its partner has given up":   {seals: 4},
		"it is late, and says that it has no room":  {seals: 2, list: claimNoRoom},
		"it has another publisher crowd its rounds": {seals: -1, beside: crowd},
	} {
		t.Run(name, func(t *testing.T) {
			if c, appeals := s.run(t); c.shard().Primary == 1 {
				t.Errorf("it still leads after five minutes, and %d appeals", appeals)
			}
		})
	}
}

// Its partner has stopped offering by then, and waits to be called.
func TestAPartThatIsOfferedAndNotListedHasItsPartnersCalled(t *testing.T) {
	if _, appeals := (stall{seals: 2, list: func(b *wire.Backlog) { b.Parts = nil }}).run(t); appeals > 0 {
		t.Errorf("%d transactions had to be appealed", appeals)
	}
}

// appealFor runs a load, and returns how many appeals landed. Its client gives each transaction 10 s, and appeals one of those that fail at a time.
func (s *sharedStorm) appealFor(span time.Duration, load func() []*txn) (landed int) {
	const patience = 10 * time.Second
	var appealed *txn
	var appealedAt time.Duration
	for began := s.Now(); s.Now()-began < span; s.Run(s.interval) {
		if appealed != nil && (appealed.epoch != 0 || s.Now()-appealedAt > 2*patience) {
			landed, appealed = landed+int(min(1, appealed.epoch)), nil
		}
		s.underWay = slices.DeleteFunc(append(s.underWay, load()...), func(x *txn) bool {
			if x.epoch == 0 && s.Now()-x.bornAt >= patience && appealed == nil {
				appealed, appealedAt = x, s.Now()
				s.appealTxn(x)
			}
			return x.epoch != 0 || s.Now()-x.bornAt >= patience
		})
		s.submitMissing()
	}
	return landed
}

// appealing runs a load for two minutes. It requires that appeals have landed for most of that time, and that no shard has moved.
func (s *sharedStorm) appealing(load func() []*txn) {
	const leastAppeals = 10
	before := s.current
	landed := s.appealFor(2*time.Minute, load)
	for i, shard := range s.current {
		if shard.Generation != before[i].Generation {
			s.t.Errorf("shard %d went from %v to %v", shard.Shard, before[i].Primary, shard.Primary)
		}
	}
	if s.t.Log(landed, "appeals landed"); landed < leastAppeals {
		s.t.Errorf("only %d appeals landed, so the test shows nothing", landed)
	}
}

func several(count int, next func() *txn) func() []*txn {
	return func() (list []*txn) {
		for range count {
			list = append(list, next())
		}
		return list
	}
}

// bulky returns a load of so many transactions an epoch. At two thirds of their speed, the first shard's links have time for about 30.
func (s *sharedStorm) bulky(count int) func() []*txn {
	return several(count, func() *txn {
		ops := []wire.Op{{Key: fmt.Append(keyName(highKey), s.Rand.Uint64()), Kind: wire.OpDelete}}
		for range 8 {
			ops = append(ops, wire.Op{Key: fmt.Appendf(keyName(lowKey), "%01000d", s.Rand.Uint64()), Kind: wire.OpDelete})
		}
		return s.newTxn(ops...)
	})
}

// contest returns a load of three times what its keys can take.
func (s *sharedStorm) contest() func() []*txn { return several(3, s.crossTxn) }

func TestAppealsFromABacklogMoveNoShard(t *testing.T) {
	s := newSharedStorm(t)
	for link := range s.Narrow {
		s.Narrow[link] = s.Narrow[link] * 2 / 3
	}
	s.appealing(s.bulky(45))
}

func TestAppealsForContestedKeysMoveNoShard(t *testing.T) {
	t.Parallel()
	for _, disks := range []struct{ first, others time.Duration }{{0, 0}, {10, 10}, {30, 30}, {30, 0}} {
		t.Run(fmt.Sprintf("fsyncs take %d%% of an epoch on one node and %d%% on the others", disks.first, disks.others), func(t *testing.T) {
			s := newSharedStorm(t)
			for _, p := range s.nodes {
				p.Disk.SyncTime = s.interval * disks.others / 100
			}
			s.nodes[0].Disk.SyncTime = s.interval * disks.first / 100
			s.appealing(s.contest())
		})
	}
}
