package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/verify"
)

// This file stops a cluster that comes back after its registry was restored elsewhere (B12).

const (
	// Anyone may show a node a key. It checks one in each keyCheckGap, which takes some milliseconds.
	keyCheckGap, keyCheckBurst = 100 * time.Millisecond, 10
	// It passes one that only the sealers can judge on to them once in relayGap.
	relayGap = 5 * time.Second
)

// tellOfHandover shows each sealer a key that has gone on to a later root log. It proves itself.
func (p *process) tellOfHandover(ctx context.Context, key *verify.RegistryKey) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var visiting sync.WaitGroup
	for _, seat := range p.gate.seats.Seats() {
		// One that believes it exits, and gives no answer.
		visiting.Go(func() {
			_, _ = transport.Visit(ctx, seat.Addr, pki.KnownServer(p.credential, seat.Key), &wire.Introduction{RegistryKey: key.Bytes()})
		})
	}
	visiting.Wait()
}

// meetHandovers returns a node's api.Config.Handover.
func (p *process) meetHandovers(ctx context.Context) func(key []byte) error {
	checks, relays := rate.NewLimiter(rate.Every(keyCheckGap), keyCheckBurst), rate.NewLimiter(rate.Every(relayGap), 1)
	var stopping sync.Once
	return func(key []byte) error {
		if !checks.Allow() {
			return httpwire.Errorf(httpwire.Overloaded, "this node has just been shown other keys; try again soon")
		}
		ending, err := p.gate.seats.Ending(key)
		switch {
		case err != nil:
			return httpwire.Errorf(httpwire.BadInput, "%v", err)
		case !ending.Branches:
			stopping.Do(func() {
				p.markHandedOver()
				go func() {
					p.tellOfHandover(ctx, ending.Key)
					p.stopAfterHandover(registry.ErrHandedOver)
				}()
			})
		case relays.Allow():
			go p.tellOfHandover(ctx, ending.Key)
		}
		return nil
	}
}

// judgeHandover ends a sealer if a visitor has shown it the end of its root log.
func (p *process) judgeHandover(key []byte, visitor *x509.Certificate) {
	if ending, err := p.gate.seats.Ending(key); err == nil && (!ending.Branches || p.believesBranch(ending, visitor)) {
		p.markHandedOver()
		p.stopAfterHandover(registry.ErrHandedOver)
	}
}

// believesBranch keeps dismissed recovery keys from stopping a live registry. Theirs counts only if an archive has found it in
// the backup, where init --from stores none unless the backup has missed their dismissal.
func (p *process) believesBranch(ending *seating.Ending, visitor *x509.Certificate) bool {
	state := p.gate.ledger()
	if state == nil {
		return false
	}
	if id, err := pki.IdentityOf(visitor); err == nil && id.Role == pki.Archive {
		if archive, listed := state.Peer(id.Peer()); listed && archive.Key == pki.Fingerprint(visitor) {
			return true
		}
	}
	// A sealer that is catching up may have heard of a dismissal that its ledger lacks.
	key, err := verify.ParseRegistryKey(state.RegistryKey)
	return err == nil && len(key.Successions()) >= p.gate.seats.Successions() && ending.SignedByMost(state.RecoveryKeys)
}

// markHandedOver ends every later start of the process.
func (p *process) markHandedOver() {
	if err := p.MarkHandedOver(); err != nil {
		p.Log.Error("cannot record the hand-over in the process's folder", "err", err)
	}
}

func (p *process) stopAfterHandover(cause error) {
	p.Log.Error("stopping for good", "err", cause)
	os.Exit(exitExpelled)
}

// stopIfEnded comes before a process touches its ports or its data, either of which may be its successor's by now.
func (p *process) stopIfEnded() error {
	err := p.CheckLog()
	if errors.Is(err, registry.ErrHandedOver) {
		p.stopAfterHandover(err)
	}
	return err
}
