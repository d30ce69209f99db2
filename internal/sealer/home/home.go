// Package home is a sealer as the home of some nodes. It hears their reports and passes them on for the
// leader, and it sends them the notices of sealed epochs and the assignments of granted shards.
package home

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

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
	doubtAt    time.Duration // when its own word may next have it doubted
}

// Config is what a Home works with.
type Config struct {
	Settings *wire.Settings
	// Signer signs the notices of the registry with this Origin.
	Signer ed25519.PrivateKey
	Origin string
	// MaxConnections, unless zero, is how many connections of nodes the process accepts.
	MaxConnections int
	// Seats returns the sealers that the process knows.
	Seats func() []wire.PeerInfo
	// SeatsSignature returns the one for a notice of a state, or nil.
	SeatsSignature func(*ledger.State) *wire.SeatsSignature
	// Time returns the sealers' time of day, and whether that is a guess.
	Time func() (_ time.Time, guessed bool)
}

// A Home belongs to the sealer's loop.
type Home struct {
	env    machine.Env
	config Config
	ledger *ledger.State // with the newest grants; nil until Follow is called
	shown  *view.Epoch

	sessions    map[wire.Peer]*nodeSession
	sessionList []*nodeSession          // in order of arrival
	standbys    map[wire.Peer]wire.Peer // the home of each node that would come here next
	due         []*nodeSession
	notifying   bool
	watch       watch
}

// New returns a Home without nodes.
func New(env machine.Env, config Config) *Home {
	return &Home{
		env: env, config: config, sessions: map[wire.Peer]*nodeSession{}, standbys: map[wire.Peer]wire.Peer{},
		watch: watch{heardAt: map[wire.Peer]time.Duration{}},
	}
}

// Follow names the state that the log's entries are applied to.
func (h *Home) Follow(state *ledger.State) { h.ledger = state }

// Hosts reports whether a node is at home here.
func (h *Home) Hosts(node wire.Peer) bool { return h.sessions[node] != nil }

// Hear takes a node's message, once the sealer is current. It reports whether something is to be relayed to the leader.
func (h *Home) Hear(from wire.Peer, m wire.Message) (_ wire.Relayed, relay bool) {
	node := h.ledger.Node(from)
	if node == nil {
		return wire.Relayed{}, false
	}
	switch m := m.(type) {
	case *wire.Hello:
		if m.Replaces == node.Boot {
			h.session(from)
			return wire.Relayed{Node: from, Hello: &wire.Hello{Boot: m.Boot, Replaces: m.Replaces}}, true
		}
		h.tellBoot(node)
	case *wire.Report:
		if m.Boot != 0 && m.Boot == node.Boot {
			return wire.Relayed{Node: from, Report: h.takeReport(h.session(from), m)}, true
		}
		h.tellBoot(node)
	case *wire.Doubt:
		h.hearDoubt(from)
	case *wire.Standby:
		h.standbys[from] = m.Home
	}
	return wire.Relayed{}, false
}

func (h *Home) tellBoot(n *ledger.Node) {
	h.env.Send(n.ID, &wire.BootIs{Boot: n.Boot, Count: n.BootCount})
}

// Greet tells the nodes among registrations how they fared.
func (h *Home) Greet(registrations []ledger.Registration) {
	for _, r := range registrations {
		if h.sessions[r.Node] != nil {
			h.tellBoot(h.ledger.Node(r.Node))
		}
	}
}

func (h *Home) session(p wire.Peer) *nodeSession {
	g := h.sessions[p]
	if g == nil {
		g = &nodeSession{node: p}
		h.sessions[p], h.sessionList = g, append(h.sessionList, g)
	}
	g.heard = h.env.Now()
	return g
}

// Wanted returns the shards whose openings the notices of an epoch will need.
func (h *Home) Wanted(sealed *ledger.State) (shards []uint32) {
	h.dropSilentGuests()
	for _, g := range h.sessionList {
		if n := sealed.Node(g.node); n != nil {
			shards = append(append(shards, n.Holds...), n.Cached...)
		}
	}
	return shards
}

// dropSilentGuests forgets the nodes that have died or moved to another home.
func (h *Home) dropSilentGuests() {
	oldest := h.env.Now() - health.Silence(h.config.Settings.EpochInterval)
	h.sessionList = slices.DeleteFunc(h.sessionList, func(g *nodeSession) bool {
		if g.heard < oldest {
			delete(h.sessions, g.node)
			h.watch.doubts = append(h.watch.doubts, g.node)
		}
		return g.heard < oldest
	})
	assert.That(len(h.sessions) == len(h.sessionList), "each session is listed once")
}

