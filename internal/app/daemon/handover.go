package daemon

import (
	"context"
	"os"
	"sync"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/verify"
)

// This file stops a cluster that comes back after its registry was restored elsewhere (B12).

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

// stopAfterHandover ends a sealer, and every later start of it.
func (p *process) stopAfterHandover() {
	if err := p.MarkHandedOver(); err != nil {
		p.Log.Error("cannot record that in the sealer's folder", "err", err)
	}
	p.Log.Error("stopping for good", "err", registry.ErrHandedOver)
	os.Exit(exitExpelled)
}
