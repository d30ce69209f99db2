package admin

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file gives certificates to nodes and sealers. A certificate counts only
// for the key that the ledger names, so signing one decides nothing.

const (
	// reseatingPoll is how often a joining sealer's seat is looked at.
	reseatingPoll = 20 * time.Millisecond
	// partingsWait is how long one visit waits for the staying sealers, which may first have to elect a leader.
	partingsWait = 5 * time.Second
	// A sealer whose clock is further out than maxClockError would misdate a
	// certificate, and leaves that work to the others.
	maxClockError = time.Hour
)

func (d *Desk) join(ctx context.Context, state *ledger.State, r *wire.JoinRequest) (wire.Message, error) {
	key, fingerprint, err := pki.CheckRequest(r.Request)
	if err != nil {
		return nil, wire.Failf(wire.Invalid, "%v", err)
	}
	if !r.Program.Knows(format(state)) {
		return nil, wire.Failf(wire.Invalid, "the registry uses format %d and runs release %v, so %v cannot join it", format(state), release.This(), r.Program)
	}
	if state == nil {
		return d.welcomeSeated(key, fingerprint, r.Signer[:])
	}
	join := &wire.Join{Digest: sha256.Sum256(r.Secret[:]), Key: fingerprint, Signer: r.Signer, Beside: pki.Beside(r.Request), Without: r.Without}
	if r.Port != 0 {
		if join.Place, err = d.PlaceOf(ctx, r); err != nil {
			return nil, wire.Failf(wire.Invalid, "%v", err)
		}
	}
	// Anyone can come this far, and must not be able to add to the log.
	invitation, err := state.Invitation(join, state.UnixMilli)
	if errors.Is(err, ledger.ErrNoInvitation) && state.Epoch <= r.Epoch {
		return nil, wire.Failf(wire.Unavailable, "this sealer cannot tell yet whether the invitation is good, since it has no epoch after the one in which that was made")
	} else if err != nil {
		return nil, wire.Failf(wire.Denied, "%v", err)
	}
	// A repeated join needs no leader, which may be waiting for this very newcomer.
	if invitation.Place.Key != fingerprint {
		if invitation.Machines > 0 && !d.joining.await(ctx, len(state.Nodes)) {
			return nil, wire.Failf(wire.Unavailable, "too many machines are joining at once")
		}
		if state, invitation, err = d.use(ctx, invitation.Place.ID, join, r.Lost); err != nil {
			return nil, err
		}
	}
	// A node starts only with its welcome, so it is never a keeper before this. The Join itself
	// cannot record it, since all sealers of the format must apply that alike.
	if node := invitation.Place; r.Port != 0 && !node.IsVolunteer() {
		if state, err = d.commit(ctx, wire.Amendment{Nodes: []wire.PeerInfo{node.AsVolunteer()}}); err != nil {
			return nil, err
		}
	}
	if state, err = d.awaitPartings(ctx, state, join); err != nil {
		return nil, err
	}
	for ; state.Reseating != nil && ctx.Err() == nil; state = d.Sealer.State() {
		time.Sleep(reseatingPoll)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return d.welcome(state, invitation.Place.ID, key, fingerprint)
}

// A join costs every sealer's loop time for each node that there is. So those of open invitations, which anyone may hold, are
// joinGap apart and joinGapPerNode more, and one that would wait for over maxJoinWait is to come back.
const joinGap, joinGapPerNode, maxJoinWait = 10 * time.Millisecond, 10 * time.Microsecond, 5 * time.Second

type joinPace struct {
	mu     sync.Mutex
	nextAt time.Time
}

// await reports whether the turn of a join has come.
func (p *joinPace) await(ctx context.Context, nodes int) bool {
	p.mu.Lock()
	rest := max(0, time.Until(p.nextAt))
	if rest <= maxJoinWait {
		p.nextAt = time.Now().Add(rest + joinGap + time.Duration(nodes)*joinGapPerNode)
	}
	p.mu.Unlock()
	return rest <= maxJoinWait && wait.For(ctx, rest)
}

// awaitPartings returns a state in which the staying sealers hold up no replacement that join has begun.
func (d *Desk) awaitPartings(ctx context.Context, state *ledger.State, join *wire.Join) (_ *ledger.State, err error) {
	waits := func() bool { return state.Retirement != nil && state.Retirement.To.Key == join.Key }
	named := func(p wire.Peer) bool { return slices.Contains(join.Without, p) }
	if waits() && slices.ContainsFunc(state.Retirement.Awaited, named) {
		parting := &wire.Parting{Number: state.Retirement.Number, Sealers: join.Without}
		if state, err = d.commit(ctx, wire.Amendment{Parting: parting}); err != nil {
			return nil, err
		}
	}
	for deadline := time.Now().Add(partingsWait); waits(); state = d.Sealer.State() {
		if !wait.For(ctx, reseatingPoll) || time.Now().After(deadline) {
			return nil, wire.Failf(wire.Unavailable, "the replacement of %v has begun, and waits for %s or for the keepers: start any that is down, and repeat this "+
				"command; name a sealer that is off with --without", state.Retirement.To.ID, wire.Names(state.Retirement.Awaited))
		}
	}
	return state, nil
}

// welcomeSeated finishes a successor's join while this sealer is starting, which may take that very
// successor (R14). It has no state to show yet, so it goes by its record of the seats, and refuses nobody for good.
func (d *Desk) welcomeSeated(key crypto.PublicKey, fingerprint wire.Hash, signer ed25519.PublicKey) (wire.Message, error) {
	word := d.Sealer.Introduction()
	if word == nil || !seating.Signable(word, signer) || d.Sealer.Revocations().Has(fingerprint) {
		return nil, errStarting
	}
	for _, seat := range word.Sealers {
		if seat.Key == fingerprint {
			return d.welcome(&ledger.State{RegistryKey: word.RegistryKey, Sealers: word.Sealers}, seat.ID, key, fingerprint)
		}
	}
	return nil, errStarting
}

func (d *Desk) welcome(state *ledger.State, p wire.Peer, key crypto.PublicKey, fingerprint wire.Hash) (_ wire.Message, err error) {
	welcome := d.Welcome
	welcome.Format = format(state)
	if welcome.Self, welcome.Certificate, err = d.certify(state, p, key, fingerprint); err != nil {
		return nil, err
	}
	welcome.Settings.RegistryKey, welcome.Settings.Sealers = state.RegistryKey, state.Sealers
	if !welcome.Self.ID.IsSealer() {
		welcome.Issuer, welcome.Keepers = nil, nil
	} else if keepers := state.KeeperInfos(); len(keepers) > 0 {
		welcome.Keepers = keepers
	}
	d.Log.Info("an invitation was used", "by", welcome.Self.ID.String(), "address", welcome.Self.Addr)
	return &welcome, nil
}

// use commits the first use of an invitation, which is for seat if that is a sealer's.
func (d *Desk) use(ctx context.Context, seat wire.Peer, join *wire.Join, lost bool) (state *ledger.State, _ *ledger.Invitation, err error) {
	// Nobody is retired for a newcomer that may get no certificate.
	if _, err := d.deputy(); err != nil {
		return nil, nil, err
	}
	if seat.IsSealer() {
		state, err = d.replace(ctx, wire.Amendment{Join: join}, seat, lost)
	} else {
		state, err = d.commit(ctx, wire.Amendment{Join: join})
	}
	if err != nil {
		return nil, nil, err
	}
	invitation, err := state.Invitation(join, 0)
	return state, invitation, err
}

func (d *Desk) renew(ctx context.Context, state *ledger.State, id pki.Identity, old *x509.Certificate) (wire.Message, error) {
	if id.Peer() == 0 {
		return nil, wire.Failf(wire.Denied, "only the authority can renew the certificate of %v", id)
	}
	if known, _ := state.Peer(id.Peer()); known.Key != pki.Fingerprint(old) {
		// This sealer may be behind. Once it has applied an entry of its own, it is not.
		var err error
		if state, err = d.commit(ctx, wire.Amendment{}); err != nil {
			return nil, err
		}
	}
	_, certificate, err := d.certify(state, id.Peer(), old.PublicKey, pki.Fingerprint(old))
	return &wire.Renewal{Certificate: certificate}, err
}

// certify signs a certificate for p, if the ledger knows p by that key.
func (d *Desk) certify(state *ledger.State, p wire.Peer, key crypto.PublicKey, fingerprint wire.Hash) (info wire.PeerInfo, _ []byte, _ error) {
	if info, _ = state.Peer(p); info.Key != fingerprint {
		return info, nil, wire.Failf(wire.Denied, "%v is not known by that key", p)
	}
	deputy, err := d.deputy()
	if err != nil {
		return info, nil, err
	}
	host, _, err := net.SplitHostPort(info.Addr)
	if err != nil {
		return info, nil, err
	}
	certificate, err := deputy.Certify(pki.PeerIdentity(p), key, pki.DefaultLifetime, host)
	return info, certificate, err
}

// deputy returns the key with which this sealer certifies, or a failure that sends the visitor on to another.
func (d *Desk) deputy() (*pki.Authority, error) {
	if out := d.Sealer.ClockError().Abs(); out > maxClockError {
		return nil, wire.Failf(wire.Unavailable, "this sealer's clock is %v out", out.Round(time.Minute))
	}
	deputy, err := pki.ParseDeputy(d.Welcome.Authority, d.Welcome.Issuer)
	if err != nil {
		return nil, wire.Failf(wire.Unavailable, "this sealer's deputy.pem is damaged: %v", err)
	}
	return deputy, nil
}
