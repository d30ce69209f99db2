package pipeline

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides which epochs are logged. A node logs each, so that it can serve the newest after a start
// without sealers (R10), unless it is dormant: none of its shards has changed or been read for a while.

const (
	// A node is dormant after dormantBeats, and then logs one beat in dormantStride. A keeper syncs each root anyway.
	dormantBeats, dormantStride = 16, 32
	// A start recalls the newest notices, up to so many and of so many bytes.
	recalledNotices, recalledBytes = 2 * dormantStride, 1 << 20
)

// epochs is what a Log knows of the epochs in it.
type epochs struct {
	neededAt, loggedAt time.Duration
	logged             uint64
	last               *wire.Notice
	// These are from the replay: the newest records of notices, oldest first, and the last statement.
	notices     [][]byte
	noticeBytes int
	statement   []byte
}

// Noticed follows each notice, once the shards have retired what they can. With leisure, the epoch waits up to a beat
// for the fsync of a batch, unless this node leads a shard that it has changed. That halves the fsyncs of a light backup.
func (l *Log) Noticed(m *wire.Notice, leisure bool) {
	e, now, interval := &l.epochs, l.env.Now(), l.session.Interval()
	if e.last == nil || len(l.cuts) > 0 || !m.Repeats(e.last) {
		e.neededAt = now
	}
	if e.last = m; !l.Dormant() || l.session.Keeps() || now-e.loggedAt >= dormantStride*interval-interval/2 {
		restsUntil := l.next.restsUntil
		if len(l.next.records) == 0 {
			restsUntil = now + interval - interval/8
		}
		led := func(s wire.SealedShard) bool { return s.Primary == l.session.Self() && s.CutEpoch == m.Epoch }
		if l.AddEpoch(); leisure && len(l.next.records) > 0 && !l.session.Keeps() && !l.Dormant() && !slices.ContainsFunc(m.Shards, led) {
			l.next.restsUntil = restsUntil
		}
	}
}

// Dormant reports whether nothing has needed an epoch of this node for a while.
func (l *Log) Dormant() bool {
	return l.env.Now()-l.epochs.neededAt >= dormantBeats*l.session.Interval()
}

// NeedEpoch ends a dormancy, since a reader has come.
func (l *Log) NeedEpoch() {
	l.epochs.neededAt = l.env.Now()
	l.LogNewest()
}

// LogNewest logs the newest epoch unless it is logged, since the sealers may have stopped. A dormant node stays so:
// one late seal would otherwise cost every node of the registry an fsync at each of the next dormantBeats.
func (l *Log) LogNewest() {
	if l.session.Informed() && l.epochs.logged < l.session.Epoch() {
		l.AddEpoch()
	} else if l.next.restsUntil != 0 {
		l.next.restsUntil = l.env.Now()
		l.shards.Soon()
	}
}

func (e *epochs) replayNotices(body []byte) {
	e.notices, e.noticeBytes = append(e.notices, body), e.noticeBytes+len(body)
	for len(e.notices) > 1 && (len(e.notices) > recalledNotices || e.noticeBytes > recalledBytes) {
		e.noticeBytes -= len(e.notices[0])
		e.notices[0], e.notices = nil, e.notices[1:]
	}
}

// TakeNotices returns the last records of notices that the replay found, oldest first, and the last statement or nil.
func (l *Log) TakeNotices() (records [][]byte, statement []byte) {
	records, statement, l.epochs.notices, l.epochs.statement = l.epochs.notices, l.epochs.statement, nil, nil
	return records, statement
}
