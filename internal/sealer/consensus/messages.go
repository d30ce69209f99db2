package consensus

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// maxCount bounds terms and indexes, so that raft can go on adding one to them.
const maxCount = math.MaxInt64

// wellFormed reports whether raft could have made m. Raft takes that on trust: given entries that are
// out of order it loops without end, or panics long after the message.
func (g *Group) wellFormed(m *raftpb.Message) bool {
	if m.GetTerm() == 0 || max(m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()) > maxCount {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		term := m.GetLogTerm()
		for i, e := range m.GetEntries() {
			if e.GetType() != raftpb.EntryNormal || e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() < term {
				return false
			}
			term = e.GetTerm()
		}
		return term <= m.GetTerm()
	case raftpb.MsgSnap:
		meta := m.GetSnapshot().GetMetadata()
		return meta.GetIndex() <= maxCount && meta.GetTerm() != 0 && meta.GetTerm() <= m.GetTerm() && meta.GetConfState().Equivalent(g.log.voters) == nil
	}
	return true
}
