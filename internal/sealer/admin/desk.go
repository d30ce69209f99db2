// Package admin is where a sealer receives visitors: operators, machines that
// bring an invitation, and processes whose certificate is to be renewed. It
// decides who may ask what, and waits until the log has committed each change.
package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const (
	// An amendment is offered again after offerInterval, in case the leader has
	// changed, and at most maxOffers times.
	offerInterval = time.Second
	maxOffers     = 5
)

var errStarting = wire.Failf(wire.Unavailable, "the sealer is starting")

// A Sealer is what a Desk needs of a sealer.Sealer.
type Sealer interface {
	Amend(wire.Amendment)
	State() *ledger.State
	Introduction() *wire.Introduction
	Revocations() *pki.Revocations
	Unaware(epoch uint64) (int, error)
	ClockError() time.Duration
	Leader() wire.Peer
	Applied() uint64
	SilentKeepers() []wire.Peer
	Ask(to wire.Peer, request wire.Message) (wire.Message, error)
}

// A Desk answers one sealer's visitors. It is safe for concurrent use once its fields are set.
type Desk struct {
	Sealer Sealer // its Config.Amended must be the Desk's
	Log    *slog.Logger
	// Welcome has what every joining process is told, with the deputy's key pair as Issuer.
	Welcome wire.Welcome
	// Survey puts a wire.ReleasesRequest to a sealer, which may be this one.
	Survey func(sealer wire.Peer) (wire.Message, error)
	// PlaceOf returns the addresses of a node that comes with an open invitation.
	PlaceOf func(context.Context, *wire.JoinRequest) (wire.PeerInfo, error)

	waiting sync.Map // from an amendment's ID to a chan outcome
	survey  survey
	joining joinPace
}

type outcome struct {
	state   *ledger.State
	refusal error
}

// Amended is sealer.Config.Amended.
func (d *Desk) Amended(id uint64, state *ledger.State, refusal error) {
	if waiter, ok := d.waiting.LoadAndDelete(id); ok {
		waiter.(chan outcome) <- outcome{state, refusal}
	}
}

// commit has the leader put a in the log, and returns the state just after it.
func (d *Desk) commit(ctx context.Context, a wire.Amendment) (*ledger.State, error) {
	return d.commitUnless(ctx, a, func(*ledger.State) bool { return false })
}

// Follow records the new addresses of a node that this sealer has found there.
func (d *Desk) Follow(ctx context.Context, node wire.PeerInfo) error {
	_, err := d.commit(ctx, wire.Amendment{Nodes: []wire.PeerInfo{node}})
	return err
}

// commitUnless is commit, but offers a no more once the state shows that it was overtaken.
func (d *Desk) commitUnless(ctx context.Context, a wire.Amendment, overtaken func(*ledger.State) bool) (*ledger.State, error) {
	a.ID = cmp.Or(a.ID, rand.Uint64()|1)
	applied := make(chan outcome, 1)
	d.waiting.Store(a.ID, applied)
	defer d.waiting.Delete(a.ID)
	for range maxOffers {
		// The ledger tests that too, when it applies the entry.
		if state := d.Sealer.State(); len(applied) == 0 && (a.IsLate(state.Recent) || overtaken(state)) {
			return nil, ledger.ErrOvertaken
		}
		d.Sealer.Amend(a)
		select {
		case o := <-applied:
			if errors.Is(o.refusal, ledger.ErrOvertaken) {
				return nil, o.refusal
			} else if o.refusal != nil {
				return nil, wire.Failf(wire.Invalid, "%v", o.refusal)
			}
			return o.state, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(offerInterval):
		}
	}
	return nil, wire.Failf(wire.Unavailable, "the sealers have no leader that can commit")
}

