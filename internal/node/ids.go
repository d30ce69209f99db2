package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file refills a table of request ids (R7): its last few epochs, when a repair or
// missed notices cut it short, and older ones when a write with such an id comes.

const (
	// maxIDRequests is how many shards ask in one review.
	maxIDRequests = 32
	// A shard asks again after idRetry, and after idRest once idTries brought nothing.
	idRetry = 500 * time.Millisecond
	idRest  = 10 * time.Second
	idTries = 4
)

// askForIDs has shards ask their other members in turn, those first whose
// writes wait for it, or that this node leads or is about to.
func (n *Node) askForIDs() {
	now := n.env.Now()
	var urgent, first, rest []*shard
	for _, s := range n.routes {
		_, wanted := s.WantedIDs()
		if wanted {
			n.touch(s) // Its writes wait only for so long.
		}
		if n.missingIDs(s) == nil || now < s.idsAt || !s.ready() || !s.Holds() {
			continue
		}
		if wanted {
			urgent = append(urgent, s)
		} else if s.Leads() || s.State().Members[0] == n.config.Self {
			first = append(first, s)
		} else {
			rest = append(rest, s)
		}
	}
	first = slices.Concat(urgent, first, rest)
	for _, s := range first[:min(len(first), maxIDRequests)] {
		able := slices.DeleteFunc(slices.Clone(s.State().Members), func(id wire.Peer) bool { return !n.able(id, s.Shard()) })
		if len(able) == 0 {
			continue
		}
		n.env.Send(able[s.idTries%len(able)], n.missingIDs(s))
		s.idsAt = now + idRetry
		if s.idTries++; s.idTries%idTries == 0 {
			s.idsAt = now + idRest
		}
	}
}

// missingIDs returns the request for what a shard's table lacks, or nil.
func (n *Node) missingIDs(s *shard) *wire.WantIDs {
	after := n.oldestKeptID(n.epoch)
	if wantedAfter, wanted := s.WantedIDs(); wanted {
		after = min(after, wantedAfter)
	}
	if s.IDsFrom() <= after {
		return nil
	}
	return &wire.WantIDs{Shard: s.Shard(), After: after, Through: s.IDsFrom()}
}

// WantsIDs reads older ids from the store. Peers are asked if that is not enough.
func (h host) WantsIDs(r *replica.Replica) {
	n, s := h.n, h.n.shards[r.Shard()]
	recall := s.NextRecall()
	if recall == nil {
		return
	}
	at, _ := slices.BinarySearchFunc(n.routes, s.State().Lo, compareLo)
	for _, below := range n.routes[max(0, at-recall.Guesses):at] {
		if !slices.Contains(recall.Shards, below.Shard()) {
			recall.Shards = append(recall.Shards, below.Shard())
		}
	}
	s.idsAt = n.env.Now() + idRetry
	n.env.Go(machine.Patient, func() {
		for _, number := range recall.Shards {
			notes, _, _ := n.store.Notes(number, recall.SinceEpoch) // What cannot be read is left to the peers.
			recall.Add(notes)
		}
	}, func() {
		s.idTries, s.idsAt = 0, 0
		if n.shards[s.Shard()] == s {
			s.Recalled(recall, &n.ids)
			n.touch(s)
			h.WantsIDs(r)
		}
	})
}

// sharedWith returns a ready shard of which from is a member, or nil.
func (n *Node) sharedWith(from wire.Peer, number uint32) *shard {
	if s := n.shards[number]; s != nil && s.listed && s.ready() && slices.Contains(s.State().Members, from) {
		return s
	}
	return nil
}

func (n *Node) onWantIDs(from wire.Peer, m *wire.WantIDs) {
	if s := n.sharedWith(from, m.Shard); s != nil {
		if reply := s.ShareIDs(m); reply != nil {
			n.env.Send(from, reply)
		}
	}
}

func (n *Node) onIDs(from wire.Peer, m *wire.IDs) {
	if s := n.sharedWith(from, m.Shard); s != nil && s.TakeIDs(m, &n.ids) {
		s.idTries, s.idsAt = 0, n.env.Now()+idRetry
		n.touch(s)
		// A busy shard's reply holds one cut, and writes may be waiting for the next.
		if rest := n.missingIDs(s); rest != nil {
			n.env.Send(from, rest)
		}
	}
}

// oldestID returns the oldest epoch that a request id may name, in a batch that is
// judged by the given one. An older write has expired.
func (n *Node) oldestID(judged uint64) uint64 {
	return judged - min(judged, n.epochsIn(idMemory))
}

// oldestKeptID returns from which epoch on a table keeps ids in memory. That covers a
// first attempt, a retry after a failover, and a backup that vets a batch late.
func (n *Node) oldestKeptID(epoch uint64) uint64 {
	const usualIDEpochs = 2 // how far a client's newest epoch is behind
	return epoch - min(epoch, max(n.config.Settings.JudgedLag(), n.session.judgedLag.Load())+usualIDEpochs)
}
