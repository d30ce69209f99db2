// Package rescue lets a node repair a shard from an archive, when no holder gives its newest cut, or a pinned one.
//
// An archive stands in for a peer, and is trusted no more than one (R11). So it can bring back only the state
// that is sealed. It has no request ids: the shard answers unknown to a retry of a write from before the loss.
package rescue

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
)

// A cut is asked of the archives once no holder has given it for a wait, which then doubles up to the longest.
// Most repairs that fail have only come too early, and a few archives serve all the nodes.
const firstWait, longestWait = 2 * time.Second, 32 * time.Second

// maxEpochsTried bounds the work that one archive's report can cause.
const maxEpochsTried = 4

// Archives is a node's way to them. It is safe for concurrent use.
type Archives struct {
	// List returns the sealers' list of archives, and Learn is told where those are.
	List  func() (*wire.Archives, error)
	Learn func([]wire.PeerInfo)
	Call  func(to wire.Peer, request wire.Message) (wire.Message, error)
	Now   func() time.Time
	Log   *slog.Logger

	mu      sync.Mutex
	waiting map[uint32]backoff // by shard
}

// A backoff is for one cut.
type backoff struct {
	seq  uint64
	due  time.Time
	wait time.Duration
}

// Repair calls run with a stand-in for a peer, for each archive that may have the cut. It reports whether run succeeded.
func (a *Archives) Repair(state *wire.ShardState, run func(repair.Call) error) bool {
	if !a.isDue(state) {
		return false
	}
	d, err := a.List()
	if err == nil && len(d.All) > 0 {
		var from wire.Peer
		if from, err = a.try(d, state, run, func(r *wire.ArchiveReport) []uint64 { return epochsToTry(r, state.CutEpoch) }); err == nil {
			a.Log.Info("brought a shard back from an archive", "shard", state.Shard, "archive", from.String())
			return true
		}
		a.Log.Warn("neither a holder nor an archive gives a shard's last sealed cut", "shard", state.Shard, "sealed", state.CutEpoch, "error", err)
	}
	a.failed(state)
	return false
}

// RepairPinned is Repair for the cut that a shard had at a pinned epoch. The caller does the waiting.
func (a *Archives) RepairPinned(state *wire.ShardState, pin uint64, run func(repair.Call) error) error {
	d, err := a.List()
	if err != nil {
		return err
	}
	from, err := a.try(d, state, run, func(r *wire.ArchiveReport) []uint64 { return epochsForPin(r, state.CutEpoch, pin) })
	if err == nil {
		a.Log.Info("brought a shard's pinned cut back from an archive", "shard", state.Shard, "pin", pin, "archive", from.String())
	}
	return err
}

func (a *Archives) isDue(state *wire.ShardState) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.Now()
	b, known := a.waiting[state.Shard]
	if known && b.seq == state.Cut.Seq {
		return !now.Before(b.due)
	}
	if a.waiting == nil {
		a.waiting = map[uint32]backoff{}
	}
	a.waiting[state.Shard] = backoff{state.Cut.Seq, now.Add(firstWait), firstWait}
	return false
}

func (a *Archives) failed(state *wire.ShardState) {
	a.mu.Lock()
	defer a.mu.Unlock()
	wait := min(2*max(firstWait, a.waiting[state.Shard].wait), longestWait)
	a.waiting[state.Shard] = backoff{state.Cut.Seq, a.Now().Add(wait), wait}
}

// try returns the archive that gave the cut. The shards of a lost rack start with different ones.
func (a *Archives) try(d *wire.Archives, state *wire.ShardState, run func(repair.Call) error, epochsAt func(*wire.ArchiveReport) []uint64) (wire.Peer, error) {
	var failures error
	for i := range d.All {
		archive := &d.All[(int(state.Shard)+i)%len(d.All)]
		if !archive.Keys.Overlaps(state.Lo, state.Hi) {
			continue
		}
		a.Learn([]wire.PeerInfo{archive.PeerInfo})
		for _, epoch := range epochsAt(&archive.ArchiveReport) {
			source := &source{state: state, epoch: epoch, call: func(m wire.Message) (wire.Message, error) { return a.Call(archive.ID, m) }}
			err := run(source.answer)
			if err == nil {
				return archive.ID, nil
			}
			failures = errors.Join(failures, fmt.Errorf("%v at epoch %d: %w", archive.ID, epoch, err))
			if failure, refused := errors.AsType[*wire.Failure](err); !refused || failure.Code != wire.NotHeld {
				break
			}
		}
	}
	if failures == nil {
		failures = errors.New("no archive keeps its keys at such an epoch")
	}
	return 0, failures
}

// epochsToTry returns epochs at which an archive may have a cut that has stood since it was sealed. The
// archive may have joined later, have let that epoch expire, or have gone on without the shard. Its report may be old.
func epochsToTry(r *wire.ArchiveReport, sealed uint64) (epochs []uint64) {
	if epochs = lastKept(r, wire.Epochs{First: sealed, End: wire.NoEpoch}); !slices.Contains(epochs, sealed) {
		epochs = append(epochs, sealed)
	}
	return epochs
}

// epochsForPin is that for a cut which has stood until a pin. Nothing says when it ended, so an
// archive that has none of those epochs may still have it at its first one after them.
func epochsForPin(r *wire.ArchiveReport, sealed, pin uint64) []uint64 {
	epochs := lastKept(r, wire.Epochs{First: sealed, End: pin + 1})
	if later := r.Kept.Within(wire.Epochs{First: pin + 1, End: wire.NoEpoch}); len(later) > 0 {
		epochs = append(epochs, later[0].First)
	}
	return epochs
}

// lastKept returns the last epoch of a few runs that an archive has among some epochs, the surest first.
func lastKept(r *wire.ArchiveReport, among wire.Epochs) (epochs []uint64) {
	for _, set := range []wire.EpochSet{r.Complete(), r.Kept} {
		for _, run := range slices.Backward(set.Within(among)) {
			if !slices.Contains(epochs, run.End-1) {
				epochs = append(epochs, run.End-1)
			}
		}
	}
	return epochs[:min(len(epochs), maxEpochsTried-1)]
}
