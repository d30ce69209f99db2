package daemon

import (
	"context"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file ends a sealer or an archive that is a copy of one that runs. Its peers cannot tell the two apart, but
// only one is at the address where they look for it.

const (
	twinInterval = time.Second
	// twinSightings leaves a process time to stop, whose address is about to lead here.
	twinSightings = 4
)

// watchAddress visits the address that recorded gives for this process, and ends it if another with its key goes on answering there.
func (p *process) watchAddress(ctx context.Context, recorded func() wire.PeerInfo, errTwin error) {
	for sightings := 0; wait.For(ctx, twinInterval); {
		self := recorded()
		visit, cancel := context.WithTimeout(ctx, reachTimeout)
		found, err := wire.As[*wire.BootIs](transport.Visit(visit, self.Addr, pki.KnownServer(p.credential, self.Key), new(wire.Hello)))
		if cancel(); err != nil {
			continue
		} else if found.Boot == p.gate.boot {
			sightings = 0
		} else if sightings++; sightings == twinSightings {
			p.env.Fail(fmt.Errorf("%w, at its address %s", errTwin, self.Addr))
		}
	}
}
