package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// ErrDiverged means that the replica's state does not give the sealed
// commitment. It must be Reset and repaired.
var ErrDiverged = errors.New("the state does not reproduce the sealed commitment")

// A Mark says that the batches after After, up to Seq, were sealed in Epoch.
type Mark struct {
	wire.Mark
	After uint64 // unknownSeq if the cut before is not known
}

const unknownSeq = ^uint64(0)

// Walk implements codec.Walker.
func (m *Mark) Walk(c *codec.C) {
	m.Mark.Walk(c)
	codec.Uint(c, &m.After)
}

// Meta is the position that is stored atomically with a shard's records (R9).
type Meta struct {
	wire.Position
	Epoch   uint64 // by which Position was sealed
	IDsFrom uint64
	// IDChain, unless nil, is the chain of request ids up to Position.
	IDChain *wire.IDChain
}

// Version 1 lacks the IDChain.
const metaVersion = 2

// Walk implements codec.Walker.
func (m *Meta) Walk(c *codec.C) {
	version := uint8(metaVersion)
	c.Versions(&version, metaVersion)
	m.Position.Walk(c)
	codec.Uint(c, &m.Epoch)
	if codec.Uint(c, &m.IDsFrom); version == metaVersion {
		codec.Optional(c, &m.IDChain)
	}
}

// addMarks notes the cuts that a state lists.
func (r *Replica) addMarks(state *wire.ShardState) {
	after := unknownSeq
	if len(state.Earlier) == 0 {
		after = 0
	}
	for _, m := range state.Earlier {
		r.addMark(Mark{m, after})
		after = m.Seq
	}
	r.addMark(Mark{wire.Mark{Seq: state.Cut.Seq, Epoch: state.CutEpoch}, after})
}

// maxMarks bounds what a replica that is far behind remembers of cuts.
const maxMarks = 1024

// addMark notes a sealed cut.
func (r *Replica) addMark(m Mark) {
	if r.base != nil && m.Seq <= r.base.Seq {
		return
	}
	i, found := slices.BinarySearchFunc(r.marks, m.Seq, func(m Mark, seq uint64) int { return cmp.Compare(m.Seq, seq) })
	switch {
	case !found:
		r.marks = slices.Insert(r.marks, i, m)
		r.marks = r.marks[max(0, len(r.marks)-maxMarks):]
	case m.After != unknownSeq:
		r.marks[i] = m
	}
}

// Replay notes, from the WAL, that an earlier boot retired a batch under a mark.
func (r *Replica) Replay(m Mark, retired wire.Position) {
	r.addMark(m)
	if retired.Seq > r.replay.Seq {
		r.replay = retired
	}
}

// A Retirement is a sealed cut on its way to the store.
type Retirement struct {
	Mark  Mark
	To    wire.Position
	Edits []store.VersionEdit // to commit together: the shard's, and after a split its child's
	Raw   [][]byte            // its batches
	// Bytes is the memory of those batches, as a replay would hold them.
	Bytes int64
	// After a split, the upper half starts from Child and ChildIDs.
	Child    *Batch
	ChildIDs IDs

	ids *cutIDs // nil if the replica cannot vouch for them
}

