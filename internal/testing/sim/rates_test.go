package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// ratedScenario returns a cluster of one shard whose publisher has a rate. No API stands before its nodes.
func ratedScenario(t *testing.T, writesPerSecond uint32) *cluster {
	t.Parallel()
	authority, l := pkitest.NewAuthority(t), oneShard
	l.authority = authority.Certificate()
	c := newCluster(t, *firstSeed, l)
	pair, err := authority.Issue(pki.Identity{Role: pki.Publisher, Name: "slow", Prefixes: [][]byte{[]byte("k")}, WritesPerSecond: writesPerSecond}, 5*365*24*time.Hour)
	c.must(err)
	c.signer, err = signing.NewSigner(l.authority, pair.PEM())
	c.must(err)
	c.put(keyName(0))
	return c
}

func TestR21AppealsAddNothingToARate(t *testing.T) {
	const rate, epochs, keys = 2, 20, 10
	c, appealed := ratedScenario(t, rate), 0
	var writes []*write
	for range epochs {
		c.justAfterASeal()
		for i := range rate {
			c.submit(1, c.newWrite(keyName(i)))
		}
		ops := make([]wire.Op, keys)
		for i := range ops {
			ops[i].Key = fmt.Append(keyName(0), c.Rand.Uint64())
		}
		writes = append(writes, c.newWrite(keyName(rate)))
		c.appeal(writes[len(writes)-1], 2, 3)
		c.appealTxn(c.newTxn(ops...))
	}
	c.seals(3)
	for _, w := range writes {
		if w.decided() {
			appealed++
		}
	}
	if appealed += keys * len(c.taken); appealed > 2*(keys+1) {
		t.Errorf("%d keys were sealed beside the whole rate", appealed)
	}
}

func TestR21APublisherWithinItsRateStillUnseatsACensor(t *testing.T) {
	c := ratedScenario(t, 2)
	c.censor(1)
	c.justAfterASeal()
	w := c.newWrite(keyName(0))
	c.appeal(w, 2, 3)
	c.await("the appealed write", w.decided)
}
