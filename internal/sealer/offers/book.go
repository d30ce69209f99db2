// Package offers is the leading sealer's part in transactions (T5). It keeps what the shards
// offer for the coming epoch, has their terms checked, and chooses the transactions that are taken.
//
// A transaction is taken at all its shards or at none. If shard A offers X and then Y on one page,
// and shard B offers only Y, then X is incomplete, and Y is dropped too, since its move needs X's.
// Y is then favoured, so that A offers it ahead of X in the next epoch.
//
// Nothing here outlives a change of leader, and only hints are lost by that.
package offers

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A Book is what a leader has heard of offers. The zero value is empty.
type Book struct {
	heard  []shardLists // by shard number
	shards []uint32     // those that have lists, in order of arrival
	// unsettled are those of them that may yet have a list to check for the coming seal.
	unsettled []uint32
	heldBytes int64
	// rebooting has the boots whose successors have asked to be registered since the last seal.
	rebooting map[ledger.NodeBoot]bool
	// expected has the shards that are to offer for the next seal, by their nodes' backlogs.
	expected wire.Bitmap
	// Until the epoch waryUntil, all units are checked ahead of the seal. Otherwise only an epoch's first are, which unitsAhead counts.
	waryUntil  uint64
	unitsAhead int
	hints
	misses
	turns
}

type shardLists struct {
	lists     []*List // at most one from each node
	unsettled bool
}

// A List is what one member has attested of its shard's offers.
type List struct {
	*wire.Attestation
	By      ledger.NodeBoot
	verdict verdict
	// withUnits says that the verdict is of its units too.
	withUnits bool
	readyAt   time.Duration // when it was heard or seconded, or last found no room in a round of checks
	// whole is the outcome with all its offers, if some change a record. It is made with a good verdict, for a cut with the list's IDs.
	whole *ledger.Outcome
}

// A list takes about listBytes, and each of its offers offerBytes with its move, its unit's header and its share of the choice.
const listBytes, offerBytes = 512, 256

func (l *List) bytes() int64 {
	n := listBytes + len(l.Offers.List)*offerBytes
	if len(l.Offers.Units) > 0 {
		n += len(l.Offers.Units) * len(l.Offers.Units[0])
	}
	return int64(n)
}

// HeldBytes returns about the memory of the offers and the backlogs.
func (b *Book) HeldBytes() int64 { return b.heldBytes + b.backlogBytes() }

type verdict uint8

const (
	unchecked verdict = iota
	checking
	good
	bad
)

// Hear takes an attestation from a node's current boot.
func (b *Book) Hear(s *ledger.State, by ledger.NodeBoot, a *wire.Attestation, now time.Duration) {
	// A new leader may have yet to apply the last seal.
	if o := a.Offers; o == nil || o.Epoch <= s.Epoch || o.Epoch > s.Epoch+wire.MaxStride || len(o.List)+len(o.Failed) > wire.MaxParts {
		return
	}
	if shard := s.Shard(a.Shard); shard == nil || !slices.Contains(shard.Members, by.Node) {
		return
	}
	if len(b.heard) < len(s.Shards) {
		b.heard = append(b.heard, make([]shardLists, len(s.Shards)-len(b.heard))...)
	}
	h, next := &b.heard[a.Shard], &List{Attestation: a, By: by, readyAt: now}
	if len(h.lists) == 0 {
		b.shards = append(b.shards, a.Shard)
	}
	switch i := slices.IndexFunc(h.lists, func(l *List) bool { return l.By.Node == by.Node }); {
	case i < 0:
		h.lists, b.heldBytes = append(h.lists, next), b.heldBytes+next.bytes()
	case h.lists[i].Offers.Epoch > a.Offers.Epoch:
	case h.lists[i].By != by || !h.lists[i].agrees(next) || len(h.lists[i].Offers.List) == 0 && len(a.Offers.List) > 0:
		h.lists[i], b.heldBytes = next, b.heldBytes+next.bytes()-h.lists[i].bytes()
	}
	if !h.unsettled && len(a.Offers.List) > 0 {
		h.unsettled, b.unsettled = true, append(b.unsettled, a.Shard)
	}
}

func (b *Book) listsOf(shard uint32) []*List {
	if int(shard) >= len(b.heard) {
		return nil
	}
	return b.heard[shard].lists
}

// Any reports whether some shard has offers.
func (b *Book) Any() bool { return len(b.shards) > 0 }

// HearHello notes that a node's boot is about to be replaced, after which its cuts no longer fit.
// A Hello that replaces nothing must not count, or a backup could keep its shards from any transaction.
func (b *Book) HearHello(n *ledger.Node, h *wire.Hello) {
	if h.Boot == 0 || h.Boot == n.Boot {
		return
	}
	if b.rebooting == nil {
		b.rebooting = map[ledger.NodeBoot]bool{}
	}
	b.rebooting[n.CurrentBoot()] = true
}

