// Package sim runs machines on a clock, a network and disks made from a seed.
//
// One thing happens at a time, so a seed replays exactly. Jobs are coroutines:
// they give way while they wait for a peer or the disk, and a process can die
// between any two of its disk operations. The tests of this package run whole
// clusters; docs/testing.md describes them.
package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

var traceTable = crc64.MakeTable(crc64.ISO)

// A World is one run. All its methods belong to one goroutine.
type World struct {
	Network
	// Rand decides everything that is left to chance.
	Rand *rand.Rand
	// Story, if set, is told of faults, and gets the processes' logs.
	Story io.Writer

	tb      testing.TB
	now     time.Duration
	events  events
	count   uint64
	trace   hash.Hash64
	failure string

	processes []*Process
	corpses   []*boot
	running   *job
	idle      []*job
}

// New returns an empty world with a sound network. It ends with the test.
func New(tb testing.TB, seed uint64) *World {
	w := &World{tb: tb, Rand: rand.New(rand.NewPCG(seed, seed)), trace: crc64.New(traceTable)}
	w.Network = Network{MaxDelay: 2 * time.Millisecond, arrivals: map[[2]wire.Peer]time.Duration{}}
	tb.Cleanup(w.close)
	return w
}

func (w *World) close() {
	w.Story = nil
	for _, p := range w.processes {
		p.Exited = nil
		p.CutPower()
	}
	w.bury()
	for _, j := range w.idle {
		j.stop()
	}
	*w = World{} // A finished subtest is kept, with this method, until its parent ends.
}

// Now returns the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// UpTo returns a random duration below d.
func (w *World) UpTo(d time.Duration) time.Duration { return time.Duration(w.Rand.Int64N(int64(d))) }

// Chance returns true the given number of times in a hundred.
func (w *World) Chance(percent int) bool { return percent > 0 && w.Rand.IntN(100) < percent }

// After schedules do. Events for the same moment run in the order scheduled.
func (w *World) After(d time.Duration, do func()) {
	w.count++
	heap.Push(&w.events, &event{w.now + d, w.count, do})
}

// Run lets time pass.
func (w *World) Run(d time.Duration) {
	w.tb.Helper()
	w.RunUntil(d, func() bool { return false })
}

// RunUntil runs until done is true after some event, or limit has passed, and
// says which. It ends the test at the first Failf or panic.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	w.tb.Helper()
	end, reached := w.now+limit, false
	w.guard(func() {
		for !reached && w.failure == "" && len(w.events) > 0 && w.events[0].at <= end {
			e := heap.Pop(&w.events).(*event)
			w.now = e.at
			e.do()
			w.bury()
			reached = done()
		}
	})
	if w.failure != "" {
		w.tb.Fatal(w.failure)
	}
	if !reached {
		w.now = end
	}
	return reached
}

// guard turns a panic into a failure, so that it is reported with its seed.
func (w *World) guard(f func()) {
	defer func() {
		if problem := recover(); problem != nil {
			w.Failf("panic: %v\n%s", problem, debug.Stack())
		}
	}()
	f()
}

// Failf ends the test once the current event is over. Only the first call counts.
func (w *World) Failf(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, args...)
	}
}

// Tell adds a line to the Story.
func (w *World) Tell(format string, args ...any) {
	if w.Story != nil {
		_, _ = fmt.Fprintf(w.Story, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Record adds data and the time to the trace, which also has every message.
func (w *World) Record(data []byte) {
	_, _ = w.trace.Write(binary.LittleEndian.AppendUint64(nil, uint64(w.now)))
	_, _ = w.trace.Write(data)
}

// Trace returns a hash of everything recorded so far.
func (w *World) Trace() uint64 { return w.trace.Sum64() }

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// events is a heap with the next event first.
type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(*event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *events) Pop() any {
	e := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return e
}
