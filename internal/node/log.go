package node

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/wal"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The kinds of WAL record.
const (
	batchRecord    = 1 // an encoded wire.Batch
	epochRecord    = 2 // an encoded epochEntry
	storedRecord   = 3 // an encoded storedEntry
	noticesRecord  = 4 // an encoded noticesEntry
	outcomesRecord = 5 // an encoded replica.Outcomes, from format 5 on
)

var errUnknownKind = fmt.Errorf("%w: unknown kind of record", codec.ErrVersion)

// stuckAppend is how long a record may wait to be durable before the node says it is stuck.
const stuckAppend = time.Second

// An epochEntry holds the newest signed root, and the cuts retired since the
// last entry, from which a replay learns the epochs of its batches.
type epochEntry struct {
	epoch      uint64
	signedRoot []byte
	cuts       []shardMark
}

type shardMark struct {
	shard uint32
	replica.Mark
	retired wire.Position
}

func (e *epochEntry) Walk(c *codec.C) {
	c.Version(wire.Version)
	codec.Uint(c, &e.epoch)
	c.Bytes(&e.signedRoot)
	codec.Each(c, &e.cuts, func(c *codec.C, m *shardMark) {
		codec.Uint(c, &m.shard)
		m.Walk(c)
		m.retired.Walk(c)
	})
}

type loggedBatch struct {
	shard *shard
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
}

// writeAhead is the node's side of its WAL. One append runs at a time, and
// takes everything that gathered during the one before.
type writeAhead struct {
	env       machine.Env
	shards    *shards.Table
	wal       *wal.Log
	logged    func(took time.Duration)
	next      appendJob
	cuts      []shardMark
	running   bool
	startedAt time.Duration
	// waitingSince is the since of the running append, and longestWait the most that
	// one has taken from then in this epoch.
	waitingSince, longestWait time.Duration
	// full says that the last append gave wal.ErrFull, and outOfRoom that the disk itself was the reason.
	full, outOfRoom bool
	bytes           int64 // since the last checkpoint
	// lost is set from when the disk is found to lack earlier records until a checkpoint repeats them.
	lost bool
	// unsettled says that the batches which were replayed are not durable before the first append.
	unsettled bool
	noticed   *noticed
	// removeOld deletes the segments before a checkpoint, once its records are durable.
	removeOld func() error
	// keep is Node.keepSegments.
	keep func(checkpoint uint64) uint64
}

// openLog replays the WAL into the replicas, which link what they can once
// they have a base and the sealers' word. It refuses a log with an intact record
// of another release, which the next checkpoint would otherwise delete.
func (n *Node) openLog() (err error) {
	n.log.wal, err = wal.Open(n.fs, n.fs.PathJoin(n.dir, "wal"), uint64(n.boot), func(record []byte) error {
		n.log.bytes += int64(len(record))
		return n.replay(record)
	})
	if err != nil {
		return err
	}
	n.log.unsettled, n.log.keep = n.log.wal.Unsettled(), n.keepSegments
	if err := n.log.wal.Damage(); err != nil {
		n.upkeep.noticed.add(err)
	}
	return nil
}

func (n *Node) replay(record []byte) error {
	if body, ok := bytes.CutPrefix(record, []byte{batchRecord}); ok {
		batch, err := replica.Parse(body, 0)
		if err != nil {
			return err
		}
		// Neither a load nor a repair has any use for a batch that the store has.
		if s := n.shards.Add(batch.Body.Shard); batch.Seq > s.StoredSeq() {
			s.Receive(batch)
		}
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{storedRecord}); ok {
		var e storedEntry
		if err := codec.Decode(body, &e); err != nil {
			return err
		}
		for _, s := range e {
			n.shards.Add(s.shard).Checkpointed(s.seq)
		}
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{noticesRecord}); ok {
		n.hearsay.logged = bytes.Clone(body)
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{outcomesRecord}); ok {
		var o replica.Outcomes
		if err := codec.Decode(body, &o); err != nil {
			return err
		}
		n.shards.Add(o.Shard).ReplayOutcomes(&o)
		return nil
	}
	body, ok := bytes.CutPrefix(record, []byte{epochRecord})
	if !ok {
		return errUnknownKind
	}
	var e epochEntry
	if err := codec.Decode(body, &e); err != nil {
		return err
	}
	n.session.ReplayRoot(e.epoch, e.signedRoot)
	for _, m := range e.cuts {
		n.shards.Add(m.shard).Replay(m.Mark, m.retired)
	}
	return nil
}

