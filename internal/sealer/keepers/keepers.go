// Package keepers is a sealer's regard for its keepers (R14): where they are, how many answer, and which the leader
// is to exchange for their silence. Package keeper is what each of them runs.
// It does no I/O, and its times are those of machine.Env.Now.
package keepers

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/leave"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

const (
	// reviewInterval is how often a leader looks at the committee.
	reviewInterval = time.Second
	// A keeper is silent once it has missed two epochs' marks by grace. One may have been lost on the way.
	grace = time.Second
)

// Config is where a Roster gets its facts.
type Config struct {
	EpochInterval time.Duration
	// Silence returns for how long a node has left the log's marks and surveys unanswered.
	Silence func(wire.Peer) time.Duration
	// Steady returns for how long a node has been up, or zero.
	Steady func(*ledger.State, wire.Peer) time.Duration
}

// A Roster follows the committee. Only Counted may be called off the loop.
type Roster struct {
	config   Config
	reviewAt time.Duration // when to look at the committee again
	reviewed uint64        // the version of the committee that was last looked at
	// located has the version of each keeper's address that the transport was given.
	located    map[wire.Peer]uint64
	all, spare atomic.Int32
}

// New returns a Roster that has located no keeper.
func New(config Config) *Roster { return &Roster{config: config, located: map[wire.Peer]uint64{}} }

// A Review is what the leader is to do about the committee.
type Review struct {
	// Try has the nodes to survey beside the keepers. One that was dropped for its silence becomes a candidate again by answering.
	Try []wire.Peer
	// Next, unless nil, is to be proposed.
	Next *keeper.Committee
}

// Review looks at the committee, or returns nil if it is not time to.
func (r *Roster) Review(state *ledger.State, now time.Duration) *Review {
	committee := state.Committee
	// An exchange ends as soon as its start is applied, since until then it needs two quorums.
	if now < r.reviewAt && committee.Version == r.reviewed {
		return nil
	}
	r.reviewAt, r.reviewed = now+reviewInterval, committee.Version
	var returned []wire.Peer
	next := state.NextCommittee(func(p wire.Peer) time.Duration {
		keeps, silence := slices.Contains(committee.Keepers, p), r.config.Silence(p)
		switch {
		case !keeps && r.config.Steady(state, p) == 0:
			return ledger.KeeperAbsence
		case silence <= r.patience():
			return 0
		case !keeps:
			returned = append(returned, p)
		}
		return silence
	})
	// A first committee may have dead keepers, which it must not shrink to before they count as silent.
	unproven := func(p wire.Peer) bool {
		silence := r.config.Silence(p)
		return silence > 0 && silence <= r.patience()
	}
	if next != nil && committee.Version == 1 && len(next.Keepers) < len(committee.Keepers) && slices.ContainsFunc(next.Keepers, unproven) {
		next = nil
	}
	return &Review{Try: returned, Next: next}
}

// patience is the longest silence that does not count against a keeper.
func (r *Roster) patience() time.Duration { return r.config.EpochInterval + grace }

// Locate returns the addresses of some keepers that the transport is to learn. It returns each
// once, and never an older one after a newer.
func (r *Roster) Locate(state *ledger.State, keepers []wire.Peer) (moved []wire.PeerInfo) {
	for _, p := range keepers {
		if n := state.Node(p); n != nil && n.MapVersion > r.located[p] {
			moved, r.located[p] = append(moved, n.PeerInfo), n.MapVersion
		}
	}
	return moved
}

// Count notes how many of the keepers answer now.
func (r *Roster) Count(committee keeper.Committee) {
	spare := len(committee.Keepers) - keeper.Founding(len(committee.Keepers))
	for _, p := range committee.Keepers {
		if r.config.Silence(p) > r.patience() {
			spare--
		}
	}
	r.all.Store(int32(len(committee.Keepers)))
	r.spare.Store(int32(spare))
}

// Counted returns how many keepers Count last found, and how many answered beyond a founding quorum.
func (r *Roster) Counted() (all, spare int) { return int(r.all.Load()), int(r.spare.Load()) }

// Silent returns leave.Facts.SilentKeepers.
func (r *Roster) Silent(committee keeper.Committee) []wire.Peer {
	return slices.DeleteFunc(committee.All(), func(p wire.Peer) bool { return r.config.Silence(p) <= leave.KeeperPatience })
}

// Ahead reports whether any of the signed roots that keepers have shown is genuine, and of a later epoch than a
// ledger at epoch would have after some more entries.
func Ahead(key *verify.RegistryKey, signedRoots [][]byte, epoch uint64, entries [][]byte) bool {
	epoch = EpochAfter(epoch, entries)
	for _, data := range signedRoots {
		if root, err := verify.ParseSignedRoot(data); err == nil && root.Epoch > epoch {
			if _, err := key.CheckSignedRoot(data); err == nil {
				return true
			}
		}
	}
	return false
}

// EpochAfter returns the newest epoch of a ledger that is at epoch, once it has applied some entries.
func EpochAfter(epoch uint64, entries [][]byte) uint64 {
	for _, data := range entries {
		var entry ledger.Entry
		if codec.Decode(data, &entry) == nil && entry.Seal != nil {
			epoch = max(epoch, entry.Seal.Epoch)
		}
	}
	return epoch
}
