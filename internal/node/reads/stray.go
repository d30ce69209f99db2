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

const (
	// Such a read that has had to wait for a core owes a rest of restFactor times as long, up to maxRest. None is taken
	// while more than maxRest is owed, so the few that a stalled primary sends get in on half-idle cores too.
	restFactor, maxRest = 32, 250 * time.Millisecond
	// One that has to derive its terms may be late in any case, and keeps others of its kind out for derivingFactor times as long again.
	derivingFactor = 16
)

// IfSpare calls prove for a read that has the primary to go back to, and returns its error.
// It refuses instead if that would be dear, and the node has no time to spare.
func (s *Service) IfSpare(epoch uint64, key []byte, prove func() error) (err error) {
	stray, derives := s.isStray(epoch, key)
	if !stray {
		return prove()
	}
	var t line.Permit
	defer t.Leave()
	sp := &s.spare
	resting := func() bool { return sp.all.resting(s.cfg.Now()) || derives && sp.deriving.resting(s.cfg.Now()) }
	if resting() || t.Enter(sp.line) != nil || resting() {
		s.hedgesRefused.Add(1)
		// It is no overload, which would send this node's own readers astray too.
		return httpwire.Errorf(httpwire.Unavailable, "%v", errLow)
	}
	owed := min(restFactor*s.cfg.Waited(func() { err = prove() }), maxRest)
	if sp.all.owe(owed, s.cfg.Now()); derives {
		sp.deriving.owe(derivingFactor*owed, s.cfg.Now())
	}
	return err
}

// isStray reports whether the node only backs up key's shard and has made no terms for it at epoch, and whether it was sent none either.
func (s *Service) isStray(epoch uint64, key []byte) (stray, derives bool) {
	v := s.view.Load()
	state, i := v.spanOf(epoch, key)
	if i < 0 {
		return false, false
	}
	shard, seq := state.layout[i].shard, state.seqOf(i)
	prover := s.cfg.Replica(shard)
	if prover == nil || !s.backsUp(v.holdingOf(shard)) || prover.Made(seq) {
		return false, false
	}
	return true, !prover.Holds(seq) && (state.cuts == nil || !prover.HoldsCopy(seq, state.cuts[i].data))
}

// backsUp reports whether h, which may be nil, is of a shard whose reads are another member's to answer.
func (s *Service) backsUp(h *holding) bool {
	if h == nil || h.isHot() {
		return false
	}
	holders := h.holders.Load()
	return holders.member && holders.Primary != s.cfg.Self
}

// spareTime says when the node takes such reads.
type spareTime struct {
	line          *line.Line
	all, deriving rest
}

// A rest is time that is owed. It is safe for concurrent use.
type rest struct {
	mu     sync.Mutex
	paidAt time.Time
}

func (r *rest) owe(more time.Duration, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paidAt = now.Add(max(0, r.paidAt.Sub(now)) + more)
}

func (r *rest) resting(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.paidAt.Sub(now) > maxRest
}
