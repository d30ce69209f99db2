package sealer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tells the time of day by the sealers' clocks together, so that no
// minority of them can misdate a root. See journal/clocks.md.

const (
	// checkInInterval is how often a sealer asks each of the others for a CheckIn. That
	// waits for a tick, so all do it at every second heartbeat, and wake each other once.
	checkInInterval = 220 * time.Millisecond
	// checkInLife is how long an answer counts, from when it was asked for.
	checkInLife = 3 * time.Second
	// Clocks within maxClockSpread of each other agree, so a wrong one can misdate a root by that
	// much while a sealer is down. Only those within timerSpread keep a sealer's timer set.
	maxClockSpread = 2 * time.Second
	timerSpread    = 200 * time.Millisecond
	// stepWait is how long the clocks must hold to a new time.
	stepWait = 500 * time.Millisecond
	// maxRootLead is how far ahead of the clocks the last root may be for the next
	// to follow it. Past that the last was misdated, and the next steps back.
	maxRootLead = time.Second
	// A sealer whose own clock is over maxClockError out says so every clockWarningInterval.
	maxClockError        = 5 * time.Second
	clockWarningInterval = time.Minute
	// One that cannot tell the time says so every disputeWarningInterval.
	disputeWarningInterval = 5 * time.Second
)

// A checkIn is another process's newest answer. It was made between Asked and received.
type checkIn struct {
	wire.CheckIn
	received time.Duration
}

func (c *checkIn) fresh(now time.Duration) bool { return now-c.Asked <= checkInLife }

// reading returns what a clock that said unixMilli may say now, as near as can be to want.
func (c *checkIn) reading(unixMilli int64, now time.Duration, want int64) int64 {
	return min(max(want, unixMilli+(now-c.received).Milliseconds()), unixMilli+(now-c.Asked).Milliseconds()+2)
}

// A leap is a step of the agreed time, away from a sealer's timer.
type leap struct {
	start          int64         // what timerStart would become
	seenAt, heldAt time.Duration // first and last. No reading from before seenAt counts again
}

type clocks struct {
	checkIns  map[wire.Peer]checkIn
	checkInAt time.Duration
	sealedAt  time.Duration // when the newest epoch was applied here

	timerStart int64 // the agreed time when Env.Now was zero, or zero if there has been none
	leap       leap
	disputed   bool // the candidates were last far apart
	jury       jury
	datedAt    time.Duration // when the time was last known, or was last said not to be

	uptimeStart time.Time // the agreed time when Env.Uptime was zero, as of when it was last known

	clockError     time.Duration
	clockWarningAt time.Duration
}

// checkIn asks the other sealers for their clocks, and compares this one's with them.
func (s *Sealer) checkIn() {
	now := s.env.Now()
	if now < s.checkInAt {
		return
	}
	agreed, known := s.timeOfDay()
	if known {
		s.uptimeStart = agreed.Add(-s.env.Uptime())
	}
	s.checkInAt = now + checkInInterval
	for _, p := range s.others {
		s.env.Send(p, &wire.CheckInRequest{Asked: now})
	}
	if !s.current {
		return
	}
	if s.disputed {
		s.jury.summon(s.env, s.ledger.Nodes)
	}
	if known {
		s.clockError, s.datedAt = s.env.Wall().Sub(agreed), now
	} else if s.disputed && now-s.datedAt > disputeWarningInterval {
		s.datedAt = now
		s.env.Log().Warn("the sealers' clocks disagree, and the nodes' do not settle it; set the wrong ones, or start the sealers that are down", "ahead_of_this", s.clockOffsets())
	}
	if s.clockError.Abs() > maxClockError && now >= s.clockWarningAt {
		s.clockWarningAt = now + clockWarningInterval
		s.env.Log().Warn("this machine's clock disagrees with the other sealers'; roots go by theirs", "ahead_by", s.clockError.Round(time.Second))
	}
}

func (s *Sealer) clockOffsets() (offsets []string) {
	now, own := s.env.Now(), s.env.Wall()
	for _, p := range s.others {
		if c, ok := s.checkIns[p]; ok && c.fresh(now) {
			offsets = append(offsets, fmt.Sprint(p, ": ", time.UnixMilli(c.reading(c.UnixMilli, now, own.UnixMilli())).Sub(own).Round(time.Second)))
		}
	}
	return offsets
}

func (s *Sealer) answerCheckIn(from wire.Peer, m *wire.CheckInRequest) {
	answer := &wire.CheckIn{Asked: m.Asked, UnixMilli: s.env.Wall().UnixMilli(), TimerMilli: s.timerMilli()}
	if s.current {
		answer.Epoch = s.ledger.Epoch
	}
	s.env.Send(from, answer)
}

func (s *Sealer) takeCheckIn(from wire.Peer, m *wire.CheckIn) {
	if now := s.env.Now(); m.Asked <= now && m.Asked >= s.checkIns[from].Asked {
		s.checkIns[from] = checkIn{*m, now}
		s.log.TimedRoundTrip(from, now-m.Asked)
	}
}

