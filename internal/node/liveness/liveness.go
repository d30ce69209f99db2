// Package liveness decides when a node takes another for dead, from its pulses and other
// messages. It does no I/O, and its times are those of machine.Env.Now.
package liveness

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// CalmPulses is how many beats apart a peer gets pulses if it follows this node in a shard, and
	// nothing is amiss. It gets one on every machine.Beat if something is, or if the node is busy.
	CalmPulses = 2
	// SparsePulses is the same for a peer on whose pulses no failover rests, as when the sealers watch this node.
	SparsePulses = 6
	// SleepPulses is the same for a peer that needs none, because every shard that the two share is asleep.
	SleepPulses = 128
	// Silence is how long a peer may be deaf, or take to send its first pulse.
	Silence = 1500 * time.Millisecond

	// A peer is taken for dead when its pulse is pulseGrace late, and twice as much
	// more as one has lately been, up to maxPulseGrace. Each pulse in time takes
	// back one part in latenessMemory of that.
	pulseGrace     = 550 * time.Millisecond
	maxPulseGrace  = 3 * time.Second
	latenessMemory = 256
	// An answer that takes under answerTime shows only distance, and no lateness.
	answerTime = 400 * time.Millisecond
	// doubtMemory is for how long a peer is not believed after it took a living one for dead.
	doubtMemory = 10 * time.Minute
	// maxUnwell is how long a peer that is heard may be stuck, or epochs behind.
	maxUnwell = 4 * time.Second
)

// A Peer is what a node has heard of one other.
type Peer struct {
	Pulse wire.Pulse // the newest; zero before the first

	heardAt      time.Duration // its last message of any kind
	lateness     time.Duration // the most that one has lately been overdue
	givenUpBy    *Peer         // another that has taken it for dead since heardAt
	doubtedUntil time.Duration // it took a living peer for dead, and is not believed in that
	wellAt       time.Duration // its last healthy pulse, or when it became a peer
	hearsAt      time.Duration // when its pulses turned Deaf, if they are
	askedAt      time.Duration // since when it owes a pulse ahead of its next, or zero
	broken       bool          // its connection broke after that pulse
}

// Meet returns a peer that has yet to be heard.
func Meet(now time.Duration) Peer { return Peer{wellAt: now, hearsAt: now} }

// Hear notes a message of any kind. One that ends a silence shows how patient to be with the peer.
func (p *Peer) Hear(now time.Duration) {
	late := now - p.heardAt - p.Pulse.Next
	if p.askedAt != 0 && now-p.askedAt > answerTime {
		late = now - p.askedAt
	} else if p.Asleep() || p.askedAt != 0 {
		late = 0 // A sleeper's pulses are not exact.
	}
	if p.Pulse.Boot != 0 && !p.broken && late < maxPulseGrace {
		if p.lateness = max(p.lateness, late); p.givenUpBy != nil {
			p.givenUpBy.doubtedUntil = now + doubtMemory
		}
	}
	p.heardAt, p.givenUpBy = now, nil
}

// TakePulse reports whether a pulse is the newest. It shows progress only if the
// peer finishes its fsyncs, and knows of the epoch recent or a later one (R8).
func (p *Peer) TakePulse(pulse *wire.Pulse, recent uint64, now time.Duration) bool {
	if pulse.Boot == p.Pulse.Boot && pulse.Count <= p.Pulse.Count {
		return false
	}
	if !p.Pulse.Deaf {
		p.hearsAt = now
	}
	if p.Asleep() && !p.Silent(now) {
		p.wellAt = now // It would have woken sooner if it had been unwell.
	}
	if p.Pulse, p.lateness = *pulse, p.lateness-p.lateness/latenessMemory; !p.Asleep() {
		p.askedAt = 0
	}
	if !pulse.Stuck && pulse.Epoch >= recent {
		p.wellAt, p.broken = now, false
	}
	return true
}

// Asleep reports whether the peer has said that its next pulse is far off.
func (p *Peer) Asleep() bool { return p.Pulse.Next > SparsePulses*machine.Beat }

