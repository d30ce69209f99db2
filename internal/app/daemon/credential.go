package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// watchInterval is how often the identity file is read for a new certificate.
	watchInterval = 5 * time.Second
	// renewalPause spaces the renewals of a process by whose clock every certificate is due.
	renewalPause = time.Minute
	// A process that is out of service asks why after watchInterval, and once most sealers
	// have answered ever less often, up to maxStandingInterval.
	maxStandingInterval = 5 * time.Minute
	// It waits standingGap longer for each process with a lower number. Each question is a handshake with
	// every sealer, and all nodes are out of service together when roots are late, which it would make later.
	standingGap = 10 * time.Millisecond
)

// loadCredential reads the identity file, and goes on watching it.
func (p *process) loadCredential(ctx context.Context) error {
	path := p.Path(registry.IdentityFile)
	loaded, err := userfile.ReadText(path)
	if err != nil {
		return err
	}
	if p.credential, err = pki.NewCredential([]byte(p.Authority), loaded); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if p.credential.Identity().Peer() != p.Self.ID || pki.Fingerprint(p.credential.Certificate()) != p.Self.Key {
		return fmt.Errorf("%s is not the certificate and key of %v", path, p.Self.ID)
	}
	go p.watchCredential(ctx, path, loaded)
	return nil
}

// watchStanding ends a process that was removed or replaced, which would
// otherwise wait for ever for peers that refuse it.
func (p *process) watchStanding(ctx context.Context, inService func() bool) {
	for pause := watchInterval; wait.For(ctx, untilChores(p.Self.ID, pause)); {
		if inService() || !wait.For(ctx, watchInterval/2+standingDelay(p.Self.ID)) || inService() {
			pause = watchInterval
			continue
		}
		if expelled, sure := operator.Expelled(ctx, p.gate.current(), p.credential); expelled {
			p.stopForGood()
		} else if sure {
			pause = min(2*pause, maxStandingInterval)
		}
	}
}

func standingDelay(self wire.Peer) time.Duration { return time.Duration(self.Number()) * standingGap }

func (p *process) stopForGood() {
	p.Log.Error("stopping for good", "err", p.MarkExpelled())
	os.Exit(exitExpelled)
}

// watchCredential takes up a new identity file, and asks the sealers for one when
// it is due or the process has moved.
func (p *process) watchCredential(ctx context.Context, path string, loaded []byte) {
	var renewedAt time.Time
	for p.nextChores(ctx) {
		folder, cert := p.gate.current(), p.credential.Certificate()
		// Only clients such as curl look at the host in a certificate.
		host, _, _ := net.SplitHostPort(folder.Self.Addr)
		if time.Now().After(pki.RenewalDue(cert)) && time.Since(renewedAt) > renewalPause || cert.VerifyHostname(host) != nil {
			switch err := operator.Renew(ctx, folder, nil); {
			case err == nil:
				renewedAt = time.Now()
			case errors.Is(err, operator.ErrExpired):
				p.env.Fail(err)
			default:
				p.Log.Error("cannot renew the certificate", "expires", p.credential.Certificate().NotAfter, "err", err)
			}
		}
		found, err := userfile.ReadText(path)
		if err != nil || bytes.Equal(found, loaded) {
			continue
		}
		loaded = found
		if err := p.credential.Renew(found); err != nil {
			p.Log.Error("keeping the old certificate", "err", err)
		} else {
			p.Log.Info("using a new certificate", "expires", p.credential.Certificate().NotAfter)
		}
	}
}
