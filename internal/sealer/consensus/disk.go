package consensus

import (
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file moves the log to the disk, one job at a time, and reads a flawed file again.

// rereadInterval is how often a flawed file is read again.
const rereadInterval = time.Second

type disk struct {
	file *logfile.File
	// flaw and partial are those of the last reading, until a group has given the sealer its log.
	flaw    error
	partial bool

	busy      bool // a job has the file
	busySince time.Duration
	rereading bool
	rereadAt  time.Duration
	durable   uint64 // the last index that was written

	compactedBytes int // of the stretch that only Raft still has
}

// adopt starts from what was read, which has every entry that the state does.
func (r *Replica) adopt(reading logfile.Reading) error {
	r.log, r.disk.flaw, r.disk.partial = reading.Log, reading.Flaw, reading.Partial
	r.disk.file.Spare(reading.Stranger)
	if index, snapshot := r.log.Snapshot(); index > r.applied {
		r.applied = index
		if err := r.state.Restore(snapshot); err != nil {
			return fmt.Errorf("sealer log: %w", err)
		}
	}
	if r.log.Earlier().Index == 0 {
		return nil
	}
	entry, err := r.state.Upgrade(r.Unapplied())
	if err != nil {
		return fmt.Errorf("sealer log: %w", err)
	}
	r.log.Upgrade(entry)
	return nil
}

// reread tries a flawed file again, unless a leader is about to replace it.
func (r *Replica) reread() {
	d := &r.disk
	if d.flaw == nil || d.rereading || r.timing.clock < d.rereadAt || !r.troubled() {
		return
	}
	var reading logfile.Reading
	var err error
	d.rereading = true
	r.env.Go(machine.Urgent, func() { reading, err = d.file.Read(r.Checks) }, func() {
		if d.rereading, d.rereadAt = false, r.timing.clock+rereadInterval; d.flaw == nil || r.failed {
			return
		}
		if err == nil && reading.Kept() >= r.log.Kept() && (reading.Flaw == nil || reading.Last() > r.log.Last()) {
			r.env.Log().Info("more of the sealer's log has been read")
			err = r.adopt(reading)
		}
		if err != nil {
			r.fail(err)
		}
	})
}

// WantsSnapshot reports whether the log has grown enough to call Compact.
func (r *Replica) WantsSnapshot() bool {
	return r.group != nil && r.group.members != nil && r.log.WantsSnapshot()
}

// Compact replaces the entries up to index, which was Applied when the log wanted
// that, with a snapshot of the state at that index.
func (r *Replica) Compact(index uint64, snapshot []byte) {
	// Raft keeps one more stretch, so that a slow follower needs no snapshot. It also reads
	// the whole of a batch that is only partly applied.
	previous, _ := r.log.Snapshot()
	if g := r.group; g.members != nil {
		if previous = min(previous, g.raft.BasicStatus().Applied); previous >= must(g.memory.FirstIndex()) {
			check(g.memory.Compact(previous))
		}
	}
	before := r.log.EntryBytes()
	r.log.Compact(index, snapshot)
	r.disk.compactedBytes = before - r.log.EntryBytes()
	r.advance()
}

// HeldBytes returns about the memory of the snapshot and of both stretches of entries.
func (r *Replica) HeldBytes() int64 {
	_, snapshot := r.log.Snapshot()
	return int64(len(snapshot) + r.log.EntryBytes() + r.disk.compactedBytes)
}

// flush starts one write of all that waits, and reports whether it has answered Raft without one.
func (r *Replica) flush() bool {
	g, d := r.group, &r.disk
	if g == nil || d.busy {
		return false
	}
	if g.members != nil {
		// The next boot applies this much at once, and so knows where the keepers are that later entries name.
		r.heedKept()
		r.log.Keep(min(g.kept, g.raft.BasicStatus().GetCommit()))
	}
	requests, last := g.appends, r.log.Last()
	g.appends = nil
	respond := func() {
		for _, request := range requests {
			if r.group == g {
				r.respond(request)
			}
		}
	}
	save := d.file.Save(r.log, r.env.Log())
	if save == nil { // A term or a vote lasts only as long as the boot.
		respond()
		return len(requests) > 0
	}
	var err error
	d.busy, d.busySince = true, r.timing.clock
	r.env.Go(machine.Urgent, func() { err = save() }, func() {
		if d.busy, d.durable = false, last; err != nil {
			r.fail(fmt.Errorf("sealer log: %w", err)) // R13
			return
		}
		respond()
		r.advance()
	})
	return false
}

func (r *Replica) diskStalled() bool {
	return r.disk.busy && r.timing.clock-r.disk.busySince > diskTimeout
}
