package offers_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
)

const shards = 3

// A desk is a leader's book, for shards that node 1 leads and nodes 2 and 3 back.
type desk struct {
	*testing.T
	offers.Book
	setup         *committest.Setup
	units         []commitment.Report // of each shard with 1 in slot 0
	state         ledger.State
	checkedAtSeal int // units
	foreseen      int // cuts that took all their offers
}

func newDesk(t *testing.T) *desk {
	d := &desk{T: t, setup: committest.New(t, committest.Small())}
	var jobs []commitment.Job
	one := commitment.Vector{}.With([]commitment.Change{{Value: *new(commitment.Scalar).SetOne()}})
	for shard := range uint32(shards) {
		jobs = append(jobs, commitment.Job{Prover: d.setup.Prover(t, shard), Values: one})
		state := wire.ShardState{Shard: shard, Primary: 1, Members: []wire.Peer{1, 2, 3}}
		d.state.Shards = append(d.state.Shards, &ledger.Shard{ShardState: state})
	}
	d.state.Nodes = []*ledger.Node{nil, {Boot: 1}, {Boot: 1}, {Boot: 1}, {Boot: 1}}
	var err error
	if d.units, err = commitment.Prepare(jobs); err != nil {
		t.Fatal(err)
	}
	return d
}

// times returns the commitment of a shard with n in slot 0.
func (d *desk) times(shard uint32, n int64) wire.Commitment {
	scale := func(p commitment.Point) commitment.Point { return *p.ScalarMultiplication(&p, big.NewInt(n)) }
	m := wire.Commitment{Data: scale(d.units[shard].Data)}
	for _, p := range d.units[shard].Terms {
		m.Terms = append(m.Terms, scale(p))
	}
	return m
}

// parse reads a shard's parts. "a1/2" offers one of the two operations of transaction a, "b1/2<a" also needs
// a, "b1/2?a" writes what a checks, and "c!" has failed its condition.
// Part i adds i to slot 0, so the first is as a check.
func (d *desk) parse(shard uint32, text string) *wire.Offers {
	o, names, all := &wire.Offers{Epoch: d.state.Epoch + 1, Units: []wire.Unit{wire.UnitOf(d.times(shard, 1))}}, "", int64(100)
	for i, word := range strings.Fields(text) {
		if names += word[:1]; word[1] == '!' {
			o.Failed = append(o.Failed, wire.Fingerprint{word[0]})
			continue
		}
		offer := wire.Offer{
			Part: uint16(i), Fingerprint: wire.Fingerprint{word[0]}, Here: word[1] - '0', Total: word[3] - '0',
		}
		if all += int64(i); i > 0 {
			offer.Moves = []wire.Move{{By: *new(commitment.Scalar).SetInt64(int64(i))}}
		}
		list := &offer.Needs
		if strings.Contains(word, "?") {
			list = &offer.Checkers
		}
		for _, name := range strings.TrimLeft(word[4:], "<?") {
			*list = append(*list, uint16(strings.IndexRune(names, name)))
		}
		o.List = append(o.List, offer)
	}
	o.All = d.times(shard, all)
	o.Hash = o.Sum()
	return o
}

func reverseTerms(unit *wire.Unit) {
	m := unit.Open()
	slices.Reverse(m.Terms)
	*unit = wire.UnitOf(m)
}

// A round is all that goes into one seal. A test may spoil it.
type round struct {
	seal            ledger.Seal
	primary, backup [shards]wire.Attestation
	backer          wire.Peer
	mostReports     int
	granting        bool
	book            *offers.Book
}

