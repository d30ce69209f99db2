package sealer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/clock"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
)

// This file says whether a sealer could stand in for another. That takes progress
// and not just replies, since heartbeats are answered without the disk.

const (
	// maxLag is how long a sealer may lack an epoch that another has.
	maxLag = 4 * time.Second
	// A sealer trails if it lags by an epoch, and at least by minTrail.
	minTrail = time.Second
	// maxChronicleWait is how long one write of the chronicle may take.
	maxChronicleWait = 10 * time.Second
)

// progress has, for each sealer, the epoch that it is to reach next.
type progress struct{ goals map[wire.Peer]goal }

type goal struct {
	epoch uint64
	since time.Duration
	took  time.Duration // to reach the one before
}

// watchProgress gives each sealer that has reached its goal the newest epoch as its next.
func (s *Sealer) watchProgress() {
	if s.goals == nil {
		s.goals = map[wire.Peer]goal{}
	}
	newest := s.ledger.Epoch
	for _, p := range s.others {
		c, _ := s.clock.Last(p)
		newest = max(newest, c.Epoch)
	}
	reached := func(p wire.Peer, epoch uint64) {
		if _, begun := s.goals[p]; !begun {
			s.goals[p] = goal{since: s.env.Now()}
		}
		if epoch >= min(s.goals[p].epoch, newest) {
			s.goals[p] = goal{newest, s.env.Now(), s.env.Now() - s.goals[p].since}
		}
	}
	reached(s.Self, s.ledger.Epoch)
	for _, p := range s.others {
		c, _ := s.clock.Last(p)
		reached(p, c.Epoch)
	}
}

// lag returns how long after the first sealer p gets each epoch. Word of later epochs may itself
// be late, so this one also counts how long ago it asked for the leader's last answer.
func (s *Sealer) lag(p wire.Peer) time.Duration {
	lag := max(s.goals[p].took, s.env.Now()-s.goals[p].since)
	if leader := s.log.Leader(); p == s.Self && leader != 0 && leader != s.Self {
		c, _ := s.clock.Last(leader)
		lag = max(lag, s.env.Now()-c.Asked-clock.CheckInInterval)
	}
	return lag
}

func (s *Sealer) lags(p wire.Peer) bool { return s.lag(p) > maxLag }

// trails reports whether this sealer is too late to be a home. It then gives no notices, and its nodes
// go to another. They would not notice a delay that grows slowly, though their writes miss their seals.
func (s *Sealer) trails() bool {
	leader := s.log.Leader()
	return leader != 0 && leader != s.Self && s.lag(s.Self) > max(s.interval(), minTrail)
}

// idleSealers returns those that a leader does not hear, or that do not keep up with it.
func (s *Sealer) idleSealers() []wire.Peer {
	silent := s.log.Silent()
	return slices.DeleteFunc(slices.Clone(s.others), func(p wire.Peer) bool { return !s.lags(p) && !slices.Contains(silent, p) })
}

// lack returns what keeps the log or the chronicle from being ready.
func (s *Sealer) lack() wire.Lack {
	switch {
	case s.log.Leader() == 0:
		return wire.Lack{What: "it knows no leader"}
	case s.log.Swapping():
		return wire.Lack{What: "a sealer that has started is still taking its seat"}
	case s.lags(s.Self):
		return wire.Lack{What: fmt.Sprintf("it is stuck at epoch %d behind the others, as when its disk hangs", s.ledger.Epoch)}
	case s.writing && s.env.Now()-s.writingSince > maxChronicleWait:
		return wire.Lack{What: "its disk does not finish writing old roots"}
	case !s.stock.surveyed || s.stock.end < s.followedFrom:
		return wire.Lack{What: "it is still checking or fetching old roots"}
	}
	return s.stock.lack
}

func (s *Sealer) allLacks(p *public) wire.Lack {
	switch waiting := s.Waiting(); {
	case waiting != "":
		return wire.Lack{What: waiting}
	case p.shown == nil:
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
func (s *Sealer) LostRecords() int { return s.public.Load().stock.lost }

// SilentKeepers returns leave.Facts.SilentKeepers. It may be called from anywhere.
func (s *Sealer) SilentKeepers() []wire.Peer { return s.public.Load().silentKeepers }

func (s *Sealer) answerScarce(p *public, from wire.Peer, r *wire.ScarceRequest) (wire.Message, error) {
	switch {
	case p.informed:
		return s.health.Scarce(p.state, r.Node), nil
	case p.leader == s.Self || from.IsSealer():
		return nil, wire.Failf(wire.Unavailable, "the sealers are changing their leader")
	}
	return s.Ask(p.leader, r)
}

// awaitedSignatures says whose signatures the roots have long lacked, or nothing. Raft
// can do without a sealer that was added and has not started, but a majority counts that too.
func (s *Sealer) awaitedSignatures() string {
	if !s.current || s.signing.Waited(s.env.Now()) < 2*s.interval()+sealerSilence {
		return ""
	}
	silent := slices.DeleteFunc(slices.Clone(s.others), func(p wire.Peer) bool {
		c, fresh := s.clock.Last(p)
		return fresh && c.Epoch != 0
	})
	if short := s.majority() - (1 + len(s.others) - len(silent)); short > 0 {
		return founding.Awaiting(quorum.Lack{Short: short, Among: silent})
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
