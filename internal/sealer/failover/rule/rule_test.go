package rule

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const life, start = 8 * time.Second, time.Hour

func ruleOf(nodes int) *Rule {
	r := New(life)
	for i := range nodes {
		r.Hear(wire.Node(i+1), 1)
	}
	return r
}

func TestWhoFollowsNode1(t *testing.T) {
	own, well, strained, unfit := Member{Node: 1}, Member{Node: 3}, Member{Node: 2, Strained: true}, Member{Node: 2, Unfitness: 1}
	for name, tc := range map[string]struct {
		Case
		want wire.Peer
	}{
		"gone":                         {Case{Gone: true, Able: []Member{strained, well}}, 3},
		"gone, with only an unfit one": {Case{Gone: true, Able: []Member{unfit}}, 2},
		"unheard":                      {Case{Unheard: true, Able: []Member{strained}}, 2},
		"stuck":                        {Case{Able: []Member{strained, well}}, 3},
		"stuck, among the strained":    {Case{Able: []Member{strained}}, 0},
		"stuck, with nothing sealed":   {Case{Unsealed: life / 2, Able: []Member{strained}}, 2},
		"late, and well":               {Case{Late: true, Able: []Member{own, well}}, 1},
		"late, and strained alone":     {Case{Late: true, Able: []Member{{Node: 1, Strained: true}, well}}, 3},
		"late, among the strained":     {Case{Late: true, Able: []Member{{Node: 1, Strained: true}, strained}}, 1},
	} {
		tc.Primary, tc.Generation = 1, 1
		if got := ruleOf(3).Decide(&tc.Case, start); got != tc.want {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

// Each of 250 nodes, with 8,192 shards among them, falls silent in turn within one span of the budget.
func TestTheBudgetBoundsOnlyTheLiving(t *testing.T) {
	const nodes, shards = 250, 8192
	for name, tc := range map[string]struct {
		returnsAs wire.Boot
		want      int
	}{"they stall": {1, nodes / budgetPart * (shards/nodes + 1)}, "they restart": {2, shards}} {
		r, moved := ruleOf(nodes), 0
		for i := range nodes {
			for shard := i; shard < shards; shard += nodes {
				c := Case{Shard: uint32(shard), Generation: 1, Primary: wire.Node(i + 1), Unheard: true, Able: []Member{{Node: wire.Node(i + 2)}}}
				if r.Decide(&c, start+time.Duration(i)*life/100) != 0 {
					moved++
				}
			}
			r.Hear(wire.Node(i+1), tc.returnsAs)
		}
		if moved != tc.want {
			t.Errorf("%s: %d shards moved, want %d", name, moved, tc.want)
		}
		for _, c := range []Case{{Gone: true}, {Unsealed: life}} {
			if c.Primary, c.Able = nodes, []Member{{Node: 2}}; r.Decide(&c, start+3*life) != 2 {
				t.Errorf("%s: the budget holds up %+v", name, c)
			}
		}
	}
}

func TestAShardsPauseGrows(t *testing.T) {
	r, now := ruleOf(3), start
	for i, want := range []time.Duration{1, 2, 4, 8, 16, 16} {
		c := Case{Generation: uint64(2*i + 1), Primary: 1, Able: []Member{{Node: 2}}}
		if first, again := r.Decide(&c, now), r.Decide(&c, now); first != 2 || again != 2 {
			t.Fatalf("change %d went to %v, and when asked again to %v", i, first, again)
		}
		if got := r.Decide(&Case{Generation: c.Generation + 1, Primary: 2, Able: []Member{{Node: 3}}}, now+want*life-1); got != 0 {
			t.Fatalf("the shard went on to %v in its pause", got)
		}
		movedAt := now
		for !r.AllowHandBack(HandBack{Epoch: uint64(now), To: 1}, now) {
			now += time.Second
		}
		if now-movedAt != want*life {
			t.Errorf("pause %d is %v, want %v", i, now-movedAt, want*life)
		}
	}
}

func TestEveryHandBackIsRationed(t *testing.T) {
	for name, test := range map[string]struct {
		gone, restarted, behind, pressing bool
		want                              int
	}{
		"it was slow":                       {want: 9},
		"it was gone":                       {gone: true, want: 9},
		"it has restarted":                  {restarted: true, want: 9},
		"it was gone, and is behind":        {gone: true, behind: true},
		"it is behind, and another must go": {gone: true, behind: true, pressing: true, want: 9},
	} {
		r := ruleOf(246)
		for shard := range uint32(33) {
			r.Decide(&Case{Shard: shard, Generation: 1, Primary: 1, Gone: test.gone, Unheard: true, Able: []Member{{Node: 2}}}, start)
		}
		if test.restarted {
			r.Hear(1, 2)
		}
		for epoch := range uint64(2) {
			got := 0
			for shard := range uint32(33) {
				if r.AllowHandBack(HandBack{Shard: shard, Epoch: epoch, To: 1, Holds: 100, Delay: map[bool]float64{true: 1.5}[test.behind], Pressing: test.pressing}, start+time.Minute) {
					got++
				}
			}
			if got != test.want {
				t.Errorf("%s: it gets %d of 33 shards with one seal, want %d", name, got, test.want)
			}
		}
	}
}

func TestAPrimaryCannotBeLateForEver(t *testing.T) {
	r, c := ruleOf(3), Case{Generation: 1, Primary: 1, Late: true, Able: []Member{{Node: 1}, {Node: 2, Strained: true}}}
	first := r.Decide(&c, start)
	c.Generation++
	if second := r.Decide(&c, start+life); first != 1 || second != 2 {
		t.Errorf("the shard went to %v and then %v, want node 1 and then node 2", first, second)
	}
}

// All the shards of 250 nodes are complained of for five minutes, with excuses, as in a backlog that no change of primary ends.
func TestShardsWithExcusesGoByTurnsAndLeaveHalfTheBudget(t *testing.T) {
	const nodes, shards, budget = 250, 8192, 250 / budgetPart
	r, moved := ruleOf(nodes), uint32(0)
	for now := start; now < start+5*time.Minute; now += time.Second {
		for i := range uint32(shards) {
			shard := (i*5 + 4000) % shards // The order in which they ask gives none an advantage.
			node := func(i uint32) wire.Peer { return wire.Node(int((shard+i)%nodes + 1)) }
			c := Case{Shard: shard, Generation: uint64(now), Primary: node(0), Excused: true, Able: []Member{{Node: node(100)}}}
			if r.Decide(&c, now) == 0 {
				continue
			}
			if moved++; shard != moved || r.Decide(&c, now) == 0 {
				t.Fatalf("change %d is of shard %d, or is not allowed again on its way", moved, shard)
			}
			r.Hear(c.Primary, 1)
		}
		if left := r.budget.left(0, now); left < budget/2 {
			t.Fatalf("only %d nodes of %d may still lose shards", left, budget)
		}
	}
	if t.Log(moved, "shards moved"); moved < 50 {
		t.Errorf("only %d shards had a turn", moved)
	}
}

func TestAShardThatStopsAskingHoldsUpNoOther(t *testing.T) {
	r := ruleOf(3)
	ask := func(shard uint32, after time.Duration) wire.Peer {
		return r.Decide(&Case{Shard: shard, Generation: 1, Primary: 1, Excused: true, Able: []Member{{Node: 1}, {Node: 2}}}, start+after)
	}
	ask(1, 0)
	for after := time.Duration(0); ask(2, after) != 2; after += time.Second {
		if after > life {
			t.Fatal("the second shard gets no turn")
		}
	}
}
