package commitment_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// A fullScale registry computes the keys of a shard only when it is asked for.
type fullScale struct {
	params  scheme.Params
	secrets setup.Secrets
	checker *commitment.Checker
}

func newFullScale(b *testing.B, lower ...int) fullScale {
	b.Helper()
	params := scheme.Params{Shape: scheme.Shape{Top: []int{24, 23, 23}, Lower: lower}}
	secrets, err := setup.NewSecrets(params.Shape)
	if err != nil {
		b.Fatal(err)
	}
	return fullScale{params, secrets, commitment.NewChecker(params, secrets.VerifyingKey())}
}

func (f fullScale) slice(shard uint32) *commitment.Slice {
	return f.sliceOf(shard, f.secrets.ShardKeys(f.params, shard))
}

func (f fullScale) sliceOf(shard uint32, keys *setup.ShardKeys) *commitment.Slice {
	width := 1 + f.params.Levels()
	return commitment.NewSlice(f.checker, shard, func(chunk int, part commitment.Part) ([]Point, error) {
		slots := min(commitment.ChunkSlots, len(keys.Bases))
		if part == commitment.Bases {
			return slices.Clone(keys.Bases[chunk*commitment.ChunkSlots:][:slots]), nil
		}
		return slices.Clone(keys.Keys[chunk*commitment.ChunkSlots*width:][:slots*width]), nil
	})
}

// A load is a node's share of a workload. Its shards use one slice between them.
type load struct {
	name                string
	shards, used, dirty int
}

var (
	registryLoad = load{"registry", 64, 250, 14}
	hotLoad      = load{"hot", 1, 4096, 500}
	loads        = []load{registryLoad, {"dense", 8, 250, 100}, {"few-replicas", 3, 250, 14}, hotLoad}
)

// A node runs a load's batches.
type node struct {
	load
	registry fullScale
	random   *rand.ChaCha8
	slice    *commitment.Slice
	budget   *commitment.Budget
	jobs     []commitment.Job
	// Each epoch is copied to these backups, if any, on that stopwatch.
	copyTo  []commitment.State
	copying *stopwatch
}

func newNode(b *testing.B, l load) *node {
	b.Helper()
	n := &node{load: l, random: newRandom(1), registry: newFullScale(b, 16, 16, 16), budget: commitment.NewBudget(1 << 40)}
	n.slice = n.registry.slice(0)
	if l.used < 4096 { // Nodes with full shards have no memory for fixed-base tables.
		n.budget.SetSlots(l.shards * l.used)
		n.budget.Spare(1 << 41)
	}
	for range l.shards {
		n.jobs = append(n.jobs, commitment.Job{
			Prover: commitment.NewProver(n.slice, n.budget), Values: filled(n.random, l.used), CheckLater: true,
		})
	}
	n.prepare(b)
	for _, j := range n.jobs {
		if err := j.Prover.ReadAll(); err != nil {
			b.Fatal(err)
		}
	}
	n.prepare(b)
	return n
}

func (n *node) write() {
	for i := range n.jobs {
		n.jobs[i].Seq++
		n.jobs[i].Values = dirtied(n.random, n.jobs[i].Values, n.dirty, n.used)
	}
}

func (n *node) prepare(b *testing.B) []commitment.Report {
	reports, err := commitment.Prepare(n.jobs)
	if err != nil {
		b.Fatal(err)
	}
	return reports
}

// epoch runs four batches, seals the last, and returns each shard's state.
func (n *node) epoch(b *testing.B) (states []state) {
	var reports []commitment.Report
	for range 4 {
		n.write()
		reports = n.prepare(b)
	}
	if n.copyTo != nil {
		n.copying.time(len(n.jobs), func() {
			for i, j := range n.jobs {
				c, _ := j.Prover.Copy(j.Seq)
				n.copyTo[i].Seq, n.copyTo[i].Data = j.Seq, reports[i].Data
				n.copyTo[i].Prover.Receive(&c)
			}
			if err := commitment.Check(n.copyTo); err != nil {
				b.Fatal(err)
			}
			for _, s := range n.copyTo {
				s.Prover.KeepCopy(s.Seq, s.Data, false)
				s.Prover.Sealed(s.Seq)
			}
		})
	}
	for i, j := range n.jobs {
		j.Prover.Sealed(j.Seq)
		states = append(states, state{j.Seq, j.Values, reports[i]})
	}
	return states
}

func (n *node) open(b *testing.B, p *commitment.Prover, s state, slot int) {
	if _, err := p.Open(s.seq, s.values, s.Data, uint32(slot)); err != nil {
		b.Fatal(err)
	}
}

