package sealer

import (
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
	// maxRootLead is how far ahead of the clocks the last root may be for the next
	// to follow it. Past that the last was misdated, and the next steps back.
	maxRootLead = time.Second
	// A sealer whose own clock is over maxClockError out says so every clockWarningInterval.
	maxClockError        = 5 * time.Second
	clockWarningInterval = time.Minute
)

// A checkIn is another sealer's newest answer. It was made between Asked and received.
type checkIn struct {
	wire.CheckIn
	received time.Duration
}

type clocks struct {
	checkIns  map[wire.Peer]checkIn
	checkInAt time.Duration
	sealedAt  time.Duration // when the newest epoch was applied here

	clockError     time.Duration
	clockWarningAt time.Duration
}

// checkIn asks the other sealers for their clocks, and compares this one's with them.
func (s *Sealer) checkIn() {
	now := s.env.Now()
	if now < s.checkInAt {
		return
	}
	s.checkInAt = now + checkInInterval
	for _, p := range s.others {
		s.env.Send(p, &wire.CheckInRequest{Asked: now})
	}
	if !s.current {
		return
	}
	if agreed, ok := s.timeOfDay(); ok {
		s.clockError = s.env.Wall().Sub(agreed)
	}
	if s.clockError.Abs() > maxClockError && now >= s.clockWarningAt {
		s.clockWarningAt = now + clockWarningInterval
		s.env.Log().Warn("this machine's clock disagrees with the other sealers'; roots go by theirs", "ahead_by", s.clockError.Round(time.Second))
	}
}

func (s *Sealer) answerCheckIn(from wire.Peer, m *wire.CheckInRequest) {
	answer := &wire.CheckIn{Asked: m.Asked, UnixMilli: s.env.Wall().UnixMilli(), Whole: s.whole}
	if s.whole {
		answer.Epoch = s.ledger.Epoch
	}
	if !s.vouched {
		answer.Lost = s.Lost
	}
	s.env.Send(from, answer)
}

func (s *Sealer) takeCheckIn(from wire.Peer, m *wire.CheckIn) {
	if now := s.env.Now(); m.Asked <= now && m.Asked >= s.checkIns[from].Asked {
		s.checkIns[from] = checkIn{*m, now}
	}
}

// timeOfDay returns the time by the sealers' clocks, unless too few have been heard.
//
// The true time is no later than a majority of all the clocks say, and no earlier.
// With every clock heard that leaves their median. With some missing it leaves
// several, and the one that best continues the last root is taken.
func (s *Sealer) timeOfDay() (time.Time, bool) {
	now, own := s.env.Now(), s.env.Wall().UnixMilli()
	readings := []int64{own}
	for _, p := range s.others {
		if c, ok := s.checkIns[p]; ok && now-c.Asked <= checkInLife {
			// A clock that may agree with this one counts as agreeing, so that the
			// network's delays do not show in the roots.
			earliest, latest := c.UnixMilli+(now-c.received).Milliseconds(), c.UnixMilli+(now-c.Asked).Milliseconds()+2
			readings = append(readings, min(max(own, earliest), latest))
		}
	}
	majority := s.roots.Majority()
	if len(readings) < majority {
		return time.Time{}, false
	}
	slices.Sort(readings)
	// After a restart this is too early, if anything, so it never favours a clock that is ahead.
	expected := s.ledger.UnixMilli + (now - s.sealedAt).Milliseconds()
	distance := func(reading int64) int64 { return max(reading-expected, expected-reading) }
	best := readings[len(readings)-majority]
	for _, reading := range readings[len(readings)-majority : majority] {
		if distance(reading) < distance(best) {
			best = reading
		}
	}
	return time.UnixMilli(best), true
}

// ClockError returns how far this machine's clock is ahead of the time that the
// sealers agree on. It may be called from anywhere.
func (s *Sealer) ClockError() time.Duration { return s.public.Load().clockError }
