package home

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file sends each node the epochs that it lacks.

// Show takes an epoch that a majority has signed.
func (h *Home) Show(e *view.Epoch) {
	assert.That(e.SignedRoot != nil, "nodes hear only of epochs that a majority has signed (R4)")
	h.shown = e
	// Those that have writes to answer hear first, and those to which the epoch changes nothing last.
	var ranks [3][]*nodeSession
	for _, g := range h.sessionList {
		rank := len(ranks) - 1
		if n := e.State.Node(g.node); n != nil {
			for _, number := range n.Holds {
				if shard := e.Shards[number]; shard.CutEpoch == e.State.Epoch && shard.Primary == g.node {
					rank = 0
					break
				} else if shard.CutEpoch == e.State.Epoch {
					rank = 1
				}
			}
		}
		ranks[rank] = append(ranks[rank], g)
	}
	for _, g := range slices.Concat(ranks[:]...) {
		h.markDue(g)
	}
}

// One job makes at most so many notices, of about so many shards in all. That bounds how
// long the first wait for the last, and how long sending them holds up the loop.
const noticesAtOnce, shardsAtOnce = 256, 768

// Due reports whether Notify has anything to start.
func (h *Home) Due() bool { return !h.notifying && len(h.due) > 0 }

// Notifying reports whether notices are being made.
func (h *Home) Notifying() bool { return h.notifying }

// markDue queues a Notice for g if it lacks the shown epoch and may have it.
func (h *Home) markDue(g *nodeSession) {
	if !g.due && h.owes(g) {
		g.due, h.due = true, append(h.due, g)
	}
}

// owes applies R11: a boot hears only of epochs sealed after it was registered.
func (h *Home) owes(g *nodeSession) bool {
	if h.shown == nil || g.boot == 0 || g.next > h.shown.State.Epoch {
		return false
	}
	n := h.shown.State.Node(g.node)
	return n != nil && n.Boot == g.boot && n.BootEpoch < h.shown.State.Epoch
}

// Notify sends the shown epoch to some of the nodes that are due.
func (h *Home) Notify() {
	if !h.Due() {
		return
	}
	e := h.shown
	var nodes []*ledger.Node
	var revocations []uint64
	for shards := 0; len(h.due) > 0 && len(nodes) < noticesAtOnce && shards < shardsAtOnce; h.due = h.due[1:] {
		g := h.due[0]
		if g.due = false; h.owes(g) && !h.sendsRevoked(g, e.State.Revoked) {
			g.next, g.notified = e.State.Epoch+1, h.env.Now()
			nodes = append(nodes, e.State.Node(g.node))
			shards += len(nodes[len(nodes)-1].Holds)
			revocations = append(revocations, min(g.revocations, uint64(len(e.State.Revoked))))
		}
	}
	h.notifying = true
	out := make([]*wire.Notice, len(nodes))
	h.env.Go(machine.Urgent, func() {
		var wanted []uint32
		for _, n := range nodes {
			wanted = append(append(wanted, n.Holds...), n.Cached...)
		}
		openings := e.Open(h.env, wanted)
		groups := slices.Collect(slices.Chunk(out, wire.NoticesPerSignature))
		h.env.Parallel(len(groups), func(g int) {
			for k := range groups[g] {
				i := g*wire.NoticesPerSignature + k
				out[i] = h.notice(e, nodes[i], openings)
				out[i].RevokedFrom, out[i].Revoked = revocations[i], e.State.Revoked[revocations[i]:]
			}
			wire.SignNotices(h.config.Origin, h.config.Signer, groups[g])
		})
	}, func() {
		h.notifying = false
		h.Notify() // The next are made while these are sent.
		now, guessed := h.config.Time()
		uptime, age := h.env.Uptime(), now.Sub(time.UnixMilli(e.State.UnixMilli))
		for i, n := range nodes {
			out[i].Seats = h.config.SeatsSignature(e.State)
			out[i].Age, out[i].JudgedLag, out[i].Standby = age, h.ledger.EpochsIn(h.config.Settings.JudgedLag()), h.wantsStandbys(len(e.State.Nodes))
			out[i].Crowd = len(e.State.Nodes) >= crowdNodes
			if g := h.sessions[n.ID]; g != nil && g.boot == n.Boot && !guessed {
				out[i].SentAfter = uptime + g.uptimeLead
			}
			h.env.Send(n.ID, out[i])
			h.assignSince(e.State, n)
		}
	})
}

