package health

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file says when a former holder of a shard may delete it (R12).

// Release returns the change that releases the oldest former holder of a shard which may go, if any may. Only one goes
// with each seal, since two may count on each other's copies. Those in early need not wait for the end of a hold.
func (t *Tracker) Release(s *ledger.State, shard *ledger.Shard, early map[wire.Peer]bool) (ledger.Change, bool) {
	for _, p := range shard.Leaving {
		if t.MayRelease(s, shard, p) || early[p] && t.MayReleaseEarly(s, shard, p) {
			return ledger.Change{
				Kind: ledger.Release, Shard: shard.Shard, Generation: shard.Generation, Node: p,
				Holders: t.holdingMembers(s, shard)[:2], HoldsSeq: shard.Cut.Seq,
			}, true
		}
	}
	return ledger.Change{}, false
}

// MayRelease reports whether the window has passed the departure of p from a shard, and the copies that remain are enough.
func (t *Tracker) MayRelease(s *ledger.State, shard *ledger.Shard, p wire.Peer) bool {
	i := slices.Index(shard.Leaving, p)
	if i < 0 || shard.Left[i].Epoch >= s.WindowStart() || len(t.holdingMembers(s, shard)) < 2 {
		return false
	}
	// A shard that stood still after the holder left has the same cut at later epochs, which the members may have lost.
	return s.Node(p).Standing == ledger.Gone || t.KeepingIn(s, shard, p) == nil && t.pinsAreReplaced(s, shard, p, shard.Left[i].Epoch)
}

// MayReleaseEarly is MayRelease for a node that needs room during a hold, and would otherwise come to refuse puts.
// For the held epochs it is then enough that another node has them. The members then make a second copy.
func (t *Tracker) MayReleaseEarly(s *ledger.State, shard *ledger.Shard, p wire.Peer) bool {
	return t.MayRelease(s.Unheld(), shard, p) && t.keeping(s, shard, p, 1) == nil
}

// holdingMembers returns the members that have the newest cut of a shard.
func (t *Tracker) holdingMembers(s *ledger.State, shard *ledger.Shard) (members []ledger.NodeBoot) {
	for _, member := range shard.Members {
		if nodeBoot, holds := t.Holds(s, shard.Shard, member); holds {
			members = append(members, nodeBoot)
		}
	}
	return members
}

// pinsAreReplaced reports whether every member has each pin that p may have from the time until it left.
// So a move leaves a pin with as many copies as it had.
func (t *Tracker) pinsAreReplaced(s *ledger.State, shard *ledger.Shard, p wire.Peer, leftEpoch uint64) bool {
	holders := t.holders(s, shard, s.Epoch)
	for _, pin := range s.Pins {
		e := &wire.ScarceEpoch{Epoch: pin, Pinned: true}
		mayHave := slices.ContainsFunc(holders, func(h holder) bool { return h.id == p && h.proves(e) != lacks })
		if pin <= leftEpoch && mayHave && slices.ContainsFunc(holders, func(h holder) bool { return h.member && h.proves(e) != has }) {
			return false
		}
	}
	return true
}
