// Command load counts the epochs that transactions take, under three ways to choose among offers.
// It has no replicas and no clock: in each epoch a shard either makes the seal or misses it.
package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	patience = 4 // epochs for which a primary keeps a part
	pageKeys = 90
	blame    = 16 // epochs in which a shard that broke a favoured transaction earns no favour
)

type design int

const (
	byPage   design = iota // the design: an offer needs the one before it on its page
	byPrefix               // a shard offers each prefix of one list
	allOrNo                // a shard offers two cuts, with and without all its favoured parts
)

type scenario struct {
	name                  string
	shards, pages, rate   int     // rate is for each epoch
	miss, torn            float64 // a shard misses a seal; one part comes an epoch after the other
	feed, hotKey, checked bool    // one key of each is on one page, or is one key; that key has a condition
	dead, liar            bool    // shard 1 is down; it holds back the offers that do most harm
	noFavour, noBlame     bool    // without the two parts of T2's order
}

type place struct{ shard, page, key int }

type txn struct {
	born, nonce, read int
	keys              [2]place
	from              [2]int // the epoch in which each part has come
	favoured, over    bool
	offered           [2]bool
	dropped           bool
	after             []*txn // those that need it
}

func run(c scenario, d design) {
	random := rand.New(rand.NewPCG(1, 2))
	var live []*txn
	var took [patience + 2]int
	total, failed, hotChanged, offers, counted := 0, 0, -1, 0, 0
	blamedUntil := make([]int, c.shards)
	epochs := max(24, min(1000, 400_000/c.rate))
	for e := range epochs {
		for range c.rate {
			t := &txn{born: e, read: e - 1, nonce: random.Int(), from: [2]int{e, e}}
			for i := range t.keys {
				for t.keys[i].shard = random.IntN(c.shards); (c.feed || c.hotKey) && t.keys[i].shard == 0 || i == 1 && t.keys[1].shard == t.keys[0].shard; {
					t.keys[i].shard = random.IntN(c.shards)
				}
				t.keys[i].page, t.keys[i].key = random.IntN(c.pages), random.IntN(pageKeys)
			}
			if c.feed {
				t.keys[0] = place{0, 0, t.nonce}
			} else if c.hotKey {
				t.keys[0] = place{}
			}
			if random.Float64() < c.torn {
				t.from[random.IntN(2)]++
			}
			live = append(live, t)
		}
		end := func(t *txn, how int) {
			innocent := !c.dead && !c.liar || t.keys[0].shard != 1 && t.keys[1].shard != 1
			if t.over = true; innocent && t.born >= 10 && t.born < epochs-patience-2 {
				if total++; how < 0 {
					failed++
				} else {
					took[how]++
				}
			}
		}
		missed := make([]bool, c.shards)
		for s := range missed {
			missed[s] = random.Float64() < c.miss || c.dead && s == 1
		}
		// Every primary orders its parts in the same way (T2).
		rank := func(t *txn) int {
			if t.favoured && !c.noFavour {
				return 0
			}
			return 1
		}
		slices.SortFunc(live, func(a, b *txn) int { return cmp.Or(rank(a)-rank(b), a.born-b.born, cmp.Compare(a.nonce, b.nonce)) })
		keys, last, withheld := map[place]bool{}, map[place]*txn{}, [2]bool{}
		for _, t := range live {
			t.offered, t.dropped, t.after = [2]bool{}, false, nil
		}
		for _, t := range live {
			for i, k := range t.keys {
				if t.from[i] > e || missed[k.shard] {
					continue
				}
				if c.checked && i == 0 && hotChanged > t.read {
					end(t, -1)
					continue
				}
				if keys[k] {
					continue
				}
				// On one page the liar breaks the first of each rank, and keeps the others favoured for later. Elsewhere it breaks half.
				if c.liar && k.shard == 1 && (c.feed && !withheld[rank(t)] || !c.feed && random.IntN(2) == 0) {
					withheld[rank(t)] = true
					continue
				}
				if keys[k], t.offered[i] = true, true; d == allOrNo && !t.favoured {
					continue // It is only announced.
				}
				offers++
				chain := place{shard: k.shard}
				if d == byPage {
					chain.page = k.page
				}
				if p := last[chain]; p != nil {
					if p.after = append(p.after, t); d == allOrNo {
						t.after = append(t.after, p)
					}
				}
				last[chain] = t
			}
		}
		var work []*txn
		for _, t := range live {
			for i, k := range t.keys {
				if t.favoured && !t.offered[i] && !c.noBlame && d == byPage {
					blamedUntil[k.shard] = e + blame
				}
			}
		}
		for _, t := range live {
			whole := t.offered[0] && t.offered[1]
			if t.dropped = !whole || d == allOrNo && !t.favoured; t.dropped {
				work = append(work, t)
			}
			t.favoured = whole && blamedUntil[t.keys[0].shard] <= e && blamedUntil[t.keys[1].shard] <= e
		}
		for len(work) > 0 {
			t := work[len(work)-1]
			work = work[:len(work)-1]
			for _, u := range t.after {
				if !u.dropped {
					u.dropped, work = true, append(work, u)
				}
			}
		}
		counted++
		for _, t := range live {
			if !t.dropped {
				if end(t, min(patience, e-t.born+1)); c.hotKey {
					hotChanged = e
				}
			} else if !t.over && e-t.born+1 >= patience {
				end(t, 0)
			}
		}
		live = slices.DeleteFunc(live, func(t *txn) bool { return t.over })
	}
	share := func(n int) float64 { return 100 * float64(n) / float64(total) }
	fmt.Printf("%-58s %-8s %6.2f %6.2f %6.2f %8.2f %7.2f %8d\n", c.name, [...]string{"pages", "prefixes", "two cuts"}[d],
		share(took[1]), share(took[1]+took[2]), share(total-took[0]-failed), share(took[0]), share(failed), offers/counted)
}

