package terms

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

var policies = []Policy{Eager, Lazy, Derived}

// The cost of a sum does not depend on how its points are related.
var key = sync.OnceValue(func() *Key {
	params, k := scheme.Params{Shape: scheme.Shape{Top: []int{8}, Lower: []int{16, 16}}}, new(Key)
	for column := range k {
		for slot := range k[column] {
			k[column][slot] = params.SlotBase(uint32(column), uint32(slot))
		}
	}
	return k
})

type node struct {
	policy Policy
	random *rand.Rand
	shards []*Shard
}

func newNode(p Policy, shards int) *node {
	n := &node{policy: p, random: rand.New(rand.NewPCG(1, 2))}
	for range shards {
		n.shards = append(n.shards, new(Shard))
	}
	p.Write(key(), n.shards, n.batches(Slots))
	for _, s := range n.shards {
		for family := range radix {
			p.Open(key(), s, family*radix)
		}
	}
	return n
}

func (n *node) batches(dirty int) [][]Change {
	batches := make([][]Change, len(n.shards))
	for i := range batches {
		for _, slot := range n.random.Perm(Slots)[:dirty] {
			batches[i] = append(batches[i], Change{slot, scheme.HashToScalar(fmt.Append(nil, n.random.Uint64()))})
		}
	}
	return batches
}

// epoch writes four batches of six slots to each shard, and then reads each.
func (n *node) epoch(reads int) (opened [][4]curve.Point, spent time.Duration) {
	for range 4 {
		batches, start := n.batches(6), time.Now()
		n.policy.Write(key(), n.shards, batches)
		spent += time.Since(start)
	}
	start := time.Now()
	for _, s := range n.shards {
		for range reads {
			opened = append(opened, n.policy.Open(key(), s, n.random.IntN(Slots)))
		}
	}
	return opened, spent + time.Since(start)
}

func TestPoliciesAgree(t *testing.T) {
	for _, p := range policies[1:] {
		n, model := newNode(p, 2), newNode(Eager, 2)
		for range 3 {
			got, _ := n.epoch(6)
			want, _ := model.epoch(6)
			if !reflect.DeepEqual(got, want) || n.shards[1].Report != model.shards[1].Report {
				t.Errorf("%s differs from %s", p, Eager)
			}
		}
	}
}

// BenchmarkEpoch gives the policies turns, and reports each one's best epoch in
// microseconds for one shard.
func BenchmarkEpoch(b *testing.B) {
	const shards = 64
	for _, reads := range []int{0, 1, 6, 24} {
		b.Run(fmt.Sprint(reads, "-reads"), func(b *testing.B) {
			nodes, best := map[Policy]*node{}, map[Policy]time.Duration{}
			for _, p := range policies {
				nodes[p], best[p] = newNode(p, shards), time.Hour
				for range 10 { // A lazy shard's backlog takes some epochs to settle.
					nodes[p].epoch(reads)
				}
			}
			for b.Loop() {
				for _, p := range policies {
					_, spent := nodes[p].epoch(reads)
					best[p] = min(best[p], spent)
				}
			}
			b.ReportMetric(0, "ns/op")
			for p, spent := range best {
				b.ReportMetric(spent.Seconds()*1e6/shards, "us/"+string(p))
			}
		})
	}
}
