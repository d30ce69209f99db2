package admin

import (
	"context"
	"crypto/x509"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file holds what goes with a change to publishers' credentials.

const (
	// A node refuses writes once its notice is lateNotice overdue, with a second to spare.
	lateNotice = 7 * time.Second
	// revocationPoll is how often the leader is asked whether the nodes know of a revocation.
	revocationPoll = 50 * time.Millisecond
	// maxNodesWait leaves time to answer within one visit.
	maxNodesWait = 13 * time.Second
)

// checkUnsigned refuses certificates that could not write anyway, and returns
// those on the list that no longer can, whose places the new ones may take.
func (d *Desk) checkUnsigned(state *ledger.State, certificates [][]byte) (lapsed []wire.Hash, _ error) {
	if len(certificates) == 0 {
		return nil, nil
	}
	hasLapsed := func(der []byte) bool {
		cert, err := x509.ParseCertificate(der)
		return err != nil || d.Sealer.Revocations().Covers(cert) || cert.NotAfter.UnixMilli() < state.UnixMilli
	}
	for _, der := range certificates {
		if hasLapsed(der) {
			return nil, wire.Failf(wire.Invalid, "a credential that is revoked or has expired cannot write, unsigned or not")
		}
	}
	for _, u := range state.Unsigned {
		if u.InForce() && hasLapsed(u.Certificate) {
			lapsed = append(lapsed, u.Hash)
		}
	}
	return lapsed, nil
}

// ownerless returns the permissions to write unsigned that a recovery has brought back. A charter
// does not say who gave them, so they end with any operator, and one who stays must give them again.
func ownerless(state *ledger.State) (all []wire.Hash) {
	for _, u := range state.Unsigned {
		if verify.LogOf(state.Epoch) > 0 && u.InForce() && u.By == (wire.Grantor{}) {
			all = append(all, u.Hash)
		}
	}
	return all
}

// awaitNodes returns nil once the credentials of state hold. Changes to them go out with
// the next epoch, and the nodes say when they have it.
//
// Some may never say so. One that gets no notices soon refuses all writes. But one whose
// notices are only late goes on, so after a revocation the sealers must also have passed
// the epoch from which they seal nothing that was judged without it.
func (d *Desk) awaitNodes(ctx context.Context, state *ledger.State, revoked []wire.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, maxNodesWait)
	defer cancel()
	// A request that is repeated goes on waiting for its first revocation, and not for a later epoch.
	settings, revokedFrom := &d.Welcome.Settings, state.RevokedFrom(revoked)
	for sealedAt := time.Now(); ; {
		newest := d.Sealer.State()
		if newest.Epoch == state.Epoch {
			sealedAt = time.Now() // Notices that lack the change may still be sent.
		} else if unaware, err := d.Sealer.Unaware(state.Epoch + 1); err == nil && unaware == 0 {
			return nil
		}
		if time.Since(sealedAt) >= settings.EpochInterval+lateNotice && newest.JudgedFrom(settings.JudgedLag()) >= revokedFrom {
			return nil
		}
		if !wait.For(ctx, revocationPoll) {
			return wire.Failf(wire.Unavailable, "the change is committed, but not every node has heard of it yet")
		}
	}
}
