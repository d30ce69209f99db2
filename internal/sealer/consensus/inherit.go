package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds a leader's snapshot back until the sealer has fetched what lies behind it. With the snapshot
// a sealer votes and founds, so the log could go on without the only disk that has the past.

// An Inheritor fetches from a sealer what its snapshot leaves out, and makes that durable. It may find no need,
// or be too busy. If it starts, it calls done later, with the snapshot to restore, or with nil if it should be asked again.
type Inheritor func(from wire.Peer, snapshot []byte, done func(whole []byte)) (needed, started bool)

type inheritance struct {
	offer    *raftpb.Message // the leader's newest snapshot
	fetching bool
	fetched  *raftpb.Message
}

// splitSnapshot returns the state in a snapshot, and the mark of its last entry.
func (g *group) splitSnapshot(snapshot *raftpb.Snapshot) ([]byte, wire.LogMark) {
	data := snapshot.GetData()
	state := data[:len(data)-len(wire.Hash{})]
	return state, wire.LogMark{Ballot: g.ballot, Index: snapshot.GetMetadata().GetIndex(), Hash: wire.Hash(data[len(state):])}
}

// inherit sees a leader's message before Raft does, and reports whether it holds that back.
func (r *Replica) inherit(from wire.Peer, m *raftpb.Message) (held bool) {
	g, h := r.group, &r.group.inheritance
	// That boot still runs, so whatever its seat did not have was not lost by a start from an older disk.
	if h.fetched.GetFrom() == m.GetFrom() {
		r.guard(func() { r.step(h.fetched) })
	}
	if h.fetched = nil; m.GetType() == raftpb.MsgSnap && r.Inherit != nil {
		_, last := g.splitSnapshot(m.GetSnapshot())
		if held = last.Index > r.applied && !r.log.Reaches(last); held {
			h.offer = m
		}
	}
	if offer := h.offer; !h.fetching && offer.GetTerm() == m.GetTerm() {
		state, last := g.splitSnapshot(offer.GetSnapshot())
		var needed bool
		needed, h.fetching = r.Inherit(from, state, func(whole []byte) {
			if h.fetching = false; whole == nil {
				return
			}
			if offer.Snapshot.Data, h.fetched = append(whole, last.Hash[:]...), offer; h.offer == offer {
				h.offer = nil
			}
		})
		if !needed {
			h.offer = nil
			r.guard(func() { r.step(offer) })
		}
	}
	return held
}
