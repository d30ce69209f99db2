package sealer

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

const (
	// tallyEpochs is how far from the newest epoch signatures are gathered. The
	// chronicle's backfill completes what is left unsigned.
	tallyEpochs = 16
	// askInterval is how often missing signatures are asked for.
	askInterval = 100 * time.Millisecond
)

// A tally gathers the signatures of one epoch.
type tally struct {
	head       *ledger.Head // nil until the epoch is applied here
	checkpoint verify.Checkpoint
	signatures []wire.Signature // good ones
	own        wire.Signature   // zero if the epoch is from before this sealer joined
	early      []wire.Signature // those that came before head
	signedRoot []byte           // set once a majority has signed
}

type signing struct {
	tallies  map[uint64]*tally
	askAt    time.Duration
	signedAt time.Duration // when a root last got its majority, or this sealer became current
}

// newTally starts with this sealer's signature, unless the epoch is from before it joined.
func (s *Sealer) newTally(head *ledger.Head) *tally {
	t := &tally{head: head, checkpoint: head.Checkpoint()}
	if own, err := rootlog.Sign(s.key(), s.Signer, t.checkpoint); err == nil {
		t.own = wire.Signature(own)
		t.signatures = []wire.Signature{t.own}
	}
	return t
}

func signedBy(signatures []wire.Signature, sealer uint8) bool {
	return slices.ContainsFunc(signatures, func(s wire.Signature) bool { return s.Sealer == sealer })
}

// add keeps the signatures that are new and good, until there are enough, and
// reports whether there are.
func (s *Sealer) add(t *tally, signatures ...wire.Signature) bool {
	majority := s.roots.Majority(t.head.Epoch)
	for _, signature := range signatures {
		if len(t.signatures) < majority && !signedBy(t.signatures, signature.Sealer) &&
			rootlog.Signed(s.key(), t.checkpoint, verify.Signature(signature)) {
			t.signatures = append(t.signatures, signature)
		}
	}
	return len(t.signatures) >= majority
}

// sign signs a committed epoch, and tells the other sealers.
func (s *Sealer) sign(head *ledger.Head) {
	t := s.newTally(new(*head))
	var early []wire.Signature
	if waiting := s.tallies[head.Epoch]; waiting != nil {
		early = waiting.early
	}
	maps.DeleteFunc(s.tallies, func(epoch uint64, _ *tally) bool { return epoch+tallyEpochs < head.Epoch })
	s.tallies[head.Epoch] = t
	if s.current {
		s.sendSignature(t, false, s.others...)
	}
	s.askAt = s.env.Now() + askInterval
	s.count(t, early...)
}

func (s *Sealer) sendSignature(t *tally, ask bool, to ...wire.Peer) {
	m := &wire.RootSignature{Epoch: t.head.Epoch, Signature: t.own, Ask: ask}
	for _, p := range to {
		s.env.Send(p, m)
	}
}

// shareSignatures answers with every signature at hand, since the asker may not reach those who made them.
func (s *Sealer) shareSignatures(t *tally, asker wire.Peer) {
	for _, signature := range t.signatures {
		s.env.Send(asker, &wire.RootSignature{Epoch: t.head.Epoch, Signature: signature})
	}
}

func (s *Sealer) askSignatures() {
	if t := s.tallies[s.sealed.Epoch]; t.signedRoot == nil && s.env.Now() >= s.askAt {
		s.askAt = s.env.Now() + askInterval
		s.sendSignature(t, true, s.others...)
	}
}

// awaitedSignatures says whose signatures the roots have long lacked, or nothing. Raft
// can do without a sealer that was added and has not started, but a majority counts that too.
func (s *Sealer) awaitedSignatures() string {
	if !s.current || s.env.Now()-s.signedAt < 2*s.interval()+sealerSilence || s.tallies[s.sealed.Epoch].signedRoot != nil {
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

func (s *Sealer) takeSignature(from wire.Peer, m *wire.RootSignature) {
	if s.sealed == nil {
		return
	}
	t := s.tallies[m.Epoch]
	if t == nil && m.Epoch > s.sealed.Epoch && m.Epoch-s.sealed.Epoch <= tallyEpochs {
		t = new(tally)
		s.tallies[m.Epoch] = t
	}
	switch {
	case t == nil:
	case t.head == nil:
		if m.Signature != (wire.Signature{}) && !signedBy(t.early, m.Signature.Sealer) {
			t.early = append(t.early, m.Signature)
		}
	default:
		if m.Ask && s.current {
			s.shareSignatures(t, from)
		}
		s.count(t, m.Signature)
	}
}

// count adds signatures, and finishes the signed root with the last one needed.
func (s *Sealer) count(t *tally, signatures ...wire.Signature) {
	if t.signedRoot != nil || !s.add(t, signatures...) {
		return
	}
	var err error
	if t.signedRoot, err = chronicle.Assemble(s.key(), t.head, t.signatures); err != nil {
		s.env.Fail(err)
		return
	}
	s.signedTallies, s.signedAt = append(s.signedTallies, t), s.env.Now()
	s.show()
}
