package offers

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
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
	room   [usualParts]uint32 // for shards
}

// Most transactions have at most usualParts, and txnsAtOnce are allocated together.
const usualParts, txnsAtOnce = 4, 256

// An offering is a cut of the seal whose offers count.
type offering struct {
	cut    *ledger.Cut
	list   *List
	offers []wire.Offer
	txns   []*txn // of each offer
	// drops says that some offer is dropped. If some that is left changes a record, less has what is to be
	// added to each unit's slot for the dropped ones, and units has those units.
	drops bool
	less  []wire.Move
	units []commitment.Report
}

// A Choice gives the cuts of one seal their second outcomes.
type Choice struct {
	seal      *ledger.Seal
	offerings []offering
	lists     []cutList
	txns      map[wire.Fingerprint]*txn
	// tooManyDropped says that there was no time to subtract the dropped offers.
	tooManyDropped bool
	liars          []*List
}

// A cutList is the primary's list for a cut of the seal.
type cutList struct {
	*List
	seconded bool
}

// Gather begins the choice for a seal, which must follow s, and have all its cuts and changes. granting reports whether
// a shard's next generation is on its way. Make and Adopt are to follow, and no list may be judged until then.
func (b *Book) Gather(s *ledger.State, seal *ledger.Seal, granting func(*ledger.Shard) bool) *Choice {
	c := &Choice{seal: seal}
	if len(b.shards) == 0 {
		return c
	}
	// The new primary must hold the very cut that is sealed (R8), and nobody holds a commit batch yet.
	handedBack := map[uint32]bool{}
	for _, h := range seal.Changes {
		handedBack[h.Shard] = handedBack[h.Shard] || h.Kind == ledger.HandBack
	}
	c.offerings, c.lists = make([]offering, 0, len(b.shards)), make([]cutList, 0, len(b.shards))
	for i := range seal.Cuts {
		cut := &seal.Cuts[i]
		l := b.primary(s, cut.Shard)
		if l == nil || l.Head != cut.Head || l.Base.Seq != cut.BaseSeq || cut.Split != nil || cut.Merges {
			continue
		}
		if c.lists = append(c.lists, cutList{l, b.second(s, l) != nil}); l.verdict != good {
			continue
		}
		// One cut that has ceased to fit would cost the epoch all its transactions (T6).
		doubtful := granting(s.Shard(cut.Shard)) || b.rebooting[cut.Primary] || b.rebooting[cut.Backup]
		if !doubtful && !handedBack[cut.Shard] {
			c.offerings = append(c.offerings, offering{cut: cut, list: l, offers: l.Offers.List})
		}
	}
	return c
}

// Empty reports whether Make has nothing to do.
func (c *Choice) Empty() bool { return len(c.offerings) == 0 }

// Make chooses the transactions, and gives the cuts their second outcomes. It may run in a job. sums is as curve.Sums.
func (c *Choice) Make(check UnitCheck, sums func([]curve.Point, []curve.Sum)) {
	c.decide()
	if liars := misfitUnits(c.offerings, (*offering).subtracted, check); len(liars) > 0 {
		// Others are dropped without those, so any unit may be needed now.
		c.liars = misfitUnits(c.offerings, (*offering).allUnits, check)
		rest := c.liars
		c.offerings = slices.DeleteFunc(c.offerings, func(f offering) bool {
			lied := len(rest) > 0 && rest[0] == f.list
			if lied {
				rest = rest[1:]
			}
			return lied
		})
		c.decide()
	}
	take(c.offerings, sums)
}

// decide marks the transactions that are dropped, and finds what is to be subtracted.
func (c *Choice) decide() {
	c.txns = choose(c.offerings)
	if c.tooManyDropped = planSubtractions(c.offerings) > maxSubtractions(); c.tooManyDropped {
		for _, t := range c.txns {
			t.dropped = true
		}
		planSubtractions(c.offerings)
	}
	for i := range c.offerings {
		f := &c.offerings[i]
		for _, m := range f.less {
			f.units = append(f.units, commitment.Report(f.list.Offers.Units[m.Unit].Open()))
		}
	}
}

// Adopt gives the cuts their hints, and makes the record of the seal. It returns the lists that have proven to have a false unit.
func (b *Book) Adopt(c *Choice) (liars []*List) {
	epoch := c.seal.Epoch
	b.last, b.told, b.tooManyDropped = record{epoch: epoch, txns: c.txns}, nil, c.tooManyDropped
	if len(c.lists) == 0 && len(b.favoured) == 0 {
		return nil
	}
	for _, l := range c.liars {
		l.verdict, b.waryUntil = bad, epoch+waryEpochs
	}
	b.last.shards, b.last.primaries = make([]shardRecord, len(b.heard)), map[wire.Peer]*primaryRecord{}
	for _, l := range c.lists {
		b.noteFailed(l.Offers.Failed, epoch)
		b.last.note(l)
	}
	if b.favouredIn+1 == epoch {
		b.last.favoured = b.favoured
	}
	b.hint(c.seal, c.offerings, c.txns, b.last.favoured)
	return c.liars
}

// choose drops each transaction that is not wholly offered, and then each that writes what
// one that is left has checked.
func choose(offerings []offering) map[wire.Fingerprint]*txn {
	count := 0
	for i := range offerings {
		count += len(offerings[i].offers)
	}
	txns, ofOffers := make(map[wire.Fingerprint]*txn, count/(usualParts-1)), make([]*txn, count)
	var spare []txn
	var clashes [][2]*txn // each of a checker and a writer
	var byPart [wire.MaxParts]*txn
	for i := range offerings {
		f := &offerings[i]
		f.txns, ofOffers = ofOffers[:len(f.offers)], ofOffers[len(f.offers):]
		for j := range f.offers {
			o := &f.offers[j]
			t := txns[o.Fingerprint]
			if t == nil {
				if len(spare) == 0 {
					spare = make([]txn, min(count, txnsAtOnce))
				}
				t, spare = &spare[0], spare[1:]
				t.shards, t.missing, t.total = t.room[:0], int(o.Total), int(o.Total)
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
