package peers

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file says when pulses go, and to whom. A pulse takes three steps, between which the node's
// other parts have their say: [Set.BeginPulse], [Set.DraftPulses] and [Set.SpacePulses].

const (
	// PulseInterval is how often shards are reviewed, and the least time between two pulses.
	PulseInterval = machine.Beat
	// MaxPulseShift is how early each pulse may come, until they fall on the beat.
	MaxPulseShift = PulseInterval / 8
	// PauseThreshold is the gap between ticks beyond which this process, and not
	// its peers, is taken to have been silent.
	PauseThreshold = 400 * time.Millisecond
	// BusyPulses is how many pulses RecentWrites is a sum over, since clients send a resting node its writes in a few bursts.
	BusyPulses = 8
	// A node is busy if it takes writesPerPulse for each pulse that it would send.
	writesPerPulse = 8
)

// PulseDue reports whether it is time for a pulse.
func (ps *Set) PulseDue() bool { return ps.env.Now() >= ps.pulseAt }

// PulseBy has the next pulse come no later than the given time.
func (ps *Set) PulseBy(at time.Duration) { ps.pulseAt = min(ps.pulseAt, at) }

// Pulses returns the number of the newest pulse.
func (ps *Set) Pulses() uint64 { return ps.pulses }

// RecentWrites returns a fading sum of the writes that the node has taken.
func (ps *Set) RecentWrites() uint64 { return ps.writes }

// RelyUntil has p get pulses as from a primary for a time, since it must soon notice if this node fails.
func (p *Peer) RelyUntil(at time.Duration) { p.reliesUntil = at }

// BeginPulse counts a pulse and sets the time of the next, given the writes that the node has taken since the last.
func (ps *Set) BeginPulse(writes uint64) {
	ps.writes += writes - ps.writes/BusyPulses
	ps.busy = ps.writes >= BusyPulses*writesPerPulse*uint64(len(ps.ordered))
	ps.pulseAt = ps.env.Now() + PulseInterval - min(machine.SinceBeat(ps.beatTime()), MaxPulseShift)
	passed := uint64((ps.env.Now() - ps.pulsedAt + PulseInterval - machine.TickInterval) / PulseInterval)
	ps.pulses, ps.pulsedAt, ps.stride = ps.pulses+min(max(passed, 1), ps.stride), ps.env.Now(), 1
}

// DraftPulses gives each peer a Draft. That has what own says of the node's health, what this package
// knows, and the shards that are not ready, among them those that the node declines to follow.
func (ps *Set) DraftPulses(own wire.Pulse, declines func(*shards.Shard) bool) {
	own.Boot, own.Count, own.Epoch, own.Stutters = ps.session.Boot(), ps.pulses, ps.session.Epoch(), ps.Stutters()
	for _, p := range ps.ordered {
		if ps.Silent(p) && p.Punctual() {
			own.Silent = append(own.Silent, p.ID)
		}
	}
	now, amiss := ps.env.Now(), ps.amiss(&own)
	for _, p := range ps.ordered {
		assert.That(p.Draft == nil, "each pulse leaves before the next is drafted")
		own.Deaf = ps.Silent(p)
		p.led, p.leads, p.Draft = now < p.reliesUntil, false, new(own)
		p.needed = amiss || p.led || now < p.doubtedUntil
	}
	ps.anyAwake, ps.light = false, !amiss
	for _, s := range ps.shards.All() {
		if !s.Listed() {
			continue
		}
		primary := s.State().Primary
		unready, unchecked, leads := !s.Ready() || s.Abdicated() || declines(s), s.Unchecked(), primary == ps.session.Self()
		if !unready && !unchecked && ps.busy {
			continue
		}
		awake, unsettled := ps.awake(s)
		unsettled = unsettled || (unready || unchecked) && s.Follows()
		ps.anyAwake, ps.light = ps.anyAwake || awake, ps.light && !unsettled
		for _, id := range s.State().Followers() {
			p := ps.byID[id]
			if p == nil {
				continue
			}
			p.led, p.leads, ps.light = p.led || leads, p.leads || id == primary, ps.light && !p.Lacks(s.Shard())
			if p.needed = p.needed || unsettled || awake && (leads || id == primary || own.BusyPercent >= workingPercent); unready {
				p.Draft.Unready = append(p.Draft.Unready, s.Shard())
			}
			if unchecked {
				p.Draft.Unchecked = append(p.Draft.Unchecked, s.Shard())
			}
		}
	}
}

// SpacePulses completes the drafts, and drops those that need not go.
func (ps *Set) SpacePulses(host Repose) {
	now, backups := ps.env.Now(), 0
	for _, p := range ps.ordered {
		if p.led {
			backups++
		}
	}
	for _, p := range ps.ordered {
		if p.needed {
			p.Rouse(now)
		}
		if p.Draft.Wakes, p.Draft.Asks = p.needed, p.Owes(); p.Owes() && !p.suspected {
			ps.reviewAt = min(ps.reviewAt, p.Deadline())
		}
		p.spacePulse(ps.busy, ps.light && backups >= watchedBackups && now >= p.reliesUntil)
	}
	ps.rest(host)
}

// spacePulse says in the pulse for p when the next will come, or drops it if p
// expects none yet and it has no news. Waking for pulses is much of a small node's work.
func (p *Peer) spacePulse(busy, watched bool) {
	pulse, every := p.Draft, uint64(liveness.SparsePulses)
	switch {
	case !p.needed && !p.Pulse.Wakes && p.Pulse.Boot != 0 && len(pulse.SplitRoom) == 0:
		every = liveness.SleepPulses
	case pulse.Asks || busy || pulse.Stuck || pulse.Deaf || pulse.SlowDisk || pulse.Behind || pulse.Lack != wire.NoReason ||
		len(pulse.Unready)+len(pulse.Unchecked)+len(pulse.Silent)+len(pulse.SplitRoom) > 0 ||
		p.Pulse.Boot == 0 || p.Pulse.Deaf:
		every = 1
	case p.led && !watched:
		every = liveness.CalmPulses
	}
	// Pulses for different peers fall together, so that fewer ticks have any to send.
	next := pulse.Count - pulse.Count%every + every
	if every == liveness.SleepPulses && next-pulse.Count <= liveness.SparsePulses {
		next += every
	}
	if pulse.Count < p.owedPulse && p.owedPulse <= next && !pulse.Asks {
		p.Draft = nil
		return
	}
	p.owedPulse, pulse.Next = next, time.Duration(next-pulse.Count)*PulseInterval
	p.lulled, p.spared = every == liveness.SleepPulses, every == liveness.SparsePulses
}
