package client

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Writes leave for all nodes together, so that they share one signature. An idle client's
// write leaves at once, and later ones wait for company.
const (
	minLinger, maxLinger = 25 * time.Millisecond, 150 * time.Millisecond
	// A message costs a node about as much as a few writes do, so within those limits
	// the wait is for goodMessageWrites to each node.
	goodMessageWrites = 16
	// With over wideLanes nodes to write to, messages that are short of that leave one by one,
	// as each has waited maxLinger, in steps of wideStep to maxWideStep. Thousands at once would keep the
	// client's reads waiting in the network, and their nodes gain little from one signature.
	wideLanes             = 64
	wideStep, maxWideStep = 10 * time.Millisecond, 50 * time.Millisecond
	// Writes also wait while their node rests, until a round trip and one to two restMargins before its round. No rest counts as over maxRest.
	restMargin   = 30 * time.Millisecond
	maxRest      = 2 * time.Second
	maxRoundTrip = 500 * time.Millisecond
	// They leave in two steps if that is over longRest away, so that a client which stalls makes only its newest writes miss the round.
	longRest = 300 * time.Millisecond
	// So many writes or bytes have company enough.
	maxRestingWrites, maxRestingBytes = 256, 128 << 10
	// A lane is steady if its last steadyWrites or so have come less than steadyGap apart.
	steadyWrites, steadyGap = 16, 50 * time.Millisecond
	// One with fewer, but two or more in a round, is thin. Its margin varies thinSpread times as much, since
	// the messages of a thousand such publishers would otherwise reach the node together.
	thinSpread = 5

	// maxIDEpochLag is by how many epochs a request id may be old when it is first sent.
	maxIDEpochLag = 2
	// A frame takes about this much beyond its writes' sizes, for each write and once.
	proofBytes, signerBytes = 200, 1024
)

// wakeToFlush has run send what is waiting, as soon as it may. The caller holds mu.
func (w *writer) wakeToFlush() {
	w.wakeBy(w.flushAt)
}

// A departure is a message on its way from a lane to its stream.
type departure struct {
	stream *stream
	writes []*pending
	frame  []byte
	slow   bool // the stream is narrow
}

// flush sends the writes for which there is credit.
func (w *writer) flush() {
	date := w.statements.Date()
	departures, ended := w.board(date.Fresh)
	departures, needless := dropNeedless(departures)
	if w.depart(departures, date); len(needless) > 0 {
		ended = append(ended, needless...)
		w.wakeSoon() // Their credit is unused.
	}
	if len(ended) > 0 {
		go w.finish(ended) // A slow callback must not hold up the other writes.
	}
}

// sign signs the writes of some messages. Nearly always they all get one deadline, and so share signatures.
func (w *writer) sign(departures []departure, date outcomes.Date) {
	usual, count := date.Deadline(1), 0
	for _, d := range departures {
		count += len(d.writes)
	}
	all := make([]*wire.Write, 0, count)
	others, parts := map[uint64][]*wire.Write{}, map[uint64][]*wire.Txn{}
	for _, d := range departures {
		if !d.writes[0].isPart() {
			groupByShard(d.writes)
		}
		for _, p := range d.writes {
			switch deadline := p.leave(date, d.slow); {
			case p.isPart():
				parts[deadline] = append(parts[deadline], &p.part.Txn)
			case deadline == usual:
				all = append(all, &p.Write)
			default:
				others[deadline] = append(others[deadline], &p.Write)
			}
		}
	}
	w.signer.SignUntil(usual, all)
	for deadline, writes := range others {
		w.signer.SignUntil(deadline, writes)
	}
	for deadline, txns := range parts {
		w.signer.SignTxnsUntil(deadline, txns)
	}
}

// depart signs messages together, and launches them.
func (w *writer) depart(departures []departure, date outcomes.Date) {
	w.sign(departures, date)
	// Once the writes can be answered or recalled, their owners may reuse the keys and values.
	var message httpwire.Writes
	for i := range departures {
		d, size := &departures[i], signerBytes
		message.Writes, message.Parts = slices.Grow(message.Writes[:0], len(d.writes)), message.Parts[:0]
		for _, p := range d.writes {
			if size += p.Size() + proofBytes; p.isPart() {
				message.Parts, p.part.Proof = append(message.Parts, p.part.Txn), wire.WriteProof{}
				continue
			}
			message.Writes = append(message.Writes, p.Write)
			p.Proof = wire.WriteProof{} // Another attempt is signed anew.
		}
		d.frame = httpwire.AppendFrame(make([]byte, 0, size), &message)
	}
	var unsent []*pending
	w.mu.Lock()
	for _, d := range departures {
		if d.stream.open() {
			w.launch(d.stream, d.writes, d.frame)
		} else {
			unsent = append(unsent, d.writes...)
		}
	}
	w.mu.Unlock()
	// Their proofs can be rebuilt from those of the writes that did leave, so they count as lost on the way.
	for _, p := range unsent {
		p.last = verdict{reason: Unreachable, detail: "the connection ended as the write was leaving"}
	}
	if len(unsent) > 0 {
		go w.settle(unsent)
	}
}

// groupByShard makes the writes of each shard neighbours, in the message and so in the signed tree. They go on
// to their backups in one batch, and then share most of their proofs' bytes and hashes. A node may refuse the
// end of a message, so the shards come in the order of their first writes, and none is always last.
func groupByShard(writes []*pending) {
	if len(writes) <= 2 {
		return
	}
	ranks, places := map[uint32]int32{}, make([]int32, len(writes))
	starts := []int32{0}
	for i, p := range writes {
		rank, seen := ranks[p.route.Shard]
		if !seen {
			rank, starts = int32(len(ranks)), append(starts, 0)
			ranks[p.route.Shard] = rank
		}
		places[i] = rank
		starts[rank+1]++
	}
	for rank := range len(ranks) {
		starts[rank+1] += starts[rank]
	}
	for i, p := range slices.Clone(writes) {
		writes[starts[places[i]]] = p
		starts[places[i]]++
	}
}

