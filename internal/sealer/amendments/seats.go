package amendments

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/verify"
)

// This file exchanges words on the seats with the other sealers.

// Second takes another's word on the seats. A successor may have only its own signature, while the log waits for
// it. Its succession shows the reseating to be committed, so this sealer signs too if its log has that.
func (f *Follower) Second(i *wire.Introduction) (w Work) {
	if f.learn(&w, f.config.Seats.Hear, i); f.ledger != nil && f.config.Seats.Succeeds(i.Sealers) {
		f.signAhead(&w, i.Sealers)
	}
	return w
}

// HearSeats is Second for a sealer's word. It answers one that lacks signatures with the whole.
func (f *Follower) HearSeats(i *wire.Introduction) Work {
	w, seats := f.Second(i), f.config.Seats
	if word := seats.Introduction(); word != nil && seats.Convinces(word) && !seats.Convinces(i) {
		w.Reply = &wire.Relay{Seats: word}
	}
	return w
}

// HearLog looks at a message for the log. A sender that is troubled is told the seats if it has others, since its
// transport may be refusing a successor that leads, or that a founding needs.
func (f *Follower) HearLog(m *wire.Consensus) (w Work) {
	if word := f.config.Seats.Introduction(); word != nil && m.Kind == wire.Survey && !slices.Equal(m.Tenures, wire.Tenures(word.Sealers)) {
		w.Reply = &wire.Relay{Seats: word}
	}
	return w
}

// Canvass returns this sealer's word on the seats for the others, at intervals until it has the signatures of most, or else nil.
func (f *Follower) Canvass(now time.Duration) wire.Message {
	word := f.config.Seats.Introduction()
	if word == nil || f.config.Seats.Convinces(word) || now < f.canvassAt {
		return nil
	}
	f.canvassAt = now + consentInterval
	return &wire.Relay{Seats: word}
}

// learn has the record hear or recall a word on the seats. It may be ahead of the log.
func (f *Follower) learn(w *Work, take func(*wire.Introduction) error, i *wire.Introduction) {
	seats := f.config.Seats
	before := seats.Introduction()
	_ = take(i) // It may be old, or false.
	if seats.Introduction() != before {
		w.Learn = seats.Seats()
	}
	w.Recount, w.Retired = true, w.Retired || seats.Retired(f.config.Signer)
}

// RecallKey signs the recorded seats with the registry key that the stored log has for them. An earlier
// release recorded new seats without their successions, which a successor needs, and this sealer's start may
// wait for that successor. The log may end in entries that were never committed, so no seats are taken from it.
func (f *Follower) RecallKey() (w Work) {
	seats := f.config.Seats.Seats()
	if f.ledger == nil || slices.Equal(seats, f.logSeats) || slices.Equal(seats, f.recalled) {
		return w
	}
	f.recalled = seats
	f.signAhead(&w, seats)
	return w
}

// signAhead signs seats that are known to be committed, if the stored log leads to them.
func (f *Follower) signAhead(w *Work, seats []wire.PeerInfo) {
	trial, err := f.ledger.Try(f.config.Unapplied(), func(state *ledger.State) bool { return slices.Equal(state.Sealers, seats) })
	if err != nil || !slices.Equal(trial.Sealers, seats) {
		return // Restore and Apply report what is damaged.
	}
	if key, err := verify.ParseRegistryKey(trial.RegistryKey); err == nil {
		f.learn(w, f.config.Seats.Recall, seating.Sign(key, seats, f.config.Signer))
	}
}

// SeatsSignature returns the signature for a notice of state. One whose seats have changed since gets none.
func (f *Follower) SeatsSignature(state *ledger.State) *wire.SeatsSignature {
	if !slices.Equal(state.Sealers, f.logSeats) {
		return nil
	}
	if word := f.config.Seats.Introduction(); word != nil && f.signedSeats != nil && word.Signature.Epoch == f.signedSeats.Epoch &&
		slices.Equal(word.Sealers, f.logSeats) {
		return &word.Signature // It has the others' too.
	}
	return f.signedSeats
}
