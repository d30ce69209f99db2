// Package daemon runs a node or a sealer as a real process: it gives a Machine
// its sockets, clock and cores, and serves its HTTP ports.
//
// A process is crash-only. It stops by exiting, and starts in the same way
// whether it was asked to stop, was killed, or lost power.
package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/shardroot/shardroot/internal/lockfile"
	"github.com/shardroot/shardroot/internal/pki"
	"github.com/shardroot/shardroot/internal/registry"
	"github.com/shardroot/shardroot/internal/transport"
)

const (
	// renewInterval is how often the identity file is read for a new certificate.
	renewInterval = 5 * time.Second
	// A process started by hand assumes that it is one of aloneShare on its machine.
	aloneShare = 2
)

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
	// TrustDisk lets a sealer start without its peers' word (R14).
	TrustDisk bool
}

// A process is what Run has set up by the time that a role's own code starts.
type process struct {
	*registry.Process
	Options
	env        *env
	credential *pki.Credential
}

// Run runs a node or a sealer until ctx ends. The program must exit after it,
// since jobs may still be using the disk.
func Run(ctx context.Context, folder *registry.Process, options Options) error {
	lock, err := lockfile.Lock(folder.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	p := &process{Process: folder, Options: options}
	p.Log = p.Log.With("process", p.Self.ID.String())
	p.Resources = p.orShare(folder, aloneShare)
	p.apply()
	if err := p.loadCredential(ctx); err != nil {
		return err
	}
	ports, err := p.listen()
	if err != nil {
		return err
	}

	p.env = newEnv(ctx, p.Cores, transport.Config{Credential: p.credential, Log: p.Log, Proxy: p.PeerProxy})
	p.env.key = newOpeningKey(p.Self.ID, p.env)
	p.env.Learn(p.Settings.Sealers)
	go p.env.Serve(ports.peers)
	open := p.openNode
	if p.Self.ID.IsSealer() {
		open = p.openSealer
	}
	var site lateHandler
	p.serveHTTP(ports, &site)
	m, handler, err := open(ctx)
	if err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return fmt.Errorf("start %v: %w", p.Self.ID, err)
	}
	p.env.hosted.Store(&m)
	site.Store(&handler)
	p.Log.Info("started", "url", p.Self.URL, "cores", p.Cores, "memory_mib", p.MemoryBytes>>20)
	p.env.run(ctx, m)
	p.Log.Info("stopped")
	return nil
}

// loadCredential reads the identity file, and goes on watching it for a renewed certificate.
func (p *process) loadCredential(ctx context.Context) error {
	path := p.Path(registry.IdentityFile)
	loaded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if p.credential, err = pki.NewCredential([]byte(p.Authority), loaded); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if id := p.credential.Identity(); id.Peer() != p.Self.ID {
		return fmt.Errorf("%s is not the certificate of %v", path, p.Self.ID)
	}
	go func() {
		for sleep(ctx, renewInterval) {
			found, err := os.ReadFile(path)
			if err != nil || bytes.Equal(found, loaded) {
				continue
			}
			loaded = found
			if err := p.credential.Renew(found); err != nil {
				p.Log.Error("keeping the old certificate", "err", err)
			} else {
				p.Log.Info("using a new certificate")
			}
		}
	}()
	return nil
}