// seal takes the shards' parts, between bars. It returns what became of each shard's, between bars: a taken
// transaction's name, with - if it is doomed instead, or with a + for each epoch of its favour, or a ~ if that is blamed.
func (d *desk) seal(parts string, spoil func(*round)) string {
	d.Helper()
	r := round{seal: ledger.Seal{Epoch: d.state.Epoch + 1}, backer: 2, mostReports: 100, book: &d.Book}
	texts := strings.Split(parts, "|")
	for i, text := range texts {
		shard, head, plain := uint32(i), wire.Position{Seq: r.seal.Epoch}, d.times(uint32(i), 100)
		o := d.parse(shard, text)
		r.primary[i] = wire.Attestation{Shard: shard, Head: head, IDs: wire.Hash{uint8(i % 2)}, Offers: o}
		r.backup[i] = wire.Attestation{Shard: shard, Head: head, Offers: &wire.Offers{Epoch: o.Epoch, Hash: o.Hash}}
		r.seal.Cuts = append(r.seal.Cuts, ledger.Cut{
			Shard: shard, Head: head, Primary: ledger.NodeBoot{Node: 1}, Backup: ledger.NodeBoot{Node: 2},
			Sums: ledger.Sums{Data: plain.Data, Top: plain.Terms[1:]}, IDs: wire.Hash{1},
		})
	}
	if spoil != nil {
		spoil(&r)
	}
	for i := range texts {
		d.Hear(&d.state, ledger.NodeBoot{Node: 1}, &r.primary[i], 0)
		d.Hear(&d.state, ledger.NodeBoot{Node: r.backer}, &r.backup[i], 0)
	}
	lists, _ := d.Unchecked(&d.state, r.mostReports, 0)
	for _, l := range lists {
		reports := l.Reports()
		l.Judge(reports != nil && d.setup.Checker.CheckLists([]uint32{l.Shard}, [][]commitment.Report{reports}, rand.NewChaCha8([32]byte{1})) == nil)
	}
	foreseen := slices.Clone(r.seal.Cuts)
	for i := range foreseen {
		d.Foresee(&d.state, &foreseen[i])
	}
	d.Choose(&d.state, &r.seal, func(s *ledger.Shard) bool { return r.granting && s.Shard == 1 }, func(shards []uint32, units [][]commitment.Report) []int {
		d.checkedAtSeal += len(slices.Concat(units...))
		return d.setup.Checker.CheckLists(shards, units, rand.NewChaCha8([32]byte{2}))
	})
	d.state.Epoch++
	d.Sealed(d.state.Epoch)
	fates := make([]string, len(texts))
	for _, cut := range r.seal.Cuts {
		fates[cut.Shard] = d.fates(&cut, strings.Fields(texts[cut.Shard]))
		if guess := &foreseen[cut.Shard]; guess.Second != nil && cut.Second != nil && slices.Equal(guess.Second.Taken, cut.Second.Taken) && cut.Plain() {
			if d.foreseen++; !(*ledger.StagedCut)(guess).Is(&cut) {
				d.Errorf("shard %d takes all its offers, but not as was foreseen", cut.Shard)
			}
		}
	}
	return strings.Join(fates, "|")
}

// fates also requires that a second outcome is the sum of what it takes.
func (d *desk) fates(cut *ledger.Cut, words []string) (fates string) {
	d.Helper()
	sum, taken := int64(100), []wire.Fingerprint(nil)
	for i, word := range words {
		if cut.Second != nil && cut.Second.Taken.Has(i) {
			fates, sum, taken = fates+word[:1], sum+int64(i), append(taken, wire.Fingerprint{word[0]})
		}
		if rank := int(cut.Favoured.Of(i)); rank > 0 {
			fates += word[:1] + strings.Repeat([]string{"~", "+"}[rank/128], rank%128)
		}
		if cut.Doomed.Has(i) {
			fates += word[:1] + "-"
		}
	}
	if got, want := cut.Second, d.times(cut.Shard, sum); got != nil && (len(taken) == 0 || got.Data != want.Data ||
		!slices.Equal(got.Top, want.Terms[1:]) || got.IDs != wire.CommittedIDs(cut.IDs, taken)) {
		d.Errorf("shard %d: the second outcome is not that of %q", cut.Shard, fates)
	}
	return fates
}

