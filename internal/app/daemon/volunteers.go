package daemon

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sealer/admin"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has a sealer find the addresses of nodes that cannot know their own, as behind a router (journal/volunteers.md).

// placeOf is admin.Desk.PlaceOf.
func (p *process) placeOf(ctx context.Context, r *wire.JoinRequest) (wire.PeerInfo, error) {
	machine := registry.Machine{Host: r.Host, Port: int(r.Port)}
	if machine.Host == "" {
		machine.Host = transport.VisitorIP(ctx).String()
	}
	if net.ParseIP(machine.Host).IsUnspecified() || IsLoopback(machine.Host) && !IsLoopback(hostOf(p.gate.current().Self)) {
		return wire.PeerInfo{}, errors.New("no other machine can dial " + machine.Host + ": give --host the name or address at which they reach this one")
	}
	return machine.Place(0)
}

// A node may dial from one address for good and be reached at another. So one that has not moved is tried ever less often.
const moveGap, maxMoveRest = 50 * time.Millisecond, 5 * time.Minute

// Something else may take connections at the address that a node has left. It passes for the node being busy for muteTrials.
const muteTrials = 3

// A sighting is of a node that dials from another address than its recorded one.
type sighting struct {
	node  wire.PeerInfo
	at    netip.Addr
	rest  time.Duration
	dueAt time.Time
	mute  int // trials in a row in which only the new address has answered
}

// followMoves gives new addresses to the nodes that speak to this sealer.
func (p *process) followMoves(ctx context.Context, desk *admin.Desk) {
	sightings, round := map[wire.Peer]*sighting{}, reachEpochs*p.Settings.EpochInterval
	for wait.For(ctx, round) {
		state := desk.Sealer.State()
		if state == nil {
			continue
		}
		var fresh, again []*sighting
		for _, n := range state.Nodes {
			if n == nil || n.Standing == ledger.Gone {
				continue
			}
			switch at, s := p.env.SeenAt(n.ID), sightings[n.ID]; {
			case !mayHaveMoved(n, at):
				delete(sightings, n.ID)
			case s == nil || s.at != at || s.node != n.PeerInfo:
				sightings[n.ID] = &sighting{node: n.PeerInfo, at: at}
				fresh = append(fresh, sightings[n.ID])
			case !time.Now().Before(s.dueAt):
				again = append(again, s)
			}
		}
		// No number of nodes that answer nowhere keeps a new sighting waiting for over a round.
		slices.SortFunc(again, func(a, b *sighting) int { return a.dueAt.Compare(b.dueAt) })
		var trying sync.WaitGroup
		for _, s := range append(fresh, again[:min(len(again), 1+int(round/moveGap))]...) {
			trying.Go(func() { p.follow(ctx, desk, s, round) })
			wait.For(ctx, moveGap)
		}
		trying.Wait()
	}
}

// mayHaveMoved reports whether an address from which n dials could take the place of its recorded one. A name is for its owner to
// change, those who reach a public address may not reach a private one, and an operator may readdress a machine before it moves.
func mayHaveMoved(n *ledger.Node, seen netip.Addr) bool {
	recorded, err := netip.ParseAddr(hostOf(n.PeerInfo))
	left, _ := netip.ParseAddr(n.Left) // Most have left none.
	recorded, kind := recorded.Unmap(), dial.KindOf(seen)
	return err == nil && seen.IsValid() && seen != recorded && seen != left.Unmap() &&
		seen.Is4() == recorded.Is4() && kind == dial.KindOf(recorded) && (kind == 0 || kind == dial.Private)
}

func (s *sighting) putOff(round time.Duration) {
	s.rest = min(2*s.rest+round, maxMoveRest)
	s.dueAt = time.Now().Add(s.rest)
}

// hasMoved reports whether the node answers with its key at addr, and neither before nor afterwards at its recorded address.
func (s *sighting) hasMoved(addr string, round time.Duration, try func(addr string) (connected bool, _ error)) bool {
	mute := s.mute
	s.mute, s.dueAt = 0, time.Now()
	if _, err := try(s.node.Addr); err == nil {
		s.putOff(round)
		return false
	} else if _, err := try(addr); err != nil {
		return false
	}
	connected, err := try(s.node.Addr)
	if err != nil {
		s.mute = mute + 1
	}
	return err != nil && (!mayBeBusy(connected, err) || s.mute >= muteTrials)
}

// follow records the new address of a node that has moved.
func (p *process) follow(ctx context.Context, desk *admin.Desk, s *sighting, round time.Duration) {
	node := s.node
	try := func(addr string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		return tryPort(ctx, wire.PeerPort, addr, node.Key, p.credential)
	}
	moved, err := registry.Moved(node, s.at.String())
	if err != nil || !s.hasMoved(moved.Addr, round, try) {
		return
	} else if now, _ := desk.Sealer.State().Peer(node.ID); now != node {
		return
	}
	if err := desk.Follow(ctx, moved); err != nil {
		s.putOff(round)
		p.Log.Warn("a node has moved, and its new address cannot be recorded", "node", node.ID.String(), "addr", moved.Addr, "err", err)
	} else {
		p.Log.Info("recorded a node's new address", "node", node.ID.String(), "addr", moved.Addr, "was", node.Addr)
	}
}
