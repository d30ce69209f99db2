package daemon

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/archivist"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer/admin"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// A gate decides who may speak on the peer port. A certificate is not enough:
// its key must be the one by which the ledger knows that peer.
type gate struct {
	log   *slog.Logger
	boot  wire.Boot // tells this process from a copy
	seats *seating.Record
	saved func(release.Format) // is told the folder's after each save

	// These are set once the process has opened its disk.
	revoked atomic.Pointer[pki.Revocations]
	desk    atomic.Pointer[admin.Desk]    // only a sealer's
	reads   atomic.Pointer[reads.Service] // only a node's
	archive atomic.Pointer[archivist.Archive]

	mu      sync.RWMutex
	folder  registry.Process
	word    *wire.Introduction      // the one in folder
	unsaved bool                    // the disk lacks some of folder
	stored  release.Format          // the folder's, on the disk
	keys    map[wire.Peer]wire.Hash // of nodes
}

func newGate(folder *registry.Process, log *slog.Logger) (*gate, error) {
	seats, err := seating.New(&folder.Settings)
	if err != nil {
		return nil, err
	}
	word, err := folder.Heard()
	if err == nil {
		err = seats.Recall(word)
	}
	if err != nil {
		return nil, fmt.Errorf("the sealers that %s names are damaged: %w", folder.Dir, err)
	}
	keys := map[wire.Peer]wire.Hash{}
	for _, p := range folder.Keepers {
		keys[p.ID] = p.Key
	}
	return &gate{
		log: log, boot: wire.Boot(rand.Uint64()), seats: seats, saved: func(release.Format) {},
		folder: *folder, word: seats.Introduction(), stored: release.Format(folder.Version), keys: keys,
	}, nil
}

// learn records the keys of the nodes among peers, and returns those but this one, with the sealers of its
// record. A new address of its own goes into the process's folder. So do new seats, since after
// enough changes none of the first sealers would be there to name the others.
func (g *gate) learn(peers []wire.PeerInfo) []wire.PeerInfo {
	g.mu.Lock()
	defer g.mu.Unlock()
	word := g.seats.Introduction()
	changed := word != g.word
	if changed {
		g.word, g.folder.Introduction, g.folder.Settings.Sealers = word, codec.Append(nil, codec.Func(word.WalkStored)), word.Sealers
	}
	seats := g.folder.Settings.Sealers
	newest := append(make([]wire.PeerInfo, 0, len(seats)+len(peers)), seats...)
	for _, p := range seats {
		changed = g.move(p) || changed
	}
	for _, p := range peers {
		if p.ID.IsSealer() {
			continue
		}
		if changed = g.move(p) || changed; p.ID != g.folder.Self.ID {
			newest, g.keys[p.ID] = append(newest, p), p.Key
		}
	}
	if changed {
		g.unsaved = true
		g.save()
	}
	return newest
}

// move takes p's host if p is this process, and reports whether that is new. Nothing else ever changes,
// so after a false word the process still listens where the true sealers look for it. It is called with mu held.
func (g *gate) move(p wire.PeerInfo) bool {
	self := g.folder.Self
	if p.ID != self.ID || p.Key != self.Key || p.Addr == self.Addr {
		return false
	}
	// After a restart it would listen only there, and no sealer of another machine could correct it.
	local := func(p wire.PeerInfo) bool { return IsLoopback(placement.LocationOf(p).Host) }
	if local(p) && !local(self) && !slices.ContainsFunc(g.folder.Settings.Sealers, local) {
		return false
	}
	moved, err := registry.Moved(self, placement.LocationOf(p).Host)
	if err != nil || moved == self {
		return false
	}
	g.log.Info("this process has a new address", "url", moved.URL)
	g.folder.Self = moved
	return true
}

// save writes the folder if the disk lacks some of it. It is called with mu held.
func (g *gate) save() {
	if !g.unsaved {
		return
	}
	err := g.folder.Save()
	if g.unsaved = err != nil; g.unsaved {
		g.log.Error("cannot record a new sealer, address or format, and will try again", "err", err)
		return
	}
	g.stored = release.Format(g.folder.Version)
	g.saved(g.stored)
}

// format returns the one that the folder has on the disk.
func (g *gate) format() release.Format {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.stored
}

// raiseFormat shuts the releases that lack a format out of the folder.
func (g *gate) raiseFormat(to release.Format) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if int(to) > g.folder.Version {
		g.log.Info("switching to the registry's format", "from", g.folder.Version, "to", to)
		g.folder.Version, g.unsaved = int(to), true
		g.save()
	}
}

// keep records a sealer's keepers in its folder, and repeats a save that has failed.
func (g *gate) keep(ctx context.Context, interval time.Duration) {
	for wait.For(ctx, untilChores(g.current().Self.ID, interval)) {
		state := g.ledger()
		g.mu.Lock()
		if state != nil && !slices.Equal(g.folder.Keepers, state.KeeperInfos()) {
			g.folder.Keepers, g.unsaved = state.KeeperInfos(), true
		}
		g.save()
		g.mu.Unlock()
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
	if p.IsSealer() {
		seats := g.seats.Seats()
		if i := slices.IndexFunc(seats, func(seat wire.PeerInfo) bool { return seat.ID == p }); i >= 0 {
			want = seats[i].Key
		}
	} else if state := g.ledger(); state != nil && state.Node(p) != nil {
		want, known = state.Node(p).Key, true
	} else if state != nil && p.IsArchive() {
		info, listed := state.Peer(p)
		want, known = info.Key, listed
	}
	if revoked := g.revoked.Load(); revoked != nil && revoked.Has(key) || p.IsSealer() && g.seats.Replaced(p) {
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

// registryTime is the time by which publishers' certificates expire. It is zero until the node has a root, and so takes writes.
func (g *gate) registryTime() time.Time {
	if service := g.reads.Load(); service != nil {
		return service.RegistryTime()
	}
	return time.Time{}
}

// rootTime is transport.Config.RootTime.
func (g *gate) rootTime() time.Time {
	if state := g.ledger(); state != nil {
		return time.UnixMilli(state.UnixMilli)
	} else if a := g.archive.Load(); a != nil {
		return a.RootTime()
	}
	return g.registryTime()
}

// host passes a visitor on to a sealer's desk.
func (g *gate) host(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error) {
	desk := g.desk.Load()
	if desk == nil {
		return nil, errStarting
	}
	return desk.Answer(ctx, visitor, request)
}
