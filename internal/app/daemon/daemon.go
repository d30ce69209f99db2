// Package daemon runs a node or a sealer as a real process: it gives a Machine
// its sockets, clock and cores, and serves its HTTP ports.
//
// A process is crash-only. It stops by exiting, and starts in the same way
// whether it was asked to stop, was killed, or lost power.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
)

// A process started by hand assumes that it is one of aloneShare on its machine.
const aloneShare = 2

// Options are the choices of whoever starts a process.
type Options struct {
	Resources
	Log *slog.Logger
	// Bind is the address to listen on. By default it is every interface, unless
	// the process's own address is a loopback one.
	Bind string
	// PeerProxy is transport.Config.Proxy.
	PeerProxy string
	// ProfilePort, unless zero, serves pprof on loopback.
	ProfilePort int
	// ClockOffset is added to the time of day that the machine sees, for fault tests.
	ClockOffset time.Duration
	// Lost is the operator's word to a sealer (R14) or an archive; see sealer.Config and archivist.Config.
	Lost []wire.Peer
}

// A process is what Run has set up by the time that a role's own code starts.
type process struct {
	claims claims
	*registry.Process
	Options
	env        *env
	gate       *gate
	credential *pki.Credential
	site       lateHandler
	volumes    volumeMeter
	// window is what another sealer has said to one that was short of room.
	window wire.Window
	// heldBack, unless nil, is what the process waits for before it opens its data.
	heldBack atomic.Pointer[error]
}

// Run runs a node or a sealer until ctx ends. The program must exit after it,
// since jobs may still be using the disk.
func Run(ctx context.Context, folder *registry.Process, options Options) error {
	options.Log = options.Log.With("process", folder.Self.ID.String())
	if err := folder.SyncIdentity(); err != nil {
		return err
	}
	// A failing file is left to the code that reads it, which can fetch it from a peer.
	if err := folder.SyncStored(); err != nil {
		options.Log.Warn("a file could not be synced", "err", err)
	}
	p := &process{Process: folder, Options: options}
	if err := p.stopIfEnded(); err != nil {
		return err
	}
	p.Resources = p.orShare(folder, aloneShare)
	p.claims = p.openAccount()
	held, err := p.lock(ctx)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer held.Close()
	dataLock := held.data
	p.apply(p.Self.ID.IsSealer())
	if p.ProfilePort == 0 {
		runtime.MemProfileRate = 0 // Nobody could read the samples, which cost a small node 1%.
	}
	if err := p.checkConvertible(ctx); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	if p.gate, err = newGate(folder, p.Log); err != nil {
		return err
	}
	go p.gate.keep(ctx, watchInterval)
	if err := p.loadCredential(ctx); err != nil {
		return err
	}
	ports, err := p.listen()
	if err != nil {
		return err
	}

	config := transport.Config{
		Credential: p.credential, Log: p.Log, Proxy: p.PeerProxy, Admit: p.gate.admit, RootTime: p.gate.rootTime,
		Host: p.host, StrangerMemory: p.claims.strangers,
	}
	config.Greeting, config.Greeted = p.greeting(), p.greeted
	open := p.openNode
	if p.Self.ID.IsSealer() {
		open, config.QueueBytes = p.openSealer, int(min(p.MemoryBytes/queueShare, transport.DefaultQueueBytes))
	} else if p.Self.ID.IsArchive() {
		open = p.openArchive
	} else {
		config.QueueBytes = int(p.MemoryBytes / queueShare)
	}
	p.env = newEnv(ctx, p.Resources, p.claims, p.Settings.EpochInterval, config)
	p.env.gate, p.env.clockOffset = p.gate, p.ClockOffset
	p.gate.saved, p.site.shutOut = p.useFormat, p.shutOut
	p.useFormat(p.gate.format())
	p.keepNames(ctx)
	p.env.Learn(nil)
	go p.watchDataLock(ctx, dataLock)
	go p.env.Serve(ports.peers)
	p.serveHTTP(ports, &p.site)
	if !p.awaitConversion(ctx) || !p.awaitSeats(ctx) || !p.announce(ctx, dataLock.HasData) {
		return nil
	}
	if err := p.DropDeadKeyLink(); err != nil {
		return err
	}
	m, handler, err := open(ctx)
	if err == nil {
		err = p.label(ctx, dataLock, m)
	}
	if err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		p.awaitWrites(ctx)
		return fmt.Errorf("start %v: %w", p.Self.ID, err)
	}
	p.env.hosted.Store(&m)
	p.site.Store(&handler)
	p.Log.Info("started", "release", release.Name(), "format", release.InUse(), "url", p.Self.URL, "cores", p.Cores, "memory_mib", p.MemoryBytes>>20)
	p.env.run(ctx, m, p.env.Now)
	p.Log.Info("stopped")
	return nil
}
