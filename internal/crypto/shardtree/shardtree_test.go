package shardtree

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// someLeaves returns leaves for about one in every so many of the numbers below slots, and always for the last.
func someLeaves(random *rand.Rand, slots, every int) (leaves []verify.ShardLeaf) {
	for n := range slots {
		if n == slots-1 || random.IntN(every) == 0 {
			leaves = append(leaves, verify.ShardLeaf{
				Shard: verify.Shard{Number: uint32(n), Lo: fmt.Appendf(nil, "key%08d", n), Hi: fmt.Appendf(nil, "key%08d", n+1)},
				IDs:   [32]byte{byte(n)}, CutEpoch: random.Uint64N(1 << 20),
			})
		}
	}
	return leaves
}

func statementOf(t *Tree) *verify.Statement {
	var s verify.Statement
	s.ShardSlots, s.Shards = t.Root()
	return &s
}

func TestANodeGetsThePathOfEachOfItsShards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for slots := 1; slots < 200; slots++ {
		all := someLeaves(random, slots, 1+slots%4)
		whole := New(all)
		s := statementOf(whole)
		own := slices.DeleteFunc(slices.Clone(all), func(verify.ShardLeaf) bool { return random.IntN(1+slots%7) != 0 })
		var numbers []uint32
		for _, l := range own {
			numbers = append(numbers, l.Number)
		}
		branches := whole.Branches(numbers)
		if most := max(1, len(own)*bits.Len(uint(slots-1))); len(branches) > most {
			t.Fatalf("%d slots: %d branches for %d shards, want at most %d", slots, len(branches), len(own), most)
		}
		part, err := Graft(s, own, branches)
		if err != nil {
			t.Fatalf("%d slots: %v", slots, err)
		}
		for _, l := range own {
			if err := s.CheckShard(&l, part.Path(l.Number)); err != nil || !slices.Equal(part.Path(l.Number), whole.Path(l.Number)) {
				t.Fatalf("%d slots, shard %d: %v", slots, l.Number, err)
			}
		}
	}
}

func TestANodeThatHoldsEveryShardNeedsNoBranch(t *testing.T) {
	if got := New(someLeaves(rand.New(rand.NewPCG(1, 1)), 5, 1)).Branches([]uint32{0, 1, 2, 3, 4}); len(got) != 0 {
		t.Errorf("got %d branches", len(got))
	}
}

func TestWhatDoesNotMakeTheTreeIsRefused(t *testing.T) {
	all := someLeaves(rand.New(rand.NewPCG(1, 1)), 11, 1)
	whole := New(all)
	own, branches := []verify.ShardLeaf{all[2], all[7]}, whole.Branches([]uint32{2, 7})
	changed := all[7]
	changed.CutEpoch++
	for name, c := range map[string]struct {
		leaves   []verify.ShardLeaf
		branches []tlog.Hash
	}{
		"a branch too few":      {own, branches[1:]},
		"a branch too many":     {own, append(slices.Clone(branches), tlog.Hash{})},
		"another leaf":          {[]verify.ShardLeaf{all[2], changed}, branches},
		"leaves out of order":   {[]verify.ShardLeaf{all[7], all[2]}, branches},
		"a leaf twice":          {[]verify.ShardLeaf{all[2], all[7], all[7]}, branches},
		"a number past the end": {[]verify.ShardLeaf{all[2], {Shard: verify.Shard{Number: 11}}}, branches},
	} {
		if _, err := Graft(statementOf(whole), c.leaves, c.branches); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func BenchmarkTree(b *testing.B) {
	for _, shards := range []int{128, 8192, 100_000} {
		random := rand.New(rand.NewPCG(1, 1))
		all := someLeaves(random, shards, 1)
		b.Run(fmt.Sprint("sealer/shards=", shards), func(b *testing.B) {
			for b.Loop() {
				New(all)
			}
		})
		whole := New(all)
		var own []verify.ShardLeaf
		var numbers []uint32
		for _, n := range slices.Sorted(slices.Values(random.Perm(shards)[:10])) {
			own, numbers = append(own, all[n]), append(numbers, uint32(n))
		}
		b.Run(fmt.Sprint("notice of ten/shards=", shards), func(b *testing.B) {
			for b.Loop() {
				whole.Branches(numbers)
			}
			b.ReportMetric(float64(len(whole.Branches(numbers))*tlog.HashSize), "B/notice")
		})
		b.Run(fmt.Sprint("node of ten/shards=", shards), func(b *testing.B) {
			s, branches := statementOf(whole), whole.Branches(numbers)
			for b.Loop() {
				if _, err := Graft(s, own, branches); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
