package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file refills a table of request ids (R7): its last few epochs, when a repair or
// missed notices cut it short, and older ones when a write with such an id comes.

const (
	// maxIDRequests is how many shards begin a recall in one review.
	maxIDRequests = 32
	// A shard for which no write waits rests twice as long after each recall that brings nothing, up to maxIDRest.
	maxIDRest = 10 * time.Second
	// recallEpochs is how many epochs' notes are read at once.
	recallEpochs = 16
)

// askForIDs begins recalls, first for the shards whose writes wait for one, and then
// for those that this node leads or is about to.
func (n *Node) askForIDs() {
	now := n.env.Now()
	var urgent, first, rest []*shard
	for _, s := range n.shards.Routes() {
		wanted := s.WantsIDs()
		if wanted {
			n.shards.Touch(s) // Its writes wait only for so long.
		}
		switch {
		case now < tracked(s).idsAt || !s.Ready() || !s.Member() || !wanted && s.IDsFrom() <= n.oldestKeptID(n.session.Epoch()):
		case wanted:
			urgent = append(urgent, s)
		case s.Leads() || s.Preferred():
			first = append(first, s)
		default:
			rest = append(rest, s)
		}
	}
	first = slices.Concat(urgent, first, rest)
	for _, s := range first[:min(len(first), maxIDRequests)] {
		n.recallIDs(s)
	}
}

// WantsIDs implements replica.Host.
func (h host) WantsIDs(r *replica.Replica) { h.n.recallIDs(h.n.shards.Get(r.Shard())) }

// BeatOf implements replica.Host.
func (h host) BeatOf(epoch uint64) uint64 { return h.n.session.BeatOf(epoch) }

// recallIDs takes the table of s further back, a piece at a time.
func (n *Node) recallIDs(s *shard) {
	rc := s.NextRecall(n.oldestKeptID(n.session.Epoch()))
	if rc == nil {
		return
	}
	sources := n.peers.Sources(s)
	var answered []wire.Peer
	stored, newest := false, rc.Through.Epoch
	n.env.Go(machine.Patient, func() {
		if stored = n.recallOwn(rc, recallEpochs); !stored {
			answered = recallFrom(n.env, sources, rc)
		}
	}, func() {
		everyone := !slices.ContainsFunc(s.State().Members, func(id wire.Peer) bool { return id != n.config.Self && !slices.Contains(answered, id) })
		if n.shards.Get(s.Shard()) != s {
			return
		}
		n.shards.Touch(s)
		if s.Recalled(rc, &n.ids, everyone) {
			if tracked(s).idRest = 0; !stored {
				n.borrowed.Store(new(append(n.borrowings(), borrowing{s, rc, newest})))
			}
			n.recallIDs(s)
			return
		}
		if tracked(s).idRest = min(max(2*tracked(s).idRest, retryWait), maxIDRest); s.WantsIDs() {
			tracked(s).idRest = retryWait
		}
		tracked(s).idsAt = n.env.Now() + tracked(s).idRest
	})
}

// recallOwn gives rc its next cuts from the store, for about so many epochs, and reports whether that had any.
func (n *Node) recallOwn(rc *replica.Recall, epochs uint64) bool {
	from := rc.Through.Epoch
	for more := true; more && !rc.Done() && rc.Through.Epoch+epochs > from; {
		more = rc.Add([][]byte{n.store.Shelved(rc.Through.Hash)})
	}
	return rc.Through.Epoch < from || recallStored(n.store.NotesOf, rc, epochs)
}

// recallStored is recallOwn for the notes of some steps.
func recallStored(notesOf func(lo []byte, firstEpoch, lastEpoch uint64) [][]byte, rc *replica.Recall, epochs uint64) bool {
	last := rc.Through.Epoch
	return !rc.Done() && rc.Add(notesOf(rc.Lo, max(rc.After, last-min(last, epochs))+1, last))
}

// recallFrom asks sources in turn until one has the next cuts of rc, and returns those that had none.
func recallFrom(env machine.Env, sources []recovery.Source, rc *replica.Recall) (lacking []wire.Peer) {
	for _, source := range sources {
		reply, err := wire.As[*wire.IDs](source.Call(env, new(rc.WantIDs)))
		if err == nil && rc.Add(reply.Cuts) {
			break
		} else if err == nil {
			lacking = append(lacking, source.ID)
		}
	}
	return lacking
}

// answerIDs gives a peer the ids that the node has, however many gaps lie before or after them.
func (n *Node) answerIDs(want *wire.WantIDs) *wire.IDs {
	rc := replica.NewRecall(want)
	// One cut of a busy shard fills the reply.
	for epochs := uint64(1); epochs <= recallEpochs && !rc.FillsAReply() && n.recallOwn(rc, epochs); {
		epochs *= 4
	}
	for _, b := range n.borrowings() {
		rc.Take(b.recall)
	}
	return rc.Share()
}

// A borrowing is ids that a table has from a peer, and the store lacks. A primary that goes by
// them must be able to show them to its backups, even when that peer is gone.
type borrowing struct {
	shard  *shard
	recall *replica.Recall // no longer changed
	newest uint64          // the epoch of its last cut
}

// borrowings may be called from anywhere. Only the loop adds to the list, and it changes no entry.
func (n *Node) borrowings() []borrowing {
	if list := n.borrowed.Load(); list != nil {
		return *list
	}
	return nil
}

// forgetIDs lets go of what no table has any longer.
func (n *Node) forgetIDs() {
	n.ids.Forget(n.oldestKeptID(n.session.Epoch()))
	n.store.ClearShelf(n.oldestStoredID())
	n.borrowed.Store(new(slices.DeleteFunc(slices.Clone(n.borrowings()), func(b borrowing) bool {
		return n.shards.Get(b.shard.Shard()) != b.shard || b.shard.IDsFrom() >= b.newest
	})))
}

// oldestID returns the oldest epoch that a request id may name, in a batch that is
// judged by the given one. An older write has expired. Every node gets the same, or else zero: the
// notice may not reach back far enough for a batch that is too old to be sealed, and a guess could blame an honest primary.
func (n *Node) oldestID(judged uint64) uint64 {
	interims, settings := n.session.Interims(), &n.config.Settings
	if oldest := interims.Back(judged, settings.IDSeals()); oldest >= interims.Back(n.session.Epoch(), settings.NoticedSeals()) {
		return oldest
	}
	return 0
}

// oldestStoredID is oldestID for the oldest batch that a backup may yet vet.
func (n *Node) oldestStoredID() uint64 { return n.oldestID(n.oldestKeptID(n.session.Epoch())) }

// oldestKeptID returns from which epoch on a table keeps ids in memory. That covers a
// first attempt, a retry after a failover, and a backup that vets a batch late.
func (n *Node) oldestKeptID(epoch uint64) uint64 {
	const usualIDEpochs = 2 // how far a client's newest epoch is behind
	return epoch - min(epoch, max(n.config.Settings.JudgedLag(), n.session.JudgedLag())+usualIDEpochs)
}
