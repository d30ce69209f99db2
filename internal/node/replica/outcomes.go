package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lets the WAL alone give the ids of the cuts that a replica has attested, should it be unable
// to compute them again (R7). Nearly every request meets its conditions, so only the others are logged.

// Outcomes is what the WAL must say beside the batches.
type Outcomes struct {
	Shard uint32
	At    wire.Position
	// Chain, unless nil, says that At is a cut, and is the chain of ids up to there.
	Chain *wire.IDChain
	// Failed has the requests of the batch At that failed their conditions, with its writes before its parts.
	Failed []uint32
}

// Walk implements codec.Walker.
func (o *Outcomes) Walk(c *codec.C) {
	c.Version(1)
	codec.Uint(c, &o.Shard)
	o.At.Walk(c)
	codec.Optional(c, &o.Chain)
	codec.Each(c, &o.Failed, codec.Uint[uint32])
}

// LogOutcomes gives log what the WAL has yet to be told. No attestation waits for
// that, since the store and the batch give the same for as long as both last.
func (r *Replica) LogOutcomes(log func(*Outcomes)) {
	if len(r.chain) == 0 || !r.Member() {
		return
	}
	if !r.ids.logged && r.ids.chain != nil {
		r.ids.logged = true
		log(&Outcomes{Shard: r.Shard(), At: r.base.Position, Chain: r.ids.chain})
	}
	for _, b := range r.chain {
		if !b.computed() || b.FromDiff || b.outcomesLogged {
			continue
		}
		if b.outcomesLogged, b.failed = true, b.failures(); len(b.failed) > 0 {
			log(&Outcomes{Shard: r.Shard(), At: b.Position, Failed: b.failed})
		}
	}
}

// RepeatOutcomes gives log what a checkpoint must repeat, after the batches.
func (r *Replica) RepeatOutcomes(log func(*Outcomes)) {
	for _, anchor := range r.anchors() {
		log(&anchor)
	}
	r.Batches(func(b *Batch) {
		if len(b.failed) > 0 {
			log(&Outcomes{Shard: r.Shard(), At: b.Position, Failed: b.failed})
		}
	})
}

// ReplayOutcomes takes a record from the WAL.
func (r *Replica) ReplayOutcomes(o *Outcomes) {
	if o.Chain != nil {
		r.logged = append(slices.DeleteFunc(r.logged, func(old Outcomes) bool { return old.At == o.At }), *o)
		return
	}
	r.Batches(func(b *Batch) {
		if b.Position == o.At {
			b.failed = o.Failed
		}
	})
}

// anchors returns the cuts at which the replica knows the chain, and from which its batches may go on.
func (r *Replica) anchors() []Outcomes {
	at := r.lostBase
	if r.base != nil {
		at = r.base.Position
		r.logged = slices.DeleteFunc(r.logged, func(o Outcomes) bool { return o.At.Seq < at.Seq })
	}
	if r.ids.chain == nil {
		return r.logged
	}
	return append(slices.Clip(r.logged), Outcomes{Shard: r.Shard(), At: at, Chain: r.ids.chain})
}

func (b *Batch) failures() (failed []uint32) {
	first := 0
	for _, list := range [...][]bool{b.Applied, b.Met} {
		for i, met := range list {
			if !met {
				failed = append(failed, uint32(first+i))
			}
		}
		first += len(list)
	}
	return failed
}

// withOutcomes returns b if it was ever computed, and otherwise a copy with the outcomes that the WAL gives.
// Those may be wrong if it was not attested, and then no Recall takes its cut.
func (b *Batch) withOutcomes() *Batch {
	if len(b.Applied)+len(b.Met) == b.Requests() {
		return b
	}
	met, writes := slices.Repeat([]bool{true}, b.Requests()), len(b.Body.Writes())
	for _, i := range b.failed {
		if int(i) < len(met) {
			met[i] = false
		}
	}
	return &Batch{Position: b.Position, Body: b.Body, Computed: Computed{Applied: met[:writes], Met: met[writes:]}}
}

// OwnNotes returns the notes of the sealed cuts that a replica without a base has the batches of, and has not stored.
// It may be the only one left that knows their ids. A Recall checks them like any others.
func (r *Replica) OwnNotes() (notes [][]byte) {
	if r.base != nil {
		return nil
	}
	anchors := slices.Clone(r.anchors())
	for _, mark := range r.marks {
		i := slices.IndexFunc(anchors, func(o Outcomes) bool { return o.At.Seq == mark.After })
		if i < 0 || mark.Seq <= mark.After {
			continue
		}
		if d := r.draftLoose(anchors[i].At, mark.Seq); d != nil {
			cut := d.sealedIn(mark.Epoch)
			cut.before = anchors[i].Chain
			notes, anchors = append(notes, cut.encode()), append(anchors, Outcomes{At: d.head, Chain: new(cut.link())})
		}
	}
	return notes
}

// draftLoose returns the draft of the batches from after a cut up to seq, or nil if one is missing.
// If two generations have gone on from that cut, only the later can have been sealed.
func (r *Replica) draftLoose(at wire.Position, seq uint64) *draft {
	var batches []*Batch
	for at.Seq < seq {
		var next *Batch
		for _, b := range r.loose {
			if b.Seq == at.Seq+1 && b.Body.Previous == at.Hash && (next == nil || b.Body.Generation > next.Body.Generation) {
				next = b
			}
		}
		if next == nil {
			return nil
		}
		batches, at = append(batches, next), next.Position
	}
	d := new(draft)
	for _, b := range InEffect(batches) {
		d.add(b.withOutcomes())
	}
	d.table = idtable.NewTable(d.entries)
	return d
}
