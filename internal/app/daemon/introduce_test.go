package daemon

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func TestOnlyAPresentSealerIntroducesTheOthersAndOnlyToAFirstFolder(t *testing.T) {
	setup := committest.New(t, committest.Small())
	var private []ed25519.PrivateKey
	var public []ed25519.PublicKey
	for i := range byte(5) {
		private = append(private, ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize)))
		public = append(public, private[i].Public().(ed25519.PublicKey))
	}
	must := func(key *verify.RegistryKey, err error) *verify.RegistryKey {
		if err != nil {
			t.Fatal(err)
		}
		return key
	}
	first := must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[:3]))
	next := verify.Succession{Epoch: 9, Sealers: []ed25519.PublicKey{public[0], public[1], public[3]}}
	for _, signer := range private[:2] {
		signature, err := rootlog.SignSuccession(first, signer, next.Epoch, next.Sealers)
		if err != nil {
			t.Fatal(err)
		}
		next.Signatures = append(next.Signatures, signature)
	}
	present, forged := must(first.Succeed(next)), must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[2:]))
	seats := []wire.PeerInfo{{ID: wire.Sealer(3), Tenure: 1}}
	for name, c := range map[string]struct {
		key    *verify.RegistryKey
		signer int
		knows  []wire.PeerInfo
		good   bool
	}{
		"a successor":                      {present, 3, nil, true},
		"the sealer that it replaced":      {present, 2, nil, false},
		"a stranger":                       {present, 4, nil, false},
		"a stranger with a key of its own": {forged, 4, nil, false},
		"a retired sealer, to a live node": {first, 2, seats, false},
	} {
		i := &wire.Introduction{RegistryKey: c.key.Bytes(), Sealers: seats}
		i.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(private[c.signer], i.Text()))
		known := &wire.Settings{RegistryKey: first.Bytes(), Sealers: c.knows}
		if err := checkIntroduction(known, i); (err == nil) != c.good {
			t.Errorf("%s: got %v", name, err)
		}
		if i.Sealers = nil; checkIntroduction(known, i) == nil {
			t.Errorf("%s: other seats passed under the same signature", name)
		}
	}
}

func TestOnlyASuccessorInItsOwnRegistryRetiresASealer(t *testing.T) {
	self := wire.PeerInfo{ID: wire.Sealer(1), Key: wire.Hash{1}}
	sealer := &registry.Process{Self: self, Settings: wire.Settings{RegistryKey: []byte("ours")}}
	for name, c := range map[string]struct {
		key     string
		seat    wire.PeerInfo
		retired bool
	}{
		"a successor":                  {"ours", wire.PeerInfo{ID: self.ID, Key: wire.Hash{2}, Tenure: 1}, true},
		"itself at another address":    {"ours", wire.PeerInfo{ID: self.ID, Key: self.Key, Tenure: 1}, false},
		"another seat's successor":     {"ours", wire.PeerInfo{ID: wire.Sealer(2), Key: wire.Hash{2}, Tenure: 1}, false},
		"another registry's successor": {"theirs", wire.PeerInfo{ID: self.ID, Key: wire.Hash{2}, Tenure: 1}, false},
	} {
		other := &registry.Process{Settings: wire.Settings{RegistryKey: []byte(c.key), Sealers: []wire.PeerInfo{c.seat}}}
		if got := knownRetired(sealer, []*registry.Process{other}); got != c.retired {
			t.Errorf("%s: retired = %v", name, got)
		}
	}
}
