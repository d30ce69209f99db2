package sealer_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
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

// BenchmarkSeal runs five sealers in one process, on the real clock and disk,
// while all 8,192 shards change in every epoch. It reports the time from the
// instant a seal is due until the last node's notice is sent. Messages among
// sealers are encoded and decoded, but cross no socket. Run it with -benchtime 10x.
func BenchmarkSeal(b *testing.B) {
	for _, c := range []struct {
		nodes int
		lead  time.Duration // how long before the seal the attestations are sent
	}{{16, time.Second}, {16, 100 * time.Millisecond}, {30000, time.Second}} {
		b.Run(fmt.Sprintf("nodes=%d/attested=%v", c.nodes, c.lead), func(b *testing.B) {
			r := newRegistry(b, scheme.Shape{Top: []int{32, 16, 16}, Lower: []int{2}}, 5, c.nodes, 8192)
			f := newFleet(b, r)
			var due time.Time
			for settled := 0; settled < 3; { // Idle epochs show the rhythm.
				sealed, _ := f.epoch(nil)
				if due = due.Add(interval); sealed.Before(due) || sealed.Sub(due) > interval/4 {
					due = sealed
				}
				if f.led() {
					settled++
				}
			}
			var proposed, notified []float64
			before := cpuTime(b)
			for b.Loop() {
				due = due.Add(interval)
				sealed, last := f.epoch(func() { time.Sleep(time.Until(due.Add(-c.lead))) })
				proposed, notified = append(proposed, sealed.Sub(due).Seconds()*1000), append(notified, last.Sub(due).Seconds()*1000)
			}
			b.ReportMetric(slices.Sorted(slices.Values(proposed))[len(proposed)/2], "ms-to-proposal")
			b.ReportMetric(slices.Sorted(slices.Values(notified))[len(notified)/2], "ms-to-notices")
			b.ReportMetric((cpuTime(b)-before).Seconds()*1000/float64(len(notified)), "cpu-ms/epoch")
			b.ReportMetric(slices.Max(notified), "worst-ms")
			b.ReportMetric(float64(f.sealedCuts())/float64(8192*len(notified)), "sealed-share")
		})
	}
}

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
	f.registers = map[wire.Peer]*wire.Register{}
	for _, s := range r.genesis.Shards {
		f.other = append(f.other, r.commitment(s.Shard, 1, true))
	}
	for _, info := range r.genesis.Sealers {
		e := &liveEnv{fleet: f, id: info.ID, started: time.Now(), rand: rand.NewChaCha8([32]byte{byte(info.ID)}), events: make(chan func(), 1<<17)}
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
	}
	for slices.ContainsFunc(f.sealers, func(e *liveEnv) bool { return e.sealer.State() == nil }) {
		time.Sleep(machine.TickInterval)
	}
	for _, n := range r.genesis.Nodes {
		f.tell(n.ID, &wire.Hello{Boot: 1})
	}
	return f
}

func (f *fleet) tell(from wire.Peer, m wire.Message) {
	e := f.sealers[from.Number()%len(f.sealers)]
	e.Post(func() { e.sealer.Receive(from, m) })
}

func (f *fleet) led() bool {
	for _, s := range f.sealers[0].sealer.State().Shards {
		if s.Primary == 0 {
			return false
		}
	}
	return true
}

func (f *fleet) sealedCuts() (n uint64) {
	for _, s := range f.sealers[0].sealer.State().Shards {
		n += s.Cut.Seq
	}
	return n
}

// epoch sends each node's report, with attestations after wait if that is set,
// and returns when the next epoch was proposed and its last notice sent.
func (f *fleet) epoch(wait func()) (proposed, last time.Time) {
	reports := make([]*wire.Report, len(f.notices))
	for i, n := range f.notices {
		if n == nil {
			continue
		}
		reports[i] = &wire.Report{Boot: 1, Epoch: n.Epoch, HasHealth: true}
		for _, s := range n.Shards {
			a := wire.Attestation{Shard: s.Shard, Generation: s.Generation, Judged: n.Epoch, Base: s.Cut, Head: wire.Position{Seq: s.Cut.Seq + 1}}
			if a.Commitment = f.other[s.Shard]; s.Cut.Seq%2 == 1 {
				a.Commitment = wire.Commitment(f.units[s.Shard])
			}
			if s.Primary != wire.Node(i+1) {
				a.Terms = nil
			}
			if s.Primary == 0 {
				reports[i].Complaints = append(reports[i].Complaints, wire.Complaint{Shard: s.Shard, Able: true})
			} else if wait != nil {
				reports[i].Attestations = append(reports[i].Attestations, a)
			}
		}
	}
	if wait != nil {
		wait()
	}
	for i, r := range reports {
		if r != nil {
			f.tell(wire.Node(i+1), r)
		}
	}
	var d delivery
	for range f.notices {
		d = <-f.inbox
		f.notices[d.to.Number()-1] = d.notice
	}
	signed, err := verify.ParseSignedRoot(d.notice.SignedRoot)
	if err != nil {
		panic(err)
	}
	return signed.Time, d.at
}

// A liveEnv is a machine.Env of goroutines and channels.
type liveEnv struct {
	*fleet
	id      wire.Peer
	sealer  *sealer.Sealer
	started time.Time
	rand    *rand.ChaCha8
	events  chan func()
	links   [5]chan []byte
}

func (e *liveEnv) run() {
	for tick := time.Tick(machine.TickInterval); e.ctx.Err() == nil; {
		select {
		case <-tick:
			e.sealer.Tick()
		case f := <-e.events:
			f()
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
func (e *liveEnv) Cores() int            { return runtime.GOMAXPROCS(0) }
func (e *liveEnv) Post(f func())         { e.events <- f }
func (e *liveEnv) Fail(err error)        { panic(err) }

func (e *liveEnv) Send(to wire.Peer, m wire.Message) {
	data := wire.Append(nil, m)
	switch m := m.(type) {
	case *wire.BootIs:
		e.tell(to, &wire.Report{Boot: 1, Epoch: wire.NoEpoch})
	case *wire.Notice:
		e.inbox <- delivery{to, m, time.Now()}
	}
	if !to.IsSealer() {
		e.keep(to, m)
		return
	}
	link, peer := &e.links[to.Number()-1], e.sealers[to.Number()-1]
	if *link == nil {
		*link = make(chan []byte, 1<<12)
		e.running.Go(func() {
			for data := range *link {
				if m, err := wire.Decode(data); err == nil {
					peer.Post(func() { peer.sealer.Receive(e.id, m) })
				}
			}
		})
	}
	*link <- data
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
		work()
		e.Post(done)
	})
}

func (*liveEnv) Sleep(d time.Duration) { time.Sleep(d) }

func (e *liveEnv) Parallel(n int, f func(int)) {
	var all sync.WaitGroup
	for core := range min(n, e.Cores()) {
		all.Go(func() {
			for i := core; i < n; i += e.Cores() {
				f(i)
			}
		})
	}
	all.Wait()
}

func (*liveEnv) Do(_ machine.Class, piece func()) { piece() }
