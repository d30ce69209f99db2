package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func privateKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize))
}

func publicKeys(numbers ...byte) (keys []ed25519.PublicKey) {
	for _, n := range numbers {
		keys = append(keys, privateKey(n).Public().(ed25519.PublicKey))
	}
	return keys
}

// keyed is started with the one sealer 1.
func keyed(t *testing.T) (*Ledger, *verify.RegistryKey) {
	l, setup := started(t), committest.New(t, committest.Small())
	key := must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, publicKeys(1)))
	l.RegistryKey, l.Sealers = key.Bytes(), []wire.PeerInfo{{ID: wire.Sealer(1)}}
	return l, key
}

func TestOnlyASuccessionDismissesRecoveryKeys(t *testing.T) {
	l, key := keyed(t)
	appoint := func(keys ...byte) wire.Amendment {
		return wire.Amendment{Appoint: &wire.Appointment{Keys: publicKeys(keys...)}}
	}
	want := func(successions int, keys ...byte) {
		t.Helper()
		if got := must(verify.ParseRegistryKey(l.RegistryKey)).Successions(); len(got) != successions || !appoint(keys...).Appoint.Equal(l.RecoveryKeys) || len(l.Revoked) > 0 {
			t.Fatalf("got %d successions, the keys %x and the revocations %x", len(got), l.RecoveryKeys, l.Revoked)
		}
	}
	amend(t, l, appoint(7, 7), "distinct")
	for _, a := range []wire.Amendment{appoint(7), appoint(7), appoint(), appoint()} {
		amend(t, l, a, "")
		want(0, 7)
	}
	amend(t, l, appoint(8), "being changed")
	amend(t, l, wire.Amendment{Consent: new(wire.Signature(must(rootlog.SignSuccession(key, privateKey(1), 1, publicKeys(1)))))}, "")
	want(1)
}

func TestARestoredLedgerGoesOnFromItsBase(t *testing.T) {
	old, key := keyed(t)
	seal(t, old, nil)
	seal(t, old, []Cut{nextCut(old)})
	base, recovery := &verify.SignedRoot{Header: old.Header(), Checkpoint: old.Checkpoint(), Inclusion: old.Inclusion}, publicKeys(7)
	handover := verify.Succession{Epoch: verify.LogEpochs, Sealers: publicKeys(2), Handover: &verify.Handover{
		Base: base.Epoch, BaseTime: time.UnixMilli(0), RecoveryKeys: recovery, Appointment: []verify.Signature{must(rootlog.SignAppointment(key, privateKey(1), recovery))},
	}}
	handover.Signatures = []verify.Signature{must(rootlog.SignHandover(key, privateKey(7), &handover))}
	g := genesis()
	g.RegistryKey, g.Restored, g.Merges, g.EpochInterval = must(key.Succeed(handover)).Bytes(), &wire.Restored{Base: base}, true, time.Second
	if _, err := Found(params, g); err == nil {
		t.Error("a ledger was founded on other shards than the base's")
	}
	g.Shards[0].Data = old.Shard(0).Data
	l := must(Found(params, g))
	if l.Epoch != verify.LogEpochs || l.Root != base.Root || l.Beat < l.Epoch || l.MapVersion < l.Epoch {
		t.Errorf("got epoch %d, beat %d and map %d", l.Epoch, l.Beat, l.MapVersion)
	}
	for _, s := range l.Shards[:2] {
		if s.SplitEpoch != 0 {
			t.Errorf("shard %d seems to have just split, so it would merge at once", s.Shard)
		}
	}
	seal(t, l, nil)
}
