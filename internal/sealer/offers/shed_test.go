package offers

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

const (
	fullNodes, fullShards = 246, 8192
	// mostParts is the limit of the tests' leader, unless they set another.
	mostParts = 20_480
)

// A crowd is a leader's book at the full size, and its nodes' backlogs.
type crowd struct {
	Book
	state  ledger.State
	random *rand.ChaCha8
	most   int
}

func newCrowd() *crowd {
	c := &crowd{random: rand.NewChaCha8([32]byte{}), most: mostParts}
	for shard := range uint32(fullShards) {
		c.state.Shards = append(c.state.Shards, &ledger.Shard{ShardState: wire.ShardState{Shard: shard, Primary: wire.Peer(1 + shard%fullNodes)}})
	}
	return c
}

type backlogs = [1 + fullNodes]wire.Backlog

// A publisher sends so many transactions of four parts in each epoch, to the shards of its first so many nodes.
type publisher struct {
	sender      uint64
	txns, nodes int
	// picksIDs has it try request ids until a fingerprint would pass any share without a salt.
	picksIDs bool
}

// backlogs returns those of the publishers' new transactions, by node.
func (c *crowd) backlogs(publishers ...publisher) (all backlogs) {
	for _, by := range publishers {
		for range by.txns {
			p := wire.WaitingPart{Here: 1, Total: 4, Work: 1, Places: 1, Sender: by.sender}
			if _, _ = c.random.Read(p.Fingerprint[:]); by.picksIDs { // It never fails.
				copy(p.Fingerprint[len(p.Fingerprint)-2:], []byte{0xff, 0xff})
			}
			for range p.Total {
				p.Shard = uint32(c.random.Uint64()%(fullShards/fullNodes)*fullNodes + c.random.Uint64()%uint64(cmp.Or(by.nodes, fullNodes)))
				own := &all[c.state.Shard(p.Shard).Primary]
				own.Room, own.Parts = wire.MaxBacklog, append(own.Parts, p)
			}
		}
	}
	return all
}

// A sealing counts the parts that the leader has looked at, and those that it has called, and has each node's turns as they arrive.
type sealing struct {
	handled, called int
	turns           map[wire.Peer]*wire.Turns
}

func (c *crowd) seal(all backlogs, limited bool) sealing {
	for node := range all {
		c.HearBacklog(&c.state, wire.Peer(node), &all[node], 0)
	}
	if c.state.Epoch++; limited {
		c.Limit(c.most, fullNodes, func() uint32 { return uint32(c.random.Uint64()) })
	}
	s := sealing{turns: map[wire.Peer]*wire.Turns{}}
	for _, call := range c.Calls(&ledger.Seal{Epoch: c.state.Epoch}, 0) {
		s.handled, s.called = s.handled+len(call.of.Parts), s.called+len(call.Called)
		s.turns[call.Node], _ = wire.As[*wire.Turns](wire.Decode(wire.Append(nil, &call.Turns)))
	}
	return s
}

// shed counts the parts of a sender that their nodes are told to refuse.
func (s sealing) shed(all backlogs, sender uint64) (count int) {
	for node := range all {
		for _, p := range all[node].Parts {
			if p.Sender == sender && s.turns[wire.Peer(node)].Sheds.Has(sender, p.Fingerprint) {
				count++
			}
		}
	}
	return count
}

func TestT11TheLeaderCallsWhatItHasTimeFor(t *testing.T) {
	for _, txns := range []int{10_000, 50_000} {
		c := newCrowd()
		for epoch := range 6 {
			if called := c.seal(c.backlogs(publisher{txns: txns}), true).called; epoch > 0 && (called < mostParts*9/10 || called > mostParts*11/10) {
				t.Errorf("of %d transactions, seal %d called %d parts, want about %d", txns, epoch, called, mostParts)
			}
		}
		for epoch := range 12 {
			if shed := c.seal(c.backlogs(publisher{txns: mostParts / 8}), true).turns[1].Shed; epoch >= 9 && shed != 0 {
				t.Errorf("%d seals after %d transactions, it sheds %d", epoch, txns, shed)
			}
		}
	}
}

func TestT11TheLeaderShedsHoweverFewNodesHaveTheParts(t *testing.T) {
	for _, nodes := range []int{100, 61, 30, 3} {
		c := newCrowd()
		for epoch := range 8 {
			s := c.seal(c.backlogs(publisher{txns: 30_000, nodes: nodes}), true)
			if s.handled > 2*mostParts || epoch > 5 && (s.handled > mostParts*11/10 || s.called < mostParts/2) {
				t.Errorf("on %d nodes, seal %d handled %d parts and called %d, with time for %d", nodes, epoch, s.handled, s.called, mostParts)
			}
		}
		for epoch := range 12 {
			if shed := c.seal(c.backlogs(publisher{txns: mostParts / 8, nodes: nodes}), true).turns[1].Shed; epoch >= 9 && shed != 0 {
				t.Errorf("on %d nodes, it sheds %d after %d quiet seals", nodes, shed, epoch)
			}
		}
	}
}

