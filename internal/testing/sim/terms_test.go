package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func (c *cluster) putSeveralPages() (epoch uint64) {
	var keys [][]byte
	for i := range 60 {
		keys = append(keys, keyName(i))
	}
	for _, w := range c.put(keys...) {
		epoch = max(epoch, w.answer.Epoch)
	}
	return epoch
}

func TestAnIdleShardHasItsTermsSoonAfterARestart(t *testing.T) {
	c := scenario(t, oneShard)
	epoch := c.putSeveralPages()
	c.Run(2 * c.interval)
	for _, p := range c.nodes {
		p.Kill()
	}
	for _, p := range c.nodes {
		p.Start()
	}
	c.Run(12 * c.interval)
	for _, p := range c.nodes {
		if err := c.ask(p, c.keyAt(epoch+12, keyName(50))); err != nil || p.node().Reads().Counts().SlowOpenings > 0 {
			t.Errorf("%v answered %v, and derived terms %d times", p.ID, err, p.node().Reads().Counts().SlowOpenings)
		}
	}
}

// The cluster verifies every proof that it is given.
func TestBackupsProveRightlyWhateverTermsTheyAreSent(t *testing.T) {
	c := scenario(t, oneShard)
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if terms, ok := m.(*wire.Terms); ok {
			if points := terms.Shards[0].Copy.Points; len(points) > 1 {
				points[len(points)-1] = points[0]
			}
		}
	}
	for range 3 { // The first lie waits for a reader, and the others are checked with their epoch.
		epoch := c.putSeveralPages()
		c.Run(c.interval / 4)
		for _, p := range c.nodes[1:] {
			before := p.node().Reads().Counts().SlowOpenings
			if err := c.ask(p, c.keyAt(epoch, keyName(1))); err != nil || p.node().Reads().Counts().SlowOpenings == before {
				t.Errorf("%v answered %v at epoch %d, or did not derive its terms", p.ID, err, epoch)
			}
		}
	}
}

func TestBackupsAreSentTheirPrimarysTerms(t *testing.T) {
	c, copies := scenario(t, oneShard), map[wire.Peer]uint64{}
	c.onSend = func(_, to wire.Peer, m wire.Message) {
		if terms, ok := m.(*wire.Terms); ok {
			copies[to] = terms.Shards[0].Copy.Seq
		}
	}
	for range 3 {
		epoch := c.put(keyName(1), keyName(50))[0].answer.Epoch
		c.Run(c.interval / 4)
		for _, p := range c.nodes[1:] {
			before := p.node().Reads().Counts().SlowOpenings
			if err := c.ask(p, c.keyAt(epoch, keyName(50))); err != nil || copies[p.ID] != c.shard().Cut.Seq {
				t.Errorf("%v got the terms of seq %d, want %d, and answered %v", p.ID, copies[p.ID], c.shard().Cut.Seq, err)
			}
			if p.node().Reads().Counts().SlowOpenings != before {
				t.Errorf("%v had to derive the terms of epoch %d", p.ID, epoch)
			}
		}
	}
}

func TestBackupsHaveATransactionsTermsBeforeItsSeal(t *testing.T) {
	c, sentAt := scenario(t, apart), map[uint64][]uint64{}
	c.put(keyName(lowKey), keyName(highKey))
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if terms, ok := m.(*wire.Terms); ok {
			for _, s := range terms.Shards {
				if s.Shard == c.shard().Shard {
					sentAt[s.Copy.Seq] = append(sentAt[s.Copy.Seq], c.epoch())
				}
			}
		}
	}
	sealed := c.justAfterASeal()
	x := c.crossTxn()
	c.submitTxn(x)
	c.awaitAnswers(x, 2)
	c.Run(c.interval / 4)
	if got := sentAt[c.shard().Cut.Seq]; !slices.Equal(got, []uint64{sealed, sealed}) {
		t.Errorf("the terms of the commit batch were sent after the epochs %v, want once to each backup after %d", got, sealed)
	}
}
