package health

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps what the leader has found at the nodes' ports.

// unreachableProbes in a row must fail, since the first may have begun before a restart.
const unreachableProbes = 2

// A reach is of one node. Only answered outlasts a restart or a silence, so only a node that is up can be unreachable.
type reach struct {
	answered     bool // at the last try
	closed       wire.Ports
	missedProbes int // in a row
	missedSince  time.Duration
}

// ExpectProbes says that Probed will be told of every node.
func (t *Tracker) ExpectProbes() { t.probing.Store(true) }

// Probed notes what a try of a node's ports has found.
func (t *Tracker) Probed(r *wire.Reach) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.record(r.Node)
	if n.answered, n.closed = !r.Counts, r.Closed; n.answered {
		n.missedProbes = 0
	} else if n.missedProbes++; n.missedProbes == 1 {
		n.missedSince = t.now()
	}
}

// Unreachable reports whether p's ports have been found not to answer.
func (t *Tracker) Unreachable(p wire.Peer) bool { return t.last(p).missedProbes >= unreachableProbes }

// UnreachableFor returns for how long, or zero.
func (t *Tracker) UnreachableFor(p wire.Peer) time.Duration {
	if n := t.last(p); n.missedProbes >= unreachableProbes {
		return t.now() - n.missedSince
	}
	return 0
}

// Dialable reports whether a node may be given work for which others must dial it. One that has shards has the benefit of the doubt.
func (t *Tracker) Dialable(record *ledger.Node) bool {
	n := t.last(record.ID)
	return n.missedProbes < unreachableProbes && (n.answered || len(record.Holds) > 0 || !t.probing.Load())
}

// SteadyAndDialable is Steady, or zero for a node that is not Dialable.
func (t *Tracker) SteadyAndDialable(s *ledger.State, p wire.Peer) time.Duration {
	if n := s.Node(p); n == nil || !t.Dialable(n) {
		return 0
	}
	return t.Steady(s, p)
}