func (n *node) anySlot() int { return int(n.random.Uint64() % uint64(n.used)) }

// A stopwatch adds up the CPU time of the parts of a loop that count. So rivals can run at once on one core.
type stopwatch struct {
	spent time.Duration
	units int
}

func (s *stopwatch) time(units int, f func()) {
	start := priority.ProcessCPU()
	f()
	s.spent, s.units = s.spent+priority.ProcessCPU()-start, s.units+units
}

func (s *stopwatch) report(b *testing.B, unit string) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(s.spent.Seconds()*1e6/float64(s.units), "us/"+unit)
}

func BenchmarkPrimary(b *testing.B) {
	for _, l := range loads {
		b.Run(l.name, func(b *testing.B) {
			n := newNode(b, l)
			var watch stopwatch
			for b.Loop() {
				n.write()
				watch.time(l.shards*l.dirty, func() {
					n.prepare(b)
					for _, j := range n.jobs {
						j.Prover.Sealed(j.Seq / 4 * 4)
						j.Prover.Forget(max(j.Seq, 600) - 600)
					}
				})
			}
			watch.report(b, "slot")
		})
	}
}

func BenchmarkBackup(b *testing.B) {
	for _, l := range loads {
		b.Run(l.name, func(b *testing.B) {
			n := newNode(b, l)
			var moves []commitment.Move
			for _, s := range n.epoch(b) {
				moves = append(moves, commitment.Move{Slice: n.slice, Data: s.Data, From: s.values, To: dirtied(n.random, s.values, l.dirty, l.used)})
			}
			var watch stopwatch
			for b.Loop() {
				watch.time(l.shards*l.dirty, func() {
					if _, err := commitment.MoveData(moves); err != nil {
						b.Fatal(err)
					}
				})
			}
			watch.report(b, "slot")
		})
	}
}

// BenchmarkColdStart prepares shards that hold nothing yet, as after a restart.
func BenchmarkColdStart(b *testing.B) {
	const shards = 8
	n := newNode(b, load{shards: shards, used: registryLoad.used})
	var watch stopwatch
	for b.Loop() {
		for i := range n.jobs {
			n.jobs[i].Prover = commitment.NewProver(n.slice, n.budget)
		}
		watch.time(shards, func() { n.prepare(b) })
	}
	watch.report(b, "shard")
}

