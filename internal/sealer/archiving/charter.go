package archiving

import (
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// SignCharter gives an archive this sealer's word on what a restored registry must keep. Any goroutine may call it.
func (o *Office) SignCharter(s *ledger.State, r *wire.CharterRequest) (*wire.SignedCharter, error) {
	if r.Epoch > s.Epoch {
		return nil, wire.Failf(wire.TooNew, "epoch %d is not sealed; the newest is %d", r.Epoch, s.Epoch)
	}
	charter := s.Charter(&o.config.Settings, o.config.OpeningKey)
	signed := &wire.SignedCharter{Epoch: r.Epoch, Text: codec.Append(nil, charter)}
	if sha256.Sum256(signed.Text) == r.Have {
		return new(wire.SignedCharter), nil
	} else if signed.Sign(charter, o.config.Signer.Private) != nil {
		return nil, wire.Failf(wire.Unavailable, "this sealer did not seal epoch %d", r.Epoch)
	}
	return signed, nil
}
