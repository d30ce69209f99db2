package proposer

import (
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file runs the leader's arithmetic off its loop, on all its cores.

// minBatch is the fewest reports or sums that are worth a core, and a check's pairings.
const minBatch = 256

// workers are what a job may use.
type workers struct {
	env    machine.Env
	cores  int
	random *rand.ChaCha8
}

// work runs a job, and then done. Nothing else is checked, staged or sealed meanwhile.
func (p *Proposer) work(job func(workers), done func()) {
	assert.That(!p.working, "one check or choice runs at a time")
	p.working = true
	w, startedAt := workers{p.env, p.env.Cores(), fork(p.env.Rand())}, p.env.Now()
	p.env.Go(machine.Urgent, func() { job(w) }, func() {
		if p.working = false; !p.choosing {
			p.checkTime += p.env.Now() - startedAt
		}
		done()
	})
}

// spread divides n items among the cores, and joins the results in order. The items have so many reports or sums.
func spread[T any](w workers, n, size int, do func(from, to int, random *rand.ChaCha8) []T) []T {
	batches := min(w.cores, n, (size+minBatch-1)/minBatch)
	randoms, results := make([]*rand.ChaCha8, batches), make([][]T, batches)
	for i := range randoms {
		randoms[i] = fork(w.random)
	}
	w.env.Parallel(batches, func(i int) { results[i] = do(i*n/batches, (i+1)*n/batches, randoms[i]) })
	return slices.Concat(results...)
}

func fork(random *rand.ChaCha8) *rand.ChaCha8 {
	var seed [32]byte
	_, _ = random.Read(seed[:]) // It never fails.
	return rand.NewChaCha8(seed)
}
