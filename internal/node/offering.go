package node

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/offers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file computes the batches that have parts, and their commit batches (T3, T7).

var errNoParts = errors.New("a commit batch follows a state without parts")

// An offering is what a task needs to know of the batches before its own.
type offering struct {
	parts       []wire.Txn // the Effects of the last of them
	provisional bool       // as in its Requests
	// wanted says that the task's last batch is to get offers. earlier then has the plain writes
	// that come after its CutSeq, and before the task.
	wanted  bool
	earlier []offers.Plain
	made    *offers.List
}

func isProvisional(b *replica.Batch) bool {
	requests, ok := b.Body.Action.(*wire.Requests)
	return ok && requests.Provisional
}

// planOffers runs on the loop. Only a member needs offers, and only while they may be taken.
// Nothing else depends on them, so a replay or a mirror does without.
func (t *task) planOffers(from *replica.Batch) {
	s, last := t.shard, t.batches[len(t.batches)-1]
	t.offering.parts, t.offering.provisional = from.Effects, isProvisional(from)
	if len(last.Body.Parts()) == 0 || !s.Member() || last.Body.Judged < s.Epoch() {
		return
	}
	cutSeq := last.Body.Action.(*wire.Requests).CutSeq
	t.offering.wanted = cutSeq >= s.Base().Seq
	for _, b := range s.After(cutSeq) {
		if b.Seq <= from.Seq {
			t.offering.earlier = append(t.offering.earlier, offers.Plain{Writes: b.Body.Writes(), Applied: b.Applied})
		}
	}
}

// applyParts computes the task's i'th batch, which has parts.
func (c *computer) applyParts(t *task, i int, v *store.Version, requests *wire.Requests) (err error) {
	r, batch := &t.results[i], t.batches[i]
	// A version may fall on another page than its key.
	widest := withVersions(&batch.Body, func(*wire.Op) bool { return true })
	visits := widest
	if requests.Provisional {
		visits = nil
	}
	if r.Version, r.Applied, err = c.store.ApplyWith(&t.aids[i].Aids, v, batch.Seq, requests.Writes, visits); err != nil {
		return err
	}
	trial, err := c.store.Try(r.Version, widest)
	if err != nil {
		return err
	}
	r.Met, r.Effects = trial.Met, withVersions(&batch.Body, trial.Changes)
	if !t.offering.wanted || i < len(t.batches)-1 {
		return nil
	}
	cut := slices.Clip(t.offering.earlier)
	for k, b := range t.batches {
		if b.Seq > requests.CutSeq {
			cut = append(cut, offers.Plain{Writes: b.Body.Writes(), Applied: t.results[k].Applied})
		}
	}
	if !requests.Provisional {
		t.offering.made = offers.Make(trial, r.Effects, cut)
	} else if t.offering.made, err = offers.MakeArranged(trial, r.Effects, cut); err != nil {
		return err
	}
	r.Offers, err = t.offering.made.Attest(t.slice, batch.Body.Judged+1, t.attests)
	return err
}

// finishOffers follows a task on the loop, before its batches are attested.
func (n *Node) finishOffers(t *task) {
	if n.appeals.Computed(t.shard, t.batches); t.attests && t.offering.made != nil {
		last := t.batches[len(t.batches)-1]
		last.Offers.Contested = tracked(t.shard).turn.parts.contested.Mark(t.offering.made, last.Body.Parts(), n.session.Epoch())
	}
}

// applyCommit returns the version after the task's i'th batch, which is a commit batch.
func (c *computer) applyCommit(t *task, i int, v *store.Version, commit *wire.Commit) (*store.Version, error) {
	parts, provisional := t.offering.parts, t.offering.provisional
	if i > 0 {
		parts, provisional = t.results[i-1].Effects, isProvisional(t.batches[i-1])
	}
	if len(parts) == 0 {
		return nil, errNoParts
	}
	if provisional {
		return c.store.TakeArranged(v, t.batches[i].Seq, parts, commit.Taken)
	}
	return c.store.Take(v, t.batches[i].Seq, parts, commit.Taken)
}
