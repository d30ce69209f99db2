// Package offers works out what a shard offers the sealers for the parts of a batch (T3).
//
// Whichever offers the sealers take, provided that each comes with those that it needs, the sum of
// their deltas is what [store.Store.Take] then does to the commitment. If none comes with one of its
// checkers, no two share a key that either writes, so they may be thought of as happening in any order.
// Every replica gets the same list.
package offers

import (
	"hash/maphash"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// maxRehashed bounds the work of one batch's offers. Each hashes its pages anew, and none splits a page,
// so the cost of parts that add to one page grows with their square. It counts the added records.
const maxRehashed = 1 << 20

// Plain are the plain writes of one batch, and whether each was applied.
type Plain struct {
	Writes  []wire.Write
	Applied []bool
}

// A List is the offers of one batch.
type List struct {
	offers    []wire.Offer
	failed    []wire.Fingerprint
	contested []uint64 // the hashes of the parts' keys that plain writes have written, or that several parts would
	// states has the slots before the first offer, and after each.
	states []commitment.Vector
	// unarranged, unless nil, has them before pages were split or merged for the offers.
	unarranged *commitment.Vector
}

// A use is what has been done to a key that some part names.
type use struct {
	plain, written bool
	checkers       []uint16
	writers        int // among the parts
}

// Make returns the offers for the parts of a trial, which it spends. cut has the plain writes since the sealed cut.
func Make(trial *store.Trial, parts []wire.Txn, cut []Plain) *List {
	l := &List{states: []commitment.Vector{trial.Values()}}
	uses, lastOn, rehashed := l.usesOf(parts, cut), map[int]uint16{}, 0
	for i := range parts {
		part := &parts[i]
		own := part.Own()
		if !trial.Met[i] {
			l.failed = append(l.failed, part.Fingerprint())
			continue
		}
		if slices.ContainsFunc(own, func(op wire.Op) bool { return uses[string(op.Key)].bars(op.Kind) }) {
			continue
		}
		places, added := pagesWritten(trial, own)
		if rehashed+added > maxRehashed {
			continue
		}
		rehashed += added
		offer := wire.Offer{Part: uint16(i), Fingerprint: part.Fingerprint()}
		offer.Here, offer.Total = part.Signed()
		for _, place := range places {
			if last, ok := lastOn[place]; ok {
				offer.Needs = append(offer.Needs, last)
			}
			lastOn[place] = offer.Part
		}
		for _, op := range own {
			if u := uses[string(op.Key)]; op.Kind == wire.OpCheck {
				u.checkers = append(u.checkers, offer.Part)
			} else {
				u.written, offer.Checkers = true, append(offer.Checkers, u.checkers...)
			}
		}
		slices.Sort(offer.Needs)
		slices.Sort(offer.Checkers)
		offer.Needs, offer.Checkers = slices.Compact(offer.Needs), slices.Compact(offer.Checkers)
		trial.Write(part)
		l.offers, l.states = append(l.offers, offer), append(l.states, trial.Values())
	}
	return l
}

// MakeArranged is Make for parts that [store.Store.TakeArranged] will take.
func MakeArranged(trial *store.Trial, parts []wire.Txn, cut []Plain) (*List, error) {
	arranged, err := trial.Arranged(parts)
	if err != nil {
		return nil, err
	}
	l := Make(arranged, parts, cut)
	if arranged != trial {
		l.unarranged = new(trial.Values())
	}
	return l, nil
}

// bars reports whether an operation on the key has to wait for another epoch. A plain write must show
// in the root that acknowledges it, and a check comes after the plain writes. A check bars nothing,
// since anyone may check any key, in a transaction that it never sends whole.
func (u *use) bars(kind wire.OpKind) bool {
	return u.written || kind != wire.OpCheck && u.plain
}

func (l *List) usesOf(parts []wire.Txn, cut []Plain) map[string]*use {
	uses := map[string]*use{}
	for i := range parts {
		for _, op := range parts[i].Own() {
			u := uses[string(op.Key)]
			if u == nil {
				u = new(use)
				uses[string(op.Key)] = u
			}
			if op.Kind == wire.OpCheck {
				continue
			}
			if u.writers++; u.writers == 2 {
				l.contested = append(l.contested, maphash.Bytes(keySeed, op.Key))
			}
		}
	}
	for _, batch := range cut {
		for i := range batch.Writes {
			if u := uses[string(batch.Writes[i].Key)]; u != nil && batch.Applied[i] && !u.plain {
				u.plain, l.contested = true, append(l.contested, maphash.Bytes(keySeed, batch.Writes[i].Key))
			}
		}
	}
	return uses
}

// pagesWritten returns the pages that ops write, and how many records earlier offers have added to them.
func pagesWritten(trial *store.Trial, ops []wire.Op) (places []int, added int) {
	for _, op := range ops {
		place, grown := trial.Page(op.Key)
		if op.Kind != wire.OpCheck && (len(places) == 0 || places[len(places)-1] != place) {
			places, added = append(places, place), added+max(0, grown)
		}
	}
	return places, added
}

// Attest computes the deltas, and returns what a member attests for the given epoch (T4).
// Only the primary's has the list itself, with terms.
func (l *List) Attest(slice *commitment.Slice, epoch uint64, primary bool) (*wire.Offers, error) {
	moves := make([]commitment.Move, len(l.offers))
	for i := range moves {
		moves[i] = commitment.Move{Slice: slice, From: l.states[i], To: l.states[i+1]}
	}
	if l.unarranged != nil {
		moves = append(moves, commitment.Move{Slice: slice, From: *l.unarranged, To: l.states[0]})
	}
	deltas, err := commitment.Deltas(moves, primary)
	if err != nil {
		return nil, err
	}
	list := slices.Clone(l.offers)
	for i := range list {
		list[i].Delta = wire.Commitment(deltas[i])
	}
	out := &wire.Offers{Epoch: epoch, List: list, Failed: l.failed}
	if l.unarranged != nil {
		out.Arranging = new(wire.Commitment(deltas[len(list)]))
	}
	if out.Hash = out.Sum(); !primary {
		return &wire.Offers{Epoch: epoch, Hash: out.Hash}, nil
	}
	return out, nil
}
