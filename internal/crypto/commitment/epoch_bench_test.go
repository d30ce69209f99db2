package commitment_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
)

// BenchmarkEpoch does all the curve work of three replicas, with one batch for each shard and epoch,
// and reports each part's time for a write. Reads come four at a time, to the primary or to all three.
func BenchmarkEpoch(b *testing.B) {
	for _, c := range []struct {
		load
		reads, readReplicas int
	}{
		{load{"plain", 32, 230, 130}, 32, 1},
		{load{"plain-sites", 32, 230, 130}, 32, 3},
		{load{"readers", 32, 230, 40}, 120, 1},
		{load{"readers-sites", 32, 230, 40}, 120, 3},
		{load{"backfill", 32, 230, 130}, 0, 1},
		{load{"sparse", 128, 230, 8}, 2, 1},
		{load{"dense", 4, 4096, 1000}, 250, 1},
		{load{"full", 16, 4096, 49}, 12, 1},
		{load{"full-sites", 16, 4096, 49}, 12, 3},
	} {
		b.Run(c.name, func(b *testing.B) {
			e := &epochs{node: newNode(b, c.load), reads: c.reads, readReplicas: c.readReplicas}
			e.start(b)
			for range min(benchWindow, 150_000/(c.shards*c.dirty)) {
				e.run(b)
			}
			e.watches = [len(epochParts)]stopwatch{}
			for b.Loop() {
				e.run(b)
			}
			e.report(b)
		})
	}
}

const benchWindow = 150

var epochParts = [...]string{"primary", "backups", "copies", "checks", "window", "reads"}

type epochs struct {
	*node
	reads, readReplicas int
	replicas            [][3]*commitment.Prover
	watches             [len(epochParts)]stopwatch
}

func (e *epochs) report(b *testing.B) {
	all := stopwatch{units: e.watches[0].units}
	for i, watch := range e.watches {
		watch.report(b, epochParts[i])
		all.spent += watch.spent
	}
	all.report(b, "write")
}

// start gives each replica its own memory of the keys, and each primary all its leaves.
func (e *epochs) start(b *testing.B) {
	keys := e.registry.secrets.ShardKeys(e.registry.params, 0)
	e.replicas = make([][3]*commitment.Prover, e.shards)
	for i := range e.replicas {
		for replica := range e.replicas[i] {
			e.replicas[i][replica] = commitment.NewProver(e.registry.sliceOf(0, keys), e.budget)
		}
		e.jobs[i].Prover = e.replicas[i][0]
	}
	e.prepare(b)
	for _, j := range e.jobs {
		if err := j.Prover.ReadAll(); err != nil {
			b.Fatal(err)
		}
	}
}

func (e *epochs) run(b *testing.B) {
	before := slices.Clone(e.jobs)
	e.write()
	var reports []commitment.Report
	state := func(shard, replica int) commitment.State {
		return commitment.State{Prover: e.replicas[shard][replica], Seq: e.jobs[shard].Seq, Data: reports[shard].Data}
	}
	for part, work := range [len(epochParts)]func(){
		func() { reports = e.prepare(b) },
		func() { e.follow(b, before) },
		e.copy,
		func() { e.check(b, state) },
		func() { e.seal(benchWindow) },
		func() { e.read(b, state) },
	} {
		e.watches[part].time(e.shards*e.dirty, work)
	}
}

func (e *epochs) follow(b *testing.B, before []commitment.Job) {
	for replica := 1; replica < 3; replica++ {
		var moves []commitment.Move
		var jobs []commitment.Job
		for i, j := range e.jobs {
			if j.Prover, j.ForReads = e.replicas[i][replica], true; j.Prover.WorthPreparing() {
				jobs = append(jobs, j)
			} else {
				moves = append(moves, commitment.Move{Slice: j.Prover.Slice(), From: before[i].Values, To: j.Values, Budget: e.budget})
			}
		}
		_, err := commitment.MoveData(moves)
		if _, prepareErr := commitment.Prepare(jobs); err != nil || prepareErr != nil {
			b.Fatal(err, prepareErr)
		}
	}
}

func (e *epochs) copy() {
	for i, j := range e.jobs {
		c, _ := j.Prover.Copy(j.Seq)
		e.replicas[i][1].Receive(&c)
		e.replicas[i][2].Receive(&c)
	}
}

func (e *epochs) check(b *testing.B, state func(shard, replica int) commitment.State) {
	for replica := range 3 {
		var states []commitment.State
		for shard := range e.jobs {
			if s := state(shard, replica); s.Prover.WorthChecking(s.Seq) {
				states = append(states, s)
			}
		}
		if err := commitment.Check(states); err != nil {
			b.Fatal(err)
		}
		for shard := 0; shard < len(e.jobs) && replica > 0; shard++ {
			s := state(shard, replica)
			s.Prover.KeepCopy(s.Seq, s.Data, false)
		}
	}
}

func (e *epochs) seal(window uint64) {
	for i, j := range e.jobs {
		for _, p := range e.replicas[i] {
			p.Sealed(j.Seq)
			p.Forget(max(j.Seq, window) - window)
		}
	}
}

// read opens a slot only once in a state, as a node does.
func (e *epochs) read(b *testing.B, state func(shard, replica int) commitment.State) {
	requests, opened := make([]commitment.Request, 4), make([]bool, e.shards*e.readReplicas*e.used)
	for n, i := 0, 0; i < e.reads*e.shards; i++ {
		shard, replica, slot := i%e.shards, i/e.shards%e.readReplicas, e.anySlot()
		if at := &opened[(shard*e.readReplicas+replica)*e.used+slot]; !*at {
			r := &requests[n]
			r.State, r.Values, r.Slots = state(shard, replica), e.jobs[shard].Values, append(r.Slots[:0], uint32(slot))
			*at, n = true, n+1
		}
		if n == len(requests) {
			commitment.OpenAll(requests)
			if n = 0; slices.ContainsFunc(requests, func(r commitment.Request) bool { return r.Err != nil }) {
				b.Fatal("an opening failed")
			}
		}
	}
}
