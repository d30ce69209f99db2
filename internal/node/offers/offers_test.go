package offers_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/offers"
	"github.com/shardroot/shardroot/internal/node/store"
)

const number, pageRecords = 5, 4

// A shard is one replica's real store and opening key.
type shard struct {
	*testing.T
	setup        *committest.Setup
	store        *store.Store
	version      *store.Version
	trial        *store.Trial
	formatFour   bool
	guessedPages int
	favoured     int  // of each batch's parts
	replays      bool // it makes no offers
}

func newShard(t *testing.T, memoryBytes int64) *shard {
	s := &shard{T: t, setup: committest.New(t, committest.Small())}
	var err error
	s.store, err = store.Open(vfs.NewMem(), "store", store.Options{
		Params: s.setup.Params, PageRecords: pageRecords, MemoryBytes: memoryBytes,
	})
	s.must(err)
	t.Cleanup(func() { s.must(s.store.Close()) })
	s.version = s.store.Empty(number, nil, nil)
	s.must(s.store.Commit([]store.VersionEdit{{To: s.version}}))
	return s
}

func (s *shard) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// offer applies a batch, and returns what a member attests of it.
func (s *shard) offer(writes []wire.Write, parts []wire.Txn, primary bool) *wire.Offers {
	var visits []wire.Txn
	if s.formatFour {
		visits = parts
	}
	v, applied, err := s.store.ApplyWith(new(store.Aids), s.version, s.version.Seq()+1, writes, visits)
	s.must(err)
	s.version = v
	s.trial, err = s.store.Try(v, parts)
	s.must(err)
	if s.formatFour {
		s.must(s.trial.Arrange(nil, 0))
	}
	if s.must(s.trial.Arrange(parts, min(s.favoured, len(parts)))); s.replays {
		return nil
	}
	list, err := offers.Make(s.trial, parts, []offers.Plain{{Writes: writes, Applied: applied}})
	s.must(err)
	s.guessedPages = list.All.SlotsUsed()
	attested, err := list.Attest(wire.Commitment(s.reportOf(list.All)), s.setup.Slice(s.T, number), 1, primary)
	s.must(err)
	return attested
}

func (s *shard) take(parts []wire.Txn, taken wire.Bitmap) {
	v, err := s.trial.Take(parts, taken)
	s.must(err)
	s.must(s.store.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}}))
	s.version = v
}

// report computes the commitment from nothing.
func (s *shard) report() commitment.Report { return s.reportOf(s.version) }

func (s *shard) reportOf(v *store.Version) commitment.Report {
	job := commitment.Job{Prover: s.setup.Prover(s.T, number), Seq: v.Seq(), Values: v.Values()}
	reports, err := commitment.Prepare([]commitment.Job{job})
	s.must(err)
	return reports[0]
}

// records returns the hash of each key's value, and the most that one page holds.
func (s *shard) records() (all map[string]wire.Hash, most int) {
	all = map[string]wire.Hash{}
	for i := range s.version.SlotsUsed() {
		p, err := s.store.PageAt(s.version, i)
		s.must(err)
		for _, r := range p.Records {
			all[string(r.Key)] = r.ValueHash
		}
		most = max(most, len(p.Records))
	}
	return all, most
}

// part reads operations such as "+a", "-b" and "?c": a put, a delete, and a check that the key is absent.
func part(ops string) (p wire.Txn) {
	kinds := map[byte]wire.Op{'+': {}, '-': {Kind: wire.OpDelete}, '?': {Kind: wire.OpCheck, Condition: wire.IfAbsent}}
	for word := range strings.FieldsSeq(ops) {
		op := kinds[word[0]]
		op.Key = []byte(word[1:])
		p.Ops = append(p.Ops, op)
	}
	return p
}

