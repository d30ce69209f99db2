package sealer_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// BenchmarkSeal runs five sealers of two cores each in one process, on the real clock and disk, while
// all 8,192 shards change in every second. It reports the median milliseconds from the instant a seal
// is due until it is proposed, committed and signed, and until half and all of the notices are sent.
// Messages are encoded and decoded, but cross no socket. Give it twelve cores, and -benchtime 20x.
// In a CPU profile, the work of the measured epochs has the label role.
func BenchmarkSeal(b *testing.B) {
	for _, nodes := range []int{246, 10000, 30000} {
		b.Run(fmt.Sprintf("nodes=%d", nodes), func(b *testing.B) {
			newFleet(b, fullRegistry(b, nodes)).measure(b)
		})
	}
}

func fullRegistry(b *testing.B, nodes int) *registry {
	return newRegistry(b, scheme.Shape{Top: []int{24, 23, 23}, Lower: []int{2}}, 5, nodes, 8192)
}

func (f *fleet) measure(b *testing.B) {
	for !f.led() {
		f.epoch(false)
	}
	for range 4 {
		f.epoch(true)
	}
	if f.parts != nil {
		f.parts.offered, f.parts.taken = 0, 0
	}
	leader := f.sealers[f.sealers[0].sealer.Leader().Number()-1]
	leader.labelled.Store(true)
	stages, epochs := map[string][]float64{}, 0.0
	cpu, cuts, bytes, busy := cpuTime(b), f.cuts, f.linkBytes.Load(), leader.busy.Load()
	for ; b.Loop(); epochs++ {
		leader.longest.Store(0)
		for stage, after := range f.epoch(true) {
			stages[stage] = append(stages[stage], after.Seconds()*1000)
		}
		stages[longestEvent] = append(stages[longestEvent], float64(leader.longest.Load())/1e6)
	}
	for stage, times := range stages {
		b.ReportMetric(slices.Sorted(slices.Values(times))[len(times)/2], stage)
	}
	b.ReportMetric(slices.Max(stages[allNotified]), "6-worst")
	b.ReportMetric(float64(leader.busy.Load()-busy)/1e6/epochs, "loop-ms/epoch")
	b.ReportMetric((cpuTime(b)-cpu).Seconds()*1000/epochs, "cpu-ms/epoch")
	b.ReportMetric(float64(f.linkBytes.Load()-bytes)/1e6/epochs, "MB/epoch")
	b.ReportMetric(float64(f.cuts-cuts)/8192/epochs, "sealed-share")
}

// longestEvent is the most that one event of an epoch takes of the leader's loop.
const longestEvent = "loop-longest"

// The stages of a seal.
const proposed, committed, signed, halfNotified, allNotified = "1-proposed", "2-committed", "3-signed", "4-half", "5-all"

const (
	sealerCores = 2
	// Attestations come evenly between these times before a seal.
	firstAttested, lastAttested = 600 * time.Millisecond, 30 * time.Millisecond
)

// cpuTime returns what the process has used: all five sealers, and the making of reports.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A fleet is live sealers, and just enough of many nodes to keep them busy.
type fleet struct {
	*registry
	ctx     context.Context
	running sync.WaitGroup
	sealers []*liveEnv
	other   []wire.Commitment // a second state of each shard; they alternate
	inbox   chan delivery
	notices []*wire.Notice // the newest of each node
	dueAt   time.Time      // when the last epoch was

	cuts  uint64        // that have been sealed
	parts *parts        // nil without transactions
	shed  atomic.Uint32 // the largest share of those

	linkBytes atomic.Int64 // among the sealers
	timing    sync.Mutex
	passed    map[string][]time.Time // by stage, since the attestations were sent

	keeping   sync.Mutex
	registers map[wire.Peer]*wire.Register
}

type delivery struct {
	to     wire.Peer
	notice *wire.Notice
	at     time.Time
}