func TestT11NodesWithLikeLoadsShedTheSameTransactions(t *testing.T) {
	c := newCrowd()
	for epoch := range 6 {
		turns := c.seal(c.backlogs(publisher{txns: 30_000, nodes: 3}), true).turns
		if a, b, c := turns[1].Shed, turns[2].Shed, turns[3].Shed; a == 0 || a != b || b != c {
			t.Errorf("at seal %d the nodes shed %d, %d and %d", epoch, a, b, c)
		}
	}
}

func TestT11AFewNodesCannotHaveTransactionsShedAtOthers(t *testing.T) {
	c := newCrowd()
	for range 4 {
		all := c.backlogs(publisher{txns: 50_000})
		clear(all[fullNodes/5:])
		for node, turns := range c.seal(all, true).turns {
			if node >= fullNodes/5 && (turns.Shed != 0 || turns.Sheds != nil) {
				t.Fatalf("%v sheds %d", node, turns.Shed)
			}
		}
	}
}

func TestT11ALightPublisherIsNotShed(t *testing.T) {
	for _, heavy := range []publisher{{txns: 30_000}, {txns: 30_000, nodes: 30}, {txns: 30_000, picksIDs: true}} {
		c, light := newCrowd(), publisher{sender: 1, txns: 1000, nodes: heavy.nodes}
		for epoch := range 14 {
			all := c.backlogs(heavy, light)
			if s := c.seal(all, true); s.shed(all, light.sender) > 0 || epoch > 11 && s.handled > mostParts*11/10 {
				t.Errorf("beside %+v, seal %d shed %d of its parts, and handled %d in all", heavy, epoch, s.shed(all, light.sender), s.handled)
			}
		}
	}
}

func TestT11HeavyPublishersGetEqualShares(t *testing.T) {
	c, publishers := newCrowd(), []publisher{{sender: 1, txns: 4000}, {sender: 2, txns: 12_000}}
	for epoch := range 6 {
		all := c.backlogs(publishers...)
		s := c.seal(all, true)
		for _, p := range publishers {
			if taken := 4*p.txns - s.shed(all, p.sender); epoch > 3 && (taken < mostParts*4/10 || taken > mostParts*6/10) {
				t.Errorf("seal %d took %d parts of %+v, with time for %d in all", epoch, taken, p, mostParts)
			}
		}
	}
}

// A quarter as many again wait for the next round.
func TestT11ALeaderOfTwoCoresTakesTenThousandTransactionsAnEpoch(t *testing.T) {
	c := newCrowd()
	c.most = MostParts(2, 64<<20)
	if shed := c.seal(c.backlogs(publisher{txns: 12_500}), true).turns[1].Shed; shed != 0 {
		t.Errorf("it sheds %d%%", 100*int(shed)/wire.ShedParts)
	}
}

func TestT11TheRoomFollowsHowLateTheSealsAre(t *testing.T) {
	c, most := newCrowd(), MostParts(2, 1<<30)
	c.seal(c.backlogs(publisher{txns: 15_000}), false)
	seals := func(count int, late bool) (room int) {
		for range count {
			room = c.Room(most, late)
		}
		return room
	}
	for range 3 {
		if lone, after := seals(1, true), seals(2, false); lone != most || after != most {
			t.Errorf("a lone late seal left room for %d, and then %d, of %d", lone, after, most)
		}
	}
	seals(1, true)
	if timely, first, sixth, again := seals(1, false), seals(1, true), seals(5, true), seals(30, false); timely != most || first >= 60_000 || sixth != leastParts || again != most {
		t.Errorf("with 60,000 parts and time for %d, the room was %d, then %d after a late seal, %d after six, and %d after 30 timely ones", most, timely, first, sixth, again)
	}
}

func TestKnownASuddenLoadCostsTheLeaderNoMoreThanItsLimit(t *testing.T) {
	c := newCrowd()
	all, held := c.backlogs(publisher{txns: 50_000}), 0
	for node := range all {
		c.HearBacklog(&c.state, wire.Peer(node), &all[node], 0)
		held += len(c.turns.backlogs[wire.Peer(node)].Parts)
	}
	var shown error
	if held > 2*mostParts {
		shown = fmt.Errorf("it holds %d parts, with time for %d", held, mostParts)
	}
	known.Bug(t, "leader-sheds-transactions", shown)
}

// BenchmarkCalls is what backlogs cost the leader's loop at each seal, even if the nodes go on listing what is shed.
func BenchmarkCalls(b *testing.B) {
	for _, txns := range []int{10_000, 100_000} {
		for _, limited := range []bool{false, true} {
			b.Run(fmt.Sprintf("txns=%d/limited=%t", txns, limited), func(b *testing.B) {
				c := newCrowd()
				all := c.backlogs(publisher{txns: txns})
				for range 3 {
					c.seal(all, limited)
				}
				for b.Loop() {
					c.seal(all, limited)
				}
			})
		}
	}
}
