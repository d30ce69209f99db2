// Package timeline logs, for each epoch, when the batches that it sealed passed each stage on this node.
//
// It shows which stage of which machine made an epoch's writes late; see journal/where-the-time-goes.md.
// It is off unless the log is at the level debug, since it adds a line for each epoch.
package timeline

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// maxUnreadable bounds the epochs that wait to be logged.
const maxUnreadable = 16

// transit is about how long before a seal an attestation must leave.
const transit = 50 * time.Millisecond

// stages has the times at which a batch, or the last of several, passed each. Zero is for not yet.
type stages struct{ closed, durable, computed time.Duration }

type followed struct {
	stages
	batch  *replica.Batch
	seq    uint64
	writes int
	led    bool
	missed bool
}

var unsealed = shards.NewLocal[[]followed]()

type epoch struct {
	number      uint64
	notice, age time.Duration

	led, writes, missed int
	// Of those that missed, so many were not ready on this node in time, and so many had missed a seal before.
	unready, again int
	first          time.Duration // when the first of the led batches was closed
	last           stages        // of the led batches
	backed         time.Duration // when the last of the others that were ready by the seal became so
}

// A Recorder belongs to a node's loop.
type Recorder struct {
	env        machine.Env
	shards     *shards.Table
	delay      func() time.Duration
	on         bool
	unreadable []epoch
}

// New returns a Recorder, whose lines also have the node's delay.
func New(env machine.Env, table *shards.Table, delay func() time.Duration) *Recorder {
	return &Recorder{env: env, shards: table, delay: delay, on: env.Log().Enabled(context.Background(), slog.LevelDebug)}
}

// Observe notes the stages that the batches of s have passed since the last call.
func (r *Recorder) Observe(s *shards.Shard) {
	if !r.on || !s.Listed() {
		return
	}
	now, before := r.env.Now(), *unsealed(s)
	var list []followed
	s.Batches(func(b *replica.Batch) {
		if b.Seq <= s.State().Cut.Seq {
			return
		}
		f := followed{stages: stages{closed: now}, batch: b, seq: b.Seq, writes: b.Requests(), led: s.Leads()}
		if i := slices.IndexFunc(before, func(f followed) bool { return f.batch == b }); i >= 0 {
			f = before[i]
		}
		if b.Durable && f.durable == 0 {
			f.durable = now
		}
		if b.Version != nil && f.computed == 0 {
			f.computed = now
		}
		list = append(list, f)
	})
	*unsealed(s) = list
}

// Sealed is called when the shards have the states of an epoch that was sealed so long ago, and before they are observed again.
func (r *Recorder) Sealed(number uint64, age time.Duration) {
	if !r.on {
		return
	}
	e := epoch{number: number, notice: r.env.Now(), age: age}
	for _, s := range r.shards.All() {
		for i := range *unsealed(s) {
			f := &(*unsealed(s))[i]
			e.add(f, f.seq <= s.State().Cut.Seq)
		}
		*unsealed(s) = slices.DeleteFunc(*unsealed(s), func(f followed) bool { return f.seq <= s.State().Cut.Seq })
	}
	r.unreadable = append(r.unreadable[max(0, len(r.unreadable)-maxUnreadable):], e)
}

func (e *epoch) add(f *followed, sealed bool) {
	sealedAt := e.notice - e.age
	switch ready := max(f.durable, f.computed); {
	case f.led && sealed:
		if e.led == 0 || f.closed < e.first {
			e.first = f.closed
		}
		e.led, e.writes = e.led+1, e.writes+f.writes
		e.last = stages{max(e.last.closed, f.closed), max(e.last.durable, f.durable), max(e.last.computed, f.computed)}
	case f.led && f.closed < sealedAt:
		if e.missed++; f.missed {
			e.again++
		}
		if f.missed = true; f.durable == 0 || f.computed == 0 || ready > sealedAt-transit {
			e.unready++
		}
	case sealed && f.durable > 0 && f.computed > 0 && ready < sealedAt:
		e.backed = max(e.backed, ready)
	}
}

// Readable is called when all the epochs that were sealed can be read, and their writes answered.
// The times in an epoch's line are milliseconds from its notice.
func (r *Recorder) Readable() {
	for _, e := range r.unreadable {
		line := []any{"epoch", e.number, "batches", e.led, "writes", e.writes, "missed", e.missed, "unready", e.unready, "again", e.again, "delay", r.delay().Milliseconds()}
		stage := func(name string, at time.Duration) {
			if at != 0 {
				line = append(line, name, (at - e.notice).Milliseconds())
			}
		}
		stage("first_closed", e.first)
		stage("closed", e.last.closed)
		stage("durable", e.last.durable)
		stage("computed", e.last.computed)
		stage("backed", e.backed)
		stage("sealed", e.notice-e.age)
		stage("readable", r.env.Now())
		r.env.Log().Debug("the stages of an epoch", line...)
	}
	r.unreadable = r.unreadable[:0]
}
