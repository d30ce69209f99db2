package pace

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

const (
	// A node leads no more unsealed writes than its memory has room for, nor more than
	// unsealedBytesPerCore, which is what a core can apply to one shard in a few epochs.
	// The window gets about a quarter of it, which must hold an epoch of sorted inserts.
	unsealedBytesPerCore = 128 << 20
	// minWindowBytes are always taken, so that a node can find out that it has room again.
	minWindowBytes = 32 << 10
	// A node that is short of memory takes the less of that, the more it lacks. Once it lacks as much as its
	// batches may have, it takes one part in shortShare. If it took nothing, it might stay short for as long
	// as it remembers request ids.
	shortShare = 16
)

// Means are what a node has for its writes.
type Means struct {
	Interval time.Duration // of the seals
	Cores    int
	// Memory is charged for all the batches that the node holds. It may lead the claim's least, and by Borrow up to its most.
	Memory *memory.Claim
	// BatchBytes is the size of the largest batch, and DecodedBytes what a write takes beside its own size.
	BatchBytes, DecodedBytes int64
}

// An Allowance counts the writes that a node holds, and says how many it may. Senders
// pace themselves by its window, which follows what the node can compute and store, so
// overload makes them wait. Its limits are only the last guard of the node's memory.
//
// The node keeps the exported counts up to date, and then calls SizeWindow.
type Allowance struct {
	Speed  *Speed
	Credit *Credit

	// OwnBytes is the size of the unsealed writes that this node leads, and HeldBytes the
	// memory of all the batches that it holds.
	OwnBytes, HeldBytes int64
	// OverheadBytes is each write's share of what those batches would take if they were empty.
	OverheadBytes int64
	// FinishedBytes is the part of OwnBytes that only waits for its seal, and
	// OverdueBytes what a lagging backup owes. See [Debt].
	FinishedBytes, OverdueBytes int64
	// PartsBytes is the size of the unanswered parts that have made room for more.
	PartsBytes int64
	// FittingWrites, unless zero, is how many can be under way without taking the shards far past their memory.
	FittingWrites int64
	SealLate      bool

	means                     Means
	limitBytes, borrowedBytes int64
	// freedBytes is the part of FinishedBytes that has made room for more. It does not grow
	// while the seal is late, since more work could starve sealers that share the nodes' cores.
	freedBytes   int64
	aheadBytes   int64         // the Speed's window, which does not grow then either
	storedAt     time.Duration // when little was last seen to wait for the store
	pressedUntil time.Duration

	windowBytes atomic.Int64
	postedBytes atomic.Int64 // submitted, and waiting for the loop
}

// NewAllowance returns the Allowance of a node that holds nothing.
func NewAllowance(m Means) *Allowance {
	a := &Allowance{Speed: NewSpeed(m.Interval, m.Cores), means: m}
	a.limitBytes = m.limitWith(0)
	a.Credit = NewCredit(a.Window)
	a.SizeWindow(0)
	return a
}

func (m *Means) limitWith(borrowedBytes int64) int64 {
	return max(m.BatchBytes, min(int64(m.Cores)*unsealedBytesPerCore, m.Memory.Least()+borrowedBytes))
}

// Borrow is told, a few times a second, whether the store leaves its memory free for batches. The
// limits follow over a few epochs, so that they never fall below what is already held.
func (a *Allowance) Borrow(free bool) {
	const steps = 32
	mostBytes := a.means.Memory.Most() - a.means.Memory.Least()
	stepBytes := mostBytes/steps + 1
	if !free {
		stepBytes = -stepBytes
	}
	a.borrowedBytes = min(max(a.borrowedBytes+stepBytes, 0), mostBytes)
	a.limitBytes = a.means.limitWith(a.borrowedBytes)
}

// Limit returns the most unsealed bytes that the node leads while it is not short of memory.
func (a *Allowance) Limit() int64 { return a.limitBytes }

// OwnLimit returns the most that it leads now.
func (a *Allowance) OwnLimit() int64 {
	if shortBytes := a.means.Memory.Lack(); shortBytes > 0 {
		return int64(float64(a.limitBytes) / math.Pow(shortShare, min(1, float64(shortBytes)/float64(a.limitBytes))))
	}
	return a.limitBytes
}

// HeldLimit returns the most bytes of batches that the node holds in all roles,
// from their arrival until the store has them.
func (a *Allowance) HeldLimit() int64 { return 2 * max(2*a.means.BatchBytes, a.limitBytes) }

// Post counts writes on their way to the loop, unless too many are. The loop applies
// every other limit, so this one must hold while it is late. Any goroutine may call it.
func (a *Allowance) Post(bytes int64) bool {
	if a.postedBytes.Add(bytes)-bytes < 2*a.means.limitWith(0) {
		return true
	}
	a.Arrived(bytes)
	return false
}

// Arrived counts posted writes out.
func (a *Allowance) Arrived(bytes int64) { a.postedBytes.Add(-bytes) }

// SizeWindow sets the Window. For each write that a node leads it follows about two,
// so a quarter of the room for batches is a safe share for its own. Sealed batches that
// wait for the store take from that room, so a slow store slows the senders.
func (a *Allowance) SizeWindow(unstoredBytes int64) {
	a.means.Memory.Set(a.HeldBytes + unstoredBytes)
	size, share := a.Speed.WriteBytes(), (a.HeldLimit()-unstoredBytes)/4
	room := min(int64(float64(share)*size/(size+float64(a.means.DecodedBytes+a.OverheadBytes))), a.OwnLimit()/2)
	if a.FittingWrites > 0 {
		room = min(room, int64(float64(a.FittingWrites)*size))
	}
	if a.freedBytes = min(a.freedBytes, a.FinishedBytes); !a.SealLate {
		a.freedBytes = a.FinishedBytes
	}
	a.Speed.unfinishedBytes = a.OwnBytes - a.freedBytes
	a.Speed.Guard(a.Credit.Uneven())
	if wanted := a.Speed.Window(); !a.SealLate || wanted < a.aheadBytes {
		a.aheadBytes = wanted
	}
	a.windowBytes.Store(max(minWindowBytes, min(a.freedBytes+a.PartsBytes+a.aheadBytes, room)-a.OverdueBytes))
}

// Window returns how many bytes of undecided writes the node wants to hold. Any goroutine may call it.
func (a *Allowance) Window() int64 { return a.windowBytes.Load() }

// Full reports whether senders are filling the window.
func (a *Allowance) Full() bool {
	return a.OwnBytes-a.FinishedBytes >= (a.Window()-a.FinishedBytes)*3/4
}

// Pressed is asked a few times an epoch, and reports whether senders have filled the window within the last.
func (a *Allowance) Pressed(now time.Duration) bool {
	if a.Full() {
		a.pressedUntil = now + a.means.Interval
	}
	return now < a.pressedUntil
}

// StoreBehind reports whether much has waited for the store for long. A seal brings it a whole epoch's writes at once.
func (a *Allowance) StoreBehind(unstoredBytes int64, now time.Duration) bool {
	if unstoredBytes < a.HeldLimit()/4 {
		a.storedAt = now
	}
	return now-a.storedAt > a.means.Interval/2
}
