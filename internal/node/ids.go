package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file refills a table of request ids that a repair or missed notices cut
// short (R7), so that a retry is not left unknown when this node next leads.

const (
	// maxIDRequests is how many shards ask in one review.
	maxIDRequests = 32
	// A shard asks again after idRetry, and after idRest once idTries brought nothing.
	idRetry = 500 * time.Millisecond
	idRest  = 10 * time.Second
	idTries = 4
)

// askForIDs has shards ask their other members in turn, those first that this
// node leads or is about to.
func (n *Node) askForIDs() {
	now, oldest := n.env.Now(), n.oldestKeptID(n.epoch)
	var first, rest []*shard
	for _, s := range n.routes {
		if s.IDsFrom() <= oldest || now < s.idsAt || !s.ready() || !s.Holds() {
			continue
		}
		if s.Leads() || s.State().Members[0] == n.config.Self {
			first = append(first, s)
		} else {
			rest = append(rest, s)
		}
	}
	first = append(first, rest...)
	for _, s := range first[:min(len(first), maxIDRequests)] {
		able := slices.DeleteFunc(slices.Clone(s.State().Members), func(id wire.Peer) bool { return !n.able(id, s.Shard()) })
		if len(able) == 0 {
			continue
		}
		n.env.Send(able[s.idTries%len(able)], &wire.WantIDs{Shard: s.Shard(), After: oldest, Through: s.IDsFrom()})
		s.idsAt = now + idRetry
		if s.idTries++; s.idTries%idTries == 0 {
			s.idsAt = now + idRest
		}
	}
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
		s.idTries, s.idsAt = 0, 0
	}
}

// oldestID returns the oldest epoch that a request id may name, in a batch that is
// judged by the given one. An older write has expired.
func (n *Node) oldestID(judged uint64) uint64 {
	return judged - min(judged, n.epochsIn(idMemory))
}

// oldestKeptID returns from which epoch on a table keeps ids. That is a little further
// back than oldestID, since a backup may vet a batch some epochs after it was judged.
func (n *Node) oldestKeptID(epoch uint64) uint64 {
	return n.oldestID(epoch - min(epoch, max(n.config.Settings.JudgedLag(), n.session.judgedLag)))
}
