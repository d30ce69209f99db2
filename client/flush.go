package client

import (
	"math/rand/v2"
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
	// They also wait while their node rests, until a round trip and restMargin before its
	// round, and a random part of up to a third of the rest. No rest counts as over maxRest.
	restMargin   = 60 * time.Millisecond
	maxRest      = 2 * time.Second
	maxRoundTrip = 500 * time.Millisecond
	// With fewer nodes all writes wait together, until one node has maxRestingWrites.
	maxRestingWrites = 256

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

// ripeAt returns when a lane's writes will have waited long enough for more, unless there are enough already.
func (l *lane) ripeAt(at time.Duration) time.Duration {
	switch {
	case len(l.again) > 0 || len(l.fresh) >= goodMessageWrites:
		return at
	case at < l.openAt:
		return l.openAt
	case l.closeAt <= at && at < l.reopenAt:
		return l.reopenAt
	}
	return l.fresh[0].queuedAt + maxLinger - wideStep
}

// mayRest reports whether all the writes that wait are for nodes that have no use for them yet. They wait
// for half of what is left of a rest, so a link that carries the load at all has time to carry them.
func (w *writer) mayRest(at time.Duration) (may bool) {
	for _, l := range w.lanes {
		if !l.waiting() {
			continue
		}
		if l.stream == nil || len(l.again) > 0 || len(l.fresh) >= maxRestingWrites {
			return false
		}
		since := l.fresh[0].queuedAt
		if missed := l.closeAt <= since && at < l.reopenAt; !missed && at+maxWideStep >= (since+l.closeAt-l.stream.roundTrip)/2 {
			return false
		}
		may = true
	}
	return may
}

// noteRest takes the node's word on how long it rests. Its next comes with the results, soon after the round.
func (l *lane) noteRest(rest, at time.Duration) {
	if rest = min(rest, maxRest); rest > restMargin+l.stream.roundTrip {
		l.closeAt, l.reopenAt = at+rest, at+rest+rest*3/4
		l.openAt = at + rest - restMargin - l.stream.roundTrip - rand.N(rest/3)
	}
}

// board takes the writes that are to leave now from their lanes, and those that never will. None leaves unless roots are fresh.
func (w *writer) board(fresh bool) (departures []departure, ended []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at, blocked, lingering, wide := remote.Now(), false, false, len(w.lanes) > wideLanes
	nextRipe := at + maxWideStep
	if !wide && w.hadCompany && w.flushAt <= at && at < w.flushedAt+maxRest && w.mayRest(at) {
		w.flushAt = at + maxWideStep
	}
	var narrow []*lane
	var crowdBytes int64
	for name, l := range w.lanes {
		if l.takesTurns() {
			crowdBytes += l.stream.unansweredBytes
		}
		if l.stream != nil && l.stream.overdue(at) {
			l.stream.end(errSilent)
			continue
		}
		if !l.waiting() {
			if l.stream == nil {
				delete(w.lanes, name)
			}
			continue
		}
		if s := w.openStream(l); at < s.heldUntil || !fresh {
			continue
		} else if s.open() && wide && l.ripeAt(at) > at {
			lingering, nextRipe = true, min(nextRipe, l.ripeAt(at))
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
	departures = append(departures, boardInTurn(narrow, crowdBytes, at)...)
	for _, l := range narrow {
		ended = append(ended, l.expire(at, &w.client.options)...)
	}
	if lingering && at >= w.flushAt {
		w.flushedAt, w.flushAt = at, max(at+wideStep, nextRipe)
	} else if len(departures) > 0 {
		w.hadCompany = len(departures) > 1 || len(departures[0].writes) > 1
		w.flushedAt, w.flushAt = at, at+lingerAfter(departures, at-w.flushedAt)
	}
	if (blocked || lingering) && at < w.flushAt {
		w.wakeToFlush()
	} else if blocked {
		w.wakeBy(at + minLinger)
	}
	return departures, ended
}