// lingerAfter returns the wait after writes that took so long to gather. A lone write
// shows no company to wait for.
func lingerAfter(departures []departure, took time.Duration) time.Duration {
	writes := 0
	for _, d := range departures {
		writes += len(d.writes)
	}
	if writes == 1 || took > 2*maxLinger {
		return minLinger
	}
	return min(max(took*time.Duration(goodMessageWrites*len(departures))/time.Duration(writes), minLinger), maxLinger)
}

// ripeAt returns when a lane's writes will have waited long enough for more, given whether the client has over wideLanes.
func (l *lane) ripeAt(wide bool) time.Duration {
	if len(l.again) > 0 || len(l.fresh) >= maxRestingWrites || len(l.fresh)*l.fresh[0].Size() >= maxRestingBytes {
		return math.MinInt64
	}
	since, steady := l.fresh[0].queuedAt, l.meanGap < steadyGap
	lingered := since
	if wide && len(l.fresh) < goodMessageWrites {
		lingered += maxLinger - wideStep
	}
	deadline, rests := l.deadlineFor(since, wide)
	switch {
	case !rests || l.stream.narrowBytes > 0 || !wide && !steady && 2*l.meanGap > l.stream.roundGap:
		return lingered
	case !wide && !steady:
		return l.thinRipeAt(deadline)
	case steady && deadline-since <= longRest:
		return deadline
	}
	// The few writes of many publishers would be a burst for the node if all came at the deadline.
	return max(lingered, since+(deadline-since)*3/4)
}

// thinRipeAt has a thin lane send one message for each round, given the deadline of the first that its writes can make.
// They try for that one, however near it is, unless it has had its message (journal/many-publishers.md).
func (l *lane) thinRipeAt(deadline time.Duration) time.Duration {
	own := deadline - (thinSpread-1)*(l.margin-restMargin)
	if l.stream.usedAt >= own {
		own += l.stream.roundGap
	}
	return own
}

// deadlineFor returns when the writes that have waited since a time should leave for the first round that they can
// make, if the node has told of that or of one beside it. Unless the client is wide, those that come later still try for it.
func (l *lane) deadlineFor(since time.Duration, wide bool) (deadline time.Duration, known bool) {
	for n := time.Duration(-1); n <= 1 && l.rests; n++ {
		last := l.roundAt + n*l.stream.roundGap - l.stream.roundTrip
		if deadline = last - l.margin; since < deadline || !wide && since < last {
			return deadline, true
		}
	}
	return 0, false
}

// noteRest takes the node's word on how long it rests. Its next comes with the results, about a round later.
func (l *lane) noteRest(rest, at time.Duration) {
	l.rests, l.roundAt = rest > 0, at+min(rest, maxRest)
}

// board takes the writes that are to leave now from their lanes, and those that never will. None leaves unless roots are fresh.
func (w *writer) board(fresh bool) (departures []departure, ended []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at, blocked, lingering, wide := remote.Now(), false, false, len(w.lanes) > wideLanes
	nextRipe := at + maxWideStep
	if !wide {
		nextRipe = at + minLinger
	}
	var narrow []*lane
	w.loaded = slices.DeleteFunc(w.loaded, func(l *lane) bool {
		l.isLoaded = l.waiting()
		return !l.isLoaded
	})
	for _, l := range w.loaded {
		if l.stream != nil && l.stream.overdue(at) {
			l.stream.end(errSilent)
			continue
		}
		if s := w.openStream(l); at < s.heldUntil || !fresh {
			continue
		} else if s.open() && l.ripeAt(wide) > at {
			lingering, nextRipe = true, min(nextRipe, l.ripeAt(wide))
		} else if s.open() && at >= w.flushAt && l.takesTurns() {
			narrow = append(narrow, l)
		} else if s.open() && at >= w.flushAt {
			for _, writes := range l.board(at) {
				departures = append(departures, departure{stream: s, writes: writes, slow: s.narrowBytes > 0})
			}
			ended = append(ended, l.expire(at, &w.client.options)...)
		}
		// Otherwise a frame from the node brings the next chance.
		blocked = blocked || l.waiting() && l.stream.open() && (at < w.flushAt || l.restingBytes > 0)
	}
	if len(narrow) > 0 {
		departures = append(departures, boardInTurn(narrow, w.crowdBytes(), at)...)
	}
	for _, l := range narrow {
		ended = append(ended, l.expire(at, &w.client.options)...)
	}
	if lingering && at >= w.flushAt {
		w.flushedAt, w.flushAt = at, max(at+wideStep, nextRipe)
	} else if len(departures) > 0 {
		w.flushedAt, w.flushAt = at, at+lingerAfter(departures, at-w.flushedAt)
	}
	if (blocked || lingering) && at < w.flushAt {
		w.wakeToFlush()
	} else if blocked {
		w.wakeBy(at + minLinger)
	}
	return departures, ended
}

// crowdBytes returns what is unanswered on the streams that share a slow link. The caller holds mu.
func (w *writer) crowdBytes() (bytes int64) {
	for _, l := range w.lanes {
		if l.takesTurns() {
			bytes += l.stream.unansweredBytes
		}
	}
	return bytes
}
