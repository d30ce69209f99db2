package ids

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps one rule: a member's own disk has the ids and outcomes of all its shard's cuts, until they expire.
// The WAL has those of the newest cuts, version edits those that it stored itself, and the shelf all others.

// maxRepairBytes bounds the ids that a repair waits for if a quorum waits for it, or if they go in its one version edit.
const maxRepairBytes = 8 << 20

// A debt is the part of a shard's chain of ids that the disk may lack.
type debt struct {
	owed bool
	// through, unless nil, is the newest link that is not known to be stored. The store has yet to reach it before the batch seq.
	through *wire.IDChain
	seq     uint64
	backoff
}

// Owe follows anything that takes a shard to a cut without the ids of those before.
func Owe(sh *shards.Shard) { stateOf(sh).debt = debt{owed: true} }

// payDebts has one shard at a time make sure of its ids.
func (s *Service) payDebts() {
	for _, sh := range s.shards.Routes() {
		d := &stateOf(sh).debt
		if !d.owed || !sh.Ready() || !sh.Follows() {
			continue
		}
		if d.through == nil {
			d.through, d.seq = new(sh.State().IDChain()), sh.State().Cut.Seq
		}
		d.owed = d.through.Epoch > s.Oldest(s.session.Epoch())
		if seq, _ := s.disk.StoredSeq(sh.Shard()); d.owed && !s.paying && seq >= d.seq && s.env.Now() >= d.until {
			s.pay(sh, d)
		}
	}
}

func (s *Service) pay(sh *shards.Shard, d *debt) {
	from, sources := d.through, s.sources(sh)
	want := wire.WantIDs{Lo: sh.State().Lo, After: s.Oldest(s.session.Epoch()), Through: *from}
	s.paying = true
	s.env.Go(machine.Upkeep, func() { s.gather(&want, sources, func(int) bool { return true }) }, func() {
		if s.paying = false; d.through == from {
			d.owed, d.through = want.Through.Epoch > want.After, &want.Through
			d.failed(s.env.Now())
		}
		s.payDebts()
	})
}

// gather runs in a job. It takes want back along its chain, and shelves the cuts that only the sources have.
// It stops at one that it cannot get or store, or when mayGoOn, which is told how many bytes it has fetched, says so.
func (s *Service) gather(want *wire.WantIDs, sources []recovery.Source, mayGoOn func(fetchedBytes int) bool) {
	for fetchedBytes := 0; want.Through.Epoch > want.After && mayGoOn(fetchedBytes); {
		rc := replica.NewRecall(want)
		if !s.disk.recall(rc, recallEpochs) {
			recallFrom(s.env, sources, rc)
			if fetchedBytes += rc.Bytes(); rc.Through == want.Through || s.disk.Shelve(rc.ForShelf()) != nil {
				return
			}
		}
		want.Through = rc.Through
	}
}

// StoreSkipped runs in a job. It stores the ids of the cuts that a repair skips, before
// the replica counts as a copy, and returns the note of the repair's version edit.
func (s *Service) StoreSkipped(state *wire.ShardState, after uint64, own [][]byte, sources []recovery.Source, patient func() bool) []byte {
	want := wire.WantIDs{Lo: state.Lo, After: after, Through: state.IDChain()}
	if s.disk.Shelve(replica.ForShelf(own)) != nil {
		return s.noteOfRepair(&want, own, sources) // A version edit may use the room that is reserved.
	}
	s.gather(&want, sources, func(fetchedBytes int) bool { return fetchedBytes < maxRepairBytes || patient() })
	return nil
}

// noteOfRepair stands in for the shelf. It returns the newest ids that the shard's own version edits lack.
func (s *Service) noteOfRepair(want *wire.WantIDs, own [][]byte, sources []recovery.Source) []byte {
	rc := replica.NewRecall(want)
	var note replica.Note
	for through := rc.Through; !rc.Done() && rc.Bytes() < maxRepairBytes; through = rc.Through {
		if recallNotes(s.disk.OwnNotesOf, rc, recallEpochs) {
			continue
		}
		if !rc.Add(own) && !s.disk.recall(rc, recallEpochs) {
			recallFrom(s.env, sources, rc)
		}
		if rc.Through == through {
			break
		}
		note.Add(rc, through.Epoch)
	}
	return note.Encode()
}

// ShelveForHalves returns what a job must call for each shard before it deletes that, since the halves that were
// split off need its ids. The function reports whether it could store them. A full disk needs the deletion more.
func (s *Service) ShelveForHalves() func(number uint32) bool {
	var firstKeys [][]byte
	for _, sh := range s.shards.Routes() {
		firstKeys = append(firstKeys, sh.State().Lo)
	}
	after, newest := s.OldestStored(), s.session.Epoch()
	return func(number uint32) bool {
		for first := after + 1; first <= newest; first += recallEpochs {
			if s.disk.Shelve(replica.ForShelf(s.disk.NotesFor(number, firstKeys, first, first+recallEpochs-1))) != nil {
				return false
			}
		}
		return true
	}
}
