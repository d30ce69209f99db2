package daemon

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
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

// This file lets a machine return after the sealers that are named in its folder have gone. It can
// neither find their successors nor trust their certificates, so a sealer goes to it, and shows by the
// signed successions that it is one of them. A retired sealer can show as much up to its own
// retirement. So each process keeps the longest chain that it has seen, and a leader's word corrects any other.

var errMisled = errors.New("the seats that this process was told of were not the leading sealer's; it has recorded those, and must be started again")

func hasChanged(seats []wire.PeerInfo) bool { return wire.Tenures(seats) != nil }

// strangers returns what this sealer has to say, and those that may need to hear it. A leader goes to
// all that are down. While there is none, each sealer goes to the others, since an election may need them.
func (p *process) strangers(s *sealer.Sealer) (*wire.Introduction, []wire.PeerInfo) {
	i := &wire.Introduction{RegistryKey: p.gate.newestKey().Bytes(), Sealers: p.gate.current().Settings.Sealers}
	peers := slices.DeleteFunc(slices.Clone(i.Sealers), func(peer wire.PeerInfo) bool { return peer.ID == p.Self.ID })
	state := s.State()
	if state == nil || s.Leader() == 0 {
		return i, peers
	}
	down := s.Missing()
	peers = slices.DeleteFunc(peers, func(peer wire.PeerInfo) bool { return !slices.Contains(down, peer.ID) })
	for _, id := range down {
		if n, err := state.Member(id); err == nil {
			peers = append(peers, n.PeerInfo)
		}
	}
	if i.Leading = s.Leading() && slices.Equal(state.Sealers, i.Sealers); i.Leading {
		i.RegistryKey = state.RegistryKey
	}
	return i, peers
}

// suspects are those that the last pass missed. A sealer that wakes from a pause misses
// everyone, and for a moment believes that it still leads, with seats that may be old.
type suspects map[wire.Peer]bool

// confirm begins a pass, and returns those of peers that the last one missed too.
func (s *suspects) confirm(peers []wire.PeerInfo) (again []wire.PeerInfo) {
	before := *s
	*s = suspects{}
	for _, peer := range peers {
		if (*s)[peer.ID] = true; before[peer.ID] {
			again = append(again, peer)
		}
	}
	return again
}

// introduceSealers visits the processes that may know only earlier sealers.
func (p *process) introduceSealers(ctx context.Context, s *sealer.Sealer, signer ed25519.PrivateKey) {
	var missed suspects
	for wait.For(ctx, max(reachEpochs*p.Settings.EpochInterval, watchInterval)) {
		introduction, peers := p.strangers(s)
		if peers = missed.confirm(peers); len(peers) == 0 || !hasChanged(introduction.Sealers) {
			continue
		}
		introduction.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(signer, introduction.Text()))
		var visiting sync.WaitGroup
		for _, peer := range peers {
			// A pass can be long, and must not overrule a change that came meanwhile.
			if wait.For(ctx, reachGap) && slices.Equal(introduction.Sealers, p.gate.current().Settings.Sealers) {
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
		neighbours, _, _ := registry.ExpectedOn(filepath.Dir(p.Dir)) // It may have none.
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
	misled, err := p.gate.meet(introduction)
	if err != nil {
		return nil, err
	} else if misled {
		p.env.Fail(errMisled) // Whoever held those seats may have told it other things too.
	}
	p.env.Learn(p.gate.current().Settings.Sealers)
	return new(wire.Done), nil
}

// meet records an introduction that may be believed. It reports whether that has overruled a
// seat which claimed to be as new, as only a leader may whose chain is the longest known.
func (g *gate) meet(i *wire.Introduction) (misled bool, _ error) {
	key, whole, err := checkIntroduction(g.newestKey(), i)
	if err != nil {
		return false, wire.Failf(wire.Denied, "%v", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	known := g.folder.Settings.Sealers
	if !slices.EqualFunc(known, i.Sealers, func(a, b wire.PeerInfo) bool { return a.ID == b.ID }) {
		return false, wire.Failf(wire.Invalid, "those are not this registry's seats")
	}
	if len(key.Successions()) < len(g.key.Successions()) {
		return false, wire.Failf(wire.Unavailable, "a later succession has just arrived")
	}
	decisive := i.Leading && whole
	if !decisive && hasChanged(known) && len(key.Successions()) == len(g.key.Successions()) {
		return false, nil // The visitor knows no more, and may itself have been misled.
	}
	g.follow(key)
	seats, changed := wire.NewerSeats(known, i.Sealers)
	overruled := func(p wire.PeerInfo) bool { return p.Tenure > 0 && !slices.Contains(i.Sealers, p) }
	if misled = decisive && slices.ContainsFunc(seats, overruled); misled {
		seats = i.Sealers
	}
	g.folder.Settings.Sealers, g.unsaved = seats, g.unsaved || changed || misled
	if own := slices.IndexFunc(seats, func(p wire.PeerInfo) bool { return p.Key == g.folder.Self.Key }); misled && own >= 0 {
		g.folder.Self = seats[own]
	}
	g.save()
	return misled, nil
}

// checkIntroduction returns known with the successions that i adds, if one of the last sealers
// of that has signed i. It also reports whether i has all of its successions.
func checkIntroduction(known *verify.RegistryKey, i *wire.Introduction) (_ *verify.RegistryKey, whole bool, _ error) {
	shown, err := verify.ParseRegistryKey(i.RegistryKey)
	if err != nil {
		return nil, false, err
	}
	key, err := known.Follow(shown.Successions())
	if err != nil {
		return nil, false, err
	}
	text := i.Text()
	signed := func(k ed25519.PublicKey) bool { return ed25519.Verify(k, text, i.Signature[:]) }
	if shown.ID() != key.ID() || !slices.ContainsFunc(key.Sealers(wire.NoEpoch), signed) {
		return nil, false, errors.New("no present sealer has signed this")
	}
	return key, len(shown.Successions()) == len(key.Successions()), nil
}
