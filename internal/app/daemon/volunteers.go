package daemon

import (
	"context"
	"errors"
	"net"
	"net/netip"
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

// A sighting is of a node that dials from another address than its recorded one.
type sighting struct {
	at    netip.Addr
	rest  time.Duration
	dueAt time.Time
}

// followMoves gives new addresses to the nodes that speak to this sealer.
func (p *process) followMoves(ctx context.Context, desk *admin.Desk) {
	sightings, round := map[wire.Peer]sighting{}, reachEpochs*p.Settings.EpochInterval
	for wait.For(ctx, round) {
		state := desk.Sealer.State()
		if state == nil {
			continue
		}
		var trying sync.WaitGroup
		for _, n := range state.Nodes {
			if n == nil || n.Standing == ledger.Gone {
				continue
			}
			at, last := p.env.SeenAt(n.ID), sightings[n.ID]
			if !mayHaveMoved(n, at) {
				delete(sightings, n.ID)
				continue
			} else if last.at != at {
				last = sighting{}
			} else if time.Now().Before(last.dueAt) {
				continue
			}
			rest := min(2*last.rest+round, maxMoveRest)
			sightings[n.ID] = sighting{at, rest, time.Now().Add(rest)}
			trying.Go(func() { p.follow(ctx, desk, n.PeerInfo, at) })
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

// follow moves a node that answers with its key at the new address, and neither before nor afterwards at the old.
func (p *process) follow(ctx context.Context, desk *admin.Desk, node wire.PeerInfo, to netip.Addr) {
	try := func(addr string) (answers, gone bool) {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		connected, err := tryPort(ctx, wire.PeerPort, addr, node.Key, p.credential)
		return err == nil, err != nil && !mayBeBusy(connected, err)
	}
	moved, err := registry.Moved(node, to.String())
	if _, gone := try(node.Addr); err != nil || !gone {
		return
	} else if answers, _ := try(moved.Addr); !answers {
		return
	} else if _, gone := try(node.Addr); !gone {
		return
	} else if now, _ := desk.Sealer.State().Peer(node.ID); now != node {
		return
	}
	if err := desk.Follow(ctx, moved); err != nil {
		p.Log.Warn("a node has moved, and its new address cannot be recorded", "node", node.ID.String(), "addr", moved.Addr, "err", err)
	} else {
		p.Log.Info("recorded a node's new address", "node", node.ID.String(), "addr", moved.Addr, "was", node.Addr)
	}
}
