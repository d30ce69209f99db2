package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file is the roll call of R14. Any sealer that starts may have an old disk,
// and if most have, their log lacks epochs that were signed. So after each start
// the leader proposes nothing until those who would know have been heard: a majority
// of the sealers that kept running, or else every node that is not absent, since a root is shown as soon
// as one of those has kept it. See journal/bugs/one-epoch-signed-twice-k1.md, and for twins
// journal/bugs/stale-twin-beside-half-of-the-nodes.md.

// rollCallLogInterval is how often a leader says that it is waiting for nodes.
const rollCallLogInterval = 5 * time.Second

// minRollCallSilence allows for a node that is not registered, which speaks only once a second.
const minRollCallSilence = 3 * time.Second

type rollCall struct {
	// whole is set once this boot has applied an entry that followed a roll call.
	// Whatever its disk had forgotten, it then has again.
	whole bool

	// The call is for boots, which have been the sealers' since calledAt.
	boots    []wire.SealerBoot
	calledAt time.Duration
	// heard has what each node has said since.
	heard map[wire.Peer]voice
	// awaited are the nodes for which this sealer last waited as the leader.
	awaited []wire.Peer
	// vouched is set once the log is known to have every epoch that was shown.
	vouched       bool
	rollCallLogAt time.Duration
}

// A voice is a node's answer to the roll call.
type voice struct {
	kept  uint64 // the epoch of its newest root
	first bool   // it had never run before, and no sealer had registered it
	at    time.Duration
}

// watchBoots begins a new roll call if some sealer has started, this one included.
func (s *Sealer) watchBoots() {
	if slices.Equal(s.boots, s.group.Boots()) {
		return
	}
	// A process that has had to take a new boot was left out meanwhile, just as if it had been down.
	seat := slices.Index(s.group.Sealers, s.Self)
	s.whole = s.whole && s.boots[seat] == s.group.Boots()[seat]
	now := s.env.Now()
	s.boots, s.calledAt, s.heard, s.vouched = s.group.Boots(), now, map[wire.Peer]voice{}, false
	s.checkInAt, s.rollCallLogAt, s.awaited = now, now+rollCallLogInterval, nil
	for i := range s.outbox.messages {
		s.outbox.messages[i].Kept = wire.NoEpoch // The node may have had newer roots since.
	}
}

// heedEntry takes an entry of the present leader as word that its roll call has ended.
func (s *Sealer) heedEntry() {
	if s.watchBoots(); s.group.AppliedFromLeader() {
		s.vouched, s.whole = true, true
		s.group.Outlive()
		s.show()
	}
}

// mayShow keeps a root back during a roll call, unless a node has it already. An old disk
// may end with a seal that was never committed, and whose epoch was then given another root.
func (s *Sealer) mayShow(t *tally) bool { return s.vouched || t.witnessed }

// keptEpoch returns the newest epoch of which a node has the root, or zero. It returns
// wire.NoEpoch for a root that is not known to be the log's. A false claim holds the roll call up,
// as silence does; only a signed root can stop the sealers.
func (s *Sealer) keptEpoch(noticed uint64, witness []byte) (epoch uint64) {
	if noticed != wire.NoEpoch {
		epoch = noticed
	}
	if root, err := verify.ParseSignedRoot(witness); err == nil {
		if s.contradicts(root) {
			return wire.NoEpoch
		}
		epoch = max(epoch, root.Epoch)
	}
	if !s.settled(epoch) {
		return wire.NoEpoch
	}
	return epoch
}

// settled reports whether an epoch's number is enough to tell its root. For the log's last it may not be: see mayShow.
func (s *Sealer) settled(epoch uint64) bool {
	t := s.tallies[epoch]
	return epoch == 0 || epoch < s.ledger.Epoch || t != nil && t.witnessed || s.shown != nil && epoch <= s.shown.state.Epoch
}

