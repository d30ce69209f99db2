package sealer

import (
	"errors"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/foresight"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/keepers"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is what the log calls. It applies entries to the ledger, and tells the parts what they changed.

// replicated is a Sealer as the log sees it.
type replicated Sealer

func (r *replicated) Restore(snapshot []byte) (err error) {
	s := (*Sealer)(r)
	s.stirred = true
	s.seer.Forget()
	if s.ledger, err = ledger.Restore(s.amendments.Key().Params(), snapshot); err != nil {
		return err
	}
	if err := s.followLedger(); err != nil {
		return err
	}
	s.sealedEpoch(foresight.EpochOf(s.ledger))
	return nil
}

func (r *replicated) Apply(data []byte) error {
	s := (*Sealer)(r)
	entry, err := s.seer.Next(data)
	if err != nil {
		return err
	}
	if s.ledger == nil {
		return errors.New("sealer: an entry came before any snapshot")
	}
	s.stirred = true
	if len(entry.Staged) > 0 { // No part need look at its shards again.
		entry.Take(s.ledger)
		return nil
	}
	s.noteGrants(entry.Grants)
	effects, sealed := entry.Take(s.ledger)
	if err := s.followLedger(); err != nil {
		return err
	}
	if entry.ID != 0 && s.Amended != nil && s.current {
		s.publish()
		s.Amended(entry.ID, s.State(), effects.Refusal)
	}
	s.home.Greet(entry.Registrations)
	s.home.Assign(effects.Granted)
	if entry.Seal != nil {
		s.proposer.Applied(entry.Seal, effects.Sealed)
	}
	if !effects.Sealed {
		return nil
	}
	s.interim = entry.Seal.Interim
	if s.current {
		s.keepers.Count(s.ledger.Committee)
	}
	s.sealedEpoch(sealed)
	return nil
}

// foresee starts on the epoch that is on its way through the log.
func (s *Sealer) foresee() {
	if !s.current {
		return
	}
	if e, seal := s.seer.Look(s.ledger, s.log.Unapplied()); seal != nil {
		s.passed(e.State, foreseen)
		s.views.Foresee(e.State, seal.Interim)
		s.env.Go(machine.Urgent, func() { e.Stated() }, func() {})
	}
}

// followLedger tells the parts that the ledger has changed, or is another.
func (s *Sealer) followLedger() error {
	s.proposer.Follow(s.ledger)
	s.home.Follow(&s.ledger.State)
	s.failover.Follow(&s.ledger.State)
	w, err := s.amendments.Follow(s.ledger)
	if err != nil {
		return err
	}
	s.doSeats(0, w)
	if leaving := s.assurance.Follow(s.ledger); leaving != 0 && s.log != nil {
		s.log.PeerDown(leaving) // If it leads, nobody need wait to find that out.
	}
	return s.amendments.CheckLog()
}

// sealedEpoch starts to sign, show and archive the ledger's newest epoch, which
// the log has committed (R4).
func (s *Sealer) sealedEpoch(e foresight.Epoch) {
	sealed := e.State
	s.passed(sealed, committed)
	s.clock.Sealed(sealed.Epoch, sealed.UnixMilli)
	s.lastSealed.Store(sealed)
	s.views.Sealed(sealed, s.interim)
	s.outbox.Sealed()
	s.chronicler.Sealed(sealed, s.current)
	if s.current {
		s.archiving.Sealed(sealed)
	}
	s.doSigning(0, s.signing.Sign(sealed.Head, e.Stated(), s.env.Now()))
}

func (r *replicated) Committee() keeper.Committee { return r.ledger.Committee }

func (r *replicated) Locate(keepers []wire.Peer) {
	if r.ledger != nil {
		r.locate(&r.ledger.State, keepers)
	}
}

func (r *replicated) locate(state *ledger.State, keepers []wire.Peer) {
	if moved := r.keepers.Locate(state, keepers); len(moved) > 0 {
		r.env.Learn(moved)
	}
}

func (r *replicated) Lacks(entries, signedRoots [][]byte) bool {
	return keepers.Ahead(r.amendments.Key(), signedRoots, r.ledger.Epoch, entries)
}

func (r *replicated) HasSealed(entries [][]byte) bool {
	return wire.IsSealed(keepers.EpochAfter(r.ledger.Epoch, entries))
}

func (r *replicated) Upgrade(entries [][]byte) ([]byte, error) {
	if r.ledger == nil {
		return nil, errors.New("sealer: there is no snapshot")
	}
	trial, err := r.ledger.Try(entries, func(*ledger.State) bool { return false })
	if err != nil {
		return nil, err
	}
	committee := trial.FirstCommittee()
	r.locate(&trial.State, committee.Keepers)
	return codec.Append(nil, &ledger.Entry{Committee: &committee}), nil
}

func (r *replicated) Snapshot() []byte { return r.ledger.Snapshot() }

// inherit is a consensus.Inheritor.
func (s *Sealer) inherit(from wire.Peer, snapshot []byte, done func(whole []byte)) (needed, started bool) {
	shown, err := ledger.ReadSnapshot(snapshot)
	state := &shown.State
	if err == nil {
		_, err = s.amendments.FollowKey(state)
	}
	var first uint64 // that this sealer has missed
	if s.ledger != nil {
		first = s.ledger.Epoch + 1
	}
	// Restore reports what is damaged.
	if err != nil || first >= state.Epoch && shown.Revocations == 0 {
		return false, false
	}
	return true, s.chronicler.Inherit(from, snapshot, shown, first, done)
}