func main() {
	fmt.Println("Percent of the transactions that do not touch the dead or lying shard. Each has two keys in two shards.")
	fmt.Printf("%-58s %-8s %6s %6s %6s %8s %7s %8s\n", "", "design", "in 1", "in 2", "in 4", "refused", "failed", "offers")
	for _, c := range []scenario{
		{name: "8192 shards of 250 pages, 20000/s, 0.1% miss, 5% torn", shards: 8192, pages: 250, rate: 40000, miss: .001, torn: .05},
		{name: "128 shards of 600 pages, 2000/s, 0.1% miss, 5% torn", shards: 128, pages: 600, rate: 4000, miss: .001, torn: .05},
		{name: "the same with a dead shard", shards: 128, pages: 600, rate: 4000, miss: .001, torn: .05, dead: true},
		{name: "the same with a lying shard", shards: 128, pages: 600, rate: 4000, miss: .001, torn: .05, liar: true},
		{name: "16 shards of 4 pages, 25/s, 5% torn", shards: 16, pages: 4, rate: 50, torn: .05},
	} {
		for d := range allOrNo + 1 {
			run(c, d)
		}
	}
	small := scenario{shards: 128, pages: 600, rate: 200, miss: .001, torn: .05}
	for _, change := range []func(c *scenario){
		func(c *scenario) { c.name, c.feed = "100/s all append to one page", true },
		func(c *scenario) { c.name, c.feed, c.dead = "the same with a dead shard", true, true },
		func(c *scenario) {
			c.name, c.feed, c.dead, c.noFavour = "the same, without favour", true, true, true
		},
		func(c *scenario) { c.name, c.feed, c.liar = "the same page, with a lying shard", true, true },
		func(c *scenario) { c.name, c.feed, c.liar, c.noBlame = "the same, without blame", true, true, true },
		func(c *scenario) {
			c.name, c.hotKey, c.checked, c.rate = "50/s compare and swap one key", true, true, 100
		},
		func(c *scenario) { c.name, c.hotKey, c.rate = "50/s overwrite one key", true, 100 },
	} {
		c := small
		change(&c)
		run(c, byPage)
	}
}
