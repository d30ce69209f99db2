package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/relay"
)

// This file is the sealer as a home: it hears nodes and relays to the leader.

// resendAfter is when a Notice that a node does not have counts as lost.
const resendAfter = 500 * time.Millisecond

// A nodeSession is the state of a node that calls this sealer its home.
type nodeSession struct {
	node  wire.Peer
	boot  wire.Boot // of its reports; zero if it has only said Hello
	heard time.Duration
	// next is the first epoch that it is not known or believed to have.
	next     uint64
	notified time.Duration
	due      bool
	// revocations is how many of them it has said that it knows, and revokedSent where the last piece of them ended.
	revocations, revokedSent uint64
	// uptimeLead is at most how far its uptime is ahead of this sealer's.
	uptimeLead time.Duration
}

type home struct {
	sessions    map[wire.Peer]*nodeSession
	sessionList []*nodeSession          // in order of arrival
	standbys    map[wire.Peer]wire.Peer // the home of each node that would come here next
	outbox      relay.Outbox
}

// host takes a node's message.
func (s *Sealer) host(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		s.crosscheck.Take(m.Witness)
	case *wire.Report:
		s.crosscheck.Take(m.Witness)
	case *wire.CheckIn:
		s.clock.Hear(from, m)
	}
	if !s.current || s.ledger.Node(from) == nil {
		return
	}
	node := s.ledger.Node(from)
	switch m := m.(type) {
	case *wire.Hello:
		if m.Replaces != node.Boot {
			s.tellBoot(node)
			return
		}
		s.session(from)
		s.outbox.Add(wire.Relayed{Node: from, Hello: &wire.Hello{Boot: m.Boot, Replaces: m.Replaces}})
	case *wire.Report:
		if m.Boot == 0 || m.Boot != node.Boot {
			s.tellBoot(node)
			return
		}
		s.takeReport(s.session(from), m)
	case *wire.Standby:
		s.standbys[from] = m.Home
	}
}

func (s *Sealer) tellBoot(n *ledger.Node) {
	s.env.Send(n.ID, &wire.BootIs{Boot: n.Boot, Count: n.BootCount})
}

// greet tells the nodes among registrations how they fared.
func (s *Sealer) greet(registrations []ledger.Registration) {
	for _, r := range registrations {
		if s.sessions[r.Node] != nil {
			s.tellBoot(s.ledger.Node(r.Node))
		}
	}
}

func (s *Sealer) session(p wire.Peer) *nodeSession {
	g := s.sessions[p]
	if g == nil {
		g = &nodeSession{node: p}
		s.sessions[p], s.sessionList = g, append(s.sessionList, g)
	}
	g.heard = s.env.Now()
	return g
}

// dropSilentGuests forgets the nodes that have died or moved to another home.
func (s *Sealer) dropSilentGuests() {
	oldest := s.env.Now() - health.Silence(s.interval())
	s.sessionList = slices.DeleteFunc(s.sessionList, func(g *nodeSession) bool {
		if g.heard < oldest {
			delete(s.sessions, g.node)
		}
		return g.heard < oldest
	})
}

func (s *Sealer) takeReport(g *nodeSession, r *wire.Report) {
	next := r.Epoch + 1 // NoEpoch makes this zero.
	if g.boot != r.Boot || next > g.next || s.env.Now()-g.notified > resendAfter {
		g.boot, g.next = r.Boot, next
	}
	g.revocations, g.uptimeLead = r.Revocations, r.Uptime-s.env.Uptime()
	s.markDue(g)

	// A complaint of a past generation means that an Assignment was lost.
	var granted []uint32
	for _, c := range r.Complaints {
		if shard := s.ledger.Shard(c.Shard); shard != nil && shard.Generation > c.Generation && shard.Follows(g.node) {
			granted = append(granted, c.Shard)
		}
	}
	s.sendAssignment(g.node, granted)
	s.tellReuses(g.node, r.Found)

	relayed := *r
	relayed.Witness, relayed.Uptime = nil, 0
	s.outbox.Add(wire.Relayed{Node: g.node, Report: &relayed})
}

// assign tells nodes of the grants that have just committed.
func (s *Sealer) assign(granted []uint32) {
	var order []wire.Peer
	shards := map[wire.Peer][]uint32{}
	for _, shard := range granted {
		for _, p := range s.ledger.Shard(shard).Holders() {
			if s.sessions[p] == nil {
				continue
			}
			if shards[p] == nil {
				order = append(order, p)
			}
			shards[p] = append(shards[p], shard)
		}
	}
	for _, p := range order {
		s.sendAssignment(p, shards[p])
	}
}

func (s *Sealer) sendAssignment(to wire.Peer, shards []uint32) {
	if len(shards) == 0 {
		return
	}
	slices.Sort(shards)
	a := &wire.Assignment{Epoch: s.ledger.Epoch, MapVersion: s.ledger.MapVersion}
	for _, shard := range slices.Compact(shards) {
		state := s.ledger.Shard(shard)
		if a.Shards = append(a.Shards, state.ShardState); len(state.Mirrors) > 0 {
			for _, p := range state.Holders() {
				a.Peers = append(a.Peers, s.ledger.Node(p).PeerInfo)
			}
		}
	}
	s.env.Send(to, a)
}

// From standbyNodes on, nodes keep a connection to a second sealer. With fewer
// their handshakes are quick, and it would only keep them awake.
const standbyNodes = 128

// toTell returns the nodes of a silent sealer that stand by here, or if there are none those that are at home here.
func (s *Sealer) toTell(silent wire.Peer) (nodes []wire.Peer) {
	for node, home := range s.standbys {
		if home == silent {
			nodes = append(nodes, node)
		}
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		return nodes
	}
	for _, g := range s.sessionList {
		nodes = append(nodes, g.node)
	}
	return nodes
}

// wantsStandbys reports whether so many nodes are to keep a second connection. They
// are not if those would take the places that first ones need.
func (s *Sealer) wantsStandbys(nodes int) bool {
	return nodes >= standbyNodes && (s.MaxConnections == 0 || 2*nodes/len(s.Seats.Seats()) <= s.MaxConnections*15/16)
}

func (s *Sealer) passTurns(from wire.Peer, m *wire.Turns) {
	if from == s.log.Leader() && s.sessions[m.Node] != nil {
		s.env.Send(m.Node, m)
	}
}