// takeReport returns what the leader needs of r.
func (h *Home) takeReport(g *nodeSession, r *wire.Report) *wire.Report {
	next := r.Epoch + 1 // NoEpoch makes this zero.
	if g.boot != r.Boot || next > g.next || h.env.Now()-g.notified > resendAfter {
		g.boot, g.next = r.Boot, next
	}
	g.revocations, g.uptimeLead = r.Revocations, r.Uptime-h.env.Uptime()
	h.markDue(g)

	// A complaint of a past generation means that an Assignment was lost.
	var granted []uint32
	for _, c := range r.Complaints {
		if shard := h.ledger.Shard(c.Shard); shard != nil && shard.Generation > c.Generation && shard.Follows(g.node) {
			granted = append(granted, c.Shard)
		}
	}
	h.sendAssignment(g.node, granted)
	h.tellReuses(g.node, r.Found)

	relayed := *r
	relayed.ShownRoot, relayed.Uptime = nil, 0
	return &relayed
}

// Assign tells nodes of the grants that have just committed.
func (h *Home) Assign(granted []uint32) {
	var order []wire.Peer
	shards := map[wire.Peer][]uint32{}
	for _, shard := range granted {
		for _, p := range slices.Concat(h.ledger.Shard(shard).Holders(), h.ledger.Shard(shard).Caches) {
			if h.sessions[p] == nil {
				continue
			}
			if shards[p] == nil {
				order = append(order, p)
			}
			shards[p] = append(shards[p], shard)
		}
	}
	for _, p := range order {
		h.sendAssignment(p, shards[p])
	}
}

func (h *Home) sendAssignment(to wire.Peer, shards []uint32) {
	if len(shards) == 0 {
		return
	}
	slices.Sort(shards)
	a := &wire.Assignment{Epoch: h.ledger.Epoch, MapVersion: h.ledger.MapVersion}
	for _, shard := range slices.Compact(shards) {
		state := h.ledger.Shard(shard)
		if a.Shards = append(a.Shards, state.ShardState); len(state.Caches) > 0 {
			for _, p := range slices.Concat(state.Holders(), state.Caches) {
				a.Peers = append(a.Peers, h.ledger.Node(p).PeerInfo)
			}
		}
	}
	h.env.Send(to, a)
}

// From crowdNodes on, nodes spread their work out, and keep a connection to a second sealer. With fewer
// their handshakes are quick, and it would only keep them awake.
const crowdNodes = 128

// TellSilence tells nodes of a sealer that has fallen silent. They tell their
// peers, and so its own nodes hear of it long before they would miss a notice.
func (h *Home) TellSilence(sealer wire.Peer) {
	m := &wire.SealerDown{Sealer: sealer}
	for _, node := range h.toTell(sealer) {
		h.env.Send(node, m)
	}
}

// toTell returns the nodes of a silent sealer that stand by here, or if there are none those that are at home here.
func (h *Home) toTell(silent wire.Peer) (nodes []wire.Peer) {
	for node, home := range h.standbys {
		if home == silent {
			nodes = append(nodes, node)
		}
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		return nodes
	}
	for _, g := range h.sessionList {
		nodes = append(nodes, g.node)
	}
	return nodes
}

// wantsStandbys reports whether so many nodes are to keep a second connection. They
// are not if those would take the places that first ones need.
func (h *Home) wantsStandbys(nodes int) bool {
	return nodes >= crowdNodes && (h.config.MaxConnections == 0 || 2*nodes/len(h.config.Seats()) <= h.config.MaxConnections*15/16)
}

// tellReuses lets a node delete what it has found of shards whose numbers were freed while it was away (M6).
// For a number that has a shard again it is relisted instead, since it may have found that one.
func (h *Home) tellReuses(node wire.Peer, found []uint32) {
	var list []wire.Reuse
	for _, number := range found {
		if reuse := h.ledger.Reuse(number); reuse.FirstSeq > 0 && h.ledger.Shard(number) == nil {
			list = append(list, reuse)
		}
	}
	if len(list) > 0 {
		h.env.Send(node, &wire.Reuses{List: list})
	}
}
