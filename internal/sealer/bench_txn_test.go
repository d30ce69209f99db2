package sealer_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// BenchmarkTransactions is BenchmarkSeal with 246 nodes, whose shards also offer so many transactions of four keys in each epoch.
// One in 50 lacks a part. In each epoch some of the primaries are late, so that their partners' offers are subtracted too.
// It also reports the share of the offers that are taken, and the largest that the nodes are told to shed, which they do not.
func BenchmarkTransactions(b *testing.B) {
	r := fullRegistry(b, 246)
	for _, load := range []struct{ txns, late int }{{10_000, 0}, {10_000, 1}, {10_000, 5}, {25_000, 0}} {
		b.Run(fmt.Sprintf("txns=%d/late=%d", load.txns, load.late), func(b *testing.B) {
			f := newFleet(b, r)
			f.parts = newParts(r, load.txns, load.late)
			f.measure(b)
			b.ReportMetric(float64(f.parts.taken)/float64(f.parts.offered), "taken-share")
			b.ReportMetric(float64(f.shed.Load())/wire.ShedParts, "shed-share")
		})
	}
}

// parts are a fleet's transactions. The same come again after some epochs, by when the leader has forgotten them.
type parts struct {
	epochs         [3][]wire.Offers // by shard
	late           int
	offered, taken int
}

func newParts(r *registry, txns, late int) *parts {
	p, random := &parts{late: late}, rand.New(rand.NewPCG(1, 2))
	for e := range p.epochs {
		all := make([]wire.Offers, len(r.genesis.Shards))
		for i := range txns {
			o, first := wire.Offer{Here: 1, Total: 4}, random.IntN(len(all))
			for k := range o.Fingerprint {
				o.Fingerprint[k] = uint8(random.Uint32())
			}
			for range int(o.Total) - int(oneIf(i%50 == 0)) {
				first = (first + 1 + random.IntN(len(all)/4)) % len(all)
				own := &all[first]
				o.Part, o.Moves = uint16(len(own.List)), []wire.Move{{Unit: uint32(len(own.List))}}
				o.Moves[0].By.SetBytes(slices.Concat(o.Fingerprint[:], o.Fingerprint[:]))
				own.List, own.Units = append(own.List, o), append(own.Units, wire.UnitOf(wire.Commitment(r.units[first])))
			}
		}
		for shard := range all {
			all[shard].All, all[shard].Work = wire.Commitment(r.units[shard]), uint32(len(all[shard].List))
			all[shard].Hash = all[shard].Sum()
		}
		p.epochs[e] = all
	}
	return p
}

func (p *parts) of(epoch uint64, shard uint32) *wire.Offers {
	return &p.epochs[epoch%uint64(len(p.epochs))][shard]
}

// backlog returns a node's report of the parts for the coming epoch, and of a quarter of those for the next.
func (p *parts) backlog(node, home wire.Peer, n *wire.Notice) *wire.Report {
	b := &wire.Backlog{Home: home, Room: wire.MaxBacklog, LateRoom: wire.MaxBacklog}
	for i := range n.Shards {
		s := &n.Shards[i]
		if s.Primary != node {
			continue
		}
		for ahead := range uint64(2) {
			for _, o := range p.of(n.Epoch+1+ahead, s.Shard).List {
				if ahead == 0 || o.Fingerprint[0]%4 == 0 {
					b.Parts = append(b.Parts, wire.WaitingPart{
						Fingerprint: o.Fingerprint, Shard: s.Shard, Here: 1, Total: 4, IDEpoch: n.Epoch, Sender: 1 << 60, Work: 1, Places: 1, InRound: ahead == 0,
					})
				}
			}
		}
	}
	return &wire.Report{Boot: 1, Epoch: n.Epoch, Backlog: b}
}

// offer adds the offers to a node's attestations.
func (p *parts) offer(node wire.Peer, r *wire.Report) {
	for i := range r.Attestations {
		a := &r.Attestations[i]
		o := *p.of(r.Epoch+1, a.Shard)
		if o.Epoch = r.Epoch + 1; len(a.Terms) == 0 {
			o = wire.Offers{Epoch: o.Epoch, Hash: o.Hash}
		}
		// Every third node leads shards.
		if p.offered += len(o.List); len(a.Terms) == 0 || (node.Number()/3+int(r.Epoch))%82 >= p.late {
			o.Work, a.Offers = uint32(len(p.of(o.Epoch, a.Shard).List)), &o
		}
	}
}

// count adds what a notice shows to have been taken.
func (p *parts) count(node wire.Peer, n *wire.Notice) {
	for i := range n.Shards {
		if s := &n.Shards[i]; s.Primary == node && s.CutEpoch == n.Epoch && s.Commit != nil {
			p.taken += takenBy(s.Commit)
		}
	}
}

func takenBy(commit []byte) (parts int) {
	var batch wire.Batch
	if err := codec.Decode(commit, &batch); err != nil {
		panic(err)
	}
	for _, b := range batch.Action.(*wire.Commit).Taken {
		parts += bits.OnesCount8(b)
	}
	return parts
}