// eachBatch reads the batches that are on the disk, stored or not. It does not run on the loop.
func (l *writeAhead) eachBatch(use func(b *wire.Batch, again func() *wire.Batch)) {
	batchOf := func(record []byte) *wire.Batch {
		b := new(wire.Batch)
		if body, ok := bytes.CutPrefix(record, []byte{batchRecord}); !ok || codec.Decode(body, b) != nil {
			return nil
		}
		return b
	}
	l.wal.Reread(func(record []byte, again func() []byte) {
		if b := batchOf(record); b != nil {
			use(b, func() *wire.Batch { return batchOf(again()) })
		}
	})
}

func (l *writeAhead) add(kind byte, body []byte) {
	if len(l.next.records) == 0 {
		l.next.since = l.env.Now()
	}
	l.next.records = append(l.next.records, wal.Record{Kind: kind, Body: body})
	l.bytes += int64(len(body))
	l.shards.Soon()
}

// addBatch logs a batch, and touches its shard once that is durable.
func (l *writeAhead) addBatch(s *shard, batch *replica.Batch) {
	l.add(batchRecord, batch.Raw)
	l.next.batches = append(l.next.batches, loggedBatch{s, batch})
}

// logEpoch logs the newest notices and cuts, and how far the store is, unless the records would only pile up before a stuck disk.
func (n *Node) logEpoch() {
	if !n.stuck() || n.log.next.checkpoint {
		n.logStored()
		n.logNotices()
		n.logCuts()
	}
	n.log.cuts = nil
}

func (n *Node) logCuts() {
	n.log.add(epochRecord, codec.Append(nil, &epochEntry{n.session.Root().Epoch, n.session.Root().Signed, n.log.cuts}))
	n.log.cuts = nil
}

// waited returns for how long the oldest record has been waiting for the disk.
func (l *writeAhead) waited() time.Duration {
	if !l.running {
		return 0
	}
	return l.env.Now() - l.waitingSince
}

// stalled reports whether the disk hangs, or is too slow to keep up.
func (l *writeAhead) stalled() bool { return l.waited() > stuckAppend }

func (l *writeAhead) start() {
	now := l.env.Now()
	if l.running || len(l.next.records) == 0 || l.full && now-l.startedAt < retryWait {
		return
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
			l.noticed.add(err)
		}
		if l.full, l.outOfRoom = errors.Is(err, wal.ErrFull), durable.IsFull(err); l.full {
			l.next = appendJob{
				l.env.Now(), append(job.records, l.next.records...), append(job.batches, l.next.batches...), job.checkpoint || l.next.checkpoint,
			}
			l.running = false
			return
		}
		if err != nil {
			// What the disk holds is now unknown, and a second fsync could lie (R13).
			l.env.Fail(err)
			return
		}
		l.logged(l.env.Now() - l.startedAt)
		l.longestWait, l.unsettled = max(l.longestWait, l.waited()), false
		// A crash from here on leaves these batches in the log, ahead of the
		// store, where a restart finds them. Only now may they be attested (R1).
		for _, logged := range job.batches {
			logged.batch.Durable = true
			l.shards.Touch(logged.shard)
		}
		if job.checkpoint {
			l.removeOld = l.wal.Detach(l.keep(segment), segment)
		}
		l.running = false
		l.shards.Soon()
	})
}
