// Package clock tells the time of day by the sealers' clocks together, so that no
// minority of them can misdate a root. See journal/clocks.md.
package clock

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const (
	// CheckInInterval is how often a sealer asks each of the others for a CheckIn. That
	// waits for a tick, so all do it at every second heartbeat, and wake each other once.
	CheckInInterval = 220 * time.Millisecond
	// checkInLife is how long an answer counts, from when it was asked for.
	checkInLife = 3 * time.Second
	// Clocks within maxClockSpread of each other agree, so a wrong one can misdate a root by that
	// much while a sealer is down. Only those within timerSpread keep a sealer's timer set.
	maxClockSpread = 2 * time.Second
	timerSpread    = 200 * time.Millisecond
	// stepWait is how long the clocks must hold to a new time.
	stepWait = 500 * time.Millisecond
	// MaxRootLead is how far ahead of the clocks the last root may be for the next
	// to follow it. Past that the last was misdated, and the next steps back.
	MaxRootLead = time.Second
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

// Env is the part of a machine.Env that a Clock uses.
type Env interface {
	Now() time.Duration
	Wall() time.Time
	Uptime() time.Duration
	Log() *slog.Logger
	Send(to wire.Peer, m wire.Message)
	Learn(peers []wire.PeerInfo)
}

// A Clock is one sealer's. It is not safe for concurrent use.
type Clock struct {
	env    Env
	others []wire.Peer

	checkIns  map[wire.Peer]checkIn
	checkInAt time.Duration
	rootMilli int64         // the newest root's date, or zero
	sealedAt  time.Duration // when its epoch was applied here

	dated    dating // the newest committed root of which that is known
	proposed dating

	timerStart int64 // the agreed time when Env.Now was zero, or zero if there has been none
	leap       leap
	disputed   bool // the candidates were last far apart
	jury       jury
	datedAt    time.Duration // when the time was last known, or was last said not to be

	uptimeStart time.Time // the agreed time when Env.Uptime was zero, as of when it was last known

	clockError     time.Duration
	clockWarningAt time.Duration
}

// New returns a Clock that knows of no other sealer.
func New(env Env) *Clock { return &Clock{env: env, checkIns: map[wire.Peer]checkIn{}} }

// Seat names the other sealers.
func (k *Clock) Seat(others []wire.Peer) { k.others = others }

// Sealed takes a root that has just been applied.
func (k *Clock) Sealed(epoch uint64, unixMilli int64) {
	k.rootMilli, k.sealedAt = unixMilli, k.env.Now()
	if k.proposed.epoch == epoch && k.proposed.unixMilli == unixMilli {
		k.dated = k.proposed
	}
}

// Tick asks the other sealers for their clocks, and compares this one's with them. state is nil unless this sealer is current.
func (k *Clock) Tick(state *ledger.State) {
	now := k.env.Now()
	if now < k.checkInAt {
		return
	}
	agreed, known := k.Now()
	if known {
		k.uptimeStart = agreed.Add(-k.env.Uptime())
	}
	k.checkInAt = now + CheckInInterval
	for _, p := range k.others {
		k.env.Send(p, &wire.CheckInRequest{Asked: now})
	}
	if state == nil {
		return
	}
	if k.disputed {
		k.jury.summon(k.env, state.Nodes)
	}
	if known {
		k.clockError, k.datedAt = k.env.Wall().Sub(agreed), now
	} else if k.disputed && now-k.datedAt > disputeWarningInterval {
		k.datedAt = now
		k.env.Log().Warn("the sealers' clocks disagree, and the nodes' do not settle it; set the wrong ones, or start the sealers that are down", "ahead_of_this", k.clockOffsets())
	}
	if k.clockError.Abs() > maxClockError && now >= k.clockWarningAt {
		k.clockWarningAt = now + clockWarningInterval
		k.env.Log().Warn("this machine's clock disagrees with the other sealers'; roots go by theirs", "ahead_by", k.clockError.Round(time.Second))
	}
}

func (k *Clock) clockOffsets() (offsets []string) {
	now, own := k.env.Now(), k.env.Wall()
	for _, p := range k.others {
		if c, ok := k.checkIns[p]; ok && c.fresh(now) {
			offsets = append(offsets, fmt.Sprint(p, ": ", time.UnixMilli(c.reading(c.UnixMilli, now, own.UnixMilli())).Sub(own).Round(time.Second)))
		}
	}
	return offsets
}

// Answer returns this sealer's readings, without its epoch.
func (k *Clock) Answer(m *wire.CheckInRequest) *wire.CheckIn {
	answer := &wire.CheckIn{Asked: m.Asked, UnixMilli: k.env.Wall().UnixMilli(), TimerMilli: k.timerMilli()}
	k.tellDating(answer)
	return answer
}

// Hear takes the answer of a sealer or a node, and reports whether it is a sealer's newest.
func (k *Clock) Hear(from wire.Peer, m *wire.CheckIn) bool {
	now := k.env.Now()
	if !from.IsSealer() {
		k.jury.hear(from, m, now)
	} else if m.Asked <= now && m.Asked >= k.checkIns[from].Asked {
		k.checkIns[from] = checkIn{*m, now}
		k.hearDating(m, now-m.Asked)
		return true
	}
	return false
}

// Last returns a sealer's newest answer, and whether that still counts.
func (k *Clock) Last(p wire.Peer) (_ wire.CheckIn, fresh bool) {
	c, heard := k.checkIns[p]
	return c.CheckIn, heard && c.fresh(k.env.Now())
}

// Skew returns how far this machine's clock is ahead of the agreed time.
func (k *Clock) Skew() time.Duration { return k.clockError }

// StopsRoots reports whether a root is long overdue while the clocks disagree.
func (k *Clock) StopsRoots(interval time.Duration) bool {
	return k.disputed && k.env.Now()-k.sealedAt > interval+disputeWarningInterval
}

// Now returns the time by the sealers' clocks, unless that is in doubt.
//
// The true time is no later than a majority of all the clocks say, and no earlier. With every
// clock heard that leaves their median. With some missing it leaves several candidates, of which
// one is right. If those are far apart, the sealers' timers choose among them, or else the nodes.
func (k *Clock) Now() (time.Time, bool) {
	now, own := k.env.Now(), k.env.Wall().UnixMilli()
	walls := k.walls(own)
	if len(walls) == 0 {
		return time.Time{}, false
	}
	// Among clocks that are equally good, the one that best continues the last root is taken.
	best := nearest(walls, own)
	if k.rootMilli != 0 {
		best = nearest(walls, k.rootMilli+(now-k.sealedAt).Milliseconds())
	}
	if k.disputed = spread(walls) > maxClockSpread; !k.disputed {
		return time.UnixMilli(best), k.believe(best, spread(walls))
	}
	timers := k.candidates(k.timerMilli(), func(c *wire.CheckIn) int64 { return c.TimerMilli })
	if len(timers) > 0 && spread(timers) <= maxClockSpread/2 {
		return time.UnixMilli(nearest(walls, timers[0])), true
	}
	best, ok := k.jury.choose(now, walls, best)
	return time.UnixMilli(best), ok
}

// Estimate returns the time of day even while that is in doubt. It counts on from when the time was last
// known, so no step of one clock moves it. But it is never later than most clocks say, since they may have been set back.
// It is a guess if the time has never been known.
func (k *Clock) Estimate() (_ time.Time, guessed bool) {
	own := k.env.Wall().UnixMilli()
	walls := k.walls(own)
	if k.uptimeStart.IsZero() {
		if len(walls) > 0 {
			own = nearest(walls, own)
		}
		return time.UnixMilli(own), true
	}
	counted := k.uptimeStart.Add(k.env.Uptime()).UnixMilli()
	if len(walls) > 0 {
		counted = min(counted, slices.Max(walls))
	}
	return time.UnixMilli(counted), false
}

// walls returns the candidates among the sealers' times of day.
func (k *Clock) walls(own int64) []int64 {
	return k.candidates(own, func(c *wire.CheckIn) int64 { return c.UnixMilli })
}

// candidates returns, in order, the readings of one kind between which the truth lies if most
// are right. It returns none if too few have been heard. Zero is no reading.
func (k *Clock) candidates(own int64, kind func(*wire.CheckIn) int64) []int64 {
	now := k.env.Now()
	var readings []int64
	if own != 0 {
		readings = append(readings, own)
	}
	for _, p := range k.others {
		if c, ok := k.checkIns[p]; ok && c.fresh(now) && c.Asked >= k.leap.seenAt && kind(&c.CheckIn) != 0 {
			// A clock that may agree with this one counts as agreeing, so that the
			// network's delays do not show in the roots.
			readings = append(readings, c.reading(kind(&c.CheckIn), now, own))
		}
	}
	majority := (1+len(k.others))/2 + 1
	if len(readings) < majority {
		return nil
	}
	slices.Sort(readings)
	return readings[len(readings)-majority : majority]
}

// believe reports whether a time on which the clocks agree may be used, and sets the timer by it.
// The clocks are read at different moments, so one fault that has moved from clock to clock can look
// like a majority. A step away from the timer is therefore believed only once new readings have held to it.
func (k *Clock) believe(unixMilli int64, spread time.Duration) bool {
	now := k.env.Now()
	start := unixMilli - now.Milliseconds()
	if k.timerStart != 0 && apart(start, k.timerStart) <= maxClockSpread {
		// A timer that followed clocks which are drawing apart would creep with them.
		if k.leap.start = 0; spread <= timerSpread {
			k.timerStart = start
		}
		return true
	}
	if apart(start, k.leap.start) > maxClockSpread || now-k.leap.heldAt > checkInLife+CheckInInterval {
		k.leap.start, k.leap.seenAt, k.checkInAt = start, now, now
	}
	if k.leap.heldAt = now; now-k.leap.seenAt < stepWait {
		return false
	}
	k.timerStart = start
	return true
}

// timerMilli returns the time on which the clocks last agreed, plus what this process has counted since, or zero.
func (k *Clock) timerMilli() int64 {
	if k.timerStart == 0 {
		return 0
	}
	return k.timerStart + k.env.Now().Milliseconds()
}

func apart(a, b int64) time.Duration { return time.UnixMilli(a).Sub(time.UnixMilli(b)).Abs() }

func spread(sorted []int64) time.Duration { return apart(sorted[0], sorted[len(sorted)-1]) }

func nearest(readings []int64, to int64) int64 {
	return slices.MinFunc(readings, func(a, b int64) int { return cmp.Compare(max(a-to, to-a), max(b-to, to-b)) })
}