// Answer is a transport.Host.
func (d *Desk) Answer(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error) {
	state := d.Sealer.State()
	if r, ok := request.(*wire.JoinRequest); ok {
		return d.join(ctx, state, r)
	}
	if state == nil {
		return nil, errStarting
	}
	if visitor == nil {
		return nil, wire.Failf(wire.Denied, "this needs a certificate")
	}
	id, err := d.identify(visitor)
	if err != nil {
		return nil, err
	}
	switch request.(type) {
	case *wire.StandingRequest:
		return &wire.Done{Epoch: state.Epoch}, nil
	case *wire.RenewRequest:
		return d.renew(ctx, state, id, visitor)
	case *wire.WindowRequest:
		if id.Peer().IsSealer() {
			return &wire.Window{First: state.WindowStart(), Pins: state.Pins}, nil
		}
	case *wire.ReadinessRequest:
		if id.Peer() != 0 {
			return d.nextMayGo(ctx, id.Peer())
		}
	}
	if id.Role != pki.Operator {
		return nil, wire.Failf(wire.Denied, "%v is not an operator", id)
	}
	if d.Sealer.Leader() == 0 {
		return nil, wire.Failf(wire.Unavailable, "the sealer knows no leader") // It may be cut off, and others not.
	}
	// After an empty amendment this sealer has every earlier change, so that an operator
	// who was revoked finds no sealer that has yet to hear of it.
	var empty wire.Amendment
	if a, ok := request.(*wire.Amendment); ok && a.IsMarker() {
		empty.ID = a.ID
	}
	if state, err = d.commit(ctx, empty); err != nil {
		return nil, err
	}
	if _, err := d.identify(visitor); err != nil {
		return nil, err
	}
	switch r := request.(type) {
	case *wire.Amendment:
		if r.IsMarker() {
			return &wire.Done{Epoch: state.Epoch}, nil
		}
		return d.amend(ctx, state, id, r, wire.Grantor{Key: pki.Fingerprint(visitor), Name: id.Fingerprint()})
	case *wire.RosterRequest:
		all, err := roster(state, r.Node)
		if err == nil && r.Node == 0 {
			all.RecoveryKeys, all.Chartered = state.RecoveryKeys, d.isChartered(state)
		}
		return all, err
	case *wire.ExpendableRequest:
		return d.drained(r.Node)
	case *wire.RevokedRequest:
		return wire.RevokedPiece(state.Revoked, r.From), nil
	case *wire.ReleasesRequest:
		return d.releases(ctx, state), nil
	}
	return nil, wire.Failf(wire.Invalid, "a sealer does not answer a visitor's %T", request)
}

func (d *Desk) identify(visitor *x509.Certificate) (pki.Identity, error) {
	id, err := pki.IdentityOf(visitor)
	switch {
	case err != nil:
		return id, wire.Failf(wire.Denied, "%v", err)
	case d.Sealer.Revocations().Covers(visitor):
		return id, wire.Failf(wire.Denied, "the certificate of %v was revoked", id)
	// The handshake went by the newest root that this sealer had then, which may have been an old one.
	case visitor.NotAfter.UnixMilli() < min(time.Now().UnixMilli(), d.Sealer.State().UnixMilli):
		return id, wire.Failf(wire.Denied, "the certificate of %v has expired", id)
	}
	return id, nil
}

func (d *Desk) amend(ctx context.Context, state *ledger.State, operator pki.Identity, a *wire.Amendment, by wire.Grantor) (wire.Message, error) {
	isNew := func(p wire.PeerInfo) bool {
		known, ok := state.Peer(p.ID)
		known.Addr, known.URL, known.WriteURL, known.Tenure = p.Addr, p.URL, p.WriteURL, p.Tenure
		return !ok || p != known || p.Addr == ""
	}
	if a.Join != nil || a.Parting != nil || a.Consent != nil || slices.ContainsFunc(a.Nodes, isNew) {
		return nil, wire.Failf(wire.Denied, "a process is added only by invitation")
	}
	if a.Invite != nil && a.Invite.ValidFor > a.Invite.MaxLife() {
		return nil, wire.Failf(wire.Invalid, "such an invitation is valid for at most %v", a.Invite.MaxLife())
	}
	if err := checkSpelling(state, a.Invite); err != nil {
		return nil, err
	}
	if change := a.Archive; change != nil && (change.Report != nil || change.Release || change.Shown != 0) {
		return nil, wire.Failf(wire.Denied, "only archives and sealers say that")
	} else if change != nil {
		change.EpochInterval = d.Welcome.Settings.EpochInterval
	}
	if a.History != nil {
		a.History.JudgedLag = d.Welcome.Settings.JudgedLag()
	}
	err := d.checkFormat(ctx, state, a.Format)
	if err != nil {
		return nil, err
	}
	if a.Lapsed, err = d.checkUnsigned(state, a.Unsigned); err != nil {
		return nil, err
	} else if len(a.Revoke) > 0 && a.OfOperators {
		a.Lapsed = append(a.Lapsed, ownerless(state)...)
	}
	deadline := time.Now().Add(d.patience())
	if err := d.awaitCopies(ctx, state, a.Pin, deadline, checkCopied); err != nil {
		return nil, err
	}
	if a.By = by; a.Remove != 0 {
		state, err = d.remove(ctx, state, *a)
	} else {
		a.Unchecked = 0
		state, err = d.commit(ctx, *a)
	}
	if err != nil {
		return nil, err
	}
	if a.Lease == nil {
		d.Log.Info("committed an operator's change", append([]any{"operator", operator.Name}, describe(a)...)...)
	}
	if err := d.awaitCopies(ctx, state, a.Pin, deadline, checkCopiedTwice); err != nil {
		return nil, err
	}
	if len(a.Revoke)+len(a.Unsigned) > 0 {
		if err := d.awaitNodes(ctx, state, a.Revoke); err != nil {
			return nil, err
		}
	}
	if a.Appoint != nil {
		if state, err = d.awaitAppointment(ctx, state, a.Appoint); err != nil {
			return nil, err
		}
	}
	done := &wire.Done{Epoch: state.Epoch, Sealers: state.Sealers, NotBackedUp: !d.awaitCharter(ctx, a, state)}
	if a.Archive != nil && a.Archive.Retain != nil && a.Archive.Retain.For >= 0 {
		if done.Wait, err = d.awaitRetention(ctx, state); err != nil {
			return nil, err
		}
	}
	return done, nil
}

