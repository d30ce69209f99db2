package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/app/neighbours"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// This file is what a machine asks of the sealers for itself.

func byKey(credential *pki.Credential) func(wire.PeerInfo) *tls.Config {
	return func(p wire.PeerInfo) *tls.Config { return pki.KnownServer(credential, p.Key) }
}

// Expelled reports whether another sealer says that p was removed or replaced. The peer ports
// would only hang up on it. Any sealer may be behind, so all are asked, and a no is sure only from most.
func Expelled(ctx context.Context, p *registry.Process, credential *pki.Credential) (expelled, sure bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(p.Settings.Sealers), func(s wire.PeerInfo) bool { return s.ID == p.Self.ID })
	answers := make(chan error, len(others))
	for _, sealer := range others {
		go func() {
			_, err := wire.As[*wire.Done](transport.Visit(ctx, sealer.Addr, byKey(credential)(sealer), &wire.StandingRequest{}))
			answers <- err
		}()
	}
	content := 0
	for range others {
		err := <-answers
		if failure, answered := errors.AsType[*wire.Failure](err); answered && failure.Code == wire.Denied {
			return true, true
		} else if err == nil {
			content++
		}
	}
	return false, content > len(p.Settings.Sealers)/2
}

// Join uses an invitation, and writes the new process's folder within a
// machine's folder. The private keys are made here and never leave. Called again
// with the same arguments, it finishes an interrupted join or returns the result.
// If lost, what only the sealer to be replaced may have is given up. without names other sealers that are off.
func Join(ctx context.Context, invitation *Invitation, machineDir string, lost bool, without ...wire.Peer) (*registry.Process, error) {
	return join(ctx, invitation, machineDir, invitation.Host, &wire.JoinRequest{Lost: lost, Without: without})
}

// JoinAt is Join with an open invitation, for a node whose ports begin at the given one. Without
// a host, it is reached at the address from which the sealers see it come.
func JoinAt(ctx context.Context, invitation *Invitation, machineDir, host string, port uint16) (*registry.Process, error) {
	own, _ := os.Hostname() // Without one it finds no neighbours, which it also does in a container.
	return join(ctx, invitation, machineDir, cmp.Or(host, own), &wire.JoinRequest{Host: host, Port: port})
}

func join(ctx context.Context, invitation *Invitation, machineDir, host string, request *wire.JoinRequest) (*registry.Process, error) {
	applicant, err := registry.Apply(machineDir, invitation.Digest(), verify.LogOf(invitation.Epoch))
	if err != nil {
		return nil, err
	} else if applicant.Joined != nil {
		return applicant.Joined, checkStanding(ctx, applicant.Joined)
	}
	request.Secret, request.Epoch, request.Signer, request.Program = invitation.Secret, invitation.Epoch, [32]byte(applicant.Signer), release.This()
	beside := applicant.Beside
	for _, other := range neighbours.Find(ctx, host) {
		beside = append(beside, other.Key)
	}
	if request.Request, err = applicant.Key.Request(beside...); err != nil {
		return nil, err
	}
	welcome, err := visit[*wire.Welcome](ctx, invitation.Sealers, byKey(nil), request)
	if err != nil {
		return nil, err
	}
	return applicant.Admit(welcome)
}

// standingLook is how long a repeated join waits for the sealers, which it can do without.
const standingLook = 3 * time.Second

// checkStanding refuses a process that has joined earlier, and is known to have no part any more.
func checkStanding(ctx context.Context, p *registry.Process) error {
	if err := p.CheckLog(); err != nil {
		return err
	}
	credential, err := credentialOf(p)
	if err != nil || time.Now().After(credential.Certificate().NotAfter) {
		return nil // Its own start says what is wrong.
	}
	ctx, cancel := context.WithTimeout(ctx, standingLook)
	defer cancel()
	if expelled, _ := Expelled(ctx, p, credential); expelled {
		return wire.Failf(wire.Denied, "%v has joined with this invitation, and was then removed or replaced: delete %s before you join again", p.Self.ID, p.Dir)
	}
	return nil
}

func credentialOf(p *registry.Process) (*pki.Credential, error) {
	identity, err := userfile.ReadText(p.Path(registry.IdentityFile))
	if err != nil {
		return nil, err
	}
	return pki.NewCredential([]byte(p.Authority), identity)
}

// ErrExpired means that a certificate is past its end, and that a sealer refuses it.
var ErrExpired = errors.New("the certificate has expired, and only the authority can renew it: run 'shardroot renew --authority FILE' on its folder")

// Renew gives a node or sealer a new certificate for its key, which a running
// process picks up by itself. The sealers sign it, unless an authority is given.
func Renew(ctx context.Context, p *registry.Process, authority *pki.Authority) error {
	old, err := userfile.ReadText(p.Path(registry.IdentityFile))
	if err != nil {
		return err
	}
	key, err := pki.ParseKey(old)
	if err != nil {
		return err
	}
	pair := pki.KeyPair{Key: key.PEM()}
	if authority != nil {
		host, _, splitErr := net.SplitHostPort(p.Self.Addr)
		pair.Certificate, err = authority.Certify(pki.PeerIdentity(p.Self.ID), key.Public(), pki.DefaultLifetime, host)
		err = errors.Join(splitErr, err)
	} else {
		pair.Certificate, err = askRenewal(ctx, p, old, key)
	}
	if err != nil {
		return err
	}
	if _, err := pki.NewCredential([]byte(p.Authority), pair.PEM()); err != nil {
		return fmt.Errorf("the new certificate is not good for this registry: %w", err)
	}
	return p.WriteIdentity(pair)
}

func askRenewal(ctx context.Context, p *registry.Process, identity []byte, key *pki.Key) ([]byte, error) {
	credential, err := pki.NewCredential([]byte(p.Authority), identity)
	if err != nil {
		return nil, fmt.Errorf("only the authority can renew this certificate: %w", err)
	}
	if time.Now().After(credential.Certificate().NotAfter) && slices.ContainsFunc(p.Settings.Sealers, func(sealer wire.PeerInfo) bool {
		_, err := transport.Visit(ctx, sealer.Addr, byKey(credential)(sealer), &wire.StandingRequest{})
		alert, isNet := errors.AsType[*net.OpError](err)
		return isNet && alert.Op == "remote error" // as package tls calls a refusal by the other side
	}) {
		return nil, ErrExpired
	}
	renewal, err := visit[*wire.Renewal](ctx, p.Settings.Sealers, byKey(credential), &wire.RenewRequest{})
	if err != nil {
		return nil, err
	}
	// A running process would pass over a bad one, and find it in its folder at the next start.
	if err := credential.Renew(pki.KeyPair{Certificate: renewal.Certificate, Key: key.PEM()}.PEM()); err != nil {
		return nil, fmt.Errorf("keeping the old certificate: %w", err)
	}
	return renewal.Certificate, nil
}
