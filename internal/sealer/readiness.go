package sealer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
	"github.com/shardroot/shardroot/internal/sealer/presence"
)

// This file says whether a sealer could stand in for another, and what sealing waits for.

// idleSealers returns those that a leader does not hear, or that do not keep up with it.
func (s *Sealer) idleSealers() []wire.Peer {
	silent := s.log.Silent()
	return slices.DeleteFunc(slices.Clone(s.others), func(p wire.Peer) bool {
		return !s.presence.Lags(p, s.log.Leader(), s.env.Now()) && !slices.Contains(silent, p)
	})
}

// lack returns what keeps the log or the chronicle from being ready.
func (s *Sealer) lack() wire.Lack {
	switch {
	case s.log.Leader() == 0:
		return wire.Lack{What: "it knows no leader"}
	case s.log.Swapping():
		return wire.Lack{What: "a sealer that has started is still taking its seat"}
	case s.presence.Lags(s.Self, s.log.Leader(), s.env.Now()):
		return wire.Lack{What: fmt.Sprintf("it is stuck at epoch %d behind the others, as when its disk hangs", s.ledger.Epoch)}
	}
	return s.chronicler.Lack()
}

func (s *Sealer) allLacks(p *public) wire.Lack {
	switch waiting := s.Waiting(); {
	case waiting != "":
		return wire.Lack{What: waiting}
	case p.Shown == nil:
		return wire.Lack{What: "it has not caught up with the others' log and old roots"}
	case s.KeyShare == nil:
		return p.lack
	}
	return p.lack.And(s.KeyShare())
}

// Unready returns why no other sealer should be taken down, or nil. A ready sealer keeps
// up with the log, and durably holds every old root, shard table and slice of the opening
// key that it should and that some sealer has. It may be called from anywhere.
func (s *Sealer) Unready() error {
	switch lack := s.allLacks(s.public.Load()); {
	case lack.What == "":
		return nil
	case slices.Equal(lack.Sources, []wire.Peer{s.Self}):
		return fmt.Errorf("%s, which its own disk fails to read and no other sealer has", lack.What)
	case len(lack.Sources) > 0:
		return fmt.Errorf("%s, which only %v may have", lack.What, wire.Names(lack.Sources))
	default:
		return errors.New(lack.What)
	}
}

// Ready reports whether Unready is nil.
func (s *Sealer) Ready() bool { return s.Unready() == nil }

// LostRecords returns how many old roots and shard tables no sealer has. It may be called from anywhere.
func (s *Sealer) LostRecords() int { return s.public.Load().lostRecords }

// SilentKeepers returns leave.Facts.SilentKeepers. It may be called from anywhere.
func (s *Sealer) SilentKeepers() []wire.Peer { return s.public.Load().silentKeepers }

// awaitedSignatures says whose signatures the roots have long lacked, or nothing. Raft
// can do without a sealer that was added and has not started, but a majority counts that too.
func (s *Sealer) awaitedSignatures() string {
	if !s.current || s.signing.Waited(s.env.Now()) < 2*s.interval()+presence.Silence {
		return ""
	}
	if absent, short := s.presence.Absent(); short > 0 {
		return founding.Awaiting(quorum.Lack{Short: short, Among: absent})
	}
	return ""
}

// A wait is what keeps a sealer from going on. It is zero while nothing does.
type wait struct {
	what  string
	peers []wire.PeerInfo // those whose answers could end it
}

// publishWait shows the log's wait to other goroutines.
func (s *Sealer) publishWait() {
	what, among := s.log.Waiting()
	if what == "" && s.clock.StopsRoots(s.interval()) {
		what = "the sealers' clocks, which disagree"
	}
	if what == "" {
		what = s.awaitedSignatures()
	}
	if what == "" && s.waiting.Load().what == "" {
		return
	}
	w := &wait{what: what}
	for _, p := range among {
		if s.ledger != nil && s.ledger.Node(p) != nil {
			w.peers = append(w.peers, s.ledger.Node(p).PeerInfo)
		}
	}
	s.waiting.Store(w)
}

// Waiting returns a line that says what sealing waits for, as far as this sealer
// can tell, or an empty one. It may be called from anywhere.
func (s *Sealer) Waiting() string {
	if what := s.waiting.Load().what; what != "" {
		return wire.SealingWaits + what
	}
	return ""
}

// AwaitedKeepers returns the nodes whose silence stops sealing. It needs
// no state that may be shown, and may be called from anywhere.
func (s *Sealer) AwaitedKeepers() []wire.PeerInfo { return s.waiting.Load().peers }

// Keepers returns how many keepers there were at the last seal, and how many more could have fallen silent before
// a founding lacked its quorum. That is negative if it did already. It may be called from anywhere.
func (s *Sealer) Keepers() (all, spare int) { return s.keepers.Counted() }
