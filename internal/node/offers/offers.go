// Package offers works out what a shard offers the sealers for the parts of a batch (T3).
//
// Whichever offers the sealers take, provided that each comes with those that it needs, the commitment with all of them less
// the moves of the others is that of [store.Trial.Take]. If none comes with one of its checkers, no two share a key that
// either writes, so they may be thought of as happening in any order. Every replica gets the same list.
package offers

import (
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
	offers []wire.Offer
	failed []wire.Fingerprint
	// All is the version in which every offer is taken.
	All   *store.Version
	slots []uint32 // that the offers change, ascending
}

// A use is what has been done to a key that some part names.
type use struct {
	plain, written bool
	checkers       []uint16
}

// Make returns the offers for the parts of an arranged trial. cut has the plain writes since the sealed cut.
func Make(trial *store.Trial, parts []wire.Txn, cut []Plain) (*List, error) {
	l := &List{offers: make([]wire.Offer, 0, len(parts))}
	uses, rehashed := usesOf(trial, cut), 0
	lastOn := make([]uint16, trial.Keys()) // for each page, one more than the last part that writes it
	needs := make([]uint16, 0, trial.Keys())
	var keys, pages []int
	for i := range parts {
		part := &parts[i]
		if !trial.Met[i] {
			l.failed = append(l.failed, part.Fingerprint())
			continue
		}
		own, barred, added := part.Own(), false, 0
		keys, pages = keys[:0], pages[:0]
		for k := range own {
			key, _ := trial.Key(own[k].Key)
			keys, barred = append(keys, key), barred || uses[key].bars(own[k].Kind)
			if page, grown := trial.Page(key); own[k].Kind != wire.OpCheck && (len(pages) == 0 || pages[len(pages)-1] != page) {
				pages, added = append(pages, page), added+max(0, grown)
			}
		}
		if barred || rehashed+added > maxRehashed {
			continue
		}
		rehashed += added
		offer, first := wire.Offer{Part: uint16(i), Fingerprint: part.Fingerprint()}, len(needs)
		offer.Here, offer.Total = part.Signed()
		for _, page := range pages {
			if lastOn[page] > 0 {
				needs = append(needs, lastOn[page]-1)
			}
			lastOn[page] = offer.Part + 1
		}
		for k, key := range keys {
			if u := &uses[key]; own[k].Kind == wire.OpCheck {
				u.checkers = append(u.checkers, offer.Part)
			} else {
				u.written, offer.Checkers = true, append(offer.Checkers, u.checkers...)
				trial.Offer(i, &own[k], key)
			}
		}
		offer.Needs, offer.Checkers = ascending(needs[first:]), ascending(offer.Checkers)
		l.offers = append(l.offers, offer)
	}
	all, moves, err := trial.Guess()
	if l.All = all; err == nil {
		l.addMoves(moves)
	}
	return l, err
}

// addMoves is given those of each part.
func (l *List) addMoves(moves [][]store.Move) {
	l.slots = make([]uint32, 0, len(l.offers))
	for _, own := range moves {
		for _, m := range own {
			l.slots = append(l.slots, m.Slot)
		}
	}
	all := make([]wire.Move, 0, len(l.slots))
	slices.Sort(l.slots)
	l.slots = slices.Compact(l.slots)
	for i := range l.offers {
		first := len(all)
		for _, m := range moves[l.offers[i].Part] {
			unit, _ := slices.BinarySearch(l.slots, m.Slot)
			all = append(all, wire.Move{Unit: uint32(unit), By: m.By})
		}
		l.offers[i].Moves = slices.Clip(all[first:])
	}
}

// bars reports whether an operation on the key has to wait for another epoch. A plain write must show
// in the root that acknowledges it, and a check comes after the plain writes. A check bars nothing,
// since anyone may check any key, in a transaction that it never sends whole.
func (u *use) bars(kind wire.OpKind) bool {
	return u.written || kind != wire.OpCheck && u.plain
}

// usesOf returns one for each key of the trial.
func usesOf(trial *store.Trial, cut []Plain) []use {
	uses := make([]use, trial.Keys())
	for _, batch := range cut {
		for i := range batch.Writes {
			if key, named := trial.Key(batch.Writes[i].Key); named && batch.Applied[i] {
				uses[key].plain = true
			}
		}
	}
	return uses
}

// ascending sorts parts in place, and returns them without repeats.
func ascending(parts []uint16) []uint16 {
	if len(parts) == 0 {
		return nil
	}
	slices.Sort(parts)
	return slices.Clip(slices.Compact(parts))
}

// Attest returns what a member attests for the given epoch (T4), given the commitment of All.
// Only the primary's has the list itself, with terms.
func (l *List) Attest(all wire.Commitment, slice *commitment.Slice, epoch uint64, primary bool) (*wire.Offers, error) {
	units, err := slice.Units(l.slots, primary)
	if err != nil {
		return nil, err
	}
	out := &wire.Offers{Epoch: epoch, List: l.offers, Failed: l.failed, All: all, Units: make([]wire.Unit, len(units))}
	for i := range units {
		out.Units[i] = wire.UnitOf(wire.Commitment(units[i]))
	}
	if out.Hash = out.Sum(); !primary {
		return &wire.Offers{Epoch: epoch, Hash: out.Hash}, nil
	}
	return out, nil
}
