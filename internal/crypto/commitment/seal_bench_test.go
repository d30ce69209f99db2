package commitment_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
)

// BenchmarkFullShards does the curve work of three replicas at the model user's size: 25 writes and 6 reads for each
// shard and seal, over a full window, with a full node's memory for each shard. Reads come one at a time, and a tenth are
// of old epochs. A large node computes a few shards together and checks all at once, and a small one has a single shard.
func BenchmarkFullShards(b *testing.B) {
	const shards, window, shardBytes = 12, 300, 11 << 20
	for _, c := range []struct {
		name             string
		together, onNode int
		strayPercent     int // of the reads go to a backup
	}{{"large", 6, shards, 2}, {"large-strays", 6, shards, 30}, {"small", 1, 1, 2}} {
		b.Run(c.name, func(b *testing.B) {
			e := &epochs{node: newNode(b, load{c.name, shards, 4096, 25})}
			e.budget = commitment.NewBudget(shards * shardBytes)
			e.budget.SetSlots(3 * shards * e.used)
			e.budget.Stretch(shards * shardBytes)
			e.start(b)
			s := &seals{epochs: e, together: c.together, onNode: c.onNode, strayPercent: c.strayPercent, window: window}
			for range window {
				s.run(b)
			}
			e.watches = [len(epochParts)]stopwatch{}
			for b.Loop() {
				s.run(b)
			}
			e.report(b)
			b.ReportMetric(float64(e.budget.UsedBytes())/shards/(1<<20), "MiB/shard")
		})
	}
}

type seals struct {
	*epochs
	together, onNode, strayPercent, window int

	past [][]state // by epoch and shard
}

func (s *seals) run(b *testing.B) {
	before, now := slices.Clone(s.jobs), make([]state, s.shards)
	s.write()
	s.past = append(s.past[max(0, len(s.past)-s.window+1):], now)
	for part, work := range [len(epochParts)]func(){
		func() { s.lead(b, now) },
		func() { s.follow(b, before) },
		s.copy,
		func() { s.check(b, now) },
		func() { s.seal(uint64(s.window)) },
		func() { s.read(b) },
	} {
		s.watches[part].time(s.shards*s.dirty, work)
	}
}

func (s *seals) state(shard, replica int, of []state) commitment.State {
	return commitment.State{Prover: s.replicas[shard][replica], Seq: of[shard].seq, Data: of[shard].Data}
}

func (s *seals) lead(b *testing.B, now []state) {
	for at := 0; at < s.shards; at += s.together {
		reports, err := commitment.Prepare(s.jobs[at:][:s.together])
		if err != nil {
			b.Fatal(err)
		}
		for i, r := range reports {
			now[at+i] = state{s.jobs[at+i].Seq, s.jobs[at+i].Values, r}
		}
	}
}

func (s *seals) follow(b *testing.B, before []commitment.Job) {
	var moves []commitment.Move
	for replica := 1; replica < 3; replica++ {
		for i, j := range s.jobs {
			moves = append(moves, commitment.Move{Slice: s.replicas[i][replica].Slice(), From: before[i].Values, To: j.Values, Budget: s.budget})
		}
	}
	for some := range slices.Chunk(moves, s.together) {
		if _, err := commitment.MoveData(some); err != nil {
			b.Fatal(err)
		}
	}
}

func (s *seals) check(b *testing.B, now []state) {
	for at := 0; at < s.shards; at += s.onNode {
		var states []commitment.State
		for i := range 3 * s.onNode {
			if state := s.state(at+i/3, i%3, now); state.Prover.WorthChecking(state.Seq) {
				states = append(states, state)
			}
		}
		for some := range slices.Chunk(states, max(1, 3*s.onNode*(s.together-1))) {
			if err := commitment.Check(some); err != nil {
				b.Fatal(err)
			}
		}
	}
	for i := range 2 * s.shards {
		state := s.state(i/2, 1+i%2, now)
		state.Prover.KeepCopy(state.Seq, state.Data, false)
	}
}

func (s *seals) read(b *testing.B) {
	random, requests := rand.New(s.random), make([]commitment.Request, 1)
	for i := range 6 * s.shards {
		shard, replica, of := i%s.shards, 0, s.past[len(s.past)-1]
		if random.IntN(10) == 0 {
			of = s.past[random.IntN(len(s.past))]
		} else if random.IntN(100) < s.strayPercent {
			replica = 1 + random.IntN(2)
		}
		r := &requests[0]
		r.State, r.Values, r.Slots = s.state(shard, replica, of), of[shard].values, append(r.Slots[:0], uint32(s.anySlot()))
		if commitment.OpenAll(requests); r.Err != nil {
			b.Fatal(r.Err)
		}
	}
}
