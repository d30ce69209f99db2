package admin

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

func TestASealerCatchesUpBeforeItRefusesTheRenewalOfAKey(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for _, newcomer := range []wire.Peer{wire.Node(4), wire.Sealer(2)} {
		s, id := newStandIn(), pki.PeerIdentity(newcomer)
		_, err := s.desk.renew(t.Context(), s.State(), id, authority.Credential(t, id).Certificate())
		if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.Denied || len(s.amended) != 1 {
			t.Errorf("%v: got %v after %d entries, want a refusal after one", newcomer, err, len(s.amended))
		}
	}
}

func TestOnlyASealerThatMustHaveHeardOfAnInvitationRefusesIt(t *testing.T) {
	s := newStandIn()
	key, err := pki.NewKey()
	if err != nil {
		t.Fatal(err)
	}
	request, err := key.Request()
	if err != nil {
		t.Fatal(err)
	}
	state := s.State()
	for made, want := range map[uint64]wire.FailureCode{state.Epoch - 1: wire.Denied, state.Epoch: wire.Unavailable, state.Epoch + 1: wire.Unavailable} {
		_, err := s.desk.join(t.Context(), state, &wire.JoinRequest{Request: request, Program: release.This(), Epoch: made})
		if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != want || len(s.amended) > 0 {
			t.Errorf("at epoch %d, one of epoch %d gets %v, want the code %v and no entry", state.Epoch, made, err, want)
		}
	}
}

// starting is a sealer that has not been admitted.
type starting struct {
	Sealer
	word    *wire.Introduction
	revoked pki.Revocations
}

func (*starting) State() *ledger.State               { return nil }
func (*starting) ClockError() time.Duration          { return 0 }
func (s *starting) Introduction() *wire.Introduction { return s.word }
func (s *starting) Revocations() *pki.Revocations    { return &s.revoked }

func TestAStartingSealerWelcomesOnlyTheHolderOfASeat(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	setup, signer := committest.New(t, committest.Small()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	registryKey, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{signer.Public().(ed25519.PublicKey)})
	check(err)
	earlier, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{ed25519.NewKeyFromSeed(signer[32:]).Public().(ed25519.PublicKey)})
	check(err)
	authority := pkitest.NewAuthority(t)
	deputy, err := authority.NewDeputy()
	check(err)
	key, err := pki.NewKey()
	check(err)
	request, err := key.Request()
	check(err)
	_, fingerprint, err := pki.CheckRequest(request)
	check(err)
	for name, change := range map[string]func(*starting){
		"it has the seat":              nil,
		"no seat has changed":          func(s *starting) { s.word = nil },
		"another has the seat":         func(s *starting) { s.word.Sealers[0].Key[0]++ },
		"it is revoked":                func(s *starting) { s.revoked.Extend(0, []wire.Revocation{{Fingerprint: fingerprint}}) },
		"the seats do not fit the key": func(s *starting) { s.word.Signature.Epoch++ },
		"the key lacks its succession": func(s *starting) { s.word.RegistryKey = earlier.Bytes() },
	} {
		seat := wire.PeerInfo{ID: wire.Sealer(1), Addr: "127.0.0.1:1", Key: fingerprint, Tenure: 1}
		s := &starting{word: &wire.Introduction{RegistryKey: registryKey.Bytes(), Sealers: []wire.PeerInfo{seat}}}
		if change != nil {
			change(s)
		}
		desk := &Desk{Sealer: s, Log: slog.New(slog.DiscardHandler), Welcome: wire.Welcome{Authority: authority.Certificate(), Issuer: deputy.PEM()}}
		w, err := wire.As[*wire.Welcome](desk.Answer(t.Context(), nil, &wire.JoinRequest{Program: release.This(), Request: request, Signer: [32]byte(signer.Public().(ed25519.PublicKey))}))
		if change != nil {
			if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.Unavailable {
				t.Errorf("%s: got %v, want Unavailable", name, err)
			}
		} else if err != nil || w.Self != seat || !slices.Equal(w.Settings.Sealers, s.word.Sealers) {
			t.Errorf("%s: got %+v, %v, want a welcome as %v", name, w, err, seat)
		}
	}
}