// Rouse notes that the peer is being told to wake. If it sleeps, it owes a pulse from now on.
func (p *Peer) Rouse(now time.Duration) {
	if p.Asleep() && p.askedAt == 0 {
		p.askedAt = max(now, 1)
	}
}

// Sparse reports whether the peer's own pulses are too far apart for a failover to rest on them.
func (p *Peer) Sparse() bool { return p.Pulse.Next > CalmPulses*machine.Beat }

// Doubt notes that the peer's sign of life to the sealers has been due since the given time. It owes a pulse from then on.
func (p *Peer) Doubt(since time.Duration) {
	if p.Sparse() && p.askedAt == 0 {
		p.askedAt = max(since, 1)
	}
}

// Owes reports whether the peer has yet to answer Rouse or Doubt.
func (p *Peer) Owes() bool { return p.askedAt != 0 }

// Break notes that the connection has broken, and reports whether that is news.
func (p *Peer) Break() bool {
	news := !p.broken && p.Pulse.Boot != 0
	p.broken = p.broken || news
	return news
}

// Broken reports whether the peer has shown no progress since its connection broke.
func (p *Peer) Broken() bool { return p.broken }

// MayGiveUp reports whether p's word that other is dead would count. It does not if p was
// lately wrong: a liar could otherwise have a primary replaced each time that it is a little late.
func (p *Peer) MayGiveUp(other *Peer, now time.Duration) bool {
	return other.givenUpBy == nil && now >= p.doubtedUntil
}

// GiveUp takes p's word that other is dead.
func (p *Peer) GiveUp(other *Peer) { other.givenUpBy = p }

// Excuse takes a time in which this process was paused off the peer's silence.
func (p *Peer) Excuse(pause, now time.Duration) {
	p.wellAt, p.hearsAt, p.heardAt = min(p.wellAt+pause, now), min(p.hearsAt+pause, now), min(p.heardAt+pause, now)
	if p.askedAt != 0 {
		p.askedAt = min(p.askedAt+pause, now)
	}
}

// grace allows for a peer that has lately been late, unless another node, to which it was
// punctual, has given it up. The lateness was then the link's, and a failover needs the word of both backups.
func (p *Peer) grace() time.Duration {
	if p.givenUpBy != nil {
		return pulseGrace
	}
	return min(pulseGrace+2*p.lateness, maxPulseGrace)
}

// Punctual reports whether the pulses come often enough to show a stall, and have shown none.
func (p *Peer) Punctual() bool {
	return p.Pulse.Boot != 0 && p.Pulse.Next <= CalmPulses*machine.Beat && p.lateness < pulseGrace/2
}

// Deadline returns when the peer will count as silent, unless it is heard from.
func (p *Peer) Deadline() time.Duration {
	if p.Pulse.Boot == 0 {
		return p.wellAt + Silence
	}
	// A healthy pulse may be as late as any other message has been.
	return min(p.heardBy(), p.wellAt+max(p.quiet(), maxUnwell)+p.lateness)
}

// quiet returns for how long the peer may say nothing.
func (p *Peer) quiet() time.Duration {
	if p.Asleep() {
		return min(p.Pulse.Next, 2*SleepPulses*machine.Beat) + maxPulseGrace + p.grace()
	}
	return p.Pulse.Next + p.grace()
}

// heardBy returns when its next message is overdue.
func (p *Peer) heardBy() time.Duration {
	if p.askedAt != 0 {
		return min(p.askedAt+p.grace(), p.heardAt+p.quiet())
	}
	return p.heardAt + p.quiet()
}

// Heard reports whether the peer's messages still come, healthy or not.
func (p *Peer) Heard(now time.Duration) bool {
	return p.Pulse.Boot != 0 && !p.broken && now < p.heardBy()
}

// Unheard returns how long ago its last message came.
func (p *Peer) Unheard(now time.Duration) time.Duration { return now - p.heardAt }

// Silent reports whether the peer has shown no progress for too long.
func (p *Peer) Silent(now time.Duration) bool { return p.broken || now >= p.Deadline() }

// Deaf reports whether the peer has not heard this node for too long.
func (p *Peer) Deaf(now time.Duration) bool { return p.Pulse.Deaf && now-p.hearsAt > Silence }
