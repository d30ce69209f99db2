package daemon

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file lets a machine return after the sealers that are named in its folder have gone or moved. It can
// neither find them nor trust their certificates, so a sealer goes to it with the signed seats.

// strangers returns those that may need to hear of the seats. A leader goes to all that are
// down. While there is none, each sealer goes to the others, and to the keepers that sealing waits for.
func (p *process) strangers(s *sealer.Sealer) []wire.PeerInfo {
	peers := slices.DeleteFunc(slices.Clone(p.gate.seats.Seats()), func(peer wire.PeerInfo) bool { return peer.ID == p.Self.ID })
	state := s.State()
	if awaited := s.AwaitedKeepers(); state == nil || s.Leader() == 0 || len(awaited) > 0 {
		return append(peers, awaited...)
	}
	down := s.Missing()
	peers = slices.DeleteFunc(peers, func(peer wire.PeerInfo) bool { return !slices.Contains(down, peer.ID) })
	for _, id := range down {
		if n, err := state.Member(id); err == nil {
			peers = append(peers, n.PeerInfo)
		}
	}
	for d, i := state.Directory(), 0; i < len(d.All) && s.Leading(); i++ {
		if !d.Up(&d.All[i]) {
			peers = append(peers, d.All[i].PeerInfo)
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

// confirmSeats shows a sealer the word that the folder has, and hears the word of most sealers in return.
func (p *process) confirmSeats(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	seats := p.gate.seats.Seats()
	seat := seats[rand.N(len(seats))]
	if word, err := wire.As[*wire.Introduction](transport.Visit(ctx, seat.Addr, pki.KnownServer(p.credential, seat.Key), p.gate.seats.Introduction())); err == nil {
		_ = p.env.seated(p.gate.seats.Hear(word)) // The seat may be a retired sealer's.
	}
}

// awaitSeats holds back a node or an archive whose seats rest on one sealer's word, as the releases up to format 4 saved
// it. That sealer may have retired before it spoke, so its seats serve only to ask for the word of most. If they are false,
// a present sealer comes with that. A sealer does not wait, since it finds the seats in its log.
func (p *process) awaitSeats(ctx context.Context) (confirmed bool) {
	defer p.heldBack.Store(nil)
	for !p.Self.ID.IsSealer() && p.gate.seats.Unconfirmed() {
		p.heldBack.Store(new(errors.New("only one sealer had told it who the sealers are, and it waits until most have")))
		if p.confirmSeats(ctx); p.gate.seats.Unconfirmed() && !wait.For(ctx, time.Second/2+rand.N(time.Second)) {
			return false
		}
	}
	return true
}

// watchSeat ends a sealer that has missed its retirement, and can no longer find any sealer to ask.
// Nobody visits it, since it is no member, but others are told the present seats.
func (p *process) watchSeat(ctx context.Context, s *sealer.Sealer, signer ed25519.PrivateKey) {
	for wait.For(ctx, watchInterval) {
		if !s.Ready() {
			for _, word := range p.askAround(ctx, s.Nodes()) {
				_ = p.env.seated(p.gate.seats.Hear(word)) // It may be old, or of another registry.
			}
		}
		if p.gate.seats.Retired(signer) {
			p.stopForGood()
		}
	}
}

// askAround returns what the processes beside this one have heard of the seats, and one of the nodes. It needs to trust none.
func (p *process) askAround(ctx context.Context, nodes []*ledger.Node) (words []*wire.Introduction) {
	neighbours, _, _ := registry.ExpectedOn(filepath.Dir(p.Dir)) // It may have none.
	for _, other := range neighbours {
		if word, err := other.Heard(); err == nil {
			words = append(words, word)
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *ledger.Node) bool { return n == nil || n.Standing == ledger.Gone })
	if len(nodes) > 0 {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		n := nodes[rand.N(len(nodes))]
		if word, err := wire.As[*wire.Introduction](transport.Visit(ctx, n.Addr, pki.KnownServer(p.credential, n.Key), &wire.StandingRequest{})); err == nil {
			words = append(words, word)
		}
	}
	return words
}

// host is transport.Config.Host.
func (p *process) host(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error) {
	introduction, introduces := request.(*wire.Introduction)
	_, asks := request.(*wire.StandingRequest)
	_, greets := request.(*wire.Hello)
	switch known := p.gate.seats.Introduction(); {
	case greets && visitor != nil:
		return &wire.BootIs{Boot: p.gate.boot}, nil
	case !introduces && p.Self.ID.IsSealer():
		return p.gate.host(ctx, visitor, request)
	case visitor != nil && asks && known != nil:
		return known, nil
	case visitor == nil || !introduces:
		return nil, wire.Failf(wire.Denied, "%v does not answer this visitor's %T", p.Self.ID, request)
	}
	err := p.env.seated(p.gate.seats.Hear(introduction))
	if err != nil && p.Self.ID.IsSealer() {
		p.judgeHandover(introduction.RegistryKey, visitor)
	}
	if seats := p.gate.seats; !seats.Convinces(introduction) && seats.Introduction() != nil && !seats.Unconfirmed() {
		return seats.Introduction(), nil
	} else if err != nil {
		return nil, wire.Failf(wire.Denied, "%v", err)
	}
	if hosted := p.env.hosted.Load(); hosted != nil && p.Self.ID.IsSealer() {
		(*hosted).(*sealer.Sealer).Introduce(introduction)
	}
	return new(wire.Done), nil
}
