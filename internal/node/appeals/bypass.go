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
// to give it a chance unasked, and did not. For a plain write a batch is that chance. chances.go says what it is for a part.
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
	chances      chances
}

var bypassOf = shards.NewLocal[bypass]()

func (b *bypass) left(now time.Duration) time.Duration { return max(0, b.sum-(now-b.at)/bypassDecay) }

// watchPrimary judges an appeal as it comes. One that comes early waits for the end of the primary's turn, which may clear it.
func (d *Docket) watchPrimary(s *shards.Shard, a *appeal) {
	b, now, id := bypassOf(s), d.env.Now(), a.part.ID
	if b.primary != s.State().Primary || now >= b.watchedUntil {
		*b = bypass{primary: s.State().Primary, at: now}
	} else if a.offered {
		a.passedOver = !b.chances.excuse(a.part)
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
	b := bypassOf(s)
	if d.env.Now() >= b.watchedUntil {
		return
	}
	b.chances.noteBatch(batch)
	for _, a := range d.held {
		if a.shard == s && a.passedOver && batch.Body.Judged < a.turnEnd {
			a.passedOver = !slices.ContainsFunc(batch.Body.Writes(), func(w wire.Write) bool { return w.ID == a.part.ID })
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
		b.chances.sealed(s.State(), d.session.Epoch(), d.env.Now(), d.session.Interval())
		watch.Shards = append(watch.Shards, s.Shard())
	}
	if len(watch.Shards) > 0 && !d.session.Interim() {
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
