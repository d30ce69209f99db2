package pipeline

import (
	"bytes"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file has the records of the WAL, and their replay.

// The kinds of WAL record.
const (
	batchRecord     = 1 // an encoded wire.Batch
	epochRecord     = 2 // an encoded epochEntry
	storedRecord    = 3 // an encoded storedEntry
	noticesRecord   = 4 // an encoded noticesEntry
	outcomesRecord  = 5 // an encoded replica.Outcomes, from format 5 on
	statementRecord = 6 // a signed statement, from format 6 on
)

var errUnknownKind = fmt.Errorf("%w: unknown kind of record", codec.ErrVersion)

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

// A storedEntry says which batch the store had of each shard at a seal. A store
// that has lost its newest version edits cannot tell that from a crash by itself.
type storedEntry []storedShard

type storedShard struct {
	shard uint32
	seq   uint64
}

func (e *storedEntry) Walk(c *codec.C) {
	codec.Each(c, (*[]storedShard)(e), func(c *codec.C, s *storedShard) {
		codec.Uint(c, &s.shard)
		codec.Uint(c, &s.seq)
	})
}

// AddBatch logs a batch, and touches its shard once that is durable.
func (l *Log) AddBatch(s *shards.Shard, batch *replica.Batch) {
	l.add(batchRecord, batch.Raw)
	l.written = true
	l.next.batches = append(l.next.batches, loggedBatch{s, batch})
}

// AddOutcomes logs what a replica has decided.
func (l *Log) AddOutcomes(o *replica.Outcomes) { l.add(outcomesRecord, codec.Append(nil, o)) }

// AddEpoch logs the newest notices and cuts, and how far the store is, unless the records would only pile up before a stuck disk.
func (l *Log) AddEpoch() {
	if !l.host.Stuck() || l.next.checkpoint {
		l.addStored()
		if body := l.host.Notices(); body != nil {
			l.add(noticesRecord, body)
		}
		if body := l.session.Statement(); body != nil {
			l.add(statementRecord, body)
		}
		l.addCuts()
		l.session.Logged()
		l.epochs.logged, l.epochs.loggedAt = l.session.Epoch(), l.env.Now()
	}
	l.cuts = nil
}

func (l *Log) addCuts() {
	l.add(epochRecord, codec.Append(nil, &epochEntry{l.session.Root().Epoch, l.session.Root().Signed, l.cuts}))
	l.cuts = nil
}

func (l *Log) addStored() {
	var e storedEntry
	for _, s := range l.shards.All() {
		if seq, ok := l.store.StoredSeq(s.Shard()); ok && s.Base() != nil {
			e = append(e, storedShard{s.Shard(), seq})
		}
	}
	l.add(storedRecord, codec.Append(nil, &e))
}

// AddDropped takes back what AddEpoch has said of shards that the node is about to delete.
func (l *Log) AddDropped(numbers []uint32) {
	for _, number := range numbers {
		l.add(storedRecord, codec.Append(nil, &storedEntry{{shard: number}}))
	}
}

func (l *Log) replay(record []byte) error {
	if body, ok := bytes.CutPrefix(record, []byte{batchRecord}); ok {
		batch, err := replica.Parse(body, 0)
		if err != nil {
			return err
		}
		// Neither a load nor a repair has any use for a batch that the store has.
		if s := l.shards.Add(batch.Body.Shard); batch.Seq > s.StoredSeq() {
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
			l.shards.Add(s.shard).Checkpointed(s.seq)
		}
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{noticesRecord}); ok {
		l.epochs.replayNotices(bytes.Clone(body))
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{statementRecord}); ok {
		l.epochs.statement = bytes.Clone(body)
		return nil
	}
	if body, ok := bytes.CutPrefix(record, []byte{outcomesRecord}); ok {
		var o replica.Outcomes
		if err := codec.Decode(body, &o); err != nil {
			return err
		}
		l.shards.Add(o.Shard).ReplayOutcomes(&o)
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
	l.session.ReplayRoot(e.epoch, e.signedRoot)
	for _, m := range e.cuts {
		l.shards.Add(m.shard).Replay(m.Mark, m.retired)
	}
	return nil
}

// EachBatch reads the batches that are on the disk, stored or not. It does not run on the loop.
func (l *Log) EachBatch(use func(b *wire.Batch, again func() *wire.Batch)) {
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
