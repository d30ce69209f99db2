package reads

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file keeps hedged reads to the time that the cores have to spare (journal/stray-reads.md).
//
// At a backup that has no terms of its own, a read costs up to ten times what it costs the primary. Clients send such reads
// when the primary is slow, which is often when all nodes are. Each sends few, but a crowd of them sends nearly all.

// Such a read that has had to wait for a core owes a rest of restFactor times as long, up to maxRest. None is taken
// while more than maxRest is owed, so the few that a stalled primary sends get in on half-idle cores too.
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
	waited := s.cfg.Waited(func() { err = prove() })
	s.spare.owe(min(restFactor*waited, maxRest), s.cfg.Now())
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
	line *line.Line

	mu     sync.Mutex
	paidAt time.Time // when it will have had all its rest
}

func (sp *spareTime) owe(rest time.Duration, now time.Time) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.paidAt = now.Add(max(0, sp.paidAt.Sub(now)) + rest)
}

func (sp *spareTime) resting(now time.Time) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.paidAt.Sub(now) > maxRest
}