func newFleet(b *testing.B, r *registry) *fleet {
	ctx, stop := context.WithCancel(context.Background())
	f := &fleet{registry: r, ctx: ctx, inbox: make(chan delivery, 1<<17), notices: make([]*wire.Notice, len(r.genesis.Nodes))}
	f.registers, f.passed = map[wire.Peer]*wire.Register{}, map[string][]time.Time{}
	for _, s := range r.genesis.Shards {
		f.other = append(f.other, r.commitment(s.Shard, 1, true))
	}
	for _, info := range r.genesis.Sealers {
		e := &liveEnv{fleet: f, id: info.ID, started: time.Now(), rand: rand.NewChaCha8([32]byte{byte(info.ID)}), events: make(chan func(), 1<<17)}
		e.crowd, e.ports = make(chan func(), 1<<17), make(chan func(), 1<<17)
		dir := b.TempDir()
		err := sealer.Create(vfs.Default, dir, r.genesis)
		if err == nil {
			e.sealer, err = sealer.New(e, vfs.Default, dir, r.config(info.ID))
		}
		if err != nil {
			b.Fatal(err)
		}
		f.sealers = append(f.sealers, e)
	}
	b.Cleanup(func() { stop(); f.running.Wait() })
	for _, e := range f.sealers {
		f.running.Go(e.run)
		f.running.Go(e.decode)
	}
	for slices.ContainsFunc(f.sealers, func(e *liveEnv) bool { return e.sealer.State() == nil }) {
		time.Sleep(machine.TickInterval)
	}
	for _, n := range r.genesis.Nodes {
		f.tell(n.ID, &wire.Hello{Boot: 1})
	}
	return f
}

func (f *fleet) home(node wire.Peer) *liveEnv { return f.sealers[node.Number()%len(f.sealers)] }

func (f *fleet) tell(from wire.Peer, m wire.Message) {
	e := f.home(from)
	e.ports <- func() {
		pprof.SetGoroutineLabels(f.ctx)
		data := wire.Append(nil, m)
		pprof.SetGoroutineLabels(pprof.WithLabels(f.ctx, e.labels("decoding")))
		m, _ := wire.DecodeCopy(data)
		e.crowd <- func() { e.sealer.Receive(from, m) }
	}
}

func (f *fleet) pass(stage string) {
	f.timing.Lock()
	defer f.timing.Unlock()
	f.passed[stage] = append(f.passed[stage], time.Now())
}

func (f *fleet) led() bool {
	for _, s := range f.sealers[0].sealer.State().Shards {
		if s != nil && s.Primary == 0 {
			return false
		}
	}
	return true
}

// epoch sends each node's report of its health, and then its attestations if asked. It returns how
// long after the next epoch was due that passed each stage.
func (f *fleet) epoch(attest bool) map[string]time.Duration {
	for i := 0; attest && f.parts != nil && i < len(f.notices); i++ {
		f.tell(wire.Node(i+1), f.parts.backlog(wire.Node(i+1), f.home(wire.Node(i+1)).id, f.notices[i]))
	}
	time.Sleep(time.Until(f.dueAt.Add(interval/2 - firstAttested)))
	for i, n := range f.notices {
		if n == nil {
			continue
		}
		if attest {
			time.Sleep(time.Until(f.dueAt.Add(interval/2 - firstAttested + (firstAttested-lastAttested)*time.Duration(i+1)/time.Duration(len(f.notices)))))
			if r := f.attestations(wire.Node(i+1), n); r != nil {
				if f.parts != nil {
					f.parts.offer(wire.Node(i+1), r)
				}
				f.tell(wire.Node(i+1), r)
			}
		}
	}
	f.timing.Lock()
	clear(f.passed)
	f.timing.Unlock()
	sent := make([]time.Time, len(f.notices))
	var d delivery
	for i := range sent {
		d = <-f.inbox
		f.notices[d.to.Number()-1], sent[i] = d.notice, d.at
		for k := range d.notice.Shards {
			s := &d.notice.Shards[k]
			f.cuts += oneIf(s.Primary == d.to && s.CutEpoch == d.notice.Epoch)
		}
		if f.tell(d.to, healthReport(d.notice)); f.parts != nil {
			f.parts.count(d.to, d.notice)
		}
	}
	root, err := verify.ParseSignedRoot(d.notice.SignedRoot)
	if err != nil {
		panic(err)
	}
	f.dueAt = root.Time
	f.timing.Lock()
	defer f.timing.Unlock()
	after := map[string]time.Duration{halfNotified: sent[len(sent)/2].Sub(f.dueAt), allNotified: d.at.Sub(f.dueAt)}
	for stage, times := range f.passed {
		if i, _ := slices.BinarySearchFunc(times, f.dueAt, time.Time.Compare); i < len(times) {
			after[stage] = times[(i+len(times))/2].Sub(f.dueAt)
		}
	}
	return after
}

