package sim

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// dawn is the true time of day at which a world begins.
var dawn = time.Unix(1_800_000_000, 0)

// TrueTime returns the time of day that a clock without Skew shows.
func (w *World) TrueTime() time.Time { return dawn.Add(w.now) }

// An Opener makes a machine from its disk. It runs in a job.
type Opener func(machine.Env, vfs.FS) (machine.Machine, error)

// A Process is a node or a sealer with its disk, over all its boots.
type Process struct {
	ID   wire.Peer
	Disk Disk
	// Machine is nil while the process is down or opening its disk.
	Machine machine.Machine
	// OpenFirst, if set, makes a second machine, as a node's keeper is. That is First, which is opened before
	// Machine and is given the stream messages from then on, but no ticks or requests.
	OpenFirst Opener
	First     machine.Machine
	// Skew is how far its time of day is out. DriftPercent is how much faster its
	// timers run, from the next start on.
	Skew         time.Duration
	DriftPercent int
	// CoreCount is how many cores it believes it has.
	CoreCount int
	// BatchTime is how long each Batch job computes, as on cores that have too much to do.
	BatchTime time.Duration
	// YieldTime is how much longer it takes unless it is overdue, as beside a program that takes most of the cores.
	YieldTime time.Duration
	// UpkeepTime is how long each Upkeep or Vital job computes.
	UpkeepTime time.Duration
	// CheckTime is how much longer each piece of the check after a start takes.
	CheckTime time.Duration
	// JobTime bounds how long a job waits for a core, and again for the loop.
	JobTime time.Duration
	// ParallelTime is how long work takes that a job spreads over the cores.
	ParallelTime time.Duration
	// Prices, if set at a start, give it a Core in place of all those times but JobTime. CoreCount must be 1.
	Prices *Prices
	// Stepped, if set, is called after everything that the loop runs.
	Stepped func()
	// Ticks counts those that its machines were given.
	Ticks int
	// Exited, if set, is called after each boot has ended, with the error if it
	// ended itself.
	Exited func(error)

	world       *World
	open        Opener
	boot        *boot // nil while it is down
	pausedUntil time.Duration
	closed      bool // it has ended on a machine that still runs
}

// Add returns a new process with an empty disk, which is not started yet.
func (w *World) Add(id wire.Peer, open Opener) *Process {
	p := &Process{ID: id, Disk: Disk{Files: NewFiles()}, CoreCount: 2, JobTime: 2 * time.Millisecond, world: w, open: open}
	w.processes = append(w.processes, p)
	return p
}

// Down reports whether no boot of the process is running or starting.
func (p *Process) Down() bool { return p.boot == nil }

