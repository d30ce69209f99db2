package appeals

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file notices a primary that orders appeals, and drops the same publishers' other writes (R21). One appeal has a
// backup watch the primary. Each further one counts if the primary had passed it over: it had the time and the room
// to put it in a batch unasked, and did not.
//
// Nobody can tell that from a publisher who appeals without cause, or cannot reach the primary. So it is no proof of
// censorship, and costs the primary only this shard, if the sealers' rule allows. Another member is the cure for each.

const (
	// An appeal stands for the time that it has waited since the last, up to maxBypassStep, so a burst counts as one.
	maxBypassStep = 20 * time.Second
	// A backup complains once those times come to bypassLimit. One part in bypassDecay of all time is taken off.
	bypassLimit = time.Minute
	bypassDecay = 16
	// Appeals that are further apart than watchTime add up to nothing.
	watchTime = maxBypassStep * bypassDecay
	// A primary that holds a write has ordered it within turnEpochs, though it may have missed the last batch of the first.
	turnEpochs = 2
)

// A bypass is for how long writes have had to reach one primary of a shard through this backup.
// It outlasts a generation, since a primary can bring about a new one.
type bypass struct {
	primary      wire.Peer
	sum, at      time.Duration
	watchedUntil time.Duration
	// recent has the parts of the watched batches since recentAt, and those of the maxBypassStep before.
	recent   [2]triedParts
	recentAt time.Duration
}

var bypassOf = shards.NewLocal[bypass]()

// triedParts are those of some batches. Unlike a plain write, a part can be in one and stay undecided.
type triedParts struct {
	ids     map[wire.RequestID]bool
	crowded bool // an honest primary would have turned others away
}

func (t *triedParts) excuse(id wire.RequestID) bool { return t.crowded || t.ids[id] }

func (b *bypass) left(now time.Duration) time.Duration { return max(0, b.sum-(now-b.at)/bypassDecay) }

// watchPrimary judges an appeal as it comes. One that comes early waits for the end of the primary's turn, which may clear it.
func (d *Docket) watchPrimary(s *shards.Shard, a *appeal) {
	b, now, id := bypassOf(s), d.env.Now(), a.part.ID
	if b.primary != s.State().Primary || now >= b.watchedUntil {
		*b = bypass{primary: s.State().Primary, at: now}
	} else if a.offered {
		a.passedOver = !b.recent[0].excuse(id) && !b.recent[1].excuse(id)
	} else {
		a.passedOver = !s.Ordered(a.part)
	}
	// It has had its time already for a write that is older than a batch may be.
	b.watchedUntil, a.turnEnd = now+watchTime, max(d.session.Epoch(), min(d.session.Epoch()+turnEpochs, id.Epoch+d.session.Settings().JudgedLag()))
	if d.isEarly(a) && slices.ContainsFunc(d.held, func(other *appeal) bool { return other.shard == s && d.isEarly(other) }) {
		a.passedOver = false // The two would count as one, so this one need not wait.
	}
}

func (d *Docket) isEarly(a *appeal) bool { return a.passedOver && d.session.Epoch() < a.turnEnd }

// watchBatch looks at a batch of s that has just been computed.
func (d *Docket) watchBatch(s *shards.Shard, batch *replica.Batch) {
	b, now := bypassOf(s), d.env.Now()
	if now >= b.watchedUntil {
		clear(b.recent[:])
		return
	}
	unasked := slices.Clone(batch.Body.Parts())
	for _, a := range d.held {
		if a.shard != s || !a.passedOver {
			continue
		}
		isPart, isWrite := func(p wire.Txn) bool { return p.ID == a.part.ID }, func(w wire.Write) bool { return w.ID == a.part.ID }
		if batch.Body.Judged < a.turnEnd {
			a.passedOver = !slices.ContainsFunc(unasked, isPart) && !slices.ContainsFunc(batch.Body.Writes(), isWrite)
		} else {
			unasked = slices.DeleteFunc(unasked, isPart)
		}
	}
	if b.recent[0].ids == nil || now-b.recentAt > maxBypassStep {
		b.recent[0], b.recent[1], b.recentAt = triedParts{ids: map[wire.RequestID]bool{}}, b.recent[0], now
	}
	for i := range unasked {
		b.recent[0].ids[unasked[i].ID] = true
	}
	b.recent[0].crowded = b.recent[0].crowded || replica.Crowded(unasked)
}

// noteBypass counts an appeal that has ended, if the primary had passed it over and it was decided since.
func (d *Docket) noteBypass(s *shards.Shard, a *appeal, result wire.Result) {
	if !a.passedOver || result.Epoch <= a.turnEnd || a.shard != s || bypassOf(s).primary != s.State().Primary {
		return
	}
	// The cap ends the complaint soon after the last appeal.
	b, now := bypassOf(s), d.env.Now()
	waited := time.Duration(result.Epoch-a.part.ID.Epoch) * d.session.Settings().EpochInterval
	b.sum, b.at = min(b.left(now)+min(waited, now-b.at, maxBypassStep), bypassLimit+maxBypassStep/bypassDecay), now
}

// Bypassed reports whether writes have had to come through this backup, and that has gone on for too long.
func (d *Docket) Bypassed(s *shards.Shard) bool {
	return bypassOf(s).primary == s.State().Primary && bypassOf(s).left(d.env.Now()) >= bypassLimit
}
