package offers

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

const (
	fullNodes, fullShards, leaderCores = 246, 8192, 2
	mostParts                          = leaderCores * partsPerCore
)

// A crowd is a leader's book at the full size, and its nodes' backlogs.
type crowd struct {
	Book
	state  ledger.State
	random *rand.ChaCha8
}

func newCrowd() *crowd {
	c := &crowd{random: rand.NewChaCha8([32]byte{})}
	for shard := range uint32(fullShards) {
		c.state.Shards = append(c.state.Shards, &ledger.Shard{ShardState: wire.ShardState{Shard: shard, Primary: wire.Peer(1 + shard%fullNodes)}})
	}
	return c
}

// backlogs returns those of so many new transactions of four parts, by node.
func (c *crowd) backlogs(txns int) (all [1 + fullNodes]wire.Backlog) {
	for range txns {
		p := wire.WaitingPart{Here: 1, Total: 4, Work: 1, Places: 1}
		_, _ = c.random.Read(p.Fingerprint[:]) // It never fails.
		for range p.Total {
			p.Shard = uint32(c.random.Uint64() % fullShards)
			own := &all[c.state.Shard(p.Shard).Primary]
			own.Room, own.Parts = wire.MaxBacklog, append(own.Parts, p)
		}
	}
	return all
}

// seal returns how many parts it calls, and what it has the nodes shed.
func (c *crowd) seal(backlogs [1 + fullNodes]wire.Backlog, limited bool) (called int, shed wire.Shed) {
	for node := range backlogs {
		c.HearBacklog(&c.state, wire.Peer(node), &backlogs[node], 0)
	}
	if c.state.Epoch++; limited {
		c.Limit(leaderCores, fullNodes)
	}
	for _, call := range c.Calls(&ledger.Seal{Epoch: c.state.Epoch}, 0) {
		called, shed = called+len(call.Called), call.Shed
	}
	return called, shed
}

func TestT11TheLeaderCallsWhatItHasTimeFor(t *testing.T) {
	for _, txns := range []int{10_000, 50_000} {
		c := newCrowd()
		for epoch := range 6 {
			called, _ := c.seal(c.backlogs(txns), true)
			if epoch > 0 && (called < mostParts*9/10 || called > mostParts*11/10) {
				t.Errorf("of %d transactions, seal %d called %d parts, want about %d", txns, epoch, called, mostParts)
			}
		}
		for epoch := range 12 {
			if _, shed := c.seal(c.backlogs(mostParts/8), true); epoch >= 9 && shed != 0 {
				t.Errorf("%d seals after %d transactions, it sheds %d", epoch, txns, shed)
			}
		}
	}
}

func TestT11AFewNodesCannotHaveTransactionsShed(t *testing.T) {
	c := newCrowd()
	backlogs := c.backlogs(50_000)
	clear(backlogs[fullNodes/5:])
	if _, shed := c.seal(backlogs, true); shed != 0 {
		t.Errorf("it sheds %d", shed)
	}
}

func TestKnownTheLeaderTakesTenThousandTransactionsAnEpoch(t *testing.T) {
	c := newCrowd()
	var shown error
	if _, shed := c.seal(c.backlogs(10_000), true); shed != 0 {
		shown = fmt.Errorf("it sheds %d%%", 100*int(shed)/wire.ShedParts)
	}
	known.Bug(t, "leader-sheds-transactions", shown)
}

func TestKnownALightPublisherIsNotShed(t *testing.T) {
	c := newCrowd()
	backlogs, light := c.backlogs(50_000), wire.WaitingPart{Here: 1, Total: 1, Work: 1, Places: 1, Sender: 1}
	backlogs[1].Parts = append(backlogs[1].Parts, light)
	var shown error
	if _, shed := c.seal(backlogs, true); shed.Has(light.Fingerprint) {
		shown = errors.New("its only transaction is shed")
	}
	known.Bug(t, "leader-sheds-transactions", shown)
}

// BenchmarkCalls is what backlogs cost the leader's loop at each seal, even if the nodes go on listing what is shed.
func BenchmarkCalls(b *testing.B) {
	for _, txns := range []int{10_000, 100_000} {
		for _, limited := range []bool{false, true} {
			b.Run(fmt.Sprintf("txns=%d/limited=%t", txns, limited), func(b *testing.B) {
				c := newCrowd()
				backlogs := c.backlogs(txns)
				for range 3 {
					c.seal(backlogs, limited)
				}
				for b.Loop() {
					c.seal(backlogs, limited)
				}
			})
		}
	}
}
