package admin

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file sees that a restore would keep what an operator has been told is done (B8).

// charterBeats is for how long, beside charterSlack, the archives get to store a new charter and say so.
const charterBeats, charterSlack = 3, 3 * time.Second

// awaitAppointment returns the state in which the keys are in force.
func (d *Desk) awaitAppointment(ctx context.Context, state *ledger.State, a *wire.Appointment) (*ledger.State, error) {
	ctx, cancel := context.WithTimeout(ctx, maxNodesWait)
	defer cancel()
	for ; !a.Equal(state.RecoveryKeys); state = d.Sealer.State() {
		if !wait.For(ctx, reseatingPoll) {
			return nil, wire.Failf(wire.Unavailable, "the change is committed, but most sealers have yet to sign it")
		}
	}
	return state, nil
}

// isChartered reports whether a recovery would succeed, and keep the charter of a state.
func (d *Desk) isChartered(state *ledger.State) bool {
	return state.Directory().HaveBackedUp(state.Charter(&d.Welcome.Settings, wire.Hash(d.Welcome.ManifestHash)).Hash())
}

// awaitCharter reports whether a restore by the recovery keys would keep a change, or there can be no such restore.
func (d *Desk) awaitCharter(ctx context.Context, a *wire.Amendment, state *ledger.State) bool {
	keeps := a.History != nil && a.History.Action == wire.KeepPrefix
	if a.Appoint == nil && (len(state.RecoveryKeys) == 0 || len(a.Revoke) == 0 && !keeps) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, charterBeats*d.Welcome.Settings.EpochInterval+charterSlack)
	defer cancel()
	for ; !d.isChartered(state); state = d.Sealer.State() {
		if len(state.Archives) == 0 || !wait.For(ctx, 2*statementPoll) {
			return false
		}
	}
	return true
}
