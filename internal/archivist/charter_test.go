package archivist

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

func TestTheCharterIsSignedWhileOneSealerLiesOrOnlyOneIsInReach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	var seats []wire.PeerInfo
	var public []ed25519.PublicKey
	private := map[wire.Peer]ed25519.PrivateKey{}
	for i := 1; i <= 3; i++ {
		id, key := wire.Sealer(i), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		seats, public, private[id] = append(seats, wire.PeerInfo{ID: id}), append(public, key.Public().(ed25519.PublicKey)), key
	}
	key, err := verify.NewRegistryKey(w.Key.Params(), *w.Key.VerifyingKey(), public)
	w.must(err)
	charter := &wire.Charter{RegistryKey: key.Bytes(), RecoveryKeys: public[:1]}
	for name, c := range map[string]struct {
		reached wire.Peer // zero for all
		spoil   func(*wire.SignedCharter)
	}{
		"one in reach":      {reached: wire.Sealer(2), spoil: func(*wire.SignedCharter) {}},
		"a bad signature":   {spoil: func(s *wire.SignedCharter) { s.Signatures[0].Bytes[0]++ }},
		"a bad appointment": {spoil: func(s *wire.SignedCharter) { s.Appointment[0].Bytes[0]++ }},
		"another's seat":    {spoil: func(s *wire.SignedCharter) { s.Signatures[0].Sealer++ }},
	} {
		a := &Archive{cfg: Config{Sealers: func() []wire.PeerInfo { return seats }}}
		a.cfg.Call = func(to wire.Peer, request wire.Message) (wire.Message, error) {
			if c.reached != 0 && to != c.reached {
				return nil, errDown
			} else if relay, ok := request.(*wire.CharterRelay); ok {
				to, request = relay.To, &relay.CharterRequest
			}
			signed := &wire.SignedCharter{Epoch: request.(*wire.CharterRequest).Epoch, Text: codec.Append(nil, charter)}
			err := signed.Sign(charter, private[to])
			if to == wire.Sealer(1) {
				c.spoil(signed)
			}
			return signed, err
		}
		a.key.Store(key)
		a.directory.Store(&wire.Archives{Epoch: 5})
		signed, err := a.askCharter(wire.Hash{})
		if err == nil {
			_, err = signed.Check(key)
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
