package sealer_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

const dataDir = "data"

// A world runs real sealers in a simulation, against stand-in nodes. It fails the
// test as soon as a promise is broken.
type world struct {
	*testing.T
	*sim.World
	*registry
	sealers []*process
	nodes   []*standIn
	planner sealer.Planner
	writing bool

	roots      map[uint64][]byte   // leaves, as nodes saw them
	followed   *verify.RegistryKey // with every succession that anyone was shown
	signatures map[[2]uint64][64]byte
	newest     uint64
	interims   map[uint64]bool
	newestRoot []byte
	newestAt   time.Duration
	newestDate time.Time
	dates      map[uint64]time.Time
	longestGap time.Duration

	// anyClock says that a root may be dated by any sealer's clock. No two agree on the hour, so
	// that is so whenever the one in the middle is not heard.
	anyClock bool
	// mayFork has a second root for an epoch only noted in forked, for the test of a limit.
	mayFork bool
	forked  error
}

func newWorld(t *testing.T, sealers int, seed uint64) *world {
	return newWorldOf(t, smallRegistry(t, sealers), seed)
}

func newWorldOf(t *testing.T, r *registry, seed uint64) *world {
	w := &world{
		T: t, World: sim.New(t, seed), registry: r,
		writing: true, interims: map[uint64]bool{}, roots: map[uint64][]byte{}, dates: map[uint64]time.Time{}, signatures: map[[2]uint64][64]byte{},
	}
	w.Sent = w.overhear
	w.Outside = func(from, to wire.Peer, m wire.Message) {
		if !to.IsSealer() {
			w.nodes[to.Number()-1].receive(from, m)
		}
	}
	for i := range r.signers {
		p := w.addSealer(wire.Sealer(i + 1))
		if err := sealer.Create(p.fs(), dataDir, w.genesis); err != nil {
			t.Fatal(err)
		}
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

func (w *world) run(d time.Duration) { w.World.Run(d) }

func (w *world) await(what string, limit time.Duration, done func() bool) {
	w.Helper()
	if !w.RunUntil(limit, done) {
		w.Fatalf("at %v, epoch %d: still waiting for %s", w.Now(), w.newest, what)
	}
}

// seals requires that nodes see n more beats.
func (w *world) seals(n uint64) {
	w.Helper()
	from, beats := w.newest, uint64(0)
	w.await(fmt.Sprint(n, " beats after epoch ", from), 15*time.Second+time.Duration(n)*interval, func() bool {
		for ; from < w.newest; from++ {
			beats += oneIf(!w.interims[from+1])
		}
		return beats >= n
	})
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
	leads := func(p *process) bool { return p.up() && p.Leading() }
	w.await("a leader", 10*time.Second, func() bool { return slices.ContainsFunc(w.sealers, leads) })
	return w.sealers[slices.IndexFunc(w.sealers, leads)]
}

func (w *world) followers() []*process {
	leader := w.leader()
	return slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == leader })
}

func (w *world) isolate(peers ...wire.Peer) {
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(peers, from) != slices.Contains(peers, to)
	}
}

func (w *world) overhear(from, _ wire.Peer, m wire.Message) {
	if s, ok := m.(*wire.RootSignature); ok && s.Signature != (wire.Signature{}) {
		key := [2]uint64{s.Epoch, uint64(s.Signature.Sealer)}
		if old, signed := w.signatures[key]; signed && old != s.Signature.Bytes {
			w.Fatalf("%v shows that seat %d signed two roots for epoch %d", from, s.Signature.Sealer, s.Epoch)
		}
		w.signatures[key] = s.Signature.Bytes
	}
}

// sawRoot records a signed root that someone was shown.
func (w *world) sawRoot(data []byte) *verify.SignedRoot {
	w.Helper()
	signed, err := w.key.CheckSignedRoot(data)
	if err != nil {
		w.Fatal(err)
	}
	if w.followed, err = cmp.Or(w.followed, w.key).Follow(signed.Successions); err != nil {
		w.Fatal(err)
	}
	if leaf, seen := w.roots[signed.Epoch]; seen && !bytes.Equal(leaf, signed.Leaf()) {
		if w.forked = fmt.Errorf("epoch %d has two roots", signed.Epoch); !w.mayFork {
			w.Fatal(w.forked)
		}
	}
	w.roots[signed.Epoch], w.dates[signed.Epoch] = signed.Leaf(), signed.Time
	if signed.Epoch > w.newest {
		w.longestGap = max(w.longestGap, w.Now()-w.newestAt)
		w.newest, w.newestRoot, w.newestAt, w.newestDate = signed.Epoch, data, w.Now(), signed.Time
	}
	return signed
}

// A process is one sealer's machine, with its disk.
type process struct {
	*world
	*sim.Process
	*sealer.Sealer // of its last boot
	lost           []wire.Peer
	mount          func(vfs.FS) vfs.FS // unless nil, comes between the sealer and its disk
	mayFail        bool
	failure        error
	// successor, if set, is the state in which this machine was given the seat.
	successor      *ledger.State
	seats          *seating.Record  // outlasts a boot, as in a folder
	knowsSuccessor bool             // some boot has told its transport of a change of seats
	account        *memory.Account  // may be nil
	faults         errorfs.Injector // if set, sees each call to the disk
}

func (w *world) addSealer(id wire.Peer) *process {
	p := &process{world: w}
	p.Process = w.Add(id, func(env machine.Env, fs vfs.FS) (_ machine.Machine, err error) {
		if p.faults != nil {
			fs = errorfs.Wrap(fs, p.faults)
		}
		config := w.config(id)
		if p.successor != nil {
			config.Settings.RegistryKey, config.Settings.Sealers = p.successor.RegistryKey, p.successor.Sealers
			config.Signer = successorKey(id)
		}
		config.Lost, config.Planner, config.Account = p.lost, w.planner, p.account
		if p.seats == nil {
			if p.seats, err = seating.New(&config.Settings); err != nil {
				return nil, err
			}
		}
		if config.Seats = p.seats; p.mount != nil {
			fs = p.mount(fs)
		}
		p.Sealer, err = sealer.New(seatWatcher{env, p}, fs, dataDir, config)
		return p.Sealer, err
	})
	p.Skew = -time.Duration(id.Number()) * time.Hour
	p.Exited = func(err error) {
		if p.failure = err; err != nil && !p.mayFail {
			w.Failf("%v failed: %v", id, err)
		}
	}
	w.sealers = append(w.sealers, p)
	return p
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

// start returns once the sealer has opened its disk, unless that is stalled.
func (p *process) start() {
	p.Start()
	p.RunUntil(100*time.Millisecond, p.up)
}

func (p *process) up() bool   { return p.Machine != nil }
func (p *process) fs() vfs.FS { return p.Disk.Files.FS() }

// kill cuts the power: nobody is told, and unsynced writes may be lost.
func (p *process) kill() { p.CutPower() }

func (p *process) wipe() {
	p.kill()
	p.Disk.Files = sim.NewFiles()
}
