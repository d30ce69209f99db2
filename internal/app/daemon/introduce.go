package daemon

import (
	"bytes"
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
	"github.com/shardroot/shardroot/verify"
)

// This file lets a machine return from its first folder after the sealers that are named
// there have gone. It can neither find their successors nor trust their certificates, so a
// sealer goes to it, and shows by the signed successions that it is one of them.

func hasChanged(seats []wire.PeerInfo) bool {
	return slices.ContainsFunc(seats, func(p wire.PeerInfo) bool { return p.Tenure > 0 })
}

// strangers returns what this sealer has to say, and those that may need to hear it. A leader goes to
// all that are down. While there is none, each sealer goes to the others, since an election may need them.
func (p *process) strangers(s *sealer.Sealer) (_ *wire.Introduction, peers []wire.PeerInfo) {
	state := s.State()
	if state == nil || s.Leader() == 0 {
		known := p.gate.current().Settings
		peers = slices.DeleteFunc(slices.Clone(known.Sealers), func(peer wire.PeerInfo) bool { return peer.ID == p.Self.ID })
		return &wire.Introduction{RegistryKey: known.RegistryKey, Sealers: known.Sealers}, peers
	}
	if s.Leading() && hasChanged(state.Sealers) {
		if status, err := wire.As[*wire.Status](s.Answer(0, &wire.StatusRequest{})); err == nil {
			for _, id := range status.Down {
				if peer, ok := state.Peer(id); ok {
					peers = append(peers, peer)
				}
			}
		}
	}
	return &wire.Introduction{RegistryKey: state.RegistryKey, Sealers: state.Sealers}, peers
}

// introduceSealers visits the processes that may know only the first sealers.
func (p *process) introduceSealers(ctx context.Context, s *sealer.Sealer, signer ed25519.PrivateKey) {
	for wait.For(ctx, max(reachEpochs*p.Settings.EpochInterval, watchInterval)) {
		introduction, peers := p.strangers(s)
		if len(peers) == 0 || !hasChanged(introduction.Sealers) {
			continue
		}
		introduction.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(signer, introduction.Text()))
		var visiting sync.WaitGroup
		for _, peer := range peers {
			if wait.For(ctx, reachGap) {
				// Most are simply down, and the next pass tries again.
				visiting.Go(func() { _, _ = transport.Visit(ctx, peer.Addr, pki.KnownServer(p.credential, peer.Key), introduction) })
			}
		}
		visiting.Wait()
	}
}

// watchNeighbours ends a sealer that came back in a first folder after its seat had gone to another.
// Nobody visits it, since it is no member, but the processes beside it are told the present seats.
func (p *process) watchNeighbours(ctx context.Context) {
	for wait.For(ctx, watchInterval) && !hasChanged(p.gate.current().Settings.Sealers) {
		neighbours, _ := registry.ExpectedOn(filepath.Dir(p.Dir)) // It may have none.
		if knownRetired(p.gate.current(), neighbours) {
			p.stopForGood()
		}
	}
}

// knownRetired reports whether one of the registry's processes has recorded a successor in the sealer's seat.
func knownRetired(sealer *registry.Process, others []*registry.Process) bool {
	return slices.ContainsFunc(others, func(other *registry.Process) bool {
		return bytes.Equal(other.Settings.RegistryKey, sealer.Settings.RegistryKey) &&
			slices.ContainsFunc(other.Settings.Sealers, func(seat wire.PeerInfo) bool {
				return seat.ID == sealer.Self.ID && seat.Tenure > sealer.Self.Tenure && seat.Key != sealer.Self.Key
			})
	})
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
	if err := checkIntroduction(&p.gate.current().Settings, introduction); err != nil {
		return nil, wire.Failf(wire.Denied, "%v", err)
	}
	p.env.Learn(introduction.Sealers)
	return new(wire.Done), nil
}

// checkIntroduction returns nil if a process with the given settings may believe i. One that has
// heard of any change may not: it cannot tell from the seats whether the signer has since retired.
func checkIntroduction(known *wire.Settings, i *wire.Introduction) error {
	if hasChanged(known.Sealers) {
		return wire.Failf(wire.Denied, "this process knows later sealers than the first")
	}
	key, err := verify.ParseRegistryKey(known.RegistryKey)
	if err != nil {
		return err
	}
	shown, err := verify.ParseRegistryKey(i.RegistryKey)
	if err == nil {
		key, err = key.Follow(shown.Successions())
	}
	if err != nil {
		return err
	}
	text := i.Text()
	signed := func(k ed25519.PublicKey) bool { return ed25519.Verify(k, text, i.Signature[:]) }
	if shown.ID() != key.ID() || !slices.ContainsFunc(key.Sealers(wire.NoEpoch), signed) {
		return wire.Failf(wire.Denied, "no present sealer has signed this")
	}
	return nil
}
