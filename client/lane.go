package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file is the client's side of flow control. A node says how many bytes of writes
// this client may have unanswered there, its credit, and the rest wait in a lane.

const (
	maxMessageWrites = 8192
	maxMessageBytes  = 1 << 20 // before the last write
	// refusalRest is how long a whole credit's worth of refused writes takes to come back. A
	// node refuses at once, so otherwise it would read a whole backlog again and again.
	refusalRest = time.Second
)

var noCredit = verdict{outcome: Refused, reason: Overloaded, detail: "the node gave no credit for it in time"}

// partsLane ends the name of a node's second lane, for the parts of transactions. Those may hold their
// credit for epochs, so they have a stream of their own. The large ones have a third, and a spare one.
const partsLane, largePartsLane, spareLane = " parts", " large parts", " spare"

// A lane holds the writes that wait for one node. writer.mu guards it.
type lane struct {
	name, url string
	stream    *stream // nil unless one is open or being opened
	// fresh writes have had no attempt. The two queues take turns, so neither a backlog
	// nor a shard that refuses everything can keep the other's writes waiting.
	// Parts of transactions are all in again, where no node's rest parts them. They leave in one order
	// for all nodes, which would otherwise fill their credit with parts of different transactions.
	fresh, again queue
	partBytes    int64 // of those, but for the ones that are shed
	unordered    bool
	// loaded is the writer's list, which may be nil in tests, and isLoaded says that the lane is in it.
	loaded   *[]*lane
	isLoaded bool

	restingBytes int64 // of refused writes, as of restedAt
	restedAt     time.Duration
	decidedAt    time.Duration // when the node last decided a write, or had none only since the link was full
	failure      verdict       // the last since then, if any

	// If the node rests between its rounds, one of them is at roundAt, and writes are to come a margin before.
	rests           bool
	roundAt, margin time.Duration
	// addedAt is when the last write came, and meanGap how far apart the recent ones have.
	addedAt, meanGap time.Duration
}

type queue []*pending

func (q *queue) pop() *pending {
	p := (*q)[0]
	if (*q)[0], *q = nil, (*q)[1:]; len(*q) == 0 {
		*q = nil
	}
	return p
}

func (q *queue) bytes() (sum int64) {
	for _, p := range *q {
		sum += int64(p.Size())
	}
	return sum
}

// takesTurns reports whether l shares a slow link's window with other lanes. A transaction needs all its parts
// at their nodes at once, however slow the link, so there the window only limits which are released.
func (l *lane) takesTurns() bool {
	return l.stream != nil && l.stream.narrowBytes > 0 && l.name == l.url
}

func (l *lane) waiting() bool { return len(l.fresh)+len(l.again) > 0 }

// head returns one of the writes that have waited longest. There must be one.
func (l *lane) head() *pending {
	if len(l.again) > 0 {
		return l.again[0]
	}
	return l.fresh[0]
}

func (l *lane) add(p *pending, at time.Duration) {
	if l.countPart(p, 1); !l.isLoaded && l.loaded != nil {
		*l.loaded, l.isLoaded = append(*l.loaded, l), true
	}
	l.addedAt, l.meanGap = at, l.meanGap+(min(at-l.addedAt, maxRest)-l.meanGap)/steadyWrites
	if p.queuedAt = at; p.attempts == 0 && !p.isPart() {
		l.fresh = append(l.fresh, p)
	} else {
		l.unordered = l.unordered || p.isPart() && len(l.again) > 0 && comparePlaces(p, l.again[len(l.again)-1]) < 0
		l.again = append(l.again, p)
	}
}

// release returns p, which has left the lane. Waiting behind writes that the node
// decided is no failure, so that time does not count against its patience.
func (l *lane) release(p *pending) *pending {
	p.waitedBehind(l.decidedAt)
	l.countPart(p, -1)
	return p
}

// takeIf removes the chosen writes.
func (l *lane) takeIf(chosen func(*pending) bool) (taken []*pending) {
	for _, q := range []*queue{&l.again, &l.fresh} {
		kept := (*q)[:0]
		for _, p := range *q {
			if chosen(p) {
				taken = append(taken, l.release(p))
			} else {
				kept = append(kept, p)
			}
		}
		clear((*q)[len(kept):])
		*q = kept
	}
	return taken
}