func TestT3WhichPartsAreOffered(t *testing.T) {
	for name, test := range map[string]struct {
		plain wire.Write
		parts []string
		want  string // each offer's part and needs
		fails int
	}{
		"two pages":             {parts: []string{"+a", "+x"}, want: "0[] 1[]"},
		"one page":              {parts: []string{"+a", "+x", "+b", "+c +y"}, want: "0[] 1[] 2[0] 3[1 2]"},
		"one key":               {parts: []string{"+a", "-a +x", "+y"}, want: "0[] 2[]"},
		"a check after a write": {parts: []string{"+a", "?a +x"}, want: "0[]"},
		"a write after a check": {parts: []string{"?a ?b +x", "?b", "+a +b", "?a"}, want: "0[] 1[] 2[] not with [0 1]"},
		"two checks":            {parts: []string{"?a", "?a +x", "+b"}, want: "0[] 1[] 2[]"},
		"a false condition":     {parts: []string{"+a ?k1", "+a"}, want: "1[]", fails: 1},
		"over a plain write":    {plain: wire.Write{Key: []byte("a")}, parts: []string{"+a", "+b"}, want: "1[]"},
		"after a plain write":   {plain: wire.Write{Key: []byte("a")}, parts: []string{"?a"}, fails: 1},
		"after a plain delete":  {plain: wire.Write{Key: []byte("k1"), Delete: true}, parts: []string{"?k1"}, want: "0[]"},
		"over a refused write": {
			plain: wire.Write{Key: []byte("k1"), Condition: wire.IfAbsent}, parts: []string{"+k1"}, want: "0[]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t, 1<<20)
			var writes []wire.Write
			for i := range 2 * pageRecords {
				writes = append(writes, wire.Write{Key: fmt.Append(nil, "k", i)})
			}
			s.offer(writes, nil, true)
			if writes = nil; test.plain.Key != nil {
				writes = append(writes, test.plain)
			}
			var parts []wire.Txn
			for _, ops := range test.parts {
				parts = append(parts, part(ops))
			}
			attested := s.offer(writes, parts, true)
			var got []string
			for _, o := range attested.List {
				got = append(got, fmt.Sprintf("%d%v", o.Part, o.Needs))
				if o.Checkers != nil {
					got = append(got, fmt.Sprint("not with ", o.Checkers))
				}
			}
			if strings.Join(got, " ") != test.want || len(attested.Failed) != test.fails {
				t.Errorf("got %q, and %d failed; want %q and %d", got, len(attested.Failed), test.want, test.fails)
			}
		})
	}
}

func inBothFormats(t *testing.T, test func(t *testing.T, formatFour bool)) {
	t.Run("format 4", func(t *testing.T) { test(t, true) })
	t.Run("format 5", func(t *testing.T) { test(t, false) })
}

// The backup has too little memory to keep any page, so it takes other paths through the store.
// A third replica makes no offers, and so has no guess to subtract from.
func TestT7AllTheOffersLessTheDroppedOnesAreTheCommitBatch(t *testing.T) {
	inBothFormats(t, addUpDeltas)
}

func addUpDeltas(t *testing.T, formatFour bool) {
	primary, backup, random := newShard(t, 16<<20), newShard(t, 1<<10), rand.New(rand.NewPCG(1, 2))
	third := newShard(t, 1<<20)
	primary.formatFour, backup.formatFour, third.formatFour, third.replays = formatFour, formatFour, formatFour, true
	want, chained := map[string]wire.Hash{}, 0
	for epoch := range 120 {
		randomOp := func(key int) wire.Op {
			op := wire.Op{Key: fmt.Appendf(nil, "k%02d", key), Value: fmt.Append(nil, random.Int())}
			if random.IntN(5) < 1+epoch/20%2*3 {
				op.Kind, op.Value = wire.OpDelete, nil
			}
			return op
		}
		apply := func(op wire.Op) {
			if want[string(op.Key)] = sha256.Sum256(op.Value); op.Kind == wire.OpDelete {
				delete(want, string(op.Key))
			}
		}
		var writes []wire.Write
		for range random.IntN(3) {
			op := randomOp(random.IntN(80))
			apply(op)
			writes = append(writes, op.Write(wire.RequestID{}))
		}
		parts := make([]wire.Txn, 12)
		for i := range parts {
			for _, key := range slices.Sorted(slices.Values(random.Perm(80)[:1+random.IntN(3)])) {
				parts[i].Ops = append(parts[i].Ops, randomOp(key))
			}
		}
		if !formatFour {
			primary.favoured, backup.favoured, third.favoured = epoch%13, epoch%13, epoch%13
		}
		attested := primary.offer(writes, parts, true)
		if got := backup.offer(writes, parts, false); got.Hash != attested.Hash || got.List != nil {
			t.Fatalf("epoch %d: the backup attests %+v, and the primary %x", epoch, got, attested.Hash)
		}

		third.offer(writes, parts, false)
		var units []wire.Commitment
		for _, unit := range attested.Units {
			units = append(units, unit.Open())
		}
		for _, unit := range append(units, attested.All) {
			if bad := primary.setup.Checker.CheckReports([]uint32{number}, []commitment.Report{commitment.Report(unit)}, rand.NewChaCha8([32]byte{})); bad != nil {
				t.Fatalf("epoch %d: a unit or the sum fails the sealers' check", epoch)
			}
		}
		sum, changes := commitment.Report(attested.All), false
		subtract := func(from *curve.Point, unit curve.Point, by curve.Scalar) {
			from.Sub(from, unit.ScalarMultiplication(&unit, by.BigInt(new(big.Int))))
		}
		var taken wire.Bitmap
		for _, o := range attested.List {
			if random.IntN(4) == 0 || slices.ContainsFunc(o.Needs, func(i uint16) bool { return !taken.Has(int(i)) }) {
				for _, m := range o.Moves {
					subtract(&sum.Data, units[m.Unit].Data, m.By)
					for i := range sum.Terms {
						subtract(&sum.Terms[i], units[m.Unit].Terms[i], m.By)
					}
				}
				continue
			}
			taken.Add(int(o.Part))
			chained, changes = chained+len(o.Needs), changes || o.Writes()
			for _, op := range parts[o.Part].Ops {
				apply(op)
			}
		}
		if !changes {
			sum = primary.report()
		}
		for _, s := range []*shard{third, primary, backup} {
			if s.take(parts, taken); s.version.Totals() != third.version.Totals() {
				t.Fatalf("epoch %d: the totals are %v, and %v without a guess", epoch, s.version.Totals(), third.version.Totals())
			}
			if got := s.report(); got.Data != sum.Data || !slices.Equal(got.Terms, sum.Terms) {
				t.Fatalf("epoch %d: the offers do not add up to the commitment", epoch)
			}
			if got, _ := s.records(); !maps.Equal(got, want) {
				t.Fatalf("epoch %d: the store has other records", epoch)
			}
		}
	}
	if primary.must(primary.store.Check(number, primary.version.Seq())); chained < 50 {
		t.Errorf("only %d offers were taken with one that they need", chained)
	}
}

