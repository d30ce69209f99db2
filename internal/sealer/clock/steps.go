package clock

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file compares the roots' dates with the sealers' timers, so that each statement can list the clocks' steps (S4).
//
// Only the sealer that dated a root knows just when it did, since the commit may take any time. It tells the others
// in its check-ins, and they pass that on. So the comparison survives as long as any sealer that the leader hears.

// maxTimedRoundTrip is the longest after which a check-in still tells when a root was dated, to within half of that.
const maxTimedRoundTrip = time.Second

// A dating is a root, and the Env.Uptime to which its date refers. Its epoch is zero if there is none.
type dating struct {
	epoch     uint64
	unixMilli int64
	uptime    time.Duration
}

// Date dates the seal that follows state as of so long before now, and says how the clocks have moved since the last root.
func (k *Clock) Date(seal *ledger.Seal, state *ledger.State, now time.Time, ago time.Duration) {
	k.proposed = dating{state.Epoch + 1, now.Add(-ago).UnixMilli(), k.env.Uptime() - ago}
	seal.UnixMilli = k.proposed.unixMilli
	expected, timed := k.expected(state, k.proposed.uptime)
	seal.Untimed = !timed
	if step := time.UnixMilli(seal.UnixMilli).Sub(expected); timed && step.Abs() > maxClockSpread {
		seal.Step = step.Truncate(time.Millisecond)
	}
	// A step that is listed is made whole at once. The ledger hides a smaller one, and the next dates catch up.
	lead := time.UnixMilli(state.UnixMilli).Sub(time.UnixMilli(seal.UnixMilli))
	if seal.StepsBack = lead > MaxRootLead || lead > 0 && seal.Step != 0; !seal.StepsBack {
		k.proposed.unixMilli = max(seal.UnixMilli, state.UnixMilli+1)
	}
}

// expected returns the date at an uptime, had the clocks made no step but those that state lists.
func (k *Clock) expected(state *ledger.State, uptime time.Duration) (_ time.Time, timed bool) {
	date := time.UnixMilli(k.dated.unixMilli).Add(uptime - k.dated.uptime)
	for _, step := range slices.Backward(state.Steps) {
		if step.Epoch <= k.dated.epoch {
			break
		} else if !step.Timed {
			return time.Time{}, false
		}
		date = date.Add(step.By())
	}
	return date, k.dated.epoch != 0 && state.StepsFrom <= k.dated.epoch && k.dated.epoch <= state.Epoch
}

func (k *Clock) tellDating(m *wire.CheckIn) {
	if k.dated.epoch != 0 {
		m.DatedEpoch, m.DatedMilli, m.DatedAgo = k.dated.epoch, k.dated.unixMilli, k.env.Uptime()-k.dated.uptime
	}
}

func (k *Clock) hearDating(m *wire.CheckIn, roundTrip time.Duration) {
	if m.DatedEpoch > k.dated.epoch && roundTrip <= maxTimedRoundTrip {
		k.dated = dating{m.DatedEpoch, m.DatedMilli, k.env.Uptime() - m.DatedAgo - roundTrip/2}
	}
}
