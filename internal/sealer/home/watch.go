package home

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file watches the primaries whose backups get few pulses, and wakes those when one is late (docs/failover.md).
// It decides nothing: the backups ask the primary themselves, and complain if it does not answer.

const (
	alivePatience = wire.AliveInterval + wire.AliveSlack
	// Sealers hear each other every quarter of a second or so. One that is silent for sealerPatience may have died with its nodes.
	sealerPatience = 350 * time.Millisecond
	// A gap between ticks beyond ownPause shows that this sealer was the late one.
	ownPause = 260 * time.Millisecond
	// A node's own word has it doubted at most once in doubtGap.
	doubtGap = time.Second
)

type watch struct {
	signs    []sign // oldest first; only a node's newest counts
	heardAt  map[wire.Peer]time.Duration
	sealers  []sign      // the last of each other sealer that is not doubted
	doubts   []wire.Peer // yet to be told
	tickedAt time.Duration
	// Nobody is doubted before excusedUntil, since their signs may be waiting to be read.
	excusedUntil time.Duration
}

type sign struct {
	node wire.Peer
	at   time.Duration
}

// HearAlive takes a node's sign of life.
func (h *Home) HearAlive(from wire.Peer, m *wire.Alive) {
	w, now := &h.watch, h.env.Now()
	if at, watched := w.heardAt[from]; m.Last || h.sessions[from] == nil {
		delete(w.heardAt, from)
	} else if !watched || now-at >= wire.AliveSlack/4 { // A flood takes no more memory.
		w.heardAt[from], w.signs = now, append(w.signs, sign{from, now})
	}
	w.dropStale()
}

// HearSealer notes any message of another sealer.
func (h *Home) HearSealer(from wire.Peer) {
	w := &h.watch
	w.sealers = append(slices.DeleteFunc(w.sealers, func(s sign) bool { return s.node == from }), sign{from, h.env.Now()})
}

func (w *watch) dropStale() {
	for len(w.signs) > 0 && w.heardAt[w.signs[0].node] != w.signs[0].at {
		w.signs = w.signs[1:]
	}
}

func (h *Home) hearDoubt(from wire.Peer) {
	if g := h.sessions[from]; g != nil && h.env.Now() >= g.doubtAt {
		g.doubtAt, h.watch.doubts = h.env.Now()+doubtGap, append(h.watch.doubts, from)
	}
}

// WatchDue returns when Watch will have something to do.
func (h *Home) WatchDue() time.Duration {
	w, due := &h.watch, time.Duration(math.MaxInt64)
	if len(w.doubts) > 0 {
		return 0
	}
	if len(w.signs) > 0 {
		due = w.signs[0].at + alivePatience
	}
	if len(w.sealers) > 0 {
		due = min(due, w.sealers[0].at+sealerPatience)
	}
	return max(due, w.excusedUntil)
}

// Watch follows each tick. It returns what the other sealers are to pass to Rouse, or nil.
func (h *Home) Watch() wire.Message {
	w, now := &h.watch, h.env.Now()
	if now-w.tickedAt > ownPause {
		w.excusedUntil = now + ownPause
	}
	for w.tickedAt = now; len(w.signs) > 0 && now >= max(w.signs[0].at+alivePatience, w.excusedUntil); w.dropStale() {
		w.doubts = append(w.doubts, w.signs[0].node)
		delete(w.heardAt, w.signs[0].node)
	}
	for ; len(w.sealers) > 0 && now >= max(w.sealers[0].at+sealerPatience, w.excusedUntil); w.sealers = w.sealers[1:] {
		h.rouseFor(w.sealers[0].node)
	}
	if len(w.doubts) == 0 {
		return nil
	}
	m := &wire.Doubt{Nodes: w.doubts}
	w.doubts = nil
	h.Rouse(m.Nodes)
	return m
}

// Rouse tells this sealer's nodes which of their peers are doubted.
func (h *Home) Rouse(doubted []wire.Peer) {
	if h.ledger == nil {
		return
	}
	lists := map[wire.Peer][]wire.Peer{}
	for _, id := range doubted {
		n := h.ledger.Node(id)
		if n == nil {
			continue
		}
		for _, number := range n.Holds {
			// A primary that takes writes has its backups' pulses.
			shard := h.ledger.Shard(number)
			for _, member := range shard.Members {
				list, concerned := lists[member], id == shard.Primary || member == shard.Primary && shard.CutEpoch+1 < h.ledger.Epoch
				if concerned && member != id && h.sessions[member] != nil && (len(list) == 0 || list[len(list)-1] != id) {
					lists[member] = append(list, id)
				}
			}
		}
	}
	for _, member := range slices.Sorted(maps.Keys(lists)) {
		h.env.Send(member, &wire.Doubt{Nodes: lists[member]})
	}
}

// rouseFor doubts the nodes that a silent sealer was watching, and tells those nodes, whom it can no longer warn of others.
func (h *Home) rouseFor(silent wire.Peer) {
	if h.ledger == nil {
		return
	}
	var sealers, nodes []wire.Peer
	for _, s := range h.ledger.Sealers {
		sealers = append(sealers, s.ID)
	}
	slices.Sort(sealers)
	for _, n := range h.ledger.Nodes {
		if n != nil && sealers[wire.OwnHome(n.ID, len(sealers))] == silent {
			nodes = append(nodes, n.ID)
		}
	}
	h.Rouse(nodes)
	for _, node := range h.toTell(silent) {
		h.env.Send(node, &wire.Doubt{Nodes: []wire.Peer{silent}})
	}
}
