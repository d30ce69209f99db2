package amendments_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/amendments"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/seating"
)

func follower(t *testing.T, r *ledgertest.Registry, seat int) *amendments.Follower {
	seats, err := seating.New(&r.Settings)
	if err != nil {
		t.Fatal(err)
	}
	f, err := amendments.New(amendments.Config{
		Key: r.Key, Founded: r.Settings.Sealers, Signer: r.Signers[seat], Seats: seats, Unapplied: func() [][]byte { return nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	follow(t, f, r)
	return f
}

func follow(t *testing.T, f *amendments.Follower, r *ledgertest.Registry) {
	t.Helper()
	if _, err := f.Follow(r.Ledger); err != nil {
		t.Fatal(err)
	}
}

func TestAReseatingGoesThroughConsentsAndWordsUntilTheOldSealerRetires(t *testing.T) {
	r := ledgertest.New(t)
	all := []*amendments.Follower{follower(t, r, 0), follower(t, r, 1), follower(t, r, 2)}
	before := r.Seal()
	if all[0].Consent(0) != nil || all[0].Canvass(0) != nil {
		t.Fatal("there is something to sign before any reseating")
	}
	successor := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{9}, ed25519.SeedSize))
	r.Reseating = &ledger.Reseating{To: wire.PeerInfo{ID: wire.Sealer(3), Addr: "new", Key: wire.Hash{1}, Tenure: 1}, Signer: [32]byte(successor.Public().(ed25519.PublicKey))}
	for _, f := range all[:2] {
		consent := f.Consent(0)
		if consent == nil || f.Consent(0) != nil {
			t.Fatal("a sealer does not consent exactly once in an instant")
		}
		r.Apply(&ledger.Entry{Amendment: *consent})
	}
	for i, f := range all {
		if follow(t, f, r); len(f.Key().Successions()) != 1 || f.CheckLog() != nil {
			t.Fatalf("sealer %d has %d successions, and finds its log %v", i+1, len(f.Key().Successions()), f.CheckLog())
		}
	}
	if all[0].SeatsSignature(before) != nil || all[0].SeatsSignature(&r.State) == nil {
		t.Error("the signature of the seats does not go with just the states that have them")
	}

	first, second := all[0].Canvass(0).(*wire.Relay), all[1].Canvass(0).(*wire.Relay)
	whole, replied := all[0].HearSeats(second.Seats).Reply.(*wire.Relay)
	if !replied || all[0].Canvass(time.Minute) != nil {
		t.Fatal("two signatures do not make a word that needs no more")
	}
	if all[1].HearSeats(first.Seats).Retired || !all[2].HearSeats(whole.Seats).Retired {
		t.Error("the word does not retire just the sealer that was replaced")
	}
}

func TestRevocationsAreThoseOfTheLedgerThatWasLastFollowed(t *testing.T) {
	r := ledgertest.New(t)
	f := follower(t, r, 0)
	if r.Revoked = []wire.Revocation{{Epoch: 1}}; len(f.Revoked()) != 0 {
		t.Error("a revocation shows before it is followed")
	}
	if follow(t, f, r); !slices.Equal(f.Revoked(), r.Revoked) {
		t.Errorf("it shows %v, want %v", f.Revoked(), r.Revoked)
	}
}