func healthReport(n *wire.Notice) *wire.Report {
	r := &wire.Report{Boot: 1, Epoch: n.Epoch, HasHealth: true}
	for i := range n.Shards {
		s := &n.Shards[i]
		if r.Loads = append(r.Loads, wire.Load{Shard: s.Shard, SlotsUsed: 2}); s.Primary == 0 {
			r.Complaints = append(r.Complaints, wire.Complaint{Shard: s.Shard, Able: true})
		}
	}
	return r
}

// attestations returns a node's report of one more batch in each of its shards, or nil if it has none.
func (f *fleet) attestations(node wire.Peer, n *wire.Notice) *wire.Report {
	if len(n.Shards) == 0 {
		return nil
	}
	r := &wire.Report{Boot: 1, Epoch: n.Epoch, Attestations: make([]wire.Attestation, len(n.Shards))}
	for i := range n.Shards {
		s, a := &n.Shards[i], &r.Attestations[i]
		*a = wire.Attestation{Shard: s.Shard, Generation: s.Generation, Judged: n.Epoch, Base: s.Cut, Head: wire.Position{Seq: s.Cut.Seq + 1}, IDs: wire.Hash{1}}
		if a.Commitment = f.other[s.Shard]; s.Cut.Seq%2 == 1 {
			a.Commitment = wire.Commitment(f.units[s.Shard])
		}
		if s.Primary != node {
			a.Terms = nil
		}
	}
	return r
}

// A liveEnv is a machine.Env of goroutines and channels.
type liveEnv struct {
	*fleet
	id      wire.Peer
	sealer  *sealer.Sealer
	started time.Time
	rand    *rand.ChaCha8
	events  chan func()
	crowd   chan func() // the nodes' messages, which other events overtake
	ports   chan func() // those that are yet to be decoded
	buffer  []byte
	links   [5]chan []byte

	labelled      atomic.Bool  // it leads in the measured epochs
	busy, longest atomic.Int64 // nanoseconds on the loop, in all and for one event
}

func (e *liveEnv) labels(where string) pprof.LabelSet {
	role := "none"
	if e.labelled.Load() {
		role = "leader"
	} else if slices.ContainsFunc(e.sealers, func(other *liveEnv) bool { return other.labelled.Load() }) {
		role = "follower"
	}
	return pprof.Labels("role", role, "where", where)
}

func (e *liveEnv) handle(event func()) {
	began := time.Now()
	pprof.SetGoroutineLabels(pprof.WithLabels(e.ctx, e.labels("loop")))
	event()
	took := int64(time.Since(began))
	e.busy.Add(took)
	e.longest.Store(max(took, e.longest.Load()))
}

func (e *liveEnv) decode() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case f := <-e.ports:
			f()
		}
	}
}

