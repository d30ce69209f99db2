package sealer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file tells the log who its keepers are, and has the leader exchange those that are silent (R14).

const (
	// reviewInterval is how often a leader looks at the committee.
	reviewInterval = time.Second
	// A keeper is silent once it has missed two epochs' marks by keeperGrace. One may have been lost on the way.
	keeperGrace = time.Second
)

// reviewKeepers proposes the next change of the committee, if one is needed.
func (s *Sealer) reviewKeepers() {
	now, committee := s.env.Now(), s.ledger.Committee
	// An exchange ends as soon as its start is applied, since until then it needs two quorums.
	if now < s.reviewAt && committee.Version == s.reviewed {
		return
	}
	s.reviewAt, s.reviewed = now+reviewInterval, committee.Version
	var returned []wire.Peer
	next := s.ledger.NextCommittee(func(p wire.Peer) time.Duration {
		keeps, silence := slices.Contains(committee.Keepers, p), s.log.Silence(p)
		switch {
		case !keeps && s.health.Steady(&s.ledger.State, p) == 0:
			return ledger.KeeperAbsence
		case silence <= s.interval()+keeperGrace:
			return 0
		case !keeps:
			returned = append(returned, p)
		}
		return silence
	})
	// One that was dropped for its silence becomes a candidate again by answering.
	s.log.Try(returned)
	// A first committee may have dead keepers, which it must not shrink to before they count as silent.
	unproven := func(p wire.Peer) bool {
		silence := s.log.Silence(p)
		return silence > 0 && silence <= s.interval()+keeperGrace
	}
	if next != nil && committee.Version == 1 && len(next.Keepers) < len(committee.Keepers) && slices.ContainsFunc(next.Keepers, unproven) {
		return
	}
	if next != nil && s.log.Propose(codec.Append(nil, &ledger.Entry{Committee: next})) && len(next.Former) > 0 {
		s.env.Log().Info("the keepers change", "to", wire.Names(next.Keepers))
	}
}

func (r *replicated) Committee() keeper.Committee { return r.ledger.Committee }

func (r *replicated) Locate(keepers []wire.Peer) {
	if r.ledger != nil {
		r.locate(&r.ledger.State, keepers)
	}
}

// locate passes on each address once, and never an older one after a newer.
func (r *replicated) locate(state *ledger.State, keepers []wire.Peer) {
	var moved []wire.PeerInfo
	for _, p := range keepers {
		if n := state.Node(p); n != nil && n.MapVersion > r.located[p] {
			moved, r.located[p] = append(moved, n.PeerInfo), n.MapVersion
		}
	}
	if len(moved) > 0 {
		r.env.Learn(moved)
	}
}

func (r *replicated) Lacks(entries, signedRoots [][]byte) bool {
	epoch := r.ledger.Epoch
	for _, data := range entries {
		var entry ledger.Entry
		if codec.Decode(data, &entry) == nil && entry.Seal != nil {
			epoch = max(epoch, entry.Seal.Epoch)
		}
	}
	for _, data := range signedRoots {
		if root, err := verify.ParseSignedRoot(data); err == nil && root.Epoch > epoch {
			if _, err := (*Sealer)(r).key().CheckSignedRoot(data); err == nil {
				return true
			}
		}
	}
	return false
}

func (r *replicated) Upgrade(entries [][]byte) ([]byte, error) {
	trial, err := (*Sealer)(r).try(entries, func(*ledger.State) bool { return false })
	if err != nil {
		return nil, err
	}
	committee := trial.FirstCommittee()
	r.locate(&trial.State, committee.Keepers)
	return codec.Append(nil, &ledger.Entry{Committee: &committee}), nil
}

// try returns a copy of the ledger, with entries applied until it is done.
func (s *Sealer) try(entries [][]byte, done func(*ledger.State) bool) (*ledger.Ledger, error) {
	if s.ledger == nil {
		return nil, errors.New("sealer: there is no snapshot")
	}
	trial, err := ledger.Restore(s.key().Params(), codec.Append(nil, &s.ledger.State))
	if err != nil {
		return nil, err
	}
	for ; len(entries) > 0 && !done(&trial.State); entries = entries[1:] {
		var entry ledger.Entry
		if err := codec.Decode(entries[0], &entry); err != nil {
			return nil, fmt.Errorf("sealer: %w", err)
		}
		trial.Apply(&entry)
	}
	return trial, nil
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

// A keeperCount says how many keepers there are, and how many answer beyond a founding quorum.
type keeperCount struct{ all, spare atomic.Int32 }

func (s *Sealer) countKeepers() {
	keepers := s.ledger.Committee.Keepers
	spare := len(keepers) - keeper.Founding(len(keepers))
	for _, p := range keepers {
		if s.log.Silence(p) > s.interval()+keeperGrace {
			spare--
		}
	}
	s.keeperCount.all.Store(int32(len(keepers)))
	s.keeperCount.spare.Store(int32(spare))
}

// Keepers returns how many keepers there were at the last seal, and how many more could have fallen silent before
// a founding lacked its quorum. That is negative if it did already. It may be called from anywhere.
func (s *Sealer) Keepers() (all, spare int) {
	return int(s.keeperCount.all.Load()), int(s.keeperCount.spare.Load())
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
