package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps one rule: a member's own disk has the ids and outcomes of all its shard's cuts, until they expire
// (docs/request-ids.md). The WAL has those of the newest cuts, steps those that it stored itself, and the shelf all others.

// maxRepairIDBytes bounds the ids that a repair waits for if a quorum waits for it, or if they go in its one step.
const maxRepairIDBytes = 8 << 20

// An idDebt is the part of a shard's chain of ids that the disk may lack.
type idDebt struct {
	owed bool
	// through, unless nil, is the newest link that is not known to be stored. The store has yet to reach it before the batch seq.
	through       *wire.IDChain
	seq           uint64
	retryAt, rest time.Duration
}

// oweIDs follows anything that takes s to a cut without the ids of those before.
func oweIDs(s *shard) { tracked(s).idDebt = idDebt{owed: true} }

// payIDs has one shard at a time make sure of its ids.
func (n *Node) payIDs() {
	for _, s := range n.shards.Routes() {
		d := &tracked(s).idDebt
		if !d.owed || !s.Ready() || s.Mirrored() || !s.Follows() {
			continue
		}
		if d.through == nil {
			d.through, d.seq = new(s.State().IDChain()), s.State().Cut.Seq
		}
		d.owed = d.through.Epoch > n.oldestID(n.session.Epoch())
		if seq, _ := n.store.StoredSeq(s.Shard()); d.owed && !n.upkeep.payingIDs && seq >= d.seq && n.env.Now() >= d.retryAt {
			n.payIDsOf(s)
		}
	}
}

func (n *Node) payIDsOf(s *shard) {
	d, from, sources := &tracked(s).idDebt, tracked(s).idDebt.through, n.peers.Sources(s)
	want := wire.WantIDs{Lo: s.State().Lo, After: n.oldestID(n.session.Epoch()), Through: *from}
	n.upkeep.payingIDs = true
	n.env.Go(machine.Patient, func() { n.gatherIDs(&want, sources, func(int) bool { return true }) }, func() {
		if n.upkeep.payingIDs = false; d.through == from {
			d.owed, d.through, d.rest = want.Through.Epoch > want.After, &want.Through, min(max(2*d.rest, retryWait), maxIDRest)
			d.retryAt = n.env.Now() + d.rest
		}
		n.payIDs()
	})
}

// gatherIDs runs in a job. It takes want back along its chain, and shelves the cuts that only the sources have.
// It stops at one that it cannot get or store, or when mayGoOn, which is told how many bytes it has fetched, says so.
func (n *Node) gatherIDs(want *wire.WantIDs, sources []recovery.Source, mayGoOn func(fetchedBytes int) bool) {
	for fetchedBytes := 0; want.Through.Epoch > want.After && mayGoOn(fetchedBytes); {
		rc := replica.NewRecall(want)
		if !n.recallOwn(rc, recallEpochs) {
			recallFrom(n.env, sources, rc)
			if fetchedBytes += rc.Bytes(); rc.Through == want.Through || n.store.Shelve(rc.ForShelf()) != nil {
				return
			}
		}
		want.Through = rc.Through
	}
}

// skippedIDs stores the ids of the cuts that a repair skips, before the replica counts as a copy. It returns the note of the repair's step.
func (n *Node) skippedIDs(state *wire.ShardState, after uint64, own [][]byte, sources []recovery.Source, patient func() bool) []byte {
	want := wire.WantIDs{Lo: state.Lo, After: after, Through: state.IDChain()}
	if n.store.Shelve(replica.ForShelf(own)) != nil {
		return n.noteOfRepair(&want, own, sources) // A step may use the room that is reserved.
	}
	n.gatherIDs(&want, sources, func(fetchedBytes int) bool { return fetchedBytes < maxRepairIDBytes || patient() })
	return nil
}

// noteOfRepair stands in for the shelf. It returns the newest ids that the shard's own steps lack.
func (n *Node) noteOfRepair(want *wire.WantIDs, own [][]byte, sources []recovery.Source) []byte {
	rc := replica.NewRecall(want)
	var note replica.Note
	for through := rc.Through; !rc.Done() && rc.Bytes() < maxRepairIDBytes; through = rc.Through {
		if recallStored(n.store.OwnNotesOf, rc, recallEpochs) {
			continue
		}
		if !rc.Add(own) && !n.recallOwn(rc, recallEpochs) {
			recallFrom(n.env, sources, rc)
		}
		if rc.Through == through {
			break
		}
		note.Add(rc, through.Epoch)
	}
	return note.Encode()
}

// shelveForHalves runs in a job, before a shard is deleted. It is given the first keys of the shards that stay, since
// those that were split off need its ids. It reports whether it could store them. A full disk needs the deletion more.
func (n *Node) shelveForHalves(number uint32, firstKeys [][]byte, after, newest uint64) bool {
	for first := after + 1; first <= newest; first += recallEpochs {
		if n.store.Shelve(replica.ForShelf(n.store.NotesFor(number, firstKeys, first, first+recallEpochs-1))) != nil {
			return false
		}
	}
	return true
}
