package daemon

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/admin"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// A gate decides who may speak on the peer port. A certificate is not enough:
// its key must be the one by which the ledger knows that peer.
type gate struct {
	log *slog.Logger

	// These are set once the process has opened its disk.
	revoked atomic.Pointer[pki.Revocations]
	desk    atomic.Pointer[admin.Desk] // only a sealer's
	// machineKey returns the registry key with the successions of the log or of the signed roots.
	machineKey atomic.Pointer[func() *verify.RegistryKey]

	mu      sync.RWMutex
	folder  registry.Process    // with the newest sealers
	unsaved bool                // the disk lacks some of folder
	key     *verify.RegistryKey // with the newest successions
	keys    map[wire.Peer]wire.Hash
}

func newGate(folder *registry.Process, log *slog.Logger) (*gate, error) {
	newest := folder.NewestKey
	if len(newest) == 0 {
		newest = folder.Settings.RegistryKey
	}
	key, err := verify.ParseRegistryKey(newest)
	return &gate{log: log, folder: *folder, key: key, keys: map[wire.Peer]wire.Hash{}}, err
}

// learn records the keys of peers, and returns them with the newest of each
// sealer, and without this node. A new address of its own goes into the process's
// folder. So does a new sealer, since after enough changes
// none of the first would be there to name the others.
func (g *gate) learn(peers []wire.PeerInfo) []wire.PeerInfo {
	g.mu.Lock()
	defer g.mu.Unlock()
	seats, changed := wire.NewerSeats(g.folder.Settings.Sealers, peers)
	self := &g.folder.Self
	for _, p := range peers {
		if p.ID == self.ID && p.Key == self.Key && p.Tenure >= self.Tenure && p.Addr != self.Addr {
			g.log.Info("this process has a new address", "url", p.URL)
			*self, changed = p, true
		}
	}
	if g.folder.Settings.Sealers = seats; changed {
		g.unsaved = true
		g.save()
	}
	newest := append(make([]wire.PeerInfo, 0, len(seats)+len(peers)), seats...)
	for _, p := range peers {
		if !p.ID.IsSealer() && p.ID != self.ID {
			newest = append(newest, p)
		}
	}
	for _, p := range newest {
		g.keys[p.ID] = p.Key
	}
	return newest
}

// follow takes up a key that has more successions. It is called with mu held.
func (g *gate) follow(key *verify.RegistryKey) {
	if len(key.Successions()) > len(g.key.Successions()) {
		g.key, g.folder.NewestKey, g.unsaved = key, key.Bytes(), true
	}
}

// save writes the folder if the disk lacks some of it. It is called with mu held.
func (g *gate) save() {
	if !g.unsaved {
		return
	}
	err := g.folder.Save()
	if g.unsaved = err != nil; g.unsaved {
		g.log.Error("cannot record a new sealer or address, and will try again", "err", err)
	}
}

// newestKey returns the registry key with every succession that this process knows, and brings the folder up to date.
func (g *gate) newestKey() *verify.RegistryKey {
	g.mu.Lock()
	defer g.mu.Unlock()
	if key := g.machineKey.Load(); key != nil {
		g.follow((*key)())
	}
	g.save()
	return g.key
}

// keep records the successions that the machine hears of, and repeats a save that has failed.
func (g *gate) keep(ctx context.Context, interval time.Duration) {
	for wait.For(ctx, interval) {
		g.newestKey()
	}
}

// current returns the process's folder as it is now.
func (g *gate) current() *registry.Process {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return new(g.folder)
}

func (g *gate) ledger() *ledger.State {
	if desk := g.desk.Load(); desk != nil {
		return desk.Sealer.State()
	}
	return nil
}

// admit is transport.Config.Admit. A node that is not known here gets in, since
// it may be newer than what this process has heard: it can fetch only what is
// public, and a sealer with an old disk must see its signed root (R14).
func (g *gate) admit(p wire.Peer, key wire.Hash) error {
	g.mu.RLock()
	want, known := g.keys[p]
	g.mu.RUnlock()
	if state := g.ledger(); state != nil && state.Node(p) != nil {
		want, known = state.Node(p).Key, true
	}
	if revoked := g.revoked.Load(); revoked != nil && revoked.Has(key) {
		return fmt.Errorf("%v was removed or replaced", p)
	}
	if (known || p.IsSealer()) && key != want {
		return fmt.Errorf("%v is not known by the key that was shown", p)
	}
	return nil
}

func (g *gate) isRevoked(cert *x509.Certificate) bool {
	revoked := g.revoked.Load()
	return revoked != nil && revoked.Covers(cert)
}

// host passes a visitor on to a sealer's desk.
func (g *gate) host(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error) {
	desk := g.desk.Load()
	if desk == nil {
		return nil, errStarting
	}
	return desk.Answer(ctx, visitor, request)
}