// Retire moves the base over the next sealed cut, if it is computed, and
// answers the writes in it. It returns nil when there is none.
//
// Marks come from the sealers' committed state, or from a WAL record of it, and
// relink puts only sealed batches in the chain up to any mark. So nothing that
// Retire commits or answers can be undone (R5). The sealers tell only the newest
// cut's commitment. That cut is compared before it becomes the base, which also
// vouches for the earlier ones, as its commitment was moved from theirs (R10).
//
// The batches leave the chain before the store has them. That is safe because the
// WAL keeps their batches until the store has flushed the Retirement (R9).
func (r *Replica) Retire() (*Retirement, error) {
	if !r.Advances() {
		return nil, nil
	}
	for len(r.marks) > 0 && r.marks[0].Seq <= r.base.Seq {
		r.marks = r.marks[1:]
	}
	if r.known && r.base.Position == r.state.Cut {
		if r.base.Data != r.state.Data {
			return nil, ErrDiverged
		}
		r.learnChain()
		return nil, nil
	}

	// A replica that missed several notices cannot tell which of these batches
	// were cuts. It commits each alone, so that any that was stays provable, and
	// it no longer vouches for their ids.
	mark := r.marks[0]
	exact := mark.After == r.base.Seq && mark.Seq <= r.Head().Seq
	batches := r.chain[:1]
	if exact {
		batches = r.chain[:mark.Seq-r.base.Seq]
	} else if rollback := r.rollbackOf(r.chain[0]); rollback != nil {
		batches = r.chain[:rollback.Seq-r.base.Seq] // The store could not go back.
	} else if len(r.chain) > 1 && r.chain[1].Body.Commit() != nil {
		batches = r.chain[:2] // The store keeps no parts, so a commit batch could not be applied to it.
	}
	last := batches[len(batches)-1]
	if !last.computed() {
		return nil, nil
	}
	if last.Position == r.state.Cut && last.Data != r.state.Data {
		return nil, ErrDiverged
	}

	out := &Retirement{Mark: mark, To: last.Position}
	var note []byte
	if exact && (last.Position != r.state.Cut || r.decidesAsSealed(len(batches))) {
		out.ids = r.decide(batches, mark.Epoch)
		r.ids.add(out.ids)
		note = out.ids.encode()
	} else {
		for _, b := range batches {
			r.release(b, false)
		}
		r.ids, r.want = NoIDs(mark.Epoch), want{}
	}
	for _, b := range batches {
		out.Raw, out.Bytes = append(out.Raw, b.Raw), out.Bytes+b.MemoryBytes()
	}
	r.base = &Batch{Position: last.Position, Computed: Computed{Version: last.Version, Commitment: last.Commitment}}
	if r.known && r.base.Position == r.state.Cut {
		r.learnChain()
	}
	out.Edits = []store.VersionEdit{versionEdit(r.base, &r.ids, mark.Epoch, note)}
	if last.Child != nil {
		split := last.Body.Split()
		out.Child = &Batch{Position: wire.ChildPosition(last.Position, split.To, split.FirstSeq), Computed: *last.Child}
		out.ChildIDs = r.ids.split(mark.Epoch)
		out.Edits = append(out.Edits, versionEdit(out.Child, &out.ChildIDs, mark.Epoch, nil))
	}
	r.chain = slices.Delete(r.chain, 0, len(batches))
	return out, nil
}

// decidesAsSealed reports whether the chain's first n batches, which are the sealed cut, have the ids and outcomes that
// were attested. A wrong outcome need not change the commitment. The cuts of format 1 were sealed without their ids.
func (r *Replica) decidesAsSealed(n int) bool {
	before := r.ids.chain
	if before == nil || r.state.IDs == (wire.Hash{}) {
		return true
	}
	return before.Next(r.state.CutEpoch, r.draftOf(n).sealedIn(r.state.CutEpoch).sum) == r.state.IDChain()
}

func versionEdit(b *Batch, ids *IDs, epoch uint64, note []byte) store.VersionEdit {
	meta := Meta{Position: b.Position, Epoch: epoch, IDsFrom: ids.storedFrom, IDChain: ids.chain}
	return store.VersionEdit{To: b.Version, Epoch: epoch, Meta: codec.Append(nil, &meta), Note: note}
}

// decide answers the writes in one cut that are waited for, and returns its ids.
func (r *Replica) decide(batches []*Batch, epoch uint64) *cutIDs {
	cut := r.draftOf(len(batches)).sealedIn(epoch)
	r.draft = draft{}
	for _, b := range InEffect(batches) {
		r.madeDate(b)
		b.answer(func(w waiter) {
			r.host.Decide(w.ticket, resultOf(cut.attested.Entries().Find(b.Body.Writes()[w.index].Fingerprint()), epoch))
		})
		r.decideParts(b, cut)
	}
	return cut
}
