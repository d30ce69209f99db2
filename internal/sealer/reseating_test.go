package sealer_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func successorKey(seat wire.Peer) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{100 + byte(seat.Number())}, ed25519.SeedSize))
}

// replacement returns the key of a seat's successor, and the change that seats it.
func replacement(seat wire.Peer) (wire.Hash, wire.Amendment) {
	name := wire.Hash{1, byte(seat.Number())}
	return name, wire.Amendment{
		Invite: &wire.Invite{Digest: name, Place: wire.PeerInfo{ID: seat}, ValidFor: 10_000 * time.Hour}, UnixMilli: 1_800_000_000_000,
		Join: &wire.Join{Digest: name, Key: name, Signer: [32]byte(successorKey(seat).Public().(ed25519.PublicKey))},
	}
}

// reseat gives p's seat to a new machine. While the reseating is under way, it
// cuts the power of one sealer, at a moment that the seed chooses.
func (w *world) reseat(p *process) {
	name, amendment := replacement(p.ID)
	// Some reseatings meet a seal on its way through the log.
	w.run(max(0, w.newestAt+interval-w.UpTo(80*time.Millisecond)-w.Now()))
	victim, restarted := w.sealers[w.Rand.IntN(len(w.sealers))], false
	w.After(w.UpTo(40*time.Millisecond), func() {
		victim.kill()
		w.After(w.UpTo(3*time.Second), func() {
			victim.Start()
			restarted = true
		})
	})
	p.mayFail = true
	var seated *ledger.State
	for deadline := w.Now() + time.Minute; seated == nil || !restarted; w.run(200 * time.Millisecond) {
		if w.Now() > deadline {
			w.Fatalf("the seat of %v was not handed over", p.ID)
		}
		for _, other := range w.sealers {
			if !other.up() || other.State() == nil {
				continue
			} else if state := other.State(); state.Sealers[state.Seat(p.ID)].Key != name {
				other.Amend(amendment)
			} else if other != p { // The newcomer never asks its predecessor.
				seated = state
			}
		}
	}
	if p.failure != nil && !errors.Is(p.failure, sealer.ErrRetired) {
		w.Fatalf("%v ended with %v", p.ID, p.failure)
	}
	p.wipe()
	p.successor, p.seats, p.mayFail = seated, nil, false
	p.start()
	w.seals(2)
	for _, other := range w.sealers {
		w.await("every sealer to be ready", 20*interval, other.Ready)
	}
}

// TestReseatingsSurvivePowerCuts relies on sawRoot, which fails on a root that does
// not verify from the founding key, and on two successions for one position.
func TestReseatingsSurvivePowerCuts(t *testing.T) {
	t.Parallel()
	// In seeds 50 to 184, a retired leader is at first alone in knowing that it has retired. In the
	// later ones the leader loses power when it alone knows, and the third sealer needs the retired one.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 50, 60, 184, 256, 270, 292} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3+2*int(seed%2), seed)
			w.LossPercent = 2
			startAll(w.sealers...)
			w.seals(3)
			for _, p := range w.sealers {
				w.reseat(p)
			}
			w.LossPercent = 0
			w.seals(3)
			if got := len(w.followed.Successions()); got != len(w.sealers) {
				t.Errorf("nodes saw %d successions, want %d", got, len(w.sealers))
			}
			for _, p := range w.sealers {
				p.servesHistory()
			}
		})
	}
}
