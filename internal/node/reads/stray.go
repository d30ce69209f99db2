package reads

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file keeps hedged reads to the time that the cores have to spare (journal/stray-reads.md).
//
// At a backup that has no terms of its own, a read costs up to ten times what it costs the primary. Clients send such reads
// when the primary is slow, which is often when all nodes are. Each sends few, but a crowd of them sends nearly all.

// After such a read has had to wait for a core, none is taken for restFactor times as long, and at most for maxRest.
const restFactor, maxRest = 32, 250 * time.Millisecond

// IfSpare calls prove for a read that has the primary to go back to, and returns its error.
// It refuses instead if that would be dear, and the node has no time to spare.
func (s *Service) IfSpare(epoch uint64, key []byte, prove func() error) (err error) {
	if !s.isStray(epoch, key) {
		return prove()
	}
	var t line.Permit
	defer t.Leave()
	if s.spare.resting(s.cfg.Now()) || t.Enter(s.spare.line) != nil || s.spare.resting(s.cfg.Now()) {
		s.hedgesRefused.Add(1)
		// It is no overload, which would send this node's own readers astray too.
		return httpwire.Errorf(httpwire.Unavailable, "%v", errLow)
	}
	if waited := s.cfg.Waited(func() { err = prove() }); waited > 0 {
		s.spare.restUntil.Store(new(s.cfg.Now().Add(min(restFactor*waited, maxRest))))
	}
	return err
}

// isStray reports whether the node only backs up key's shard, and has made no terms for it at epoch.
func (s *Service) isStray(epoch uint64, key []byte) bool {
	v := s.view.Load()
	state, i := v.spanOf(epoch, key)
	if i < 0 {
		return false
	}
	shard := state.layout[i].shard
	h, prover := v.holdingOf(shard), s.cfg.Replica(shard)
	return prover != nil && s.backsUp(h) && !prover.Made(state.seqOf(i))
}

// backsUp reports whether h, which may be nil, is of a shard whose reads are another member's to answer.
func (s *Service) backsUp(h *holding) bool {
	if h == nil || h.isHot() {
		return false
	}
	holders := h.holders.Load()
	return holders.member && holders.Primary != s.cfg.Self
}

// spareTime says when the node takes such reads. It is safe for concurrent use.
type spareTime struct {
	line      *line.Line
	restUntil atomic.Pointer[time.Time]
}

func (sp *spareTime) resting(now time.Time) bool {
	until := sp.restUntil.Load()
	return until != nil && now.Before(*until)
}
