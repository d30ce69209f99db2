package ids

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file refills a table of request ids: its last few epochs, when a repair or
// missed notices cut it short, and older ones when a write with such an id comes.

const (
	// maxRecalls is how many shards begin a recall in one review.
	maxRecalls = 32
	// recallEpochs is how many epochs' notes are read at once.
	recallEpochs = 16
)

// startRecalls begins with the shards whose writes wait for one, and then those that this node leads or is about to.
func (s *Service) startRecalls() {
	now, oldest := s.env.Now(), s.OldestKept(s.session.Epoch())
	var urgent, first, rest []*shards.Shard
	for _, sh := range s.shards.Routes() {
		wanted := sh.WantsIDs()
		if wanted {
			s.shards.Touch(sh) // Its writes wait only for so long.
		}
		switch {
		case now < stateOf(sh).recall.until || !sh.Ready() || !sh.Member() || !wanted && sh.IDsFrom() <= oldest:
		case wanted:
			urgent = append(urgent, sh)
		case sh.Leads() || sh.Preferred():
			first = append(first, sh)
		default:
			rest = append(rest, sh)
		}
	}
	first = slices.Concat(urgent, first, rest)
	for _, sh := range first[:min(len(first), maxRecalls)] {
		s.Recall(sh)
	}
}

// Recall takes the table of a shard further back, a piece at a time, unless it has all that is wanted.
func (s *Service) Recall(sh *shards.Shard) {
	rc := sh.NextRecall(s.OldestKept(s.session.Epoch()))
	if rc == nil {
		return
	}
	sources := s.sources(sh)
	var answered []wire.Peer
	stored, newest := false, rc.Through.Epoch
	s.env.Go(machine.Vital, func() {
		if stored = s.disk.recall(rc, recallEpochs); !stored {
			answered = recallFrom(s.env, sources, rc)
		}
	}, func() {
		everyone := !slices.ContainsFunc(sh.State().Members, func(id wire.Peer) bool { return id != s.session.Self() && !slices.Contains(answered, id) })
		if s.shards.Get(sh.Shard()) != sh {
			return
		}
		s.shards.Touch(sh)
		b := &stateOf(sh).recall
		if !sh.Recalled(rc, &s.pool, everyone) {
			if sh.WantsIDs() {
				b.rest = 0 // A write is waiting.
			}
			b.failed(s.env.Now())
			return
		}
		if b.rest = 0; !stored {
			s.borrowed.Store(new(append(s.borrowings(), borrowing{sh, rc, newest})))
		}
		s.Recall(sh)
	})
}

// A disk is the store, as a keeper of ids. It is for jobs.
type disk struct{ *store.Store }

// recall gives rc its next cuts, for about so many epochs, and reports whether the disk had any.
func (d disk) recall(rc *replica.Recall, epochs uint64) bool {
	from := rc.Through.Epoch
	for more := true; more && !rc.Done() && rc.Through.Epoch+epochs > from; {
		more = rc.Add([][]byte{d.Shelved(rc.Through.Hash)})
	}
	return rc.Through.Epoch < from || recallNotes(d.NotesOf, rc, epochs)
}

// recallNotes is disk.recall for the notes of some version edits.
func recallNotes(notesOf func(lo []byte, firstEpoch, lastEpoch uint64) [][]byte, rc *replica.Recall, epochs uint64) bool {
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

// A borrowing is ids that a table has from a peer, and the store lacks. A primary that goes by
// them must be able to show them to its backups, even when that peer is gone.
type borrowing struct {
	shard  *shards.Shard
	recall *replica.Recall // no longer changed
	newest uint64          // the epoch of its last cut
}

// borrowings may be called from anywhere. Only the loop adds to the list, and it changes no entry.
func (s *Service) borrowings() []borrowing {
	if list := s.borrowed.Load(); list != nil {
		return *list
	}
	return nil
}
