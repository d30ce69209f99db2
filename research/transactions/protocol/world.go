package protocol

import (
	"fmt"
	"math/rand/v2"
)

// This file makes things happen, in their usual order and at random.

type world struct {
	flaw     Flaw
	random   *rand.Rand
	shards   []*shard
	numbers  int
	epoch    int
	proposal []*cut
	proposed bool
	calm     bool // no shard is slow any more
	sealedIn map[*batch]int
	requests []*request
	oracle
	Stats
}

// Stats say what the runs came across.
type Stats struct{ Epochs, Commits, CrossShard, Chained, PartlyTaken, Failed, Refused, Fallbacks, Grants, Crashes, Wipes, Repairs, Splits, Lies, Retries int }

func newWorld(seed uint64, flaw Flaw) *world {
	w := &world{flaw: flaw, random: rand.New(rand.NewPCG(seed, 1)), sealedIn: map[*batch]int{}, numbers: 3}
	for i := range 3 {
		first := &batch{shard: i, state: state{lo: i * 4, hi: i*4 + 4, ids: map[int]outcome{}}}
		s := &shard{record: record{generation: 1, cut: first, data: first.commitment(i)}}
		for n := range s.replicas {
			s.replicas[n] = &replica{number: n, has: map[*batch]bool{first: true}, sent: map[*attempt]*batch{}}
		}
		s.replicas[w.random.IntN(2)].liar = seed%2 == 0 && w.random.IntN(4) > 0
		w.shards = append(w.shards, s)
	}
	w.truth, w.fewValues = append(w.truth, [keys]int{}), seed%4 < 2
	return w
}

// step does one thing at random.
func (w *world) step() {
	s := w.shards[w.random.IntN(len(w.shards))]
	r, primary := s.replicas[w.random.IntN(3)], s.replicas[s.primary]
	switch n := w.random.IntN(100); {
	case n < 12:
		w.newRequest()
	case n < 24:
		w.resend()
	case n < 34:
		w.notice(s, r)
	case n < 44:
		w.close(s, primary, w.random.IntN(2) == 0)
	case n < 47:
		w.close(s, r, true) // It may be deposed, and not know.
	case n < 55:
		w.replicate(s, r)
	case n < 63:
		w.attestAll(s, r, 70)
	case n < 66:
		w.propose()
	case n < 69:
		w.seal()
	case n < 77:
		w.repair(s, r)
	case n < 82:
		w.grant(s, r)
	case n < 85:
		w.crash(s, r, w.random.IntN(3) == 0)
	case n < 86:
		s.mustSplit = true
	case n < 90:
		w.giveUp(primary)
	default:
		w.lie(s, primary)
	}
}

// round is an epoch in its usual order. Each thing is left out with some chance, and others come between.
func (w *world) round(loss, noise int) {
	each := func(f func(s *shard, r *replica)) {
		for _, s := range w.shards {
			for _, r := range s.replicas {
				if w.random.IntN(100) >= loss {
					f(s, r)
				}
			}
		}
		for n := noise; w.random.IntN(100) < n; n -= 10 {
			w.step()
		}
	}
	each(func(s *shard, r *replica) {
		w.notice(s, r)
		w.repair(s, r)
		if p := s.replicas[s.primary]; p.informed && p.view.generation == s.generation && (!p.leads() || p.head.offerEpoch() < w.epoch-2 && p.head != s.cut) {
			w.grant(s, r)
			w.notice(s, r)
		}
	})
	each(func(s *shard, r *replica) { w.close(s, r, false) })
	each(func(s *shard, r *replica) {
		if r.liar && w.random.IntN(3) == 0 {
			w.lie(s, r)
		}
		w.close(s, r, true)
	})
	each(w.replicate)
	each(func(s *shard, r *replica) { w.attestAll(s, r, 100-loss) })
	w.propose()
	each(func(*shard, *replica) {})
	w.seal()
}

// Run makes one run, and returns what the oracle found wrong, or "".
func Run(seed uint64, flaw Flaw) (violation string, stats Stats) {
	w := newWorld(seed, flaw)
	defer func() {
		if v, ok := recover().(failure); ok {
			violation = fmt.Sprintf("epoch %d: %s", w.epoch, v)
		} else if !w.finished {
			panic(fmt.Sprintf("seed %d: the model is broken", seed))
		}
		stats = w.Stats
	}()
	loss, noise := w.random.IntN(25), 20+w.random.IntN(80)
	for range 14 {
		for range w.random.IntN(5) {
			w.newRequest()
		}
		for range w.random.IntN(4) {
			w.resend()
		}
		if w.random.IntN(8) == 0 {
			w.shards[w.random.IntN(len(w.shards))].mustSplit = true
		}
		w.round(loss, noise)
	}
	w.drain()
	w.finished = true
	return "", w.Stats
}