func (e *liveEnv) run() {
	var earliest time.Duration
	for timer := time.NewTimer(0); e.ctx.Err() == nil; timer.Reset(max(earliest, e.sealer.TickDue()) - e.Now()) {
		crowd := e.crowd
		if len(e.events) > 0 {
			crowd = nil
		}
		select {
		case <-timer.C:
			earliest = e.Now() + machine.TickInterval
			e.handle(e.sealer.Tick)
		case f := <-e.events:
			e.handle(f)
		case f := <-crowd:
			e.handle(f)
		}
	}
	for _, link := range e.links {
		if link != nil {
			close(link)
		}
	}
}

func (e *liveEnv) Now() time.Duration    { return time.Since(e.started) }
func (e *liveEnv) Uptime() time.Duration { return e.Now() }
func (e *liveEnv) Wall() time.Time       { return time.Now() }
func (e *liveEnv) Rand() *rand.ChaCha8   { return e.rand }
func (e *liveEnv) Log() *slog.Logger     { return slog.New(slog.DiscardHandler) }
func (e *liveEnv) Learn([]wire.PeerInfo) {}
func (e *liveEnv) Abandon(wire.Peer)     {}
func (e *liveEnv) Cores() int            { return sealerCores }
func (e *liveEnv) Post(f func())         { e.events <- f }
func (e *liveEnv) Fail(err error)        { panic(err) }

func (e *liveEnv) Send(to wire.Peer, m wire.Message) {
	e.buffer = wire.Append(e.buffer[:0], m)
	switch m := m.(type) {
	case *wire.Consensus:
		if len(m.Raft) > 1000 {
			e.pass(proposed)
		}
	case *wire.RootSignature:
		e.pass(signed)
	case *wire.BootIs:
		e.tell(to, &wire.Report{Boot: 1, Epoch: wire.NoEpoch})
	case *wire.Turns:
		e.shed.Store(max(e.shed.Load(), uint32(m.Shed)))
	case *wire.Notice:
		e.inbox <- delivery{to, m, time.Now()}
	}
	if to.IsSealer() && keeper.IsRequest(m) {
		e.pass(committed)
	} else if !to.IsSealer() {
		e.keep(to, m)
		return
	}
	link, peer := &e.links[to.Number()-1], e.sealers[to.Number()-1]
	if *link == nil {
		*link = make(chan []byte, 1<<12)
		e.running.Go(func() {
			for data := range *link {
				pprof.SetGoroutineLabels(pprof.WithLabels(e.ctx, peer.labels("decoding")))
				if m, err := wire.DecodeCopy(data); err == nil {
					peer.Post(func() { peer.sealer.Receive(e.id, m) })
				}
			}
		})
	}
	e.linkBytes.Add(int64(len(e.buffer)))
	*link <- slices.Clone(e.buffer)
}

// keep answers for a keeper, whose disk takes no time.
func (e *liveEnv) keep(node wire.Peer, m wire.Message) {
	if !keeper.IsRequest(m) {
		return
	}
	e.keeping.Lock()
	defer e.keeping.Unlock()
	if e.registers[node] == nil {
		e.registers[node] = new(wire.Register)
	}
	keeper.Step(e.registers[node], m)
	answer := keeper.Answer(*e.registers[node], m, nil)
	e.Post(func() { e.sealer.Receive(node, answer) })
}

func (e *liveEnv) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	return e.sealers[to.Number()-1].sealer.Answer(e.id, request)
}

func (e *liveEnv) Begin(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	return sync.OnceValues(func() (wire.Message, error) { return e.Call(to, request) })
}

func (e *liveEnv) Go(_ machine.Class, work, done func()) {
	e.running.Go(func() {
		pprof.SetGoroutineLabels(pprof.WithLabels(e.ctx, e.labels("jobs")))
		work()
		e.Post(done)
	})
}

func (*liveEnv) Sleep(d time.Duration) { time.Sleep(d) }

func (e *liveEnv) Parallel(n int, f func(int)) {
	var all sync.WaitGroup
	var taken atomic.Int64
	for range min(n, e.Cores()) {
		all.Go(func() {
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				f(i - 1)
			}
		})
	}
	all.Wait()
}

func (*liveEnv) Do(_ machine.Class, piece func()) { piece() }
