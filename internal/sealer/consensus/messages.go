package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// maxCount bounds terms and indexes, so that Raft can go on adding one to them.
const maxCount = math.MaxInt64

// wellFormed reports whether another sealer's Raft could have made m. Raft takes that on trust: given
// entries that are out of order it loops without end, or panics long after the message.
func wellFormed(m *raftpb.Message) bool {
	if m.GetTerm() == 0 || max(m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()) > maxCount {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		term := m.GetLogTerm()
		for i, e := range m.GetEntries() {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() < term || e.GetType() != raftpb.EntryNormal && !isSwap(e) {
				return false
			}
			term = e.GetTerm()
		}
		return m.GetIndex() != 0 && term <= m.GetTerm()
	case raftpb.MsgSnap:
		meta := m.GetSnapshot().GetMetadata()
		return meta.GetIndex() <= maxCount && meta.GetTerm() != 0 && meta.GetTerm() <= m.GetTerm() &&
			len(m.GetSnapshot().GetData()) > len(wire.Hash{}) && areMembers(meta.GetConfState())
	case raftpb.MsgHeartbeat, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	}
	return false
}

// isSwap reports whether e gives one seat to a boot, or is the empty change with which Raft completes that.
func isSwap(e *raftpb.Entry) bool {
	change := new(raftpb.ConfChangeV2)
	if e.GetType() != raftpb.EntryConfChangeV2 || proto.Unmarshal(e.GetData(), change) != nil || change.GetTransition() != raftpb.ConfChangeTransitionAuto {
		return false
	}
	c := change.GetChanges()
	if len(c) == 0 {
		return true
	}
	seat := seatOf(c[0].GetNodeId())
	return c[0].GetType() == raftpb.ConfChangeAddNode && seat < wire.MaxSealers &&
		(len(c) == 1 || len(c) == 2 && c[1].GetType() == raftpb.ConfChangeRemoveNode && seatOf(c[1].GetNodeId()) == seat)
}

// areMembers reports whether each half of a configuration has at most one member in each seat. The
// receiver may not know all the seats yet.
func areMembers(c *raftpb.ConfState) bool {
	for _, half := range [][]uint64{c.GetVoters(), c.GetVotersOutgoing()} {
		for i, id := range half {
			if id == 0 || seatOf(id) >= wire.MaxSealers || slices.ContainsFunc(half[:i], func(other uint64) bool { return seatOf(other) == seatOf(id) }) {
				return false
			}
		}
	}
	return len(c.GetVoters()) > 0 && len(c.GetLearners())+len(c.GetLearnersNext()) == 0
}