// note takes account of how an attempt ended.
func (l *lane) note(v verdict, bytes int64, at time.Duration) {
	if v.claims() {
		l.decidedAt, l.failure = at, verdict{}
		return
	}
	l.rest(at)
	l.failure, l.restingBytes = v, l.restingBytes+bytes
}

// noteEnd takes account of the end of the stream. One that has only now proved too wide for the link says nothing of the node.
func (l *lane) noteEnd(at time.Duration) {
	s := l.stream
	wasWide := s.narrowBytes == 0
	if s.overdue(at) {
		s.narrow()
	}
	if len(s.flights) > 0 && (!wasWide || s.narrowBytes == 0) {
		l.failure = verdict{reason: Unreachable}
	}
}

func (l *lane) rest(at time.Duration) {
	credit := l.stream.credit
	rested := float64(credit) * float64(at-l.restedAt) / float64(refusalRest)
	l.restingBytes, l.restedAt = int64(max(0, float64(min(l.restingBytes, credit))-rested)), at
}

// urgent reports whether the first of again was lost on a link that may be too slow for it to take turns before its id is too old.
func (l *lane) urgent() bool {
	return l.stream.narrowBytes > 0 && l.again[0].last.reason == Unreachable
}

// board removes the writes for which the open stream has credit, as messages.
func (l *lane) board(at time.Duration) (messages [][]*pending) {
	l.rest(at)
	room := l.stream.credit
	if l.takesTurns() {
		room = l.stream.window()
	}
	room = min(room-l.stream.unansweredBytes-l.restingBytes, l.stream.stride.room())
	if room > 0 && l.unordered {
		slices.SortStableFunc(l.again, comparePlaces)
		l.unordered = false
	}
	for lead := int64(0); room > 0 && l.waiting(); {
		var message []*pending
		for size := int64(0); room > 0 && l.waiting() && size < l.stream.messageBytes() && len(message) < maxMessageWrites; {
			// lead is how many more bytes the fresh writes have had than the others.
			from, sign := &l.fresh, int64(1)
			if len(l.fresh) == 0 || len(l.again) > 0 && (lead >= 0 || l.urgent()) {
				from, sign = &l.again, -1
			}
			p := l.release(from.pop())
			bytes := int64(p.Size())
			message, room, size, lead = append(message, p), room-bytes, size+bytes, lead+sign*bytes
		}
		messages, l.stream.usedAt = append(messages, message), at
	}
	return messages
}

// uncreditedBytes returns how much of the queues waits for credit, and not just for an echo.
func (l *lane) uncreditedBytes() int64 {
	if l.stream.stride.room() >= l.stream.credit {
		return math.MaxInt64
	}
	return l.again.bytes() + l.fresh.bytes() + l.stream.unansweredBytes + l.restingBytes - l.stream.credit
}

// expire removes the writes that are to wait no longer, each with its last verdict: all
// that have waited out their patience while the node failed others and decided nothing, and with
// MaxCreditWait those that have waited that long for credit. A message that is still on its way has not failed.
func (l *lane) expire(at time.Duration, options *Options) (expired []*pending) {
	stalled := max(options.WritePatience, httpwire.DefaultWait)
	overdue := func(q queue) bool {
		return options.MaxCreditWait > 0 && len(q) > 0 && at-q[0].queuedAt > options.MaxCreditWait
	}
	var uncreditedBytes int64
	if (overdue(l.again) || overdue(l.fresh)) && l.stream != nil && l.stream.open() {
		uncreditedBytes = l.uncreditedBytes()
	}
	for _, q := range []*queue{&l.again, &l.fresh} {
		for len(*q) > 0 {
			p := (*q)[0]
			v := noCredit
			if l.failure != (verdict{}) && at-max(p.queuedAt, l.decidedAt) > stalled {
				v.reason, v.detail = cmp.Or(l.sharedReason(), v.reason), "the node has stopped taking writes"
			} else if uncreditedBytes <= 0 || !overdue(*q) {
				break
			}
			uncreditedBytes -= int64(p.Size())
			l.countPart(p, -1)
			if expired = append(expired, q.pop()); p.attempts == 0 {
				p.last = v
			}
		}
	}
	return expired
}

// sharedReason returns the reason of the last failure, unless that was about the one write which met it.
func (l *lane) sharedReason() Reason {
	if r := l.failure.reason; r != Forbidden && r != BadInput && r != IDTooOld && r != Conflict && r != Expired {
		return r
	}
	return ""
}
