package archiving

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// SignCharter gives an archive this sealer's word on what a restored registry must keep. Any goroutine may call it.
func (o *Office) SignCharter(s *ledger.State, r *wire.CharterRequest) (*wire.SignedCharter, error) {
	if r.Epoch > s.Epoch {
		return nil, wire.Failf(wire.TooNew, "epoch %d is not sealed; the newest is %d", r.Epoch, s.Epoch)
	}
	charter := wire.Charter{
		RegistryKey: s.RegistryKey, OpeningKey: o.config.OpeningKey, PageRecords: o.config.Settings.PageRecords,
		EpochInterval: o.config.Settings.EpochInterval, WindowEpochs: s.WindowEpochs, Merges: s.IDSeals > 0, Retention: s.Retention(),
		Revoked: s.Revoked, Histories: s.Histories,
	}
	for i := range s.Unsigned {
		if u := &s.Unsigned[i]; u.InForce() {
			charter.Unsigned = append(charter.Unsigned, u.Certificate)
		}
	}
	signed := &wire.SignedCharter{Epoch: r.Epoch, Text: codec.Append(nil, &charter)}
	if sha256.Sum256(signed.Text) == r.Have {
		return new(wire.SignedCharter), nil
	}
	key, private := o.config.Signer.Key(), o.config.Signer.Private
	seat := slices.IndexFunc(key.Sealers(r.Epoch), func(k ed25519.PublicKey) bool { return k.Equal(private.Public()) })
	if seat < 0 {
		return nil, wire.Failf(wire.Unavailable, "this sealer did not seal epoch %d", r.Epoch)
	}
	signed.Signatures = []wire.Signature{{Sealer: uint8(seat), Bytes: [64]byte(ed25519.Sign(private, signed.Message(key)))}}
	return signed, nil
}
