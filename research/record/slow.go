package main

// This file has the rounds in which nodes are slow for long enough that the protocol changes its ways, and then something fails.
//
//	strides: most nodes' fsyncs take about a second, so transactions are offered in strides. Leading sealers and a node fail meanwhile.
//	lagging: one node gets a fiftieth of the time, so it falls behind and stands by. Another then loses its power or its disk.

import (
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"
)

func (r *run) strides(rng *rand.Rand) string {
	const span = 30 * time.Second
	var wg sync.WaitGroup
	t, order := r.now(), rng.Perm(len(r.nodes))
	for _, i := range order[rng.IntN(2):] {
		each := between(rng, 0.3, 1.3)
		wg.Go(func() { delaySyncs(r.nodes[i], each, span) })
	}
	time.Sleep(span / 2)
	did := []string{r.apply(rng, r.plain(), r.leader(rng), 2*time.Second)}
	time.Sleep(between(rng, 2, 5))
	did = append(did, r.apply(rng, r.plain()[:3], r.nodes[order[0]], time.Second))
	time.Sleep(between(rng, 0, 3))
	did = append(did, r.apply(rng, r.plain(), r.leader(rng), 2*time.Second))
	wg.Wait()
	r.add(event{Kind: "fault", T0: t, Reason: "slow-disks"})
	return strings.Join(did, " ")
}

func (r *run) lagging(rng *rand.Rand) string {
	var wg sync.WaitGroup
	t, slow := r.now(), pick(rng, r.nodes)
	wg.Go(func() {
		for ; r.now() < t+25; time.Sleep(4 * time.Millisecond) {
			send(syscall.SIGSTOP, slow)
			time.Sleep(196 * time.Millisecond)
			send(syscall.SIGCONT, slow)
		}
	})
	time.Sleep(between(rng, 12, 20))
	from := r.plain()[:2]
	if *disks {
		from = append(from, r.disk()...)
	}
	did := r.apply(rng, from, pick(rng, r.others(slow, r.nodes)), between(rng, 2, 8))
	wg.Wait()
	r.add(event{Kind: "fault", T0: t, Reason: "starved", Node: slow.Name})
	return slow.Name + " " + did
}

// checkStrides requires that some of the transactions land which begin on slow disks, before anything else fails.
func checkStrides(events []event, v *verdict) {
	for _, f := range events {
		if f.Kind != "fault" || f.Reason != "slow-disks" {
			continue
		}
		begun, landed := map[int64]bool{}, map[int64]bool{}
		for _, e := range events {
			if e.Txn != 0 && e.T0 > f.T0+2 && e.T0 < f.T0+10 {
				if begun[e.Txn] = true; e.Epoch != 0 && e.T1 < f.T1 {
					landed[e.Txn] = true
				}
			}
		}
		v.counts["slow_disks_txns_begun"] += len(begun)
		if v.counts["slow_disks_txns_landed"] += len(landed); len(begun) > 0 && len(landed) == 0 {
			v.fail("txns_starved", "%.0f s: none of %d transactions landed", f.T0, len(begun))
		}
	}
}
