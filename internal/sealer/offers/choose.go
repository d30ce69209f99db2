package offers

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A txn is one transaction, as the offers of one epoch show it.
type txn struct {
	shards []uint32 // that offer it
	here   int      // how many of its operations those have
	// missing is how many of its operations no shard offers. It is not zero if the offers disagree on their total.
	missing, total int
	neededBy       []*txn
	dropped        bool
	// yields says that it checks a key which a whole transaction writes. It must not be favoured over that one.
	yields bool
}

// An offering is a cut of the seal whose offers count.
type offering struct {
	cut    *ledger.Cut
	list   *List
	offers []wire.Offer
	all    *wire.Commitment
	units  []wire.Commitment
	txns   []*txn // of each offer
}

// Choose gives the cuts of a seal their second outcomes and their hints. The seal must follow s,
// and have all its cuts and changes. granting reports whether a shard's next generation is on its way.
// It returns the lists that have proven to have a false unit.
func (b *Book) Choose(s *ledger.State, seal *ledger.Seal, granting func(*ledger.Shard) bool, check UnitCheck) (liars []*List) {
	b.last, b.told, b.tooManyDropped = record{epoch: seal.Epoch}, nil, false
	if len(b.shards) == 0 && len(b.favoured) == 0 {
		return nil
	}
	offerings := b.decide(s, seal, granting)
	if liars = misfitUnits(offerings, (*offering).subtracted, check); len(liars) > 0 {
		// Others are dropped without those, so any unit may be needed now.
		liars, b.waryUntil = misfitUnits(offerings, (*offering).allUnits, check), seal.Epoch+waryEpochs
		Judge(nil, liars)
		offerings = b.decide(s, seal, granting)
	}
	if b.favouredIn+1 == seal.Epoch {
		b.last.favoured = b.favoured
	}
	b.hint(seal, offerings, b.last.txns, b.last.favoured)
	take(offerings)
	return liars
}

// decide returns the cuts whose offers count, with their transactions marked, and makes the record of the seal.
func (b *Book) decide(s *ledger.State, seal *ledger.Seal, granting func(*ledger.Shard) bool) []offering {
	b.last = record{epoch: seal.Epoch}
	// The new primary must hold the very cut that is sealed (R8), and nobody holds a commit batch yet.
	handedBack := map[uint32]bool{}
	for _, h := range seal.Changes {
		handedBack[h.Shard] = handedBack[h.Shard] || h.Kind == ledger.HandBack
	}
	offerings := make([]offering, 0, len(b.shards))
	b.last.offers, b.last.unchecked = make(map[uint32][]wire.Offer, len(b.shards)), map[wire.Peer][]uint32{}
	b.last.timely, b.last.readyAt = make(map[uint32]bool, len(b.shards)), map[wire.Peer]time.Duration{}
	for i := range seal.Cuts {
		cut := &seal.Cuts[i]
		l := b.primary(s, cut.Shard)
		if l == nil || l.Head != cut.Head || l.Base.Seq != cut.BaseSeq || cut.Split != nil || cut.Merges {
			continue
		}
		b.noteFailed(l.Offers.Failed, seal.Epoch)
		b.noteReceived(s, l)
		if l.verdict < good && len(l.Offers.List) > 0 {
			b.last.unchecked[l.By.Node] = append(b.last.unchecked[l.By.Node], cut.Shard)
		} else {
			b.last.timely[cut.Shard], b.last.readyAt[l.By.Node] = true, max(b.last.readyAt[l.By.Node], l.readyAt)
		}
		if l.verdict != good {
			continue
		}
		b.last.offers[cut.Shard] = l.Offers.List
		// One cut that has ceased to fit would cost the epoch all its transactions (T6).
		doubtful := granting(s.Shard(cut.Shard)) || b.rebooting[cut.Primary] || b.rebooting[cut.Backup]
		if !doubtful && !handedBack[cut.Shard] {
			offerings = append(offerings, offering{cut: cut, list: l, offers: l.Offers.List, all: &l.Offers.All, units: l.Offers.Units})
		}
	}
	b.last.txns = choose(offerings)
	if b.tooManyDropped = subtractions(offerings) > maxSubtractions(); b.tooManyDropped {
		for _, t := range b.last.txns {
			t.dropped = true
		}
	}
	return offerings
}

// choose drops each transaction that is not wholly offered, and then each that writes what
// one that is left has checked.
func choose(offerings []offering) map[wire.Fingerprint]*txn {
	count := 0
	for i := range offerings {
		count += len(offerings[i].offers)
	}
	const usualParts = 4
	txns, ofOffers := make(map[wire.Fingerprint]*txn, count/usualParts), make([]*txn, count)
	var clashes [][2]*txn // each of a checker and a writer
	var byPart [wire.MaxParts]*txn
	for i := range offerings {
		f := &offerings[i]
		f.txns, ofOffers = ofOffers[:len(f.offers)], ofOffers[len(f.offers):]
		for j := range f.offers {
			o := &f.offers[j]
			t := txns[o.Fingerprint]
			if t == nil {
				t = &txn{shards: make([]uint32, 0, min(o.Total, usualParts)), missing: int(o.Total), total: int(o.Total)}
				txns[o.Fingerprint] = t
			}
			if t.missing -= int(o.Here); int(o.Total) != t.total || slices.Contains(t.shards, f.cut.Shard) {
				t.missing = -1
			}
			t.shards, f.txns[j], byPart[o.Part] = append(t.shards, f.cut.Shard), t, t
			t.here += int(o.Here)
			for _, part := range o.Needs {
				byPart[part].neededBy = append(byPart[part].neededBy, t)
			}
			for _, part := range o.Checkers {
				clashes = append(clashes, [2]*txn{byPart[part], t})
			}
		}
	}
	for _, t := range txns { // The order does not change what is dropped.
		if t.missing != 0 {
			t.drop()
		}
	}
	for _, clash := range clashes {
		checker, writer := clash[0], clash[1]
		if checker.yields = checker.yields || writer.missing == 0; !checker.dropped {
			writer.drop()
		}
	}
	return txns
}

// drop also drops all that need t.
func (t *txn) drop() {
	for falling := []*txn{t}; len(falling) > 0; {
		t := falling[len(falling)-1]
		if falling = falling[:len(falling)-1]; !t.dropped {
			t.dropped, falling = true, append(falling, t.neededBy...)
		}
	}
}
