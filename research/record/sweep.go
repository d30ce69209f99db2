package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// sweep asks a whole cluster for every shard at some epochs of the window, and at the pins.
func (r *run) sweep(rng *rand.Rand) (refused int) {
	seen := r.seen.Load()
	epochs := slices.Clone(r.pins)
	for _, back := range []int{rng.IntN(5), rng.IntN(12), rng.IntN(12), rng.IntN(max(1, r.window-4)), max(0, r.window-4), max(0, r.windowEpochs()-8)} {
		if seen > uint64(back) {
			epochs = append(epochs, seen-uint64(back))
		}
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, s := range r.layout().Shards {
		for _, epoch := range epochs {
			pinned := slices.Contains(r.pins, epoch)
			wg.Go(func() {
				t0, why, copies := r.now(), "", 0
				for _, p := range r.nodes {
					ctx, cancel := context.WithTimeout(r.load, 3*time.Second)
					defer cancel()
					_, err := r.read(ctx, 0, inside(s.Shard), epoch, p.URL)
					// A busy node says this of the older epochs that it has, so only one that goes on saying it lacks them.
					for i := 0; i < 4 && code(err) == "unavailable" && sleep(r.load, time.Second); i++ {
						_, err = r.read(r.load, 0, inside(s.Shard), epoch, p.URL)
					}
					if err == nil {
						if copies++; rand.IntN(8) == 0 {
							r.findable(inside(s.Shard), epoch, pinned, p)
						}
					}
					if copies == 2 || ctx.Err() != nil && code(err) == "failed" || code(err) == "overloaded" {
						return
					}
					if why += fmt.Sprintf(" %s:%s", p.Name, code(err)); code(err) == "unavailable" {
						why += fmt.Sprintf(" (%.150v)", err)
					}
				}
				mu.Lock()
				refused += 1 - copies
				mu.Unlock()
				e := event{Kind: "refusal", Reason: "sweep", Count: copies, T0: t0, Key: keyName(inside(s.Shard)), Asked: epoch, Seen: r.seen.Load(), Note: fmt.Sprint("shard ", s.Number, why)}
				if pinned {
					e.Reason = "pin"
				}
				if copies == 0 && len(r.archives) > 0 && r.get(r.load, 3, inside(s.Shard), epoch, "") != nil {
					e.Outcome = "archived"
				}
				r.add(e)
			})
		}
	}
	wg.Wait()
	return refused
}