func TestOnlyWholeTransactionsAreTaken(t *testing.T) {
	for _, c := range []struct{ name, parts, want string }{
		{"one shard", "b2/2 a1/1", "ba"},
		{"three shards", "a1/4 b1/2|b1/2 a2/4|a1/4", "ab|ba|a"},
		{"a part is missing", "a1/3 b1/2|a1/3 b1/2", "b|b"},
		{"operations count, not shards", "a1/3|a1/3|", "||"},
		{"too many operations", "a1/2|a1/2|a1/2", "||"},
		{"totals that differ", "a1/2|a1/3", "|"},
		{"one part twice", "a1/2 a1/2", ""},
		{"a need that is met", "a1/2 b1/2<a|a1/2 b1/2", "ab|ab"},
		{"a need that is not", "a1/2 b1/2<a c1/1|b1/2", "b+c|b+"},
		{"one of two needs", "a1/1 b1/2 c1/1<ab", "ac+"},
		{"a drop goes back and forth", "c1/2 d1/1<c|b1/2 c1/2<b|a1/2 b1/2<a", "c+d+|b+c+|b+"},
		{"a circle of needs", "a1/2 b1/2<a|b1/2 a1/2<b", "ab|ba"},
		{"a write after a check", "a1/1 b1/2?a c1/1<b|b1/2", "ab+c+|b+"},
		{"a check that is not whole", "a1/2 b1/1?a", "b"},
		{"a check that is dropped", "x1/2 a1/2<x|a1/2 b1/1?a", "|b"},
		{"a writer is favoured over its checker", "x1/2 a1/2<x b1/2<a|a1/2 b1/2?a", "b+|b+"},
		{"each checks what the other writes", "a1/2 b1/2?a|b1/2 a1/2?b", "a|a"},
		{"a failed condition", "a! b1/2|a1/2 b1/2<a", "b+|a-b+"},
		{"a false word of failure", "a1/2|a1/2|a!", "a|a|"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := newDesk(t).seal(c.parts, nil); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestOffersThatMustNotCount(t *testing.T) {
	rehash := func(r *round) {
		hash := r.primary[1].Offers.Sum()
		r.primary[1].Offers.Hash, r.backup[1].Offers.Hash = hash, hash
	}
	for name, spoil := range map[string]func(*round){
		"no cut":             func(r *round) { r.seal.Cuts = r.seal.Cuts[:1] },
		"a later batch":      func(r *round) { r.seal.Cuts[1].Head.Seq++ },
		"another base":       func(r *round) { r.seal.Cuts[1].BaseSeq++ },
		"a split":            func(r *round) { r.seal.Cuts[1].Split = new(ledger.Split) },
		"a past epoch":       func(r *round) { r.primary[1].Offers.Epoch--; r.backup[1].Offers.Epoch-- },
		"a later epoch":      func(r *round) { r.primary[1].Offers.Epoch++; r.backup[1].Offers.Epoch++ },
		"no backup":          func(r *round) { r.backup[1].Offers = nil },
		"a backup's epoch":   func(r *round) { r.backup[1].Offers.Epoch++ },
		"a backup's head":    func(r *round) { r.backup[1].Head.Hash[0]++ },
		"a backup's hash":    func(r *round) { r.backup[1].Offers.Hash[0]++ },
		"an unattested one":  func(r *round) { r.primary[1].Offers.List[1].Fingerprint[1]++ },
		"false terms":        func(r *round) { slices.Reverse(r.primary[1].Offers.All.Terms) },
		"a unit's terms":     func(r *round) { reverseTerms(&r.primary[1].Offers.Units[0]) },
		"no terms":           func(r *round) { r.primary[1].Offers.All.Terms = nil },
		"a later need":       func(r *round) { r.primary[1].Offers.List[0].Needs = []uint16{1}; rehash(r) },
		"a later checker":    func(r *round) { r.primary[1].Offers.List[0].Checkers = []uint16{2000}; rehash(r) },
		"a part too high":    func(r *round) { r.primary[1].Offers.List[1].Part = wire.MaxParts; rehash(r) },
		"unchecked":          func(r *round) { r.mostReports = 1 },
		"a grant":            func(r *round) { r.granting = true },
		"a hand-back":        func(r *round) { r.seal.Changes = []ledger.Change{{Kind: ledger.HandBack, Shard: 1}} },
		"an unattested sum":  func(r *round) { r.primary[1].Offers.All = r.primary[1].Offers.Units[0].Open() },
		"an unattested unit": func(r *round) { r.primary[1].Offers.Units[0] = wire.UnitOf(r.primary[1].Offers.All) },
		"an unattested move": func(r *round) { r.primary[1].Offers.List[1].Moves[0].By.SetInt64(7) },
		"a unit, no terms": func(r *round) {
			r.primary[1].Offers.Units[0] = wire.UnitOf(wire.Commitment{Data: r.primary[1].Offers.Units[0].Open().Data})
		},
		"a unit off the curve": func(r *round) { r.primary[1].Offers.Units[0][100]++ },
		"a move, no unit":      func(r *round) { r.primary[1].Offers.Units = nil; rehash(r) },
		"a new boot": func(r *round) {
			r.seal.Cuts[1].Backup.Node = 3
			r.book.HearHello(&ledger.Node{PeerInfo: wire.PeerInfo{ID: 3}, Boot: 1}, &wire.Hello{Boot: 2, Replaces: 1})
			r.book.HearHello(&ledger.Node{PeerInfo: wire.PeerInfo{ID: 2}, Boot: 1}, &wire.Hello{Boot: 1, Replaces: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, parts := newDesk(t), "a1/2 b1/1|a1/2 c1/1"
			if got, want := d.seal(parts, spoil), "b|"; got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			d.seal("", nil)
			if got, want := d.seal(parts, nil), "ab|ac"; got != want {
				t.Errorf("later: got %q, want %q", got, want)
			}
		})
	}
	for _, backer := range []wire.Peer{1, 4} {
		if got := newDesk(t).seal("a1/1", func(r *round) { r.backer = backer }); got != "" {
			t.Errorf("with the word of %v, %q was taken", backer, got)
		}
	}
}

func TestHintsAcrossEpochs(t *testing.T) {
	type epoch struct {
		parts, want string
		interim     bool
	}
	stuck := epoch{parts: "x1/2 c1/2<x d1/2<x|c1/2|d1/2", want: "c+d+|c+|d+"}
	for name, epochs := range map[string][]epoch{
		"a favoured part that is offered": {stuck, {parts: "c1/2 d1/2|c1/2|d1/2", want: "cd|c|d"}, stuck},
		"a streak, and its end": {
			stuck, {parts: stuck.parts, want: "c++d++|c++|d++"},
			{parts: "x1/2 c1/2<x d1/2<x|c1/2|", want: "c+++|c+++|"}, {parts: stuck.parts, want: "c++++d~|c++++|d~"},
		},
		"blame ends": slices.Concat(
			[]epoch{stuck, {parts: "c1/2 d1/2||d1/2", want: "d||d"}}, slices.Repeat([]epoch{{parts: "", want: ""}}, 30),
			[]epoch{{parts: stuck.parts, want: "c~d+|c~|d+"}, {parts: stuck.parts, want: "c++d++|c++|d++"}}),
		"one whose condition fails": {stuck, {parts: "c1/2 d1/2|c!|d1/2", want: "c-d||d"}, {parts: "x1/2 e1/2<x|e1/2", want: "e+|e+"}},
		"an interim seal":           {stuck, {parts: stuck.parts, want: "c++d++|c++|d++", interim: true}},
		"a failure is remembered, for a while": slices.Concat(
			[]epoch{{parts: "a!|", want: "|"}}, slices.Repeat([]epoch{{parts: "|a1/2", want: "|a-"}}, 10),
			[]epoch{{parts: "|a1/2", want: "|"}}),
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			for i, e := range epochs {
				if got := d.seal(e.parts, func(r *round) { r.seal.Interim = e.interim }); got != e.want {
					t.Fatalf("epoch %d: got %q, want %q", i+1, got, e.want)
				}
			}
		})
	}
}

func TestACutIsStagedOnlyWithTheOffersThatItsBacklogAnnounces(t *testing.T) {
	d, cut := newDesk(t), &ledger.Cut{}
	if !d.Foresee(&d.state, cut) || cut.Second != nil {
		t.Error("the cut of a shard without parts is not staged as it is")
	}
	d.HearBacklog(&d.state, 1, &wire.Backlog{Parts: []wire.WaitingPart{{InRound: true}}}, 0)
	if d.Foresee(&d.state, cut) {
		t.Error("a cut is staged that its shard's offers will replace")
	}
	if d.seal("a1/2 b1/2|a1/2 b1/2 c1/2", nil); d.foreseen != 1 || !d.Foresee(&d.state, cut) {
		t.Errorf("%d cuts were foreseen, want 1, or offers are still awaited after their seal", d.foreseen)
	}
}

// A unit plays no part in an outcome unless it is subtracted. The desk requires that each outcome has the right terms.
func TestT6NoFalseUnitIsSubtracted(t *testing.T) {
	spoil := func(shards ...int) func(*round) {
		return func(r *round) {
			for _, shard := range shards {
				reverseTerms(&r.primary[shard].Offers.Units[0])
			}
		}
	}
	d := newDesk(t)
	for i, step := range []struct {
		parts   string
		spoil   func(*round)
		want    string
		checked int
	}{
		{"a1/2 b1/1|a1/2 c1/1", spoil(1), "ab|ac", 0},
		{"a1/2 b1/1|a1/2 c1/1 d1/2", nil, "ab|ac", 1},
		// Shard 0 has nothing to subtract until the offers of shard 1 cease to count.
		{"b1/1 a1/2|c1/1 a1/2 d1/2", spoil(0, 1), "|", 3},
		// From then on they are checked ahead, so liars cannot delay the seals.
		{"a1/2 b1/1|a1/2 c1/1", spoil(1), "b|", 0},
		{"a1/2 b1/1|a1/2 c1/1 d1/2", nil, "ab|ac", 0},
	} {
		d.checkedAtSeal = 0
		d.PretendManyUnits()
		if got := d.seal(step.parts, step.spoil); got != step.want || d.checkedAtSeal != step.checked {
			t.Errorf("step %d: got %q after checks of %d units, want %q after %d", i, got, d.checkedAtSeal, step.want, step.checked)
		}
	}
}
