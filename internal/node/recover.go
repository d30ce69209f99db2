package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// recoveryGroup is how many shards share a job, and so an fsync if they are new.
	recoveryGroup = 32
	// recoveryRetry is the wait after a failed attempt.
	recoveryRetry = 300 * time.Millisecond
	// behindGrace is how long a sealed batch may still be on its way.
	behindGrace = 500 * time.Millisecond
	// idMemory is how long a shard remembers request ids (R7).
	idMemory = 2 * time.Minute
)

// recovery gives replicas their bases: from this node's store, from nothing if
// the shard was never written, or from a peer.
type recovery struct {
	builder builder
	waiting []*shard
	running int // jobs
	loading int // shards being read from the store
}

// reviewRecovery queues a shard that needs a base, or a newer one.
func (n *Node) reviewRecovery(s *shard) {
	now := n.env.Now()
	if s.Linked() || s.Base() == nil || !s.listed {
		s.behindSince = 0
	} else if s.behindSince == 0 {
		s.behindSince, s.behindEpoch = now, n.epoch
	}
	if !s.atRest() || s.life == damaged || now < s.retryAt {
		return
	}
	chore := repairing
	switch {
	case s.Advances():
		if s.Head().Version == nil {
			n.touch(s)
		}
		return
	case s.life == stored:
		chore = loading
		n.recovery.loading++
	case !s.listed || !s.Follows() || n.upkeep.dropping || n.stuck():
		return
	case s.Base() != nil && !n.leftBehind(s):
		return
	case s.life == absent && (n.recovery.loading > 0 || n.awaitsSplit(s)):
		return
	}
	s.chore = chore
	n.recovery.waiting = append(n.recovery.waiting, s)
}

// leftBehind reports whether a replica lacks sealed batches that will not come.
// They may while its feeder's stream is still delivering older ones.
func (n *Node) leftBehind(s *shard) bool {
	if s.State().Cut.Seq < s.Base().Seq {
		return false // Repair never goes back (R11).
	}
	p := n.peers.byID[n.liveFeeder(s.State())]
	now := n.env.Now()
	return now-s.behindSince >= behindGrace && (p == nil || now-p.batchAt >= behindGrace || p.batchEpoch >= s.behindEpoch)
}

// awaitsSplit reports whether another replica here is about to produce s.
func (n *Node) awaitsSplit(s *shard) bool {
	if s.listed && s.State().Cut.Seq == 0 {
		return false
	}
	return slices.ContainsFunc(n.ordered, func(parent *shard) bool {
		return slices.Contains(parent.Splits(), s.Shard()) && n.replays(parent)
	})
}

// replays reports whether s has a base to apply its batches to, or will have once
// it has been loaded or split off itself.
func (n *Node) replays(s *shard) bool {
	return s.Base() != nil || s.life == stored || s.life == absent && n.awaitsSplit(s)
}

// startRecovery starts jobs. Loads use every core, since nothing is served before them.
// Repairs wait for peers and the disk most of the time, so as many leave room for the other shards.
func (n *Node) startRecovery() {
	r := &n.recovery
	limit := n.env.Cores()
	if r.loading == 0 {
		limit = max(2, limit)
	}
	for len(r.waiting) > 0 && r.running < limit {
		size := min(recoveryGroup, (len(r.waiting)-1)/(limit-r.running)+1)
		var attempts []*attempt
		class := machine.Patient // No reader or writer waits for a learner.
		for _, s := range r.waiting[:size] {
			a := n.newAttempt(s)
			if attempts = append(attempts, a); !slices.Contains(s.State().Learners, n.config.Self) {
				class = machine.Urgent
			}
			// A repair ends its job. It may take seconds, and all the job's shards gather batches until the last is done.
			if !a.load && a.state.Cut.Seq > 0 {
				break
			}
		}
		r.waiting = r.waiting[len(attempts):]
		r.running++
		var err error
		n.env.Go(class, func() { err = r.builder.build(attempts) }, func() {
			r.running--
			if err != nil {
				n.storeFailed(err)
			}
			for _, a := range attempts {
				n.finishAttempt(a, errors.Join(a.err, err))
			}
		})
	}
	for _, s := range r.waiting {
		if s.chore != loading {
			s.Shed()
		}
	}
}

// makeRoom reports whether the node can take another batch. At its limit it gives
// up what repairs have gathered, the largest first, and those shards are repaired
// once more. If every shard lost batches alike, the sound ones would need repairs
// too, and under a steady load the node would never catch up.
func (n *Node) makeRoom() bool {
	for n.writes.heldBytes+n.commits.bytes > n.writes.heldLimit() {
		var largest *shard
		var mostBytes int64
		for _, s := range n.ordered {
			if s.chore != repairing && s.chore != outrun || s.Base() != nil {
				continue
			}
			if bytes := s.SheddableBytes(); bytes > mostBytes {
				largest, mostBytes = s, bytes
			}
		}
		if largest == nil {
			return false
		}
		largest.Shed()
		largest.chore = outrun
		n.writes.heldBytes -= mostBytes
	}
	return true
}

func (n *Node) newAttempt(s *shard) *attempt {
	a := &attempt{shard: s, state: *s.State(), load: s.chore == loading, empty: s.life == absent, stages: s.start}
	if s.life == serving {
		a.slice = s.slice
	}
	if !a.load {
		// Batches after the cut gather meanwhile, so the repair converges however
		// fast the shard is written.
		s.Reset()
		s.chore, a.sources = repairing, n.sources(s)
		n.askResend(s, a.state.Cut.Seq)
	}
	return a
}

func (n *Node) finishAttempt(a *attempt, err error) {
	s := a.shard
	s.chore = idle
	a.stages.end("flush")
	n.touch(s)
	if a.load {
		n.recovery.loading--
		if !errors.Is(err, errNoKey) {
			s.life = recovering
		}
	}
	if a.load && errors.Is(err, codec.ErrVersion) {
		// The next attempt would be a repair, which replaces what is stored.
		n.env.Fail(fmt.Errorf("shard %d: run the release that wrote it: %w", s.Shard(), err))
		return
	}
	if err != nil {
		n.env.Log().Debug("a replica did not recover, and will try again", "shard", s.Shard(), "error", err)
		n.counts.FailedRecoveries++
		s.retryAt = n.env.Now() + recoveryRetry
		return
	}
	if !a.load && a.state.Cut.Seq > 0 {
		n.counts.Repairs++
		n.showCounts()
	}
	n.setBase(s, a.base, a.ids)
}

func (n *Node) setBase(s *shard, base *replica.Step, ids replica.IDs) {
	if s.life != serving {
		// Terms left from a damaged state are not built upon.
		if s.prover != nil {
			s.prover.Close()
		}
		s.slice, s.prover = base.Slice, commitment.NewProver(base.Slice, n.terms)
	}
	if s.life == absent {
		s.life = recovering
	}
	s.quorum = n.hasQuorum(s)
	s.SetBase(base, ids)
	if s.Linked() {
		n.askResend(s, s.Head().Seq)
		n.readers.offer(s)
	}
	n.touch(s)
}
