package appeals

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file is what a backup adds to an appeal that has to be offered (R22). To order it is not enough: a primary
// could close its batch late, or hide its offers. Only the leading sealer sees that, but it sees no keys. So the
// backup tells it of each epoch that did not take the part, unless something rightly had one of its keys.

// A rivalry is what has had the keys of an appealed part.
type rivalry struct {
	// cutSeq is the sealed cut at the last look, and rightfulSeq the newest batch in which a rival had the right.
	cutSeq, rightfulSeq uint64
	// behind went first for behindEpoch, which was right only if it was favoured.
	behind      wire.Fingerprint
	behindEpoch uint64
	// datedFor is the date of the last batch with parts, if it had one.
	datedFor uint64
}

// Computed looks at the batches of s that have just been computed.
func (d *Docket) Computed(s *shards.Shard, batches []*replica.Batch) {
	for _, b := range batches {
		d.watchBatch(s, b)
	}
	for _, a := range d.held {
		if a.shard != s {
			continue
		}
		for _, b := range batches {
			if a.offered {
				d.noteRivalsIn(b, a)
			} else {
				a.noteLaterWork(b)
			}
		}
	}
}

func (d *Docket) noteRivalsIn(b *replica.Batch, a *appeal) {
	if len(b.Body.Parts()) > 0 {
		a.datedFor = b.Body.Date()
	}
	own := a.part.Own()
	find := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(own, key, func(op wire.Op, key []byte) int { return bytes.Compare(op.Key, key) })
	}
	for i, writes := 0, b.Body.Writes(); i < len(writes); i++ {
		if k, has := find(writes[i].Key); has && b.Applied[i] && own[k].Kind != wire.OpCheck {
			a.rightfulSeq = b.Seq
		}
	}
	takesKey := func(op wire.Op) bool {
		_, has := find(op.Key)
		return has && op.Kind != wire.OpCheck
	}
	for i, parts := 0, b.Body.Parts(); i < len(parts) && parts[i].Fingerprint() != a.part.Fingerprint(); i++ {
		if !b.Met[i] || !slices.ContainsFunc(parts[i].Own(), takesKey) {
			continue
		}
		a.behind, a.behindEpoch = parts[i].Fingerprint(), b.Body.OfferEpoch()
		passed := slices.ContainsFunc(d.held, func(other *appeal) bool { return other.part.Fingerprint() == a.behind })
		if passed || !a.shard.GoesFirst(d.session.Self(), b.Body.Judged) {
			a.rightfulSeq = b.Seq
		}
		return
	}
}

// reportMiss follows an epoch for all of which the primary has had the part.
func (d *Docket) reportMiss(a *appeal) {
	// A shard that offers early has closed its batch before the first copy comes.
	if a.epochs < 2 || a.rightfulSeq > a.cutSeq {
		return
	}
	miss := wire.Miss{Shard: a.shard.Shard(), Generation: a.generation, Epoch: d.session.Epoch(), Part: a.part.Fingerprint()}
	if a.behindEpoch == d.session.Epoch() {
		miss.Behind = a.behind
	}
	d.session.Report().Misses = append(d.session.Report().Misses, miss)
}
