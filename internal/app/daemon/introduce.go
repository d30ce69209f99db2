package daemon

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"path/filepath"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file lets a machine return after the sealers that are named in its folder have gone or moved. It can
// neither find them nor trust their certificates, so a sealer goes to it with the signed seats.

// strangers returns those that may need to hear of the seats. A leader goes to all that are
// down. While there is none, each sealer goes to the others, since an election may need them.
func (p *process) strangers(s *sealer.Sealer) []wire.PeerInfo {
	peers := slices.DeleteFunc(slices.Clone(p.gate.seats.Seats()), func(peer wire.PeerInfo) bool { return peer.ID == p.Self.ID })
	state := s.State()
	if state == nil || s.Leader() == 0 {
		return peers
	}
	down := s.Missing()
	peers = slices.DeleteFunc(peers, func(peer wire.PeerInfo) bool { return !slices.Contains(down, peer.ID) })
	for _, id := range down {
		if n, err := state.Member(id); err == nil {
			peers = append(peers, n.PeerInfo)
		}
	}
	return peers
}

// introduceSealers visits the processes that may know only earlier seats.
func (p *process) introduceSealers(ctx context.Context, s *sealer.Sealer) {
	for wait.For(ctx, max(reachEpochs*p.Settings.EpochInterval, watchInterval)) {
		introduction, led := p.gate.seats.Introduction(), s.Leading()
		if introduction == nil {
			continue
		}
		var visiting sync.WaitGroup
		for _, peer := range p.strangers(s) {
			// A leader that wakes from a pause misses every node, until it finds that another leads.
			if !wait.For(ctx, reachGap) || led && !s.Leading() {
				break
			}
			// Most are simply down, and the next pass tries again.
			visiting.Go(func() { _, _ = transport.Visit(ctx, peer.Addr, pki.KnownServer(p.credential, peer.Key), introduction) })
		}
		visiting.Wait()
	}
}

// watchNeighbours ends a sealer that has missed its retirement, and can no longer find any sealer to ask.
// Nobody visits it, since it is no member, but the processes beside it are told the present seats.
func (p *process) watchNeighbours(ctx context.Context, s *sealer.Sealer, signer ed25519.PrivateKey) {
	for wait.For(ctx, watchInterval) {
		if !s.Ready() {
			neighbours, _, _ := registry.ExpectedOn(filepath.Dir(p.Dir)) // It may have none.
			for _, other := range neighbours {
				if word, err := other.Heard(); err == nil {
					_ = p.env.seated(p.gate.seats.Hear(word)) // It may be of another registry.
				}
			}
		}
		if p.gate.seats.Retired(signer) {
			p.stopForGood()
		}
	}
}

// host is transport.Config.Host.
func (p *process) host(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error) {
	introduction, ok := request.(*wire.Introduction)
	switch {
	case !ok && p.Self.ID.IsSealer():
		return p.gate.host(ctx, visitor, request)
	case !ok || visitor == nil:
		return nil, wire.Failf(wire.Denied, "%v does not answer this visitor's %T", p.Self.ID, request)
	}
	if err := p.env.seated(p.gate.seats.Hear(introduction)); err != nil {
		return nil, wire.Failf(wire.Denied, "%v", err)
	}
	return new(wire.Done), nil
}
