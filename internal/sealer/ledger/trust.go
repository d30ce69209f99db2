package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps whom the registry no longer trusts, and where it trusts more than usual.

// IsRevoked reports whether the fingerprint of a key or a name is revoked.
func (s *State) IsRevoked(fingerprint wire.Hash) bool {
	return slices.ContainsFunc(s.Revoked, func(r wire.Revocation) bool { return r.Fingerprint == fingerprint })
}

func (l *Ledger) revoke(fingerprint wire.Hash) error {
	switch {
	case l.IsRevoked(fingerprint):
	case len(l.Revoked) >= MaxRevocations:
		return fmt.Errorf("a registry has at most %d revocations", MaxRevocations)
	default:
		l.addRevocation(fingerprint)
	}
	return nil
}

// addRevocation revokes from the next epoch on, which is when the nodes hear of it.
func (l *Ledger) addRevocation(fingerprint wire.Hash) {
	l.Revoked = with(l.Revoked, wire.Revocation{Fingerprint: fingerprint, Epoch: l.Epoch + 1})
}

// An Unsigned is a publisher's certificate whose writes need no signature. None is ever
// taken off the list, so a backup knows of each one that its primary did.
type Unsigned struct {
	Certificate []byte
	Hash        wire.Hash
}

// Walk implements codec.Walker.
func (u *Unsigned) Walk(c *codec.C) {
	c.Bytes(&u.Certificate)
	u.Hash.Walk(c)
}

func (l *Ledger) allowUnsigned(certificates [][]byte) error {
	for _, certificate := range certificates {
		hash := wire.Hash(sha256.Sum256(certificate))
		switch {
		case slices.ContainsFunc(l.Unsigned, func(u Unsigned) bool { return u.Hash == hash }):
		case len(l.Unsigned) >= MaxUnsigned:
			return fmt.Errorf("a registry has at most %d credentials for unsigned writes", MaxUnsigned)
		default:
			l.Unsigned = with(l.Unsigned, Unsigned{bytes.Clone(certificate), hash})
		}
	}
	return nil
}

// IsFaulty reports whether a node was caught sending a bad batch, and has not been
// forgiven. It then leads a shard only while no other member can.
func (s *State) IsFaulty(p wire.Peer) bool {
	return slices.ContainsFunc(s.Faults, func(f wire.Fault) bool { return f.Node == p })
}

// convict notes that g ends a primary's generation for a bad batch. A batch does not
// prove who sent it, so one backup's word is never enough: it could be the liar.
func (l *Ledger) convict(primary wire.Peer, g *Grant) {
	if primary != 0 && primary != g.To.Node && primary != g.Supporter.Node && !l.IsFaulty(primary) {
		l.Faults = with(l.Faults, wire.Fault{Node: primary, Shard: g.Shard, Epoch: l.Epoch, Accusers: [2]wire.Peer{g.To.Node, g.Supporter.Node}})
	}
}

func (l *Ledger) forgive(p wire.Peer) {
	l.Faults = slices.DeleteFunc(slices.Clone(l.Faults), func(f wire.Fault) bool { return f.Node == p })
}