func (h *Home) notice(e *view.Epoch, n *ledger.Node, openings []commitment.Opening) *wire.Notice {
	notice := &wire.Notice{
		Boot: n.Boot, Epoch: e.State.Epoch, SignedRoot: e.SignedRoot, Interim: e.Interim, Pins: e.State.Pins, MapVersion: e.State.MapVersion,
		Shards: make([]wire.SealedShard, len(n.Holds)),
	}
	notice.Interims = e.State.Interims.From(e.State.Interims.Back(e.State.Epoch, h.config.Settings.NoticedSeals()))
	notice.WindowInterims = wire.EpochsBack(e.State.Epoch, e.State.WindowEpochs) - e.State.WindowStart()
	notice.Archives, notice.Histories = len(e.State.Archives) > 0, e.State.Histories
	lineages := e.Lineages()
	peers := append(make([]wire.Peer, 0, 1+3*len(n.Holds)), n.ID) // A node hears of its own address too, in case that has changed.
	for i, shard := range n.Holds {
		notice.Shards[i] = view.SealedShard(e.Shards[shard], openings[shard])
		notice.Lineage = append(notice.Lineage, lineages[shard]...)
		peers = append(e.Shards[shard].AppendHolders(peers), e.Shards[shard].Caches...)
		if neighbour := e.Shards[shard].Absorbs; neighbour != nil {
			peers = append(peers, neighbour.Members...)
		}
	}
	for _, shard := range n.Cached {
		notice.Cached = append(notice.Cached, view.SealedShard(e.Shards[shard], openings[shard]))
		peers = append(e.Shards[shard].AppendHolders(peers), e.Shards[shard].Caches...)
	}
	e.Statement.AddTo(notice)
	for _, u := range e.State.Unsigned {
		notice.Unsigned = append(notice.Unsigned, u.Allowance)
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	notice.Peers = make([]wire.PeerInfo, 0, len(peers)+len(e.State.Sealers))
	for _, p := range peers {
		notice.Peers = append(notice.Peers, e.State.Node(p).PeerInfo)
	}
	notice.Peers = append(notice.Peers, e.State.Sealers...)
	return notice
}

// assignSince repeats the grants made since a seal, because a node ignores an
// Assignment that comes before that seal's Notice.
func (h *Home) assignSince(sealed *ledger.State, n *ledger.Node) {
	if h.ledger.Epoch != sealed.Epoch || h.ledger.MapVersion == sealed.MapVersion {
		return
	}
	var granted []uint32
	for _, shard := range slices.Concat(h.ledger.Node(n.ID).Holds, h.ledger.Node(n.ID).Cached) {
		if h.ledger.Shards[shard] != sealed.Shards[shard] {
			granted = append(granted, shard)
		}
	}
	h.sendAssignment(n.ID, granted)
}

// sendsRevoked reports whether a node lacks too many revocations for a notice, and then sends it the next piece.
func (h *Home) sendsRevoked(g *nodeSession, all []wire.Revocation) bool {
	if g.revocations > uint64(len(all)) || !ledger.InPieces(len(all)-int(g.revocations)) {
		return false
	}
	if end := g.revocations + wire.RevokedPerMessage; end != g.revokedSent || h.env.Now()-g.notified > resendAfter {
		g.revokedSent, g.notified = end, h.env.Now()
		h.env.Send(g.node, wire.RevokedPiece(all, g.revocations))
	}
	return true
}