// describe returns the parts that a has, as attributes for the log.
func describe(a *wire.Amendment) (attributes []any) {
	add := func(present bool, name string, value any) {
		if present {
			attributes = append(attributes, name, value)
		}
	}
	add(a.AllowMerges, "allow_merges", true)
	add(len(a.Pin) > 0, "pin", a.Pin)
	add(len(a.Unpin) > 0, "unpin", a.Unpin)
	add(len(a.Revoke) > 0, "revoke", fmt.Sprintf("%x", a.Revoke))
	add(len(a.Unsigned) > 0, "unsigned_credentials", len(a.Unsigned))
	add(a.Drain != 0, "drain", a.Drain.String())
	add(a.Undrain != 0, "undrain", a.Undrain.String())
	add(a.Remove != 0, "remove", a.Remove.String())
	if a.Archive != nil && a.Archive.Retain != nil {
		add(true, "retain", fmt.Sprintf("%+v", *a.Archive.Retain))
	}
	if a.Appoint != nil {
		add(true, "recovery_keys", fmt.Sprintf("%x", a.Appoint.Keys))
	}
	if h := a.History; h != nil {
		add(h.Action == wire.ClosePrefix, "close_prefix", h.Prefix)
		add(h.Action == wire.KeepPrefix, "keep_history", h.Prefix)
		add(h.Action == wire.OpenPrefix, "open_prefix", h.Prefix)
	}
	for _, p := range a.Nodes {
		add(true, "readdress", p.ID.String()+" "+p.Addr)
	}
	if a.Invite != nil {
		add(a.Invite.Place.Addr != "", "invite", a.Invite.Place.Addr)
		add(a.Invite.Machines > 0, "invite_machines", a.Invite.Machines)
		add(a.Invite.Withdraw, "withdraw_invitation", true)
	}
	return attributes
}

func roster(state *ledger.State, only wire.Peer) (*wire.Roster, error) {
	r := &wire.Roster{Epoch: state.Epoch, Sealers: state.Sealers, Archives: *state.Directory(), Pins: state.Pinned, Revoked: state.Revoked}
	r.Histories = state.Histories
	nodes := state.Nodes
	if only != 0 {
		n, err := state.Member(only)
		if err != nil {
			return nil, wire.Failf(wire.Invalid, "%v", err)
		}
		nodes, r.Revoked = []*ledger.Node{n}, nil
	} else {
		r.Revoked, r.Revocations = wire.RevokedPiece(state.Revoked, 0).List, uint64(len(state.Revoked))
		for _, u := range state.Unsigned {
			if u.InForce() {
				r.Unsigned = append(r.Unsigned, u.Certificate)
			}
		}
	}
	for _, n := range nodes {
		if n == nil || n.Standing == ledger.Gone {
			continue
		}
		m := wire.Member{PeerInfo: n.PeerInfo, Draining: n.Standing == ledger.Draining}
		for _, shard := range n.Holds {
			if state.Shard(shard).Follows(n.ID) {
				m.Follows++
			} else {
				m.Leaving++
			}
		}
		r.Nodes = append(r.Nodes, m)
	}
	return r, nil
}
