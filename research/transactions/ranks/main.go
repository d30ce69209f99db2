// Command ranks compares the orders in which shards may offer the transactions that were dropped.
// Unlike load, it has transactions whose keys plain writes take, and clients that retry.
package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	patience    = 10 // epochs for which a client sends a transaction
	blameEpochs = 16
	epochs      = 300
	keys        = 3 // of each transaction, all different
)

// A policy gives a rank to a transaction that was whole, and yet dropped, in streak epochs in a row.
type policy struct {
	name      string
	rank      func(streak int, blamed bool) int
	triedLast bool // those without a rank go after the ones that have just come
}

func b2i(b bool) int {
	if b {
		return 1
	}
	return 0
}

func tiers(streak int, blamed bool) int { return streak + 100*b2i(!blamed) }

var policies = []policy{
	{name: "no favour", rank: func(int, bool) int { return 0 }},
	{name: "a bit, which blame clears", rank: func(_ int, blamed bool) int { return b2i(!blamed) }},
	{name: "a bit, no blame", rank: func(int, bool) int { return 1 }},
	{name: "a bit, which blame lowers", rank: func(_ int, blamed bool) int { return 1 + b2i(!blamed) }},
	{name: "the streak, no blame", rank: func(streak int, _ bool) int { return streak }},
	{name: "the streak, which blame lowers", rank: tiers},
	{name: "the same, and the tried go last", rank: tiers, triedLast: true},
}

type scenario struct {
	name                string
	shards, pages, rate int
	miss                float64 // a shard misses a seal
	fickle, hit         float64 // the share that vie with plain writes, and how often those take the key
	feed                bool    // each has a key on one page
	dead, liar          bool    // shard 1 is down; or it withholds its first offer of each rank on the page
}

type place struct{ shard, page int }

type txn struct {
	born, nonce    int
	places         [keys]place
	fickle         bool
	streak, rank   int
	whole, dropped bool
	after          []*txn
}

func run(c scenario, p policy) {
	random := rand.New(rand.NewPCG(1, 2))
	var live []*txn
	var took [patience + 1]int // at 0, never
	blamedUntil, total := make([]int, c.shards), 0
	for e := range epochs {
		for range c.rate {
			t := &txn{born: e, nonce: random.Int(), fickle: random.Float64() < c.fickle}
			for i := range t.places {
				t.places[i] = place{random.IntN(c.shards), random.IntN(c.pages)}
			}
			if c.feed {
				t.places[keys-1] = place{}
			}
			live = append(live, t)
		}
		missed := make([]bool, c.shards)
		for s := range missed {
			missed[s] = random.Float64() < c.miss || c.dead && s == 1
		}
		slices.SortFunc(live, func(a, b *txn) int {
			if p.triedLast && a.rank == 0 && b.rank == 0 && (a.born == e) != (b.born == e) {
				return b.born - a.born
			}
			return cmp.Or(b.rank-a.rank, a.born-b.born, cmp.Compare(a.nonce, b.nonce))
		})
		last, withheld := map[place]*txn{}, map[int]bool{}
		var work []*txn
		for _, t := range live {
			t.whole, t.dropped, t.after = true, false, nil
			for i, at := range t.places {
				lie := c.liar && at.shard == 1 && !withheld[t.rank]
				if withheld[t.rank] = withheld[t.rank] || lie; lie || missed[at.shard] || t.fickle && i == 0 && random.Float64() < c.hit {
					if t.whole = false; t.rank > 0 {
						blamedUntil[at.shard] = e + blameEpochs
					}
					continue
				}
				if before := last[at]; before != nil && before != t {
					before.after = append(before.after, t)
				}
				last[at] = t
			}
			if !t.whole {
				work = append(work, t)
			}
		}
		for len(work) > 0 {
			t := work[len(work)-1]
			if work = work[:len(work)-1]; !t.dropped {
				t.dropped, work = true, append(work, t.after...)
			}
		}
		live = slices.DeleteFunc(live, func(t *txn) bool {
			if t.rank, t.streak = 0, (t.streak+1)*b2i(t.whole); t.whole {
				t.rank = p.rank(t.streak, slices.ContainsFunc(t.places[:], func(at place) bool { return blamedUntil[at.shard] > e }))
			}
			age := e - t.born + 1
			over := !t.dropped || age == patience
			guilty := t.fickle || (c.dead || c.liar) && slices.ContainsFunc(t.places[:], func(at place) bool { return at.shard == 1 })
			if over && !guilty && t.born >= 20 && t.born < epochs-patience {
				total++
				took[age*b2i(!t.dropped)]++
			}
			return over
		})
	}
	within := func(n int) float64 {
		sum := 0
		for _, count := range took[1 : n+1] {
			sum += count
		}
		return 100 * float64(sum) / float64(total)
	}
	fmt.Printf("  %-34s %6.1f %6.1f %6.1f %6.1f\n", p.name, within(1), within(2), within(4), within(patience))
}

func main() {
	fmt.Println("Percent taken within 1, 2, 4 and 10 epochs, of those that no plain write, dead shard or liar touches.")
	for _, c := range []scenario{
		{name: "8 shards of 1 page, 20 an epoch, a third fickle", shards: 8, pages: 1, rate: 20, fickle: .33, hit: .5},
		{name: "the same at 200 an epoch", shards: 8, pages: 1, rate: 200, fickle: .33, hit: .5},
		{name: "the same, and plain writes seldom hit", shards: 8, pages: 1, rate: 200, fickle: .33, hit: .05},
		{name: "32 shards of 4 pages, 200 an epoch, 1% miss", shards: 32, pages: 4, rate: 200, miss: .01},
		{name: "the same with a dead shard", shards: 32, pages: 4, rate: 200, miss: .01, dead: true},
		{name: "128 shards, 200 an epoch on one page, a dead shard", shards: 128, pages: 600, rate: 200, miss: .001, feed: true, dead: true},
		{name: "the same with a liar", shards: 128, pages: 600, rate: 200, miss: .001, feed: true, liar: true},
	} {
		fmt.Println(c.name)
		for _, p := range policies {
			run(c, p)
		}
	}
}
