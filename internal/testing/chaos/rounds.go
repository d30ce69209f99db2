package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// injectAll deals faults from a shuffled deck, so that a long run has them all. Each leads a round.
func (r *runner) injectAll() error {
	chosen := slices.DeleteFunc(r.possibleFaults(), func(f fault) bool { return len(r.Faults) > 0 && !slices.Contains(r.Faults, f.name) })
	companions := slices.DeleteFunc(slices.Clone(chosen), func(f fault) bool { return !f.is(companion) })
	var deck []fault
	dealer := rand.New(rand.NewPCG(r.Seed, 0))
	if err := r.heal(); err != nil {
		return err
	}
	for count, started := uint64(1), time.Now(); time.Since(started) < r.Duration && r.ctx.Err() == nil; count, deck = count+1, deck[1:] {
		if len(deck) == 0 {
			deck = slices.Clone(chosen)
			dealer.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		// Each round has its own source, so that what one draws cannot shift the next.
		r.rand, r.steps = rand.New(rand.NewPCG(r.Seed, count)), nil
		round := accompany(r.rand, deck[0], companions)
		done := Injected{Fault: names(round), AtMs: time.Since(started).Milliseconds()}
		r.result.Faults += len(round)
		r.recorder.Notef("round %d: %s", count, done.Fault)
		healing, err := r.play(round)
		if r.reportCrashes(); err != nil {
			return fmt.Errorf("round %d, %s %q: %w", count, done.Fault, r.steps, err)
		}
		if done.Steps, done.HealMs = r.steps, healing.Milliseconds(); r.Done != nil {
			r.Done(done)
		}
	}
	return nil
}

// accompany returns the faults of a round. Half of the time lead strikes while another
// fault lasts, or another strikes before the cluster has recovered from lead, or both.
func accompany(random *rand.Rand, lead fault, companions []fault) []fault {
	if len(companions) == 0 || random.IntN(2) == 0 {
		return []fault{lead}
	}
	round := []fault{companions[random.IntN(len(companions))], lead, companions[random.IntN(len(companions))]}
	switch omitted := random.IntN(3); {
	case omitted == 0 || lead.is(fussy):
		return round[1:]
	case omitted == 1:
		return round[:2]
	}
	return round
}

func names(round []fault) string {
	var all []string
	for _, f := range round {
		all = append(all, f.name)
	}
	return strings.Join(all, "+")
}

// play injects a round's faults and ends them. It returns how long the cluster then took to be whole.
func (r *runner) play(round []fault) (healing time.Duration, err error) {
	served := len(round) == 1 && round[0].is(single)
	if served {
		defer r.recorder.DemandService(r.keptFrom)()
	}
	for _, f := range round {
		if err := f.inject(r); err != nil {
			return 0, err
		}
	}
	// Otherwise a cluster that only waits for faults to end would pass, since clients are more patient than faults are long.
	if served && r.oneIn(2) {
		r.step("await writes")
		r.recorder.DemandWrites(r.ctx, shardsProbed)
	}
	ended := time.Now()
	if err := r.heal(); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(round, func(f fault) bool { return f.is(lossy) }) {
		root, err := r.client.Root(r.ctx)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", errStalled, err)
		}
		r.keptFrom = root.Epoch + 1
	}
	return time.Since(ended), nil
}
