package seating

import (
	"crypto/ed25519"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// Vouch returns a sealer's answer to a question, or nil if the asker has missed a succession.
func (r *Record) Vouch(m wire.Vouching, signer ed25519.PrivateKey) *wire.Vouching {
	key := r.known.Load().key
	seat := seatOf(key, signer)
	if seat < 0 || len(key.Successions()) > m.Successions {
		return nil
	}
	m.By = wire.Signature{Sealer: uint8(seat), Bytes: [ed25519.SignatureSize]byte(ed25519.Sign(signer, vouchedText(key, m)))}
	return &m
}

// Voucher returns the sealer that has signed an answer, or zero.
func (r *Record) Voucher(m *wire.Vouching) wire.Peer {
	k := r.known.Load()
	signer := signerOf(k.key, wire.NoEpoch, m.By)
	if signer == nil || int(m.By.Sealer) >= len(k.seats) || !ed25519.Verify(signer, vouchedText(k.key, *m), m.By.Bytes[:]) {
		return 0
	}
	return k.seats[m.By.Sealer].ID
}

// vouchedText returns what is signed. Nothing else that a sealer signs starts as it does.
func vouchedText(key *verify.RegistryKey, m wire.Vouching) []byte {
	m.By = wire.Signature{}
	return codec.Append([]byte("vouching of "+key.Fingerprint()+"\n"), &m)
}
