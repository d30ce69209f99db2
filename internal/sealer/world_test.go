package sealer_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/machine"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/wire"
	"github.com/shardroot/shardroot/verify"
)

const dataDir = "data"

// A world runs real sealers on a seeded clock, network and disk, against
// stand-in nodes. It fails the test as soon as a promise is broken.
type world struct {
	*testing.T
	*registry
	rand    *rand.Rand
	now     time.Duration
	events  []event // the next comes last
	sealers []*process
	nodes   []*standIn
	planner sealer.Planner

	lossPercent int
	maxDelay    time.Duration
	// blocked, if set, loses the messages for which it is true.
	blocked func(from, to wire.Peer, m wire.Message) bool
	writing bool
	trace   hash.Hash

	roots      map[uint64][]byte // leaves, as nodes saw them
	signatures map[[2]uint64][64]byte
	newest     uint64
	newestAt   time.Duration
	longestGap time.Duration
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(t *testing.T, sealers int, seed uint64) *world {
	w := &world{
		T: t, registry: smallRegistry(t, sealers), rand: rand.New(rand.NewPCG(seed, 0)), maxDelay: 2 * time.Millisecond,
		writing: true, trace: sha256.New(), roots: map[uint64][]byte{}, signatures: map[[2]uint64][64]byte{},
	}
	for i := range sealers {
		p := &process{world: w, id: wire.Sealer(i + 1), disk: vfs.NewCrashableMem()}
		if err := sealer.Create(p.disk, dataDir, w.genesis); err != nil {
			t.Fatal(err)
		}
		w.sealers = append(w.sealers, p)
	}
	for _, info := range w.genesis.Nodes {
		n := &standIn{world: w, id: info.ID}
		w.nodes = append(w.nodes, n)
		n.start()
	}
	return w
}

// running returns a world whose sealers have sealed some writes.
func running(t *testing.T, sealers int) *world {
	t.Parallel()
	w := newWorld(t, sealers, 1)
	startAll(w.sealers...)
	w.seals(4)
	w.longestGap = 0
	return w
}

func (w *world) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(w.events, w.now+d, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, i, event{w.now + d, do})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// runUntil runs until done is true or limit has passed, and returns done.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for len(w.events) > 0 && w.events[len(w.events)-1].at <= end {
		e := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], e.at
		if e.do(); done() {
			return true
		}
	}
	w.now = end
	return false
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) await(what string, limit time.Duration, done func() bool) {
	w.Helper()
	if !w.runUntil(limit, done) {
		w.Fatalf("at %v, epoch %d: still waiting for %s", w.now, w.newest, what)
	}
}

// seals requires that nodes see n more epochs.
func (w *world) seals(n uint64) {
	w.Helper()
	want := w.newest + n
	w.await(fmt.Sprint("epoch ", want), 15*time.Second+time.Duration(n)*interval, func() bool { return w.newest >= want })
}

// stalls requires that nodes see no new epoch for a long while.
func (w *world) stalls() {
	w.Helper()
	w.run(time.Second)
	before := w.newest
	if w.run(30 * time.Second); w.newest != before {
		w.Fatalf("the epoch went from %d to %d, want no progress", before, w.newest)
	}
}

func (w *world) gapAtMost(limit time.Duration) {
	w.Helper()
	w.Logf("longest root gap: %v", w.longestGap)
	if w.longestGap > limit {
		w.Errorf("longest root gap = %v of simulated time, want at most %v", w.longestGap, limit)
	}
}

func (w *world) leader() *process {
	w.Helper()
	leads := func(p *process) bool { return p.boot != nil && p.Leading() }
	w.await("a leader", 10*time.Second, func() bool { return slices.ContainsFunc(w.sealers, leads) })
	return w.sealers[slices.IndexFunc(w.sealers, leads)]
}

func (w *world) followers() []*process {
	leader := w.leader()
	return slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == leader })
}

func (w *world) isolate(peers ...wire.Peer) {
	w.blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(peers, from) != slices.Contains(peers, to)
	}
}

func (w *world) recode(m wire.Message) wire.Message {
	m, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		w.Fatal(err)
	}
	return m
}

func (w *world) send(from, to wire.Peer, m wire.Message) {
	fmt.Fprintf(w.trace, "%d %d %d %T\n", w.now, from, to, m)
	if s, ok := m.(*wire.RootSignature); ok {
		key := [2]uint64{s.Epoch, uint64(from)}
		if old, signed := w.signatures[key]; signed && old != s.Signature.Bytes {
			w.Fatalf("%v signed two roots for epoch %d", from, s.Epoch)
		}
		w.signatures[key] = s.Signature.Bytes
	}
	if w.blocked != nil && w.blocked(from, to, m) || w.rand.IntN(100) < w.lossPercent {
		return
	}
	m = w.recode(m)
	deliver := func() {
		if !to.IsSealer() {
			w.nodes[to.Number()-1].receive(m)
		} else if p := w.sealers[to.Number()-1]; p.boot != nil {
			p.boot.loop(func(s *sealer.Sealer) { s.Receive(from, m) })
		}
	}
	if w.after(w.upTo(w.maxDelay), deliver); w.rand.IntN(100) < w.lossPercent {
		w.after(w.upTo(20*w.maxDelay), deliver)
	}
}

