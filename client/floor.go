package client

import (
	"hash/maphash"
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

// A shardFloor is the floor of each key of a shard. A mirrored shard's holders get an
// epoch at different moments, and with one floor for all its keys, an answer from the
// first would make the reads at all the others wait.
type shardFloor struct {
	all floor
	// byKey is nil unless the shard is mirrored, and newest is the greatest that it has held.
	byKey  atomic.Pointer[keyFloors]
	newest atomic.Uint64
}

// keyFloors are indexed by a hash. Keys that share one only wait more often. All shards
// share them, since a node may claim that every shard is mirrored.
type keyFloors [1 << 15]atomic.Uint64

var keyFloorSeed = maphash.MakeSeed()

func (k *keyFloors) of(key []byte) *atomic.Uint64 {
	return &k[maphash.Bytes(keyFloorSeed, key)%uint64(len(k))]
}

func (f *shardFloor) raise(key []byte, epoch uint64, far bool) {
	if byKey := f.byKey.Load(); byKey != nil && !far {
		raise(&f.newest, epoch)
		raise(byKey.of(key), epoch)
	} else {
		f.all.raise(epoch, far)
	}
}

// tellKeysApart keeps a floor for each key in byKey, or with nil one for them all.
// It must not overlap raise.
func (f *shardFloor) tellKeysApart(byKey *keyFloors) {
	if f.byKey.Load() != byKey {
		raise(&f.all.epoch, f.newest.Load())
		f.byKey.Store(byKey)
	}
}

// floorIn returns the floor of key, or with nil the greatest of any key.
func (c *Client) floorIn(f *shardFloor, key []byte) uint64 {
	if byKey := f.byKey.Load(); byKey != nil && key != nil {
		return max(byKey.of(key).Load(), c.floorOf(&f.all))
	}
	return max(f.newest.Load(), c.floorOf(&f.all))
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