func (s *Sealer) hearKept(m *wire.Relayed) {
	if !s.vouched && s.heard != nil && m.Kept != wire.NoEpoch {
		s.heard[m.Node] = voice{max(s.heard[m.Node].kept, m.Kept), m.Hello != nil && m.Hello.First, s.env.Now()}
	}
}

// answering returns who is up during a roll call. Until that ends, a node that has restarted
// cannot register and report, and a sealer tells no epoch.
func (s *Sealer) answering() map[wire.Peer]bool {
	up, silent := map[wire.Peer]bool{}, s.group.Silent()
	for _, p := range s.others {
		up[p] = !slices.Contains(silent, p)
	}
	for p, v := range s.heard {
		up[p] = s.env.Now()-v.at <= max(health.Silence(s.interval()), minRollCallSilence)
	}
	return up
}

// callRoll reports whether the leader may add to the log.
func (s *Sealer) callRoll() bool {
	if s.vouched || s.lacksWitness() {
		return !s.lacksWitness()
	}
	if s.vouched = s.sealersVouch() || s.nodesVouch(); s.vouched {
		// This makes the followers whole, so that the next start need not wait for every node.
		s.group.Propose(codec.Append(nil, &ledger.Entry{}))
	}
	return s.vouched
}

// isWhole reports whether a check-in is from a whole boot. One that knows of other boots than
// this sealer may have been replaced, or may know that this one has.
func (s *Sealer) isWhole(c checkIn) bool { return c.Whole && slices.Equal(c.Boots, s.boots) }

// sealersVouch reports whether a majority of the sealers are whole, and know of no
// later epoch. Each root that was shown has the signature of one of them.
func (s *Sealer) sealersVouch() bool {
	vouching := 0
	if s.whole {
		vouching++
	}
	for _, c := range s.checkIns {
		if s.isWhole(c) && c.Epoch <= s.ledger.Epoch {
			vouching++
		}
	}
	return vouching >= s.roots.Majority()
}

// nodesVouch reports whether no node can hold a root beyond the log, and says for which it waits.
func (s *Sealer) nodesVouch() bool {
	lost := map[wire.Peer]bool{}
	for _, p := range s.Lost {
		lost[p] = true
	}
	for _, c := range s.checkIns {
		for _, p := range c.Lost {
			lost[p] = lost[p] || c.Asked >= s.calledAt
		}
	}
	// A log that has sealed nothing cannot tell which nodes have ever run.
	founding := s.ledger.Epoch == 0
	var shown uint64
	for _, v := range s.heard {
		if v.kept <= s.ledger.Epoch {
			shown = max(shown, v.kept)
		}
	}
	var awaited, excused []wire.Peer
	roll, unused, emptied := 0, 0, false
	for _, n := range s.ledger.Nodes {
		if n == nil || n.Standing == ledger.Gone {
			continue
		}
		roll++
		switch v, heard := s.heard[n.ID]; {
		case heard && v.kept <= s.ledger.Epoch:
			emptied = emptied || v.kept == 0 && !s.offRoll(n, shown)
			if v.first {
				unused++
			}
		case lost[n.ID]:
			emptied = emptied || !s.offRoll(n, shown)
		case s.offRoll(n, shown):
			excused = append(excused, n.ID)
		default:
			awaited = append(awaited, n.ID)
		}
	}
	// A node that is lost, or has no root, may have had the very one that let those off the roll go on.
	if emptied {
		awaited = append(awaited, excused...)
	}
	now := s.env.Now()
	// An earlier first start would have used over half of the nodes, and so one of these.
	if len(awaited) == 0 || founding && unused > roll/2 {
		// Those that are on no roll get a moment to show a newer root.
		s.sealAt = max(s.sealAt, now+min(s.interval(), minWitnessWait))
		return true
	}
	if s.awaited = awaited; now >= s.rollCallLogAt {
		s.rollCallLogAt = now + rollCallLogInterval
		s.env.Log().Warn("waiting for nodes to show their newest roots; start them, or name any that are gone for good with --lost", "silent", wire.Names(awaited))
	}
	return false
}