func TestPagesThatOnlyTransactionsWriteAreSplitAndMerged(t *testing.T) {
	inBothFormats(t, fillAndEmpty)
}

func fillAndEmpty(t *testing.T, formatFour bool) {
	const records = 100
	s := newShard(t, 1<<20)
	s.formatFour = formatFour
	run := func(sign string) {
		for i := 0; i < records; i += 2 {
			parts := []wire.Txn{part(fmt.Sprintf("%s%03d %[1]s%03[3]d", sign, i, i+1))}
			s.offer(nil, parts, true)
			s.take(parts, wire.Bitmap{1})
		}
	}
	run("+")
	if all, most := s.records(); len(all) != records || most > pageRecords+2 || s.version.SlotsUsed() > records/pageRecords {
		t.Errorf("%d records are in %d pages of up to %d", len(all), s.version.SlotsUsed(), most)
	}
	if run("-"); s.version.SlotsUsed() > 2 {
		t.Errorf("no records are in %d pages", s.version.SlotsUsed())
	}
}

func TestT3FavouredPartsNeedNoOthersWhileTheShardHasSlots(t *testing.T) {
	for count, wantNeeds := range map[int]int{20: 0, 55: 0, 100: 100 - 55} { // It has 64 slots.
		s := newShard(t, 16<<20)
		var parts []wire.Txn
		var taken wire.Bitmap
		for i := range count {
			parts = append(parts, part(fmt.Sprintf("+k%02d", i*37%count)))
			taken.Add(i)
		}
		s.favoured = count
		needs := 0
		for _, o := range s.offer(nil, parts, true).List {
			needs += len(o.Needs)
		}
		if needs != wantNeeds {
			t.Errorf("%d favoured parts need %d others, want %d", count, needs, wantNeeds)
		}
		s.take(parts, taken)
		if records, _ := s.records(); len(records) != count {
			t.Errorf("%d favoured parts left %d records", count, len(records))
		}
	}
}

func TestPartsThatPileOnOnePageWaitOnceTheyCostTooMuch(t *testing.T) {
	parts := make([]wire.Txn, 200)
	for i := range parts {
		for k := range wire.MaxTxnKeys {
			parts[i].Ops = append(parts[i].Ops, wire.Op{Key: fmt.Appendf(nil, "%03d/%03d", i, k)})
		}
	}
	if got := len(newShard(t, 1<<20).offer(nil, parts, true).List); got != 128 {
		t.Errorf("%d parts are offered, want 128", got)
	}
}

func TestT3PartsThatChangeNoRecordMoveNoPage(t *testing.T) {
	s := newShard(t, 1<<20)
	run := func(taken wire.Bitmap, parts ...wire.Txn) {
		s.offer(nil, parts, true)
		s.take(parts, taken)
	}
	// The first leaves a page overfull, and the last leaves two that could be one.
	for _, before := range [][]string{{"+a +b +c +d +e +f +g +h +i"}, {"+j", "-b -c -d -e -f"}} {
		for _, ops := range before {
			run(wire.Bitmap{1}, part(ops))
		}
		want := s.report().Data
		pages := s.version.SlotsUsed()
		if run(wire.Bitmap{1}, part("+a -z"), part("-g")); s.guessedPages == pages {
			t.Fatalf("after %q no page is due", before)
		}
		if s.report().Data != want {
			t.Errorf("after %q the commitment has changed, and no record has", before)
		}
	}
}

func TestAPageWithADroppedOfferStaysCached(t *testing.T) {
	s := newShard(t, 1<<20)
	s.offer([]wire.Write{{Key: []byte("a"), Value: []byte("old")}}, nil, true)
	parts := []wire.Txn{part("+b"), part("+a +c")}
	s.offer(nil, parts, true)
	s.take(parts, wire.Bitmap{1})
	reads := s.store.Stats().PageReads
	if s.offer(nil, parts, true); s.store.Stats().PageReads > reads {
		t.Error("the page was read again")
	}
}