// Start boots the process, unless it is running.
func (p *Process) Start() {
	if p.boot != nil {
		return
	}
	w := p.world
	w.Tell("%v starts", p.ID)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.Rand.Uint64())
	b := &boot{Process: p, started: w.now, drift: p.DriftPercent, rand: rand.NewChaCha8(seed)}
	b.log = slog.New(slog.DiscardHandler)
	if w.Story != nil {
		b.log = slog.New(slog.NewTextHandler(storyWriter{p}, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	p.boot, p.pausedUntil, p.closed = b, 0, false
	if p.Prices != nil {
		b.core = newCore(b)
	}
	fs := &mount{files: p.Disk.Files, boot: b}
	var err error
	p.Go(func() {
		var m machine.Machine
		if err = b.openFirst(fs); err != nil {
			return
		}
		if m, err = p.open(b, fs); err == nil {
			b.machine = m
		}
	}, func() {
		if err != nil {
			b.Fail(err)
			return
		}
		p.Machine = b.machine
		b.tick()
	})
}

func (b *boot) openFirst(fs vfs.FS) error {
	if b.OpenFirst == nil {
		return nil
	}
	m, err := b.OpenFirst(b, fs)
	if err != nil {
		return err
	}
	if b.first = m; b.ended.Load() {
		return errEnded
	}
	b.First = m
	return nil
}

// FirstOf returns the machine that OpenFirst made for the boot that an Opener is given.
func FirstOf(env machine.Env) machine.Machine { return env.(*boot).first }

var errEnded = errors.New("the boot ended as it began")

// Kill ends the process as kill -9 does. Its connections break, and what it has
// not synced stays in the operating system's cache.
func (p *Process) Kill() {
	if p.boot != nil {
		p.world.Tell("%v is killed", p.ID)
		p.boot.end(nil)
		p.world.hangUp(p.ID)
	}
}

// CutPower ends the process and tells nobody. Each write that was not synced is
// kept, torn or lost.
func (p *Process) CutPower() {
	p.world.Tell("%v loses power", p.ID)
	if p.boot != nil {
		p.boot.end(nil)
	}
	p.Disk.Files, p.closed = p.Disk.Files.afterPowerLoss(p.world.Rand), false
}

// Pause freezes the loop and the jobs for a while, as SIGSTOP does.
func (p *Process) Pause(d time.Duration) {
	p.world.Tell("%v is paused for %v", p.ID, d)
	p.pausedUntil = max(p.pausedUntil, p.world.now+d)
}

// Go runs work in a job of the running boot, and then done on its loop. If the
// boot ends first, done is not called.
func (p *Process) Go(work, done func()) { p.boot.Go(machine.Urgent, work, done) }

// A boot is one run of a process, and its machine.Env.
//
// A boot that has ended keeps a private copy of the disk and reaches nobody. Its
// jobs then run to their ends unseen, so that its files can be closed.
type boot struct {
	core     *Core // nil unless it has Prices
	jobTurns *sched.Turns
	turnsDue time.Duration // when they are next advanced

	*Process
	machine, first machine.Machine
	started        time.Duration
	drift          int
	rand           *rand.ChaCha8
	log            *slog.Logger
	held           []func() // events that came during a pause
	jobs           []*job
	dialing        []wire.Peer

	ended atomic.Bool
	cause error
}

// loop runs f now, or after a pause, or never if the boot has ended.
func (b *boot) loop(f func()) {
	switch w := b.world; {
	case b.ended.Load():
	case w.now < b.pausedUntil || len(b.held) > 0:
		if b.held = append(b.held, f); len(b.held) == 1 {
			w.After(b.pausedUntil-w.now, b.wake)
		}
	default:
		if f(); b.Stepped != nil && b.Machine != nil {
			b.Stepped()
		}
	}
}

func (b *boot) wake() {
	held := b.held
	b.held = nil
	for _, f := range held {
		b.loop(f)
	}
}

func (b *boot) tick() {
	if s, ok := b.machine.(machine.Sleeper); !ok || b.Now() >= s.TickDue() {
		b.Ticks++
		b.machine.Tick()
	}
	b.world.After(machine.TickInterval, func() { b.loop(b.tick) })
}

func (b *boot) end(cause error) {
	b.ended.Store(true)
	b.cause, b.boot, b.Machine, b.First, b.closed = cause, nil, nil, nil, true
	b.Disk.Files, b.Disk.crashIn = b.Disk.Files.Clone(), 0
	b.world.corpses = append(b.world.corpses, b)
}

// bury finishes the jobs of the boots that have ended, and closes their machines.
func (w *World) bury() {
	for len(w.corpses) > 0 {
		b := w.corpses[0]
		w.corpses = w.corpses[1:]
		for len(b.jobs) > 0 {
			b.jobs[0].resume()
		}
		for _, m := range []machine.Machine{b.machine, b.first} {
			if c, ok := m.(io.Closer); ok {
				_ = c.Close() // Nobody will read that copy of the disk.
			}
		}
		if b.Exited != nil {
			b.Exited(b.cause)
		}
	}
}

func (b *boot) Now() time.Duration {
	elapsed := b.world.now - b.started
	return elapsed + elapsed/100*time.Duration(b.drift)
}

func (b *boot) Uptime() time.Duration { return b.Now() }
func (b *boot) Wall() time.Time       { return b.world.TrueTime().Add(b.Skew) }
func (b *boot) Rand() *rand.ChaCha8   { return b.rand }
func (b *boot) Log() *slog.Logger     { return b.log }
func (b *boot) Learn([]wire.PeerInfo) {}
func (b *boot) Abandon(wire.Peer)     {}
func (b *boot) Cores() int            { return b.CoreCount }

func (b *boot) Send(to wire.Peer, m wire.Message) {
	if !b.ended.Load() {
		b.world.Send(b.ID, to, m)
		b.redial(to)
	}
}

func (b *boot) Post(f func()) {
	if !b.ended.Load() {
		b.world.After(0, func() { b.loop(f) })
	}
}

func (b *boot) Parallel(n int, f func(int)) {
	if b.ParallelTime > 0 {
		b.world.running.sleep(b.ParallelTime)
	}
	for i := range n {
		f(i)
	}
}

func (b *boot) Fail(err error) {
	if !b.ended.Load() {
		b.exit(err)
	}
}

func (b *boot) exit(err error) {
	b.world.Tell("%v exits: %v", b.ID, err)
	b.end(err)
	b.world.hangUp(b.ID)
}

// A storyWriter puts a process's log lines in the Story, without the real time.
type storyWriter struct{ p *Process }

func (s storyWriter) Write(line []byte) (int, error) {
	_, rest, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	s.p.world.Tell("%v %s", s.p.ID, rest)
	return len(line), nil
}
