package pipeline

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/wal"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// stuckAppend is how long a record may wait to be durable before the node says it is stuck.
const stuckAppend = time.Second

type loggedBatch struct {
	shard *shards.Shard
	batch *replica.Batch
}

// An appendJob is what one fsync covers.
type appendJob struct {
	since   time.Duration // when the first record came
	records []wal.Record
	batches []loggedBatch
	// With a checkpoint, the records start a new segment and repeat every batch
	// that is neither in the store nor queued for it.
	checkpoint bool
	// restsUntil, unless zero, is for how long the records may wait for others. They are only of epochs then.
	restsUntil time.Duration
}

// A LogHost is the rest of the node, as its Log sees it.
type LogHost interface {
	// Stuck reports whether the node's disk or memory keeps it from making progress.
	Stuck() bool
	// Notices returns the newest notices as they are to be logged, or nil.
	Notices() []byte
	// Trimming tells that the notices which have been logged so far are about to go.
	Trimming()
	// NeedsMend reports whether the logged batches of s may be the last trace of its records.
	NeedsMend(s *shards.Shard) bool
	// Logged tells how long an append took.
	Logged(took time.Duration)
	// Noticed tells of damage to the WAL.
	Noticed(err error)
}

// A Log is the node's side of its WAL. One append runs at a time, and
// takes everything that gathered during the one before.
type Log struct {
	env     machine.Env
	session *session.Session
	shards  *shards.Table
	store   *store.Store
	host    LogHost
	wal     *wal.Log

	next      appendJob
	cuts      []shardMark
	running   bool
	startedAt time.Duration
	// waitingSince is the since of the running append, and longestWait the most that
	// one has taken from then in this epoch. lastWait is the result of the last Committer.EndEpoch.
	waitingSince, longestWait, lastWait time.Duration
	// full says that the last append gave wal.ErrFull.
	full  bool
	bytes int64 // since the last checkpoint
	// lost is set from when the disk is found to lack earlier records until a checkpoint repeats them.
	lost bool
	// unsettled says that the batches which were replayed are not durable before the first append.
	unsettled bool
	// written says that the segments may have batches.
	written bool
	epochs  epochs
	// removeOld deletes the segments before a checkpoint, once its records are durable.
	removeOld func() error
}

// NewLog returns a Log that has yet to be opened.
func NewLog(env machine.Env, session *session.Session, table *shards.Table, store *store.Store, host LogHost) *Log {
	return &Log{env: env, session: session, shards: table, store: store, host: host, written: true}
}

// Open replays the WAL in dir into the replicas, which link what they can once
// they have a base and the sealers' word. It refuses a log with an intact record
// of another release, which the next checkpoint would otherwise delete.
func (l *Log) Open(fs vfs.FS, dir string) (err error) {
	l.wal, err = wal.Open(fs, dir, uint64(l.session.Boot()), func(record []byte) error {
		l.bytes += int64(len(record))
		return l.replay(record)
	})
	if err != nil {
		return err
	}
	l.unsettled = l.wal.Unsettled()
	if err := l.wal.Damage(); err != nil {
		l.host.Noticed(err)
	}
	return nil
}

// WAL returns the files, for those who close them or look after what the disk has failed to read.
func (l *Log) WAL() *wal.Log { return l.wal }

func (l *Log) add(kind byte, body []byte) {
	if len(l.next.records) == 0 || l.next.restsUntil != 0 {
		l.next.since, l.next.restsUntil = l.env.Now(), 0
	}
	l.next.records = append(l.next.records, wal.Record{Kind: kind, Body: body})
	l.bytes += int64(len(body))
	l.shards.Soon()
}

// Waited returns for how long the oldest record has been waiting for the disk.
func (l *Log) Waited() time.Duration {
	if !l.running {
		return 0
	}
	return l.env.Now() - l.waitingSince
}

