package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps whom the registry no longer trusts, and where it trusts more than usual.

// IsRevoked reports whether the fingerprint of a key or a name is revoked.
func (l *Ledger) IsRevoked(fingerprint wire.Hash) bool { return l.revoked[fingerprint] }

// indexRevocations makes the set that spares each entry a search of the list.
func (l *Ledger) indexRevocations() {
	l.revoked = make(map[wire.Hash]bool, len(l.Revoked))
	for _, r := range l.Revoked {
		l.revoked[r.Fingerprint] = true
	}
}

// RevokedFrom returns the epoch from which the last of some fingerprints is revoked, or zero if none is.
func (s *State) RevokedFrom(fingerprints []wire.Hash) uint64 {
	for _, r := range slices.Backward(s.Revoked) {
		if slices.Contains(fingerprints, r.Fingerprint) {
			return r.Epoch
		}
	}
	return 0
}

// JudgedFrom returns the oldest epoch that a batch of the next seal may have been judged by (S2).
// A batch that does not know of a revocation or a closed prefix gets lag epochs, interim ones too, and is then never sealed.
func (s *State) JudgedFrom(lag uint64) uint64 {
	known, _ := slices.BinarySearchFunc(s.Revoked, s.Epoch+1, func(r wire.Revocation, next uint64) int { return cmp.Compare(r.Epoch+lag, next) })
	if known == 0 {
		return max(s.judgedFrom, s.closedBy())
	}
	return max(s.Revoked[known-1].Epoch, s.judgedFrom, s.closedBy())
}

func (l *Ledger) hasRevoked(g wire.Grantor) bool {
	return g != wire.Grantor{} && (l.IsRevoked(g.Key) || l.IsRevoked(g.Name))
}

// A Revoker counts the publishers, or the operators, that one operator has revoked past SharedRevocations.
type Revoker struct {
	Name        wire.Hash
	OfOperators bool
	Count       uint32
}

// Walk implements codec.Walker.
func (r *Revoker) Walk(c *codec.C) {
	r.Name.Walk(c)
	c.Bool(&r.OfOperators)
	codec.Uint(c, &r.Count)
}

// revokeAll also ends what an operator among the fingerprints has granted: the invitations that
// are not used, and the allowances to write unsigned. An invitation of unknown origin may be its.
func (l *Ledger) revokeAll(fingerprints []wire.Hash, ofOperators bool, by wire.Grantor) error {
	free := max(len(l.Revoked), SharedRevocations)
	for _, fingerprint := range fingerprints {
		if l.IsRevoked(fingerprint) {
			continue
		}
		if err := l.roomInEarlierList(); err != nil {
			return err
		}
		l.addRevocation(fingerprint)
	}
	if l.earlier {
		return nil
	}
	if err := l.chargeRevocations(len(l.Revoked)-free, by.Name, ofOperators); err != nil {
		return err
	}
	revoked := func(g wire.Grantor) bool {
		return slices.Contains(fingerprints, g.Key) || slices.Contains(fingerprints, g.Name)
	}
	l.Invitations = dropping(l.Invitations, func(i Invitation) bool { return !i.used() && (revoked(i.By) || i.By == wire.Grantor{}) })
	l.endUnsigned(func(u Unsigned) bool { return u.By != wire.Grantor{} && revoked(u.By) })
	return nil
}

// roomInEarlierList applies the one limit that entries of an earlier version had for all revocations.
func (l *Ledger) roomInEarlierList() error {
	if l.earlier && len(l.Revoked) >= SharedRevocations {
		return fmt.Errorf("a registry has at most %d revocations", SharedRevocations)
	}
	return nil
}

// chargeRevocations counts the list's last n against the operator of that name. Nothing shows whose
// a fingerprint is, so ofOperators is only that operator's word, and spends only its own room.
func (l *Ledger) chargeRevocations(n int, name wire.Hash, ofOperators bool) error {
	if n <= 0 {
		return nil
	}
	if len(l.Revoked) > MaxRevocations && !ofOperators && l.Format < release.Five {
		return fmt.Errorf("past %d revocations, publishers can be revoked only from format 5 on", MaxRevocations)
	}
	l.Revokers = slices.Clone(l.Revokers)
	i := slices.IndexFunc(l.Revokers, func(r Revoker) bool { return r.Name == name && r.OfOperators == ofOperators })
	if i < 0 {
		i, l.Revokers = len(l.Revokers), append(l.Revokers, Revoker{Name: name, OfOperators: ofOperators})
	}
	if l.Revokers[i].Count += uint32(n); l.Revokers[i].Count > OwnRevocations {
		return fmt.Errorf("past %d revocations each operator can revoke %d more publishers and as many operators, and this would be more: "+
			"issue a credential for another operator", SharedRevocations, OwnRevocations)
	}
	return nil
}

// addRevocation revokes from the next epoch on, which is when the nodes hear of it. The
// list is too long to copy, and need not be: a frozen State reads no further than its own length.
func (l *Ledger) addRevocation(fingerprint wire.Hash) {
	l.Revoked = append(l.Revoked, wire.Revocation{Fingerprint: fingerprint, Epoch: l.Epoch + 1})
	l.revoked[fingerprint] = true
}

// An Unsigned is a publisher's certificate whose writes need no signature, or lately needed none.
type Unsigned struct {
	Certificate []byte
	wire.Allowance
	By wire.Grantor // who allowed it last; zero for a founding one, or from before that was recorded
}

// InForce reports whether u has not been ended.
func (u *Unsigned) InForce() bool { return u.Until == wire.NoEpoch }

// Walk implements codec.Walker. It leaves Until and By to the State.
func (u *Unsigned) Walk(c *codec.C) {
	c.Bytes(&u.Certificate)
	u.Hash.Walk(c)
}

func (l *Ledger) allowUnsigned(certificates [][]byte, by wire.Grantor) error {
	for _, certificate := range certificates {
		hash := wire.Hash(sha256.Sum256(certificate))
		others := dropping(l.Unsigned, func(u Unsigned) bool { return u.Hash == hash })
		if len(dropping(others, func(u Unsigned) bool { return !u.InForce() })) >= MaxUnsigned {
			return fmt.Errorf("a registry has at most %d credentials for unsigned writes that are neither revoked nor expired", MaxUnsigned)
		}
		l.Unsigned = with(others, Unsigned{bytes.Clone(certificate), wire.Allowance{Hash: hash, Until: wire.NoEpoch}, by})
	}
	return nil
}

// endUnsigned ends allowances from the next epoch on, which is when the nodes hear of it.
func (l *Ledger) endUnsigned(ends func(Unsigned) bool) {
	l.Unsigned = slices.Clone(l.Unsigned)
	for i, u := range l.Unsigned {
		if u.InForce() && ends(u) {
			l.Unsigned[i].Until = l.Epoch + 1
		}
	}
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
	l.Bans = dropping(l.Bans, func(b Ban) bool { return b.Node == p })
	l.Faults = slices.DeleteFunc(slices.Clone(l.Faults), func(f wire.Fault) bool { return f.Node == p })
}
