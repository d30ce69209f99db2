package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// A state is how far a shard has come on this node.
//
//	absent ─────founded, repaired or split off────┐
//	                                              v
//	stored ──────────────load tried──────────> recovering <──reset── damaged
//	                                              │                     ^
//	                               reproduces the sealed commitment     │
//	                                              v                     │
//	                                           serving ─────────────────┘
//
// A shard that serves goes on doing so, for the epochs that it has, while it is
// repaired for being behind. One that recovers can be found damaged too. One that no
// peer repairs is stored again, if its store and its batches lead to the sealed cut.
type state uint8

const (
	absent     state = iota // the store has nothing of it
	stored                  // the store has it, and it has yet to be loaded
	recovering              // it has yet to reproduce the sealed commitment (R10)
	serving                 // its prover is offered to the read path
	damaged                 // it is to be reset as soon as no job uses it
)

// A chore is what a job is doing to a shard, or is queued to. A shard has one at a time.
type chore uint8

const (
	idle chore = iota
	computing
	loading  // its page list, which is quick
	checking // all its pages against that list
	repairing
	outrun // repairing, but it has given up the batches since its cut, and takes no more
)

// A shard is a replica with what the node tracks about it.
type shard struct {
	*replica.Replica
	slice  *commitment.Slice // set with the first base, as is prover
	prover *commitment.Prover

	state   state
	chore   chore
	commits int           // its retirements that have not reached the store
	retryAt time.Duration // when a chore that failed may be tried again
	listed  bool          // the newest notice names this node for it
	touched bool          // it is on the agenda

	extent   extent
	weight   weight
	listing  listing
	repair   repairPlan
	fallback fallback
	// pins has its cut at the pinned epochs for which that is known, or nil if it was made later.
	pins map[uint64]*pinnedCut
	// storedSeq is the last batch that the store had of it at the start or its last attempt, and
	// checkpointSeq at the last checkpoint before the start.
	storedSeq, checkpointSeq uint64
	warnAt                   time.Duration // when an error that may pass is next logged
	// unchecked says that its pages have not been compared with the page list that it was loaded from.
	unchecked bool
	// oversized says that its last repair was given up for want of memory.
	oversized bool

	behindSince time.Duration // when it lost its link to the sealed cut or last gained on it, or zero
	staleSince  uint64        // the epoch since which it has lacked the sealed cut, or zero
	behindEpoch uint64
	behindSeq   uint64
	askAt       time.Duration // when to ask the primary for missing batches, or zero
	idsAt       time.Duration // when it may next ask for request ids
	idRest      time.Duration
	lastSealed  lastSealed

	quorum bool        // another member can attest
	lack   wire.Reason // why it takes no puts for want of room, if so
	due    bool        // its intake is to be closed as soon as it can be
	turn   turn
	flow   shardFlow
	focus  focus
	split  splitPlan

	start      *stages       // of a mirror that does not serve yet
	mirroredAt time.Duration // when it last gained a mirror

	writes uint64      // since the last report
	aging  []wire.Mark // its base now and then, to tell which terms have left the window
}

// ready reports whether s can take the next batch.
func (s *shard) ready() bool { return s.state == serving && s.Base() != nil }

// atRest reports whether no job uses s, or will.
func (s *shard) atRest() bool { return s.chore == idle && s.commits == 0 }

// shard returns the given shard, adding it if need be.
func (n *Node) shard(number uint32) *shard {
	s := n.shards[number]
	if s == nil {
		s = &shard{Replica: replica.New(host{n}, n.config.Self, n.boot, number)}
		n.shards[number] = s
	}
	return s
}

// advance takes a shard as far as it can go without waiting.
func (n *Node) advance(s *shard) {
	if s.state != damaged {
		n.retire(s)
	}
	if s.state == damaged {
		if s.atRest() {
			s.Reset()
			s.state = recovering
		}
		s.Evict()
		return
	}
	// A replica serves once it has reproduced the sealed commitment (R10). One
	// that is leaving is no longer told of it, and is checked read by read.
	if s.state == recovering && !s.unchecked && s.listed && (s.Holds() || !s.Follows() && s.Base() != nil) {
		s.state = serving
		n.readers.open(s)
		n.logStart(s)
	}
	if s.Leads() {
		n.closeBatches(s)
	} else {
		s.Evict()
	}
	n.reviewCheck(s)
	if s.chore == idle && s.Advances() && s.Head().Version == nil && n.env.Now() >= s.retryAt {
		n.computer.enqueue(s, s.state == serving && !n.standsBy(s))
	}
	if s.state == serving {
		before := len(n.session.report.Attestations)
		n.session.report.Attestations = s.Attest(n.session.report.Attestations)
		if len(n.session.report.Attestations) > before && s.turn.expectedSeq != 0 {
			n.rounds.Attested(n.env.Now())
		}
	}
}

// damage takes a replica out of service until it is repaired.
func (n *Node) damage(s *shard, err error) {
	if s.state == damaged {
		return
	}
	n.env.Log().Warn("a replica is damaged, and will be repaired", "shard", s.Shard(), "error", err)
	n.counts.Damaged++
	s.state = damaged
	n.doubtPins(s)
	n.readers.close(s)
	n.touch(s)
}

// reportDamage is damage for callers off the loop.
func (n *Node) reportDamage(number uint32, err error) {
	n.env.Post(func() {
		if s := n.shards[number]; s != nil && s.state == serving {
			n.damage(s, err)
		}
	})
}

// host is the node as its replicas see it.
type host struct{ n *Node }

func (h host) Now() time.Duration { return h.n.env.Now() }

func (h host) OldestID(judged uint64) uint64 { return h.n.oldestID(judged) }

func (h host) Log(r *replica.Replica, s *replica.Batch) { h.n.log.addBatch(h.n.shards[r.Shard()], s) }

func (h host) Decide(t replica.Ticket, result wire.Result) {
	if result.Outcome == wire.Sealed {
		h.n.counts.Sealed++
	}
	h.n.writes.answer(t, result)
	h.n.soon()
}

func (h host) Readmit(t replica.Ticket, w *wire.Write) {
	h.n.writes.readmitted = append(h.n.writes.readmitted, readmission{ticket: t, write: w})
	h.n.soon()
}