// BenchmarkSuccessor prepares and checks the first batch of a full shard that a backup has taken over.
func BenchmarkSuccessor(b *testing.B) {
	n := newNode(b, load{shards: 1, used: 4096, dirty: 25})
	j, data := n.jobs[0], n.prepare(b)[0].Data
	c, _ := j.Prover.Copy(j.Seq)
	n.write()
	for _, inherits := range []bool{false, true} {
		b.Run(fmt.Sprint("inherits=", inherits), func(b *testing.B) {
			for b.Loop() {
				p := commitment.NewProver(n.slice, n.budget)
				if n.jobs[0].Prover = p; inherits {
					p.Receive(&c)
					commitment.Inherit([]commitment.Legacy{{State: commitment.State{Prover: p, Seq: j.Seq, Data: data}, Values: j.Values}})
				}
				if err := commitment.Check([]commitment.State{{Prover: p, Seq: j.Seq + 1, Data: n.prepare(b)[0].Data}}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkOpen reads shards at the newest epoch, alone and eight together; at an old
// one that the primary kept, and one that nobody kept; and on a backup that is sent
// copies, and one that derives its terms. It also times sending and adopting a copy.
func BenchmarkOpen(b *testing.B) {
	const age, together = 40, 8
	for _, l := range []load{registryLoad, {"full", 8, 4096, 250}} {
		b.Run(l.name, func(b *testing.B) {
			n := newNode(b, l)
			var newest, gathered, kept, dropped, copying, copied, coarse, derived stopwatch
			var epochs [][]state
			follower, backups := commitment.NewProver(n.slice, n.budget), make([]commitment.State, l.shards)
			for i := range backups {
				backups[i].Prover = commitment.NewProver(n.slice, n.budget)
			}
			n.copyTo, n.copying = backups, &copying
			for range age {
				epochs = append(epochs, n.epoch(b))
			}
			n.open(b, follower, epochs[age-1][0], 0)
			for b.Loop() {
				epochs = append(epochs, n.epoch(b))
				now, requests := epochs[len(epochs)-1], []commitment.Request(nil)
				for i, j := range n.jobs {
					s := now[i]
					newest.time(1, func() { n.open(b, j.Prover, s, n.anySlot()) })
					kept.time(1, func() { n.open(b, j.Prover, epochs[len(epochs)-age][i], n.anySlot()) })
					copied.time(1, func() { n.open(b, backups[i].Prover, s, n.anySlot()) })
					if l.used > 256 {
						coarse.time(1, func() { n.open(b, backups[i].Prover, epochs[len(epochs)-age][i], n.anySlot()) })
					}
					requests = append(requests, commitment.Request{
						State: commitment.State{Prover: j.Prover, Seq: s.seq, Data: s.Data}, Values: s.values, Slots: []uint32{uint32(n.anySlot())},
					})
				}
				for group := range slices.Chunk(requests, together) {
					gathered.time(len(group), func() { commitment.OpenAll(group) })
				}
				derived.time(1, func() { n.open(b, follower, now[0], n.anySlot()) })
				distant := state{seq: 1, values: filled(n.random, l.used)}
				distant.Report = prepare(b, commitment.NewProver(n.slice, n.budget), 1, distant.values)
				dropped.time(1, func() { n.open(b, n.jobs[0].Prover, distant, n.anySlot()) })
			}
			for name, watch := range map[string]*stopwatch{
				"newest": &newest, "gathered": &gathered, "old": &kept, "dropped": &dropped, "copy": &copying, "copied": &copied, "coarse": &coarse, "derived": &derived,
			} {
				if watch.units > 0 {
					watch.report(b, name)
				}
			}
		})
	}
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkWindow reports a primary's memory for one shard after 150 epochs.
func BenchmarkWindow(b *testing.B) {
	for b.Loop() {
		n := newNode(b, registryLoad)
		before := heapBytes() - float64(n.budget.UsedBytes())
		for range 150 {
			for i, s := range n.epoch(b) {
				for range 6 {
					n.open(b, n.jobs[i].Prover, s, n.anySlot())
				}
			}
		}
		b.ReportMetric((heapBytes()-before)/1024/float64(n.shards), "KiB/shard")
		b.ReportMetric(float64(n.budget.UsedBytes())/1024/float64(n.shards), "charged-KiB/shard")
	}
}

// BenchmarkSealer runs an epoch in which 8,192 shards change, and the check of
// it by a node that holds half of them.
func BenchmarkSealer(b *testing.B) {
	const inUse, onNode = 8192, 4096
	f, random := newFullScale(b, 2), newRandom(1)
	var (
		deedKeys []Point
		shards   []uint32
		jobs     []commitment.Job
	)
	for shard := range uint32(f.params.Shards()) {
		deedKeys = append(deedKeys, f.secrets.ShardKeys(f.params, shard).Deed...)
		if shard < inUse {
			shards, jobs = append(shards, shard), append(jobs, commitment.Job{Prover: commitment.NewProver(f.slice(shard), commitment.NewBudget(0)), Values: filled(random, 1)})
		}
	}
	reports, err := commitment.Prepare(jobs)
	if err != nil {
		b.Fatal(err)
	}
	var changes []commitment.TopChange
	for shard, r := range reports {
		changes = append(changes, change(uint32(shard), r))
	}
	var first, check, update, open, onNodes stopwatch
	var top *commitment.Top
	first.time(1, func() { top = commitment.NewTop(f.params, deedKeys).Update(changes) })
	for i := range changes {
		changes[i].SameRange = true
	}
	for b.Loop() {
		var bad []int
		var openings []commitment.Opening
		check.time(1, func() {
			for at := 0; at < inUse; at += 1024 { // The leader checks them as they come.
				bad = append(bad, f.checker.CheckReports(shards[at:at+1024], reports[at:at+1024], random)...)
			}
		})
		update.time(1, func() { top = top.Update(changes) })
		open.time(1, func() { openings = top.Open(shards) })
		var tops []commitment.SealedTop
		for i := range onNode {
			c := changes[i*inUse/onNode]
			tops = append(tops, commitment.SealedTop{Shard: c.Shard, Lo: c.Lo, Hi: c.Hi, Data: c.Report.Data, Opening: openings[c.Shard]})
		}
		onNodes.time(1, func() { err = f.checker.CheckTops(top.Root(), tops) })
		if bad != nil || err != nil {
			b.Fatal(fmt.Sprint(bad, err))
		}
	}
	first.report(b, "first-update")
	check.report(b, "check")
	update.report(b, "update")
	open.report(b, "open")
	onNodes.report(b, "node-check")
}
