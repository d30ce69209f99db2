package proposer

import (
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file runs the leader's arithmetic off its loop, on all its cores.

// minBatch is the fewest reports or sums that are worth a core while a seal waits. Otherwise a core gets up to maxBatch,
// which cost less each, and which bound its scratch memory.
const minBatch, maxBatch = 128, 2048

// workers are what a job may use.
type workers struct {
	env     machine.Env
	checker *commitment.Checker
	cores   int
	random  *rand.ChaCha8
}

// work runs a job, and then done. Nothing else is checked, staged or sealed meanwhile.
func (p *Proposer) work(job func(workers), done func()) {
	assert.That(!p.working, "one check or choice runs at a time")
	p.working = true
	w, startedAt := workers{p.env, p.config.Checker, p.env.Cores(), fork(p.env.Rand())}, p.env.Now()
	p.env.Go(machine.Urgent, func() { job(w) }, func() {
		if p.working = false; !p.choosing {
			p.checkTime += p.env.Now() - startedAt
		}
		done()
	})
}

// batches returns into how many parts n items are divided. They have so many reports or sums, and a part has about least at least.
func (w workers) batches(n, size, least int) int {
	return min(n, max(min(w.cores, (size+least-1)/least), (size+maxBatch-1)/maxBatch))
}

// misfits returns, ascending, those of n items that have no reports, or one that fails condition 8 for their shard number.
func (w workers) misfits(n, reports, least int, item func(i int) (uint32, []commitment.Report)) []int {
	batches := w.batches(n, reports, least)
	randoms, failed := make([]*rand.ChaCha8, batches), make([][]int, batches)
	for b := range randoms {
		randoms[b] = fork(w.random)
	}
	w.env.Parallel(batches, func(b int) {
		from, to := b*n/batches, (b+1)*n/batches
		shards, lists := make([]uint32, to-from), make([][]commitment.Report, to-from)
		for i := range lists {
			if shards[i], lists[i] = item(from + i); lists[i] == nil {
				failed[b] = append(failed[b], from+i)
			}
		}
		for _, i := range w.checker.CheckLists(shards, lists, randoms[b]) {
			failed[b] = append(failed[b], from+i)
		}
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(failed...))))
}

// sums is curve.Sums.
func (w workers) sums(out []curve.Point, sums []curve.Sum) {
	n := len(sums)
	batches := w.batches(n, n, minBatch)
	w.env.Parallel(batches, func(b int) { curve.Sums(out[b*n/batches:(b+1)*n/batches], sums[b*n/batches:(b+1)*n/batches]) })
}

func fork(random *rand.ChaCha8) *rand.ChaCha8 {
	var seed [32]byte
	_, _ = random.Read(seed[:]) // It never fails.
	return rand.NewChaCha8(seed)
}
