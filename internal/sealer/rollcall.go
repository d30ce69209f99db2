package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file is the roll call of R14. Any sealer that starts may have an old disk,
// and if most have, their log lacks epochs that were signed. So after each start
// the leader proposes nothing until those who would know have been heard: a majority
// of the sealers that kept running, or else a majority of the nodes.

// rollCallLogInterval is how often a leader says that it is waiting for nodes.
const rollCallLogInterval = 5 * time.Second

type rollCall struct {
	// whole is set once this boot has applied a seal that was made after it started.
	// Whatever its disk had forgotten, it then has again.
	whole bool

	// The call is for boots, which have been the sealers' since calledAt.
	boots    []wire.SealerBoot
	calledAt time.Duration
	// kept has the epoch of the newest root of each node that has been heard since.
	kept map[wire.Peer]uint64
	// vouched is set once the log is known to have every signed epoch.
	vouched       bool
	rollCallLogAt time.Duration
}

// watchBoots begins a new roll call if some sealer has started, this one included.
func (s *Sealer) watchBoots() {
	if slices.Equal(s.boots, s.group.Boots()) {
		return
	}
	now := s.env.Now()
	s.boots, s.calledAt, s.kept, s.vouched = s.group.Boots(), now, map[wire.Peer]uint64{}, false
	s.checkInAt, s.rollCallLogAt = now, now+rollCallLogInterval
	for i := range s.outbox.messages {
		s.outbox.messages[i].Kept = wire.NoEpoch // The node may have had newer roots since.
	}
}

// keptEpoch returns the newest epoch of which a node has the root, or zero. A false
// claim counts as one voice; only a signed root can stop the sealers.
func keptEpoch(noticed uint64, witness []byte) uint64 {
	if noticed != wire.NoEpoch {
		return noticed
	}
	if root, err := verify.ParseSignedRoot(witness); err == nil {
		return root.Epoch
	}
	return 0
}

func (s *Sealer) hearKept(m *wire.Relayed) {
	if !s.vouched && s.kept != nil && m.Kept != wire.NoEpoch {
		s.kept[m.Node] = max(s.kept[m.Node], m.Kept)
	}
}

// callRoll reports whether the leader may add to the log.
func (s *Sealer) callRoll() bool {
	if s.vouched || s.lacksWitness() {
		return !s.lacksWitness()
	}
	if s.vouched = s.sealersVouch(); s.vouched {
		return true
	}
	now := s.env.Now()
	present, vouching, registered := s.countNodes()
	// If every node has answered, waiting could teach nothing more.
	s.vouched = vouching > registered/2 || present == registered || s.Override && now-s.calledAt > overrideWait
	if s.vouched {
		// Those that started with the majority get a moment to show a newer root.
		s.sealAt = max(s.sealAt, now+min(s.interval(), minWitnessWait))
	} else if now >= s.rollCallLogAt {
		s.rollCallLogAt = now + rollCallLogInterval
		s.env.Log().Warn("waiting for nodes to show their newest roots", "shown", vouching, "needed", registered/2+1)
	}
	return s.vouched
}

// sealersVouch reports whether a majority of the sealers are whole, and know of no
// later epoch. Each root that was shown has the signature of one of them.
func (s *Sealer) sealersVouch() bool {
	vouching := 0
	if s.whole {
		vouching++
	}
	for _, c := range s.checkIns {
		if c.Whole && c.Asked >= s.calledAt && c.Epoch <= s.ledger.Epoch {
			vouching++
		}
	}
	return vouching >= s.roots.Majority()
}

// countNodes returns how many nodes have no root beyond the log, how many of those
// have kept a root at all, and how many nodes there are. A log that has sealed nothing
// cannot tell which nodes have ever run, and then expects no root of any.
func (s *Sealer) countNodes() (present, vouching, registered int) {
	founding := s.ledger.Epoch == 0
	for _, n := range s.ledger.Nodes {
		if n == nil || n.Standing == ledger.Gone || n.BootCount == 0 && !founding {
			continue
		}
		registered++
		if epoch, heard := s.kept[n.ID]; heard && epoch <= s.ledger.Epoch {
			if present++; epoch > 0 || founding {
				vouching++
			}
		}
	}
	return present, vouching, registered
}