// timeOfDay returns the time by the sealers' clocks, unless that is in doubt.
//
// The true time is no later than a majority of all the clocks say, and no earlier. With every
// clock heard that leaves their median. With some missing it leaves several candidates, of which
// one is right. If those are far apart, the sealers' timers choose among them, or else the nodes.
func (s *Sealer) timeOfDay() (time.Time, bool) {
	now, own := s.env.Now(), s.env.Wall().UnixMilli()
	walls := s.walls(own)
	if len(walls) == 0 {
		return time.Time{}, false
	}
	// Among clocks that are equally good, the one that best continues the last root is taken.
	best := nearest(walls, own)
	if s.ledger != nil {
		best = nearest(walls, s.ledger.UnixMilli+(now-s.sealedAt).Milliseconds())
	}
	if s.disputed = spread(walls) > maxClockSpread; !s.disputed {
		return time.UnixMilli(best), s.believe(best, spread(walls))
	}
	timers := s.candidates(s.timerMilli(), func(c *wire.CheckIn) int64 { return c.TimerMilli })
	if len(timers) > 0 && spread(timers) <= maxClockSpread/2 {
		return time.UnixMilli(nearest(walls, timers[0])), true
	}
	best, ok := s.jury.choose(now, walls, best)
	return time.UnixMilli(best), ok
}

// estimateTime returns the time of day even while that is in doubt. It counts on from when the time was last
// known, so no step of one clock moves it. But it is never later than most clocks say, since they may have been set back.
func (s *Sealer) estimateTime() time.Time {
	own := s.env.Wall().UnixMilli()
	walls := s.walls(own)
	if s.uptimeStart.IsZero() {
		if len(walls) > 0 {
			own = nearest(walls, own)
		}
		return time.UnixMilli(own)
	}
	counted := s.uptimeStart.Add(s.env.Uptime()).UnixMilli()
	if len(walls) > 0 {
		counted = min(counted, slices.Max(walls))
	}
	return time.UnixMilli(counted)
}

// walls returns the candidates among the sealers' times of day.
func (s *Sealer) walls(own int64) []int64 {
	return s.candidates(own, func(c *wire.CheckIn) int64 { return c.UnixMilli })
}

// candidates returns, in order, the readings of one kind between which the truth lies if most
// are right. It returns none if too few have been heard. Zero is no reading.
func (s *Sealer) candidates(own int64, kind func(*wire.CheckIn) int64) []int64 {
	now := s.env.Now()
	var readings []int64
	if own != 0 {
		readings = append(readings, own)
	}
	for _, p := range s.others {
		if c, ok := s.checkIns[p]; ok && c.fresh(now) && c.Asked >= s.leap.seenAt && kind(&c.CheckIn) != 0 {
			// A clock that may agree with this one counts as agreeing, so that the
			// network's delays do not show in the roots.
			readings = append(readings, c.reading(kind(&c.CheckIn), now, own))
		}
	}
	majority := s.majority()
	if len(readings) < majority {
		return nil
	}
	slices.Sort(readings)
	return readings[len(readings)-majority : majority]
}

// believe reports whether a time on which the clocks agree may be used, and sets the timer by it.
// The clocks are read at different moments, so one fault that has moved from clock to clock can look
// like a majority. A step away from the timer is therefore believed only once new readings have held to it.
func (s *Sealer) believe(unixMilli int64, spread time.Duration) bool {
	now := s.env.Now()
	start := unixMilli - now.Milliseconds()
	if s.timerStart != 0 && apart(start, s.timerStart) <= maxClockSpread {
		// A timer that followed clocks which are drawing apart would creep with them.
		if s.leap.start = 0; spread <= timerSpread {
			s.timerStart = start
		}
		return true
	}
	if apart(start, s.leap.start) > maxClockSpread || now-s.leap.heldAt > checkInLife+checkInInterval {
		s.leap.start, s.leap.seenAt, s.checkInAt = start, now, now
	}
	if s.leap.heldAt = now; now-s.leap.seenAt < stepWait {
		return false
	}
	s.timerStart = start
	return true
}

// timerMilli returns the time on which the clocks last agreed, plus what this process has counted since, or zero.
func (s *Sealer) timerMilli() int64 {
	if s.timerStart == 0 {
		return 0
	}
	return s.timerStart + s.env.Now().Milliseconds()
}

func apart(a, b int64) time.Duration { return time.UnixMilli(a).Sub(time.UnixMilli(b)).Abs() }

func spread(sorted []int64) time.Duration { return apart(sorted[0], sorted[len(sorted)-1]) }

func nearest(readings []int64, to int64) int64 {
	return slices.MinFunc(readings, func(a, b int64) int { return cmp.Compare(max(a-to, to-a), max(b-to, to-b)) })
}

// ClockError returns how far this machine's clock is ahead of the time that the
// sealers agree on. It may be called from anywhere.
func (s *Sealer) ClockError() time.Duration { return s.public.Load().clockError }
