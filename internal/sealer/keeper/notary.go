package keeper

import (
	"crypto/ed25519"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// maxKnown is how many marks a Notary remembers. Keepers show the same few, so most checks cost no signature.
const maxKnown = 32

// A Notary signs one sealer's ballots and marks, and checks those that keepers show. A keeper can thus
// withhold what it was told, as one that forgot does, but make nothing up. It is not safe for concurrent use.
type Notary struct {
	key    func() *verify.RegistryKey
	signer ed25519.PrivateKey
	last   wire.SignedMark
	known  []wire.LogMark // some sealer has signed these
}

// NewNotary returns the Notary of a sealer. key returns the registry key with every succession that it knows.
func NewNotary(key func() *verify.RegistryKey, signer ed25519.PrivateKey) *Notary {
	return &Notary{key: key, signer: signer}
}

// Prepare returns the request that prepares a ballot.
func (n *Notary) Prepare(round uint64, b wire.Ballot) *wire.KeeperPrepare {
	return &wire.KeeperPrepare{Round: round, Prepared: n.sign(wire.LogMark{Ballot: b})}
}

// Mark returns the request that records m.
func (n *Notary) Mark(m wire.LogMark) *wire.KeeperMark { return &wire.KeeperMark{Mark: n.sign(m)} }

func (n *Notary) sign(m wire.LogMark) wire.SignedMark {
	if n.last.LogMark != m {
		n.last.LogMark = m
		copy(n.last.Signer[:], n.signer.Public().(ed25519.PublicKey))
		copy(n.last.Signature[:], ed25519.Sign(n.signer, n.text(m)))
		n.remember(m)
	}
	return n.last
}

// text returns what is signed. No checkpoint, succession or list of seats starts as it does.
func (n *Notary) text(m wire.LogMark) []byte {
	return codec.Append([]byte("mark of "+n.key().Origin()+"\n"), &m)
}

// Check reports whether sealers have signed all that a register holds. An answer that fails is no answer.
// A keeper may have heard nothing since a sealer retired, but a retired key may be in any hands. So what
// such a key has signed counts only if the caller finds it credible.
func (n *Notary) Check(r *wire.Register, credible func(wire.LogMark) bool) bool {
	return r.Prepared.LogMark == wire.LogMark{Ballot: r.Prepared.Ballot} && (r.Mark.Index != 0 || r.Mark.LogMark == wire.LogMark{}) &&
		n.signed(&r.Prepared, credible) && n.signed(&r.Mark, credible)
}

func (n *Notary) signed(m *wire.SignedMark, credible func(wire.LogMark) bool) bool {
	if m.LogMark == (wire.LogMark{}) || slices.Contains(n.known, m.LogMark) {
		return true
	}
	present := slices.ContainsFunc(n.key().Sealers(wire.NoEpoch), func(k ed25519.PublicKey) bool { return k.Equal(ed25519.PublicKey(m.Signer[:])) })
	counts := present || everSeated(n.key(), m.Signer[:]) && credible(m.LogMark)
	if !counts || !ed25519.Verify(m.Signer[:], n.text(m.LogMark), m.Signature[:]) {
		return false
	}
	n.remember(m.LogMark)
	return true
}

func (n *Notary) remember(m wire.LogMark) {
	n.known = append(slices.Delete(n.known, 0, max(0, len(n.known)+1-maxKnown)), m)
}

func everSeated(key *verify.RegistryKey, signer ed25519.PublicKey) bool {
	is := func(k ed25519.PublicKey) bool { return k.Equal(signer) }
	return slices.ContainsFunc(key.Sealers(0), is) ||
		slices.ContainsFunc(key.Successions(), func(s verify.Succession) bool { return slices.ContainsFunc(s.Sealers, is) })
}