// sawRoot records a signed root that someone was shown.
func (w *world) sawRoot(data []byte) *verify.SignedRoot {
	w.Helper()
	signed, err := w.key.CheckSignedRoot(data)
	if err != nil {
		w.Fatal(err)
	}
	if leaf, seen := w.roots[signed.Epoch]; seen && !bytes.Equal(leaf, signed.Leaf()) {
		w.Fatalf("epoch %d has two roots", signed.Epoch)
	}
	w.roots[signed.Epoch] = signed.Leaf()
	if signed.Epoch > w.newest {
		w.longestGap = max(w.longestGap, w.now-w.newestAt)
		w.newest, w.newestAt = signed.Epoch, w.now
	}
	return signed
}

// A process is one sealer's machine, with its disk.
type process struct {
	*world
	*sealer.Sealer
	id       wire.Peer
	disk     *vfs.MemFS
	boot     *boot // nil while it is down
	override bool

	diskHung, diskBroken bool
	fsync                time.Duration // extra time that a job with an fsync takes
	pausedUntil          time.Duration
	mayFail              bool
	failure              error
}

func startAll(sealers ...*process) {
	for _, p := range sealers {
		p.start()
	}
}

func killAll(sealers ...*process) {
	for _, p := range sealers {
		p.kill()
	}
}

func (p *process) start() {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(p.rand.Uint32())
	}
	b := &boot{p: p, started: p.now, rand: rand.NewChaCha8(seed)}
	disk := errorfs.Wrap(p.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSync {
			return nil
		}
		if b.synced = true; p.diskBroken {
			return errorfs.ErrInjected
		}
		return nil
	}))
	config := p.config(p.id)
	config.Override, config.Planner = p.override, p.planner
	s, err := sealer.New(b, disk, dataDir, config)
	if err != nil {
		p.Fatal(err)
	}
	b.sealer, p.Sealer, p.boot, p.failure = s, s, b, nil
	var tick func(*sealer.Sealer)
	tick = func(s *sealer.Sealer) {
		s.Tick()
		p.after(machine.TickInterval, func() { b.loop(tick) })
	}
	p.after(p.upTo(machine.TickInterval), func() { b.loop(tick) })
}

// kill cuts the power: nobody is told, and unsynced writes may be lost.
func (p *process) kill() {
	p.boot = nil
	p.disk = p.disk.CrashClone(vfs.CrashCloneCfg{})
}

func (p *process) copyDisk() *vfs.MemFS { return p.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (p *process) wipe() { p.boot, p.disk = nil, vfs.NewCrashableMem() }

// A boot is one run of a process. It is its machine.Env.
type boot struct {
	p       *process
	sealer  *sealer.Sealer
	started time.Duration
	rand    *rand.ChaCha8
	synced  bool
}

func (b *boot) loop(f func(*sealer.Sealer)) {
	switch p := b.p; {
	case p.boot != b:
	case p.now < p.pausedUntil:
		p.after(p.pausedUntil-p.now, func() { b.loop(f) })
	default:
		f(b.sealer)
	}
}

func (b *boot) Now() time.Duration    { return b.p.now - b.started }
func (b *boot) Rand() *rand.ChaCha8   { return b.rand }
func (b *boot) Log() *slog.Logger     { return slog.New(slog.DiscardHandler) }
func (b *boot) Learn([]wire.PeerInfo) {}
func (b *boot) Cores() int            { return 2 }

// Wall is an hour further out on each sealer.
func (b *boot) Wall() time.Time {
	return time.Unix(1_800_000_000, 0).Add(b.p.now - time.Duration(b.p.id.Number())*time.Hour)
}

func (b *boot) Send(to wire.Peer, m wire.Message) {
	if b.p.boot == b {
		b.p.send(b.p.id, to, m)
	}
}

func (b *boot) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	w := b.p.world
	peer := w.sealers[to.Number()-1]
	if peer.boot == nil || w.blocked != nil && w.blocked(b.p.id, to, request) {
		return nil, errors.New("unreachable")
	}
	reply, err := peer.Answer(b.p.id, w.recode(request))
	if err != nil {
		return nil, err
	}
	return w.recode(reply), nil
}

func (b *boot) Go(_ machine.Class, work, done func()) {
	p := b.p
	var finish func(*sealer.Sealer)
	var synced bool
	finish = func(*sealer.Sealer) {
		if synced && p.diskHung {
			p.after(machine.TickInterval, func() { b.loop(finish) })
		} else {
			done()
		}
	}
	p.after(p.upTo(2*time.Millisecond), func() {
		b.loop(func(*sealer.Sealer) {
			b.synced = false
			work()
			delay := p.upTo(2 * time.Millisecond)
			if synced = b.synced; synced {
				delay += p.fsync
			}
			p.after(delay, func() { b.loop(finish) })
		})
	})
}

func (b *boot) Parallel(n int, f func(int)) {
	for i := range n {
		f(i)
	}
}

func (b *boot) Post(f func()) { b.p.after(0, func() { b.loop(func(*sealer.Sealer) { f() }) }) }

func (b *boot) Fail(err error) {
	if !b.p.mayFail {
		b.p.Fatalf("at %v, %v failed: %v", b.p.now, b.p.id, err)
	}
	if b.p.boot == b {
		b.p.failure = err
		b.p.kill()
	}
}