// Sealed forgets what was only good up to that epoch.
func (b *Book) Sealed(epoch uint64) {
	b.heldBytes = 0
	b.shards = slices.DeleteFunc(b.shards, func(shard uint32) bool {
		h := &b.heard[shard]
		h.lists = slices.DeleteFunc(h.lists, func(l *List) bool { return l.Offers.Epoch <= epoch })
		for _, l := range h.lists {
			b.heldBytes += l.bytes()
		}
		h.unsettled = len(h.lists) > 0
		return !h.unsettled
	})
	b.unsettled = append(b.unsettled[:0], b.shards...)
	b.rebooting, b.expected, b.unitsAhead = nil, nil, 0
	b.forget(epoch)
}

func (l *List) agrees(m *List) bool {
	return l.Base == m.Base && l.Head == m.Head && l.Offers.Epoch == m.Offers.Epoch && l.Offers.Hash == m.Offers.Hash && l.Offers.Work == m.Offers.Work
}

// primary returns the list of a shard's primary for the coming epoch, or nil.
func (b *Book) primary(s *ledger.State, number uint32) *List {
	shard := s.Shard(number)
	for _, l := range b.listsOf(number) {
		if shard.InRoot() && l.By.Node == shard.Primary && s.IsCurrent(l.By) && l.Offers.Epoch == s.Epoch+1 {
			return l
		}
	}
	return nil
}

// second returns the first attestation of the same offers as l by another member (T4), or nil.
func (b *Book) second(s *ledger.State, l *List) (first *List) {
	for _, m := range b.listsOf(l.Shard) {
		if m.By.Node != l.By.Node && m.agrees(l) && slices.Contains(s.Shard(l.Shard).Members, m.By.Node) &&
			(first == nil || m.readyAt < first.readyAt) {
			first = m
		}
	}
	return first
}

// offersPerReport is how many offers take as long to hash as one report takes to check.
const offersPerReport = 16

// Unchecked returns lists that would count in the next seal, if they were checked. It stops once they take as
// long as so many reports. Each must then have its Reports checked, and be given to Judge.
func (b *Book) Unchecked(s *ledger.State, mostReports int, now time.Duration) (lists []*List, reports int) {
	b.unsettled = slices.DeleteFunc(b.unsettled, func(shard uint32) bool {
		switch l := b.primary(s, shard); {
		case l != nil && (l.verdict != unchecked || len(l.Offers.List) == 0):
		case l == nil || b.second(s, l) == nil:
			return false
		case reports >= mostReports:
			l.readyAt = now
			return false
		default:
			l.readyAt = max(l.readyAt, b.second(s, l).readyAt)
			b.unitsAhead += len(l.Offers.Units)
			l.withUnits = s.Epoch < b.waryUntil || b.unitsAhead <= fewUnits
			l.verdict, lists, reports = checking, append(lists, l), reports+1+len(l.Offers.List)/offersPerReport
			if l.withUnits {
				reports += len(l.Offers.Units)
			}
		}
		b.heard[shard].unsettled = false
		return true
	})
	return lists, reports
}

// Reports returns the commitments of l that must pass condition 8, with its units if Unchecked has chosen so.
// It returns nil if l is not the attested list. It may run in a job.
func (l *List) Reports() []commitment.Report {
	if len(l.Offers.All.Terms) == 0 || !wellFormed(l.Offers) || l.Offers.Sum() != l.Offers.Hash {
		return nil
	}
	if slices.ContainsFunc(l.Offers.List, func(o wire.Offer) bool { return o.Writes() }) {
		l.whole = outcomeOf(&ledger.Cut{IDs: l.IDs}, l.Offers, func(int) bool { return true })
	}
	reports := []commitment.Report{commitment.Report(l.Offers.All)}
	for i := 0; l.withUnits && i < len(l.Offers.Units); i++ {
		reports = append(reports, commitment.Report(l.Offers.Units[i].Open()))
	}
	return reports
}

// wellFormed reports whether offers ascend, and name only earlier ones and their own units.
func wellFormed(all *wire.Offers) bool {
	if slices.ContainsFunc(all.Units, func(unit wire.Unit) bool { return len(unit) != wire.UnitBytes(len(all.All.Terms)) }) {
		return false
	}
	offers, beyond := all.List, func(m wire.Move) bool { return int64(m.Unit) >= int64(len(all.Units)) }
	var offered [wire.MaxParts]bool
	unknown := func(part uint16) bool { return part >= wire.MaxParts || !offered[part] }
	for i := range offers {
		o := &offers[i]
		if o.Part >= wire.MaxParts || i > 0 && o.Part <= offers[i-1].Part || o.Here == 0 || slices.ContainsFunc(o.Moves, beyond) ||
			slices.ContainsFunc(o.Needs, unknown) || slices.ContainsFunc(o.Checkers, unknown) {
			return false
		}
		offered[o.Part] = true
	}
	return true
}

// Judge records whether l has passed its check.
func (l *List) Judge(passed bool) {
	if l.verdict = bad; passed {
		l.verdict = good
	}
}
