package appeals

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file notices a primary that orders appeals, and drops the same publishers' other writes (R21). One appeal has a
// backup watch the primary. Each further one counts if the primary had passed it over: it had the time and the room
// to give it a chance unasked, and did not. For a plain write a batch is that chance. chances.go says what it is for a part.
//
// Dishonest nodes can feign such an excuse, so it only buys time. A second sum has every appeal, however it was excused
// and however it ended, and has a later limit. The excuses are there so that a censor goes before its honest partners.
//
// Nobody can tell that from a publisher who appeals without cause, or cannot reach the primary. So it is no proof of
// censorship, and costs the primary only this shard, if the sealers' rule allows. Another member is the cure for each.

const (
	// An appeal stands for the time that it has waited since the last, up to maxBypassStep, so a burst counts as one.
	maxBypassStep = 20 * time.Second
	// A backup complains once those times come to bypassLimit, or to excusedLimit with those of the excused appeals.
	bypassLimit, excusedLimit = time.Minute, 3 * time.Minute
	// One part in bypassDecay of all time is taken off.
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
	passedOver   delay
	watchedUntil time.Duration
	chances      chances
}

var bypassOf = shards.NewLocal[bypass]()

// delaysOf has the delay of all of a shard's appeals, under each primary. So none clears its own by giving the shard up for a while.
var delaysOf = shards.NewLocal[map[wire.Peer]delay]()

// A delay is the sum of the times that some appealed writes have waited, as of the last of them.
type delay struct{ sum, at time.Duration }

func (d delay) left(now time.Duration) time.Duration { return max(0, d.sum-(now-d.at)/bypassDecay) }

// plus adds a write that has waited until now. The sum stops just past the limit, which ends the complaint soon after the last appeal.
func (d delay) plus(waited, now, limit time.Duration) delay {
	return delay{min(d.left(now)+min(waited, now-d.at, maxBypassStep), limit+maxBypassStep/bypassDecay), now}
}

// watchPrimary judges an appeal as it comes. One that comes early waits for the end of the primary's turn, which may clear it.
func (d *Docket) watchPrimary(s *shards.Shard, a *appeal) {
	b, now, id := bypassOf(s), d.env.Now(), a.part.ID
	if _, decided := s.Outcome(a.part); !decided {
		a.against = s.State().Primary
	}
	if b.primary != s.State().Primary || now >= b.watchedUntil {
		*b = bypass{primary: s.State().Primary, passedOver: delay{at: now}}
	} else if a.offered {
		a.passedOver = !b.chances.excuse(a.part)
	} else {
		a.passedOver = !s.Ordered(a.part)
	}
	// It has had its time already for a write that is older than a batch may be.
	b.watchedUntil, a.turnEnd = now+watchTime, max(d.session.Epoch(), min(d.session.Epoch()+turnEpochs, id.Epoch+d.session.Settings().JudgedLag()))
	if !a.offered && d.session.Histories().Of(a.part.Ops[0].Key, d.session.Epoch()) != nil {
		a.turnEnd = d.session.Epoch() + turnEpochs // Its key may be busy, which only the next batches will show.
	}
	if d.isEarly(a) && slices.ContainsFunc(d.held, func(other *appeal) bool { return other.shard == s && d.isEarly(other) }) {
		a.passedOver = false // The two would count as one, so this one need not wait.
	}
}

func (d *Docket) isEarly(a *appeal) bool { return a.passedOver && d.session.Epoch() < a.turnEnd }

// watchBatch looks at a batch of s that has just been computed.
func (d *Docket) watchBatch(s *shards.Shard, batch *replica.Batch) {
	b := bypassOf(s)
	if d.env.Now() >= b.watchedUntil {
		return
	}
	b.chances.noteBatch(batch)
	for _, a := range d.held {
		if a.shard == s && a.passedOver && batch.Body.Judged < a.turnEnd {
			_, rival := a.inDated(batch)
			a.passedOver = (a.offered || !rival) && !slices.ContainsFunc(batch.Body.Writes(), func(w wire.Write) bool { return w.ID == a.part.ID })
		}
	}
}

// Sealed follows each notice. It asks the leading sealer how that seal found the watched shards, and judges the seals before.
func (d *Docket) Sealed() {
	watch := wire.Watch{Home: d.session.Home(), Epoch: d.session.Epoch()}
	for _, s := range d.shards.Routes() {
		b := bypassOf(s)
		if d.env.Now() >= b.watchedUntil || b.primary != s.State().Primary {
			b.chances = chances{}
			continue
		}
		b.chances.sealed(d.session.Epoch(), d.env.Now(), d.session.Settings().SealGap())
		watch.Shards = append(watch.Shards, s.Shard())
	}
	if len(watch.Shards) > 0 {
		d.session.Report().Watch = new(watch)
	}
	for _, a := range d.held {
		if a.offered && a.passedOver {
			a.passedOver = !bypassOf(a.shard).chances.excuse(a.part)
		}
	}
}

// Received takes the answer.
func (d *Docket) Received(from wire.Peer, m *wire.Receipts) {
	if from != d.session.Home() || m.Epoch != d.session.Epoch() {
		return
	}
	for i := range m.Shards {
		if s := d.shards.Get(m.Shards[i].Shard); s != nil && d.env.Now() < bypassOf(s).watchedUntil {
			bypassOf(s).chances.at(m.Epoch).receipt = &m.Shards[i]
		}
	}
}

// noteBypass counts an appeal that has ended. It counts as passed over only if it was decided after the primary's turn.
func (d *Docket) noteBypass(s *shards.Shard, a *appeal, result wire.Result) {
	if a.shard != s {
		return
	}
	now := d.env.Now()
	waitedUntil := func(epoch uint64) time.Duration {
		return time.Duration(d.session.BeatOf(epoch)-d.session.BeatOf(a.part.ID.Epoch)) * d.session.Settings().EpochInterval
	}
	if b := bypassOf(s); a.passedOver && result.Epoch > a.turnEnd && b.primary == s.State().Primary {
		b.passedOver = b.passedOver.plus(waitedUntil(result.Epoch), now, bypassLimit)
	}
	if all := delaysOf(s); a.against != 0 {
		if *all == nil {
			*all = map[wire.Peer]delay{}
		}
		maps.DeleteFunc(*all, func(_ wire.Peer, old delay) bool { return old.left(now) == 0 })
		(*all)[a.against] = (*all)[a.against].plus(waitedUntil(d.session.Epoch()), now, excusedLimit)
	}
}

// Bypassed reports whether writes have had to come through this backup for too long, and if so whether the primary has had excuses.
func (d *Docket) Bypassed(s *shards.Shard) (bypassed, excused bool) {
	b, primary, now := bypassOf(s), s.State().Primary, d.env.Now()
	if b.primary == primary && b.passedOver.left(now) >= bypassLimit {
		return true, false
	}
	bypassed = (*delaysOf(s))[primary].left(now) >= excusedLimit
	return bypassed, bypassed
}
