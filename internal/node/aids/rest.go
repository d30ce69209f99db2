package aids

import "time"

// The first Rest takes firstEpochs. Each is twice the last, up to mostEpochs, unless calmEpochs lie between them.
const firstEpochs, mostEpochs, calmEpochs = 2, 512, 64

// A Rest is a time for which a backup asks for no aids of some kind. So a mishap costs
// little, and a peer that fails it again and again delays only a few of the epochs.
type Rest struct{ until, length time.Duration }

// A rest for an aid that was only late grows to lateEpochs at most. It would otherwise outlast a fault that made all nodes late.
const lateEpochs = 16

// Begin starts a rest of up to so many epochs, unless one is under way.
func (r *Rest) Begin(now, epoch time.Duration, most int) {
	if r.Lasts(now) {
		return
	}
	if now-r.until >= calmEpochs*epoch {
		r.length = 0
	}
	r.length = min(max(2*r.length, firstEpochs*epoch), time.Duration(most)*epoch)
	r.until = now + r.length
}

// Lasts reports whether a rest is under way.
func (r *Rest) Lasts(now time.Duration) bool { return now < r.until }
