package sealer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// The keepers stop sealers that have lost part of their log (R14). If too many of those have gone back as well,
// only the signed roots that nodes hold can show it. This file checks those.

const (
	// maxSuspects bounds the shown roots that wait to be checked.
	maxSuspects = 64
	// A start listens to nodes for an epoch before it seals, and at least for
	// minWitnessWait.
	minWitnessWait = time.Second
	// lostAfter is how long a leader lacks a shown root before it stops. A leader
	// that is merely deposed finds that out well before.
	lostAfter = 10 * time.Second
	// spreadInterval is how often a root that this sealer lacks is passed on.
	spreadInterval = 500 * time.Millisecond
)

// ErrHistoryLost means that a node holds a signed root that the sealers' log
// does not. To go on would give an epoch two roots. Bring back the sealers' newer
// disks, or restore the registry from an export.
var ErrHistoryLost = errors.New("the sealers have lost part of their history")

type witnesses struct {
	suspects  [][]byte
	verifying bool

	witness      []byte // the newest good signed root that was shown
	witnessRoot  *verify.SignedRoot
	witnessEpoch uint64
	spreadAt     time.Duration
	lackedSince  time.Duration // zero unless this sealer leads and lacks it
}

// awaitWitnesses gives nodes time to show their roots before the first seal.
func (s *Sealer) awaitWitnesses() { s.sealAt = s.env.Now() + max(s.interval(), minWitnessWait) }

// takeWitness compares a signed root that anyone may have made up with the log.
func (s *Sealer) takeWitness(signedRoot []byte) {
	if len(signedRoot) == 0 {
		return
	}
	shown, err := verify.ParseSignedRoot(signedRoot)
	if err != nil {
		return
	}
	if s.signing.Head(shown.Epoch) != nil && !s.contradicts(shown) {
		return
	}
	if bytes.Equal(signedRoot, s.witness) {
		return
	}
	if len(s.suspects) < maxSuspects && !slices.ContainsFunc(s.suspects, func(b []byte) bool { return bytes.Equal(b, signedRoot) }) {
		s.suspects = append(s.suspects, bytes.Clone(signedRoot))
	}
	s.verifySuspects()
}

// contradicts reports whether the log has lately given the epoch of shown another root.
func (s *Sealer) contradicts(shown *verify.SignedRoot) bool {
	head := s.signing.Head(shown.Epoch)
	return head != nil && !bytes.Equal(head.Header().Leaf(), shown.Leaf())
}

func errOtherRoot(epoch uint64) error {
	return fmt.Errorf("%w: a node holds another signed root for epoch %d", ErrHistoryLost, epoch)
}

func (s *Sealer) verifySuspects() {
	if s.verifying || len(s.suspects) == 0 {
		return
	}
	suspects := s.suspects
	s.suspects, s.verifying = nil, true
	good := make([]*verify.SignedRoot, len(suspects))
	var conflict error
	s.background(machine.Urgent, func() {
		for i, suspect := range suspects {
			shown, err := s.key().CheckSignedRoot(suspect)
			if err != nil {
				continue
			}
			good[i] = shown
			own, err := s.roots.Get(shown.Epoch)
			if err == nil && (own.Root != wire.Hash(shown.Root) || own.UnixMilli != shown.Time.UnixMilli()) {
				conflict = errOtherRoot(shown.Epoch)
			}
		}
	}, func() {
		if conflict != nil {
			s.env.Fail(conflict)
			return
		}
		for i, shown := range good {
			if shown != nil && shown.Epoch > s.witnessEpoch {
				s.witness, s.witnessRoot, s.witnessEpoch = suspects[i], shown, shown.Epoch
			}
		}
		s.verifying = false
		s.verifySuspects()
	})
}

// lacksWitness reports whether a signed root lies beyond this sealer's log.
func (s *Sealer) lacksWitness() bool { return s.witnessEpoch > s.ledger.Epoch }

// heedWitness warns the others of a root that this sealer lacks, and stops a
// leader that does not get it.
func (s *Sealer) heedWitness() {
	now := s.env.Now()
	if s.lacksWitness() && now >= s.spreadAt {
		s.spreadAt = now + spreadInterval
		for _, p := range s.others {
			s.env.Send(p, &wire.Relay{Witness: s.witness})
		}
	}
	switch {
	case s.witnessRoot != nil && s.contradicts(s.witnessRoot): // It was shown before the log got there.
		s.env.Fail(errOtherRoot(s.witnessEpoch))
	case !s.lacksWitness() || s.log.Leading() == 0:
		s.lackedSince = 0
	case s.lackedSince == 0:
		s.lackedSince = now
	case now-s.lackedSince > lostAfter:
		s.env.Fail(fmt.Errorf("%w: a node holds the signed root of epoch %d, and their log ends with epoch %d",
			ErrHistoryLost, s.witnessEpoch, s.ledger.Epoch))
	}
}