// Stalled reports whether the disk hangs, or is too slow to keep up.
func (l *Log) Stalled() bool { return l.Waited() > stuckAppend }

// StallsAt returns when the running append would count as stalled, if one runs and does not yet.
func (l *Log) StallsAt() (at time.Duration, running bool) {
	return l.waitingSince + stuckAppend, l.running && !l.Stalled()
}

// Excuse takes a time in which the process was paused off the wait for the disk.
func (l *Log) Excuse(pause time.Duration) { l.waitingSince = min(l.waitingSince+pause, l.env.Now()) }

// Full reports whether the last append found no room or no descriptor. Its records wait, and are tried again.
func (l *Log) Full() bool { return l.full }

// Settled reports whether the batches that were replayed are durable. Nothing may be attested before.
func (l *Log) Settled() bool { return !l.unsettled }

// PutOff reports whether all that has gathered is plain batches that this node leads. If so, the time until now is not held against the disk.
func (l *Log) PutOff() bool {
	if len(l.next.records) > len(l.next.batches) || l.running || slices.ContainsFunc(l.next.batches, func(b loggedBatch) bool { return !b.shard.Leads() || !b.batch.Plain() }) {
		return false
	}
	l.next.since = l.env.Now()
	return true
}

// Start appends what has gathered, unless an append is under way.
func (l *Log) Start() {
	now := l.env.Now()
	if l.running || len(l.next.records) == 0 || l.full && now-l.startedAt < retryWait || now < l.next.restsUntil {
		return
	}
	if l.next.restsUntil != 0 {
		l.next.since = now
	}
	job := l.next
	l.next, l.running, l.startedAt, l.waitingSince = appendJob{}, true, now, job.since
	var (
		err     error
		segment uint64
	)
	l.env.Go(machine.Urgent, func() {
		if job.checkpoint {
			if segment, err = l.wal.Rotate(); err != nil {
				return
			}
		}
		err = l.wal.Append(job.records)
	}, func() {
		if err := l.wal.Lost(); err != nil {
			l.lost = true
			l.host.Noticed(err)
		}
		if l.full = errors.Is(err, wal.ErrFull); l.full {
			l.next = appendJob{
				since: l.env.Now(), records: append(job.records, l.next.records...), batches: append(job.batches, l.next.batches...),
				checkpoint: job.checkpoint || l.next.checkpoint,
			}
			l.running = false
			return
		}
		if err != nil {
			// What the disk holds is now unknown, and a second fsync could lie (R13).
			l.env.Fail(err)
			return
		}
		l.host.Logged(l.env.Now() - l.startedAt)
		l.longestWait, l.unsettled = max(l.longestWait, l.Waited()), false
		// A crash from here on leaves these batches in the log, ahead of the
		// store, where a restart finds them. Only now may they be attested (R1).
		for _, logged := range job.batches {
			logged.batch.Durable = true
			l.shards.Touch(logged.shard)
		}
		if job.checkpoint {
			l.removeOld = l.wal.Detach(l.keepSegments(segment), segment)
		}
		l.running = false
		l.shards.Soon()
	})
}

// keptSegments is the WAL's segment before which the others stay for a shard's mend, or zero.
var keptSegments = shards.NewLocal[uint64]()

// keepSegments returns the segment before which the WAL stays, now that a checkpoint has begun the given one.
// A shard stores no more batches while it waits, so it keeps only what came before the first checkpoint of that time.
func (l *Log) keepSegments(checkpoint uint64) (before uint64) {
	for _, s := range l.shards.All() {
		if !l.host.NeedsMend(s) {
			*keptSegments(s) = 0
		} else if *keptSegments(s) == 0 {
			*keptSegments(s) = checkpoint
		}
		before = max(before, *keptSegments(s))
	}
	return before
}

// Slow reports whether anything has waited long for the disk in this epoch or the last.
func (l *Log) Slow() bool { return max(l.lastWait, l.longestWait, l.Waited()) > wire.SlowLogWait }
