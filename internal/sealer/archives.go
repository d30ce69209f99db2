package sealer

import (
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file answers the archives, and those who ask about them.

// answerReport offers an archive's report to the log, and returns the list of archives.
func (s *Sealer) answerReport(p *public, from wire.Peer, report *wire.ArchiveReport) (wire.Message, error) {
	d := p.state.Directory()
	known := d.Find(from)
	if known == nil {
		return nil, wire.Failf(wire.Unavailable, "%v knows no archive called %v", s.Self, from)
	}
	// An archive is not trusted with more of the log than an entry an epoch.
	if last, _ := s.reportedAt.Swap(from, d.Epoch); last != d.Epoch {
		s.Amend(wire.Amendment{Archive: &wire.ArchiveChange{EpochInterval: s.Settings.EpochInterval, From: from, Report: report}})
	}
	d.Seats = s.Introduction()
	return d, nil
}

func (s *Sealer) answerCuts(p *public, r *wire.CutsRequest) (wire.Message, error) {
	e, err := s.provableEpoch(p, r.Epoch)
	if err != nil {
		return nil, err
	}
	var numbers []uint32
	for _, shard := range e.byKey() {
		if r.Keys.Overlaps(shard.Lo, shard.Hi) {
			numbers = append(numbers, shard.Shard)
		}
	}
	reply, ascending := &wire.Cuts{SignedRoot: e.signedRoot}, slices.Sorted(slices.Values(numbers))
	openings := e.top.Open(ascending)
	for _, number := range numbers {
		i, _ := slices.BinarySearch(ascending, number)
		reply.Shards = append(reply.Shards, sealedShard(e.shards[number], openings[i]))
	}
	nameLaterHolders(p.state, reply.Shards)
	var holders []wire.Peer
	for i := range reply.Shards {
		holders = append(holders, addPresentHolders(p.state, &reply.Shards[i])...)
	}
	slices.Sort(holders)
	for _, holder := range slices.Compact(holders) {
		if info, ok := p.state.Peer(holder); ok {
			reply.Peers = append(reply.Peers, info)
		}
	}
	return reply, nil
}

// addPresentHolders lists under Leaving those who hold a shard of a past epoch now, and did not then. They may have
// copied that epoch, and an archive has no map to find them by. It returns all the holders.
func addPresentHolders(state *ledger.State, then *wire.SealedShard) []wire.Peer {
	all := slices.Concat(then.Members, then.Learners, then.Mirrors, then.Leaving)
	if now := state.Shard(then.Shard); now != nil {
		for _, holder := range now.Holders() {
			if !slices.Contains(all, holder) {
				all, then.Leaving = append(all, holder), append(slices.Clip(then.Leaving), holder)
			}
		}
	}
	return all
}

// A hold ends well before it would make a node refuse puts, since a store takes a while to free what was held.
// It leaves each node and sealer half of its room, within these bounds.
const minLeftBytes, maxLeftBytes = 96 << 20, wire.HoldLeavesBytes

// heldRoom has the most room that each of them has had during the present hold.
type heldRoom map[wire.Peer]int64

// isUsedUp notes a node's room, and reports whether the hold has taken its share of it.
func (h heldRoom) isUsedUp(node wire.Peer, roomBytes int64) bool {
	if roomBytes == math.MaxInt64 {
		return false // It is not known.
	}
	h[node] = max(h[node], roomBytes)
	return roomBytes < min(max(h[node]/2, minLeftBytes), maxLeftBytes)
}

// ReviewHold gives up the epochs that are held for archives, if this sealer, whose disk has so much free, is running
// out of room, or if it leads and a node is (R18). One goroutine is to call it once an epoch. It returns who is, or zero.
func (s *Sealer) ReviewHold(freeBytes int64) wire.Peer {
	p := s.public.Load()
	if p.state == nil || p.state.HeldEpochs == 0 {
		s.heldRoom, s.holdGauge = nil, wire.HoldGauge{}
		return 0
	} else if s.heldRoom == nil {
		s.heldRoom = heldRoom{}
	}
	short := s.shortOfRoom(p, freeBytes)
	if short != 0 {
		s.Amend(wire.Amendment{Archive: &wire.ArchiveChange{EpochInterval: s.Settings.EpochInterval, Release: true}})
		s.heldRoom = nil // If something else has taken the room, the next hold may have half of what is left.
	}
	return short
}

func (s *Sealer) shortOfRoom(p *public, freeBytes int64) wire.Peer {
	ownBytes := heldBytes(p.state)
	s.holdGauge.Note(freeBytes, ownBytes)
	if s.heldRoom.isUsedUp(s.Self, freeBytes) && ownBytes >= s.holdGauge.EndsAt(freeBytes) {
		return s.Self
	} else if !p.informed {
		return 0
	}
	for _, n := range p.state.Nodes {
		if n != nil && len(n.Holds) > 0 && s.heldRoom.isUsedUp(n.ID, s.health.Room(n.ID)) &&
			!s.health.HoldIsLight(n.ID) && s.health.Answers(p.state, n.ID) {
			return n.ID
		}
	}
	return 0
}

// heldBytes bounds the room that the hold takes on a sealer, which keeps a table of the shards for each epoch.
func heldBytes(state *ledger.State) int64 {
	return int64(state.HeldEpochs) * int64(len(codec.Append(nil, state)))
}
