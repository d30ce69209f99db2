package client

import (
	"sync/atomic"
	"time"
)

// nearEpochs is how far past the newest signed root an acknowledgement is simply
// believed. A false one within it delays reads until its epoch comes.
const nearEpochs = 32

// A floor is the oldest epoch that a read of the latest may answer from.
type floor struct {
	epoch atomic.Uint64
	// far stands for the acknowledgements that were not near. They count in full
	// until a signed root shows what they can have meant.
	far atomic.Pointer[farClaim]
}

type farClaim struct {
	epoch uint64    // the greatest that was named
	at    time.Time // when the last came
}

func (f *floor) raise(epoch uint64, far bool) {
	if !far {
		raise(&f.epoch, epoch)
		return
	}
	for {
		old, claim := f.far.Load(), &farClaim{epoch, time.Now()}
		if old != nil {
			claim.epoch = max(epoch, old.epoch)
		}
		if f.far.CompareAndSwap(old, claim) {
			return
		}
	}
}

// inherit starts a new floor from another.
func (f *floor) inherit(from *floor) {
	f.far.Store(from.far.Load())
	f.epoch.Store(from.epoch.Load())
}

// floorOf returns f's epoch. A root that was sealed after an acknowledgement came
// covers it if it was true, so that root's epoch takes the place of a far claim.
// The clocks may disagree, and so both must show MaxRootAge to have passed.
func (c *Client) floorOf(f *floor) uint64 {
	claim := f.far.Load()
	if claim == nil {
		return f.epoch.Load()
	}
	margin := c.options.MaxRootAge
	if margin < 0 {
		margin = DefaultMaxRootAge
	}
	s := c.log.latest()
	if s == nil || s.Epoch < claim.epoch && min(time.Since(claim.at), s.Time.Sub(claim.at)) <= margin {
		c.refreshRoot()
		return max(f.epoch.Load(), claim.epoch)
	}
	raise(&f.epoch, min(s.Epoch, claim.epoch))
	f.far.CompareAndSwap(claim, nil)
	return f.epoch.Load()
}
