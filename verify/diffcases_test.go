package verify_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the vectors for what a watcher checks: proofs of changes, and diffs.

func changeVectors() []vector {
	before, after, good := oneChange()
	older, newer := before.root(), after.root()
	changes := func(name string, shard uint32, c proof.Changes, want *result) vector {
		return vector{Name: name, Kind: "changes", Shard: shard, Root: older[:], NewerRoot: newer[:], Proofs: []hexBytes{c.Append(nil)}, Want: want}
	}
	forged := func(name string, moves ...proof.Move) vector {
		return changes(name, 7, proof.Changes{Older: good.Older, Newer: good.Newer, Moves: moves}, nil)
	}
	move := good.Moves[0]
	half, elsewhere := move, proof.Move{Slot: move.Slot + 1, By: move.By}
	half.By.Halve()
	return []vector{
		changes("one page changed", 7, good, &result{Slots: []uint32{move.Slot}}),
		changes("no page changed", 0, proof.Changes{Older: before.proveShard(0), Newer: after.proveShard(0)}, &result{}),
		changes("another shard's changes", 0, good, nil),
		forged("a changed page left out"),
		forged("another slot in its place", elsewhere),
		forged("one move too many", move, elsewhere),
		forged("one slot twice", half, half),
		forged("a move of zero", move, proof.Move{Slot: move.Slot + 1}),
		forged("condition 2: a move past the shape", proof.Move{Slot: move.Slot + uint32(smallShape.Slots()), By: move.By}),
	}
}

// recordsIn returns the keys and value hashes that w has in spans.
func (w *world) recordsIn(spans []verify.Span) (records []verify.Record) {
	for _, span := range spans {
		for _, s := range w.shards {
			for _, p := range s.pages {
				for _, r := range p.Within(page.MaxKey(span.Start, s.lo), page.MinBound(span.End, s.hi)) {
					records = append(records, verify.Record{Key: r.Key, ValueHash: r.ValueHash})
				}
			}
		}
	}
	return records
}

// diff proves spans, as far as their first shard has them, to a reader who holds older's records.
func (w *world) diff(older *world, spans []verify.Span, keysOnly bool) []byte {
	first, _ := w.find(spans[0].Start)
	from := proof.DiffSource{
		Newer: func(key []byte) (*proof.Opened, error) {
			if s, i := w.find(key); s == first {
				return w.opened(s, i), nil
			}
			return nil, nil
		},
		Older: func(key []byte) (*page.Page, error) {
			s, i := older.find(key)
			return s.pages[i], nil
		},
	}
	if !keysOnly {
		from.EachValue = func(records []page.Record, yield func([]byte) bool) error {
			for _, r := range records {
				if !yield(w.values[r.ValueHash]) {
					break
				}
			}
			return nil
		}
	}
	return proof.AppendDiff(nil, must(proof.Diff(spans, from)))
}

func spansOf(bounds ...string) (spans []verify.Span) {
	for pair := range slices.Chunk(bounds, 2) {
		spans = append(spans, verify.Span{Start: []byte(pair[0]), End: []byte(pair[1])})
	}
	return spans
}

func (c vector) runDiff(v *verify.Verifier) (*result, error) {
	var spans []verify.Span
	for pair := range slices.Chunk(c.Spans, 2) {
		spans = append(spans, verify.Span{Start: pair[0], End: pair[1]})
	}
	var held []verify.Record
	for _, r := range c.Held {
		held = append(held, verify.Record{Key: r.Key, ValueHash: [32]byte(r.ValueHash)})
	}
	ranges, err := v.CheckDiff(verify.Root(c.Root), spans, held, c.KeysOnly, c.Proofs[0])
	if err != nil {
		return nil, err
	}
	got := new(result)
	for i := range ranges {
		got.Answers = append(got.Answers, resultOf(&verify.Claim{Range: &ranges[i]}))
	}
	return got, nil
}

func diffVectors() []vector {
	// Since older, "abc" and "cherry" have come, "apple" has another value, and "aa", "cab" and "fig" have gone.
	w, older := smallWorld(), newWorld("small", smallShape)
	first := older.page("", "d", "\x00", "a", "aa", "ab", "apple", "apricot", "banana", "cab")
	first.Records[4] = older.record([]byte("apple"), []byte("unripe"))
	older.addShard(0, "", "g", first, older.page("d", "g", "date", "elder", "empty", "fig"))
	for _, s := range w.shards[1:] {
		older.add(s)
	}
	root := w.root()
	diffCase := func(name string, spans []verify.Span, keysOnly bool, p []byte) vector {
		v := vector{Name: name, Kind: "diff", Root: root[:], KeysOnly: keysOnly, Proofs: []hexBytes{p}}
		for _, s := range spans {
			v.Spans = append(v.Spans, s.Start, s.End)
		}
		for _, r := range older.recordsIn(spans) {
			v.Held = append(v.Held, record{Key: r.Key, ValueHash: r.ValueHash[:]})
		}
		return v
	}
	// good takes the next of each span that the diff reaches.
	good := func(name string, spans []verify.Span, keysOnly bool, nexts ...string) vector {
		v := diffCase(name, spans, keysOnly, w.diff(older, spans, keysOnly))
		v.Want = new(result)
		for i, next := range nexts {
			want := w.rangeResult(verify.Question{Start: spans[i].Start, End: spans[i].End, KeysOnly: keysOnly}, next)
			for j, r := range want.Records {
				if !slices.Contains([]string{"abc", "cherry", "apple"}, string(r.Key)) {
					want.Records[j].Value = nil
				}
			}
			v.Want.Answers = append(v.Want.Answers, want)
		}
		return v
	}
	two, whole := spansOf("a", "b", "c", "fz"), spansOf("", "g")
	edit := func(name string, edit func(runs []proof.Run) []proof.Run) vector {
		held := older.recordsIn(whole)
		runs := must(proof.ParseDiff(w.diff(older, whole, false), smallShape, len(held), func(i int) page.Record {
			return page.Record{Key: held[i].Key, ValueHash: held[i].ValueHash}
		}))
		return diffCase(name, whole, false, proof.AppendDiff(nil, edit(runs)))
	}
	const abc, apple = 3, 4 // cells of the first page

	return []vector{
		good("a diff of a whole shard", whole, false, ""),
		good("a diff of two spans", two, false, "", ""),
		good("a diff with keys only", two, true, "", ""),
		good("a diff of two spans in one cell", spansOf("b", "banana", "bb", "bc"), false, "", ""),
		good("a diff that stops with its shard", spansOf("e", "h", "m", "n"), false, "g"),

		diffCase("a diff against other records", two, false, w.diff(w, two, false)),
		diffCase("a diff without its first span", two, false, w.diff(older, two[1:], false)),
		diffCase("a diff that goes on past its spans", two[:1], false, w.diff(older, two, false)),
		diffCase("a diff with its values withheld", two, false, w.diff(older, two, true)),
		diffCase("a diff from the older epoch", whole, false, older.diff(older, whole, false)),
		diffCase("a range proof as a diff", whole, false, w.segment(question("", "g"), 4)),
		edit("a new record left out", func(r []proof.Run) []proof.Run {
			r[0].Cells = slices.Delete(r[0].Cells, abc, abc+1)
			r[0].PageCells--
			return r
		}),
		edit("a changed record shown as held", func(r []proof.Run) []proof.Run {
			r[0].Cells[apple].Held, r[0].Cells[apple+1].Skipped = true, 0
			return r
		}),
		edit("a deleted record shown as held", func(r []proof.Run) []proof.Run {
			r[3].Cells[0].Held = true
			return r
		}),
		edit("a changed value forged", func(r []proof.Run) []proof.Run { r[0].Cells[apple].Value = []byte("worm"); return r }),
		edit("a changed page dropped", func(r []proof.Run) []proof.Run {
			r[2].Cells[0].Skipped += 2
			return slices.Delete(r, 1, 2)
		}),
		edit("more records kept than are held", func(r []proof.Run) []proof.Run { r[2].Cells[0].Skipped = 100; return r }),
	}
}

func TestDiffsShowTheTruthAgainstAnyOlderState(t *testing.T) {
	empty := newWorld("model", smallShape)
	rapid.Check(t, func(t *rapid.T) {
		m, older := drawModel(t, empty), drawModel(t, empty)
		bounds := slices.Concat([]string{""}, sortedKeys(t, 7), []string{""})
		for spans := spansOf(bounds[len(bounds)%2:]...); len(spans) > 0; {
			held := older.recordsIn(spans)
			ranges, err := m.verifier.CheckDiff(m.root(), spans, held, false, m.diff(older.world, spans, false))
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range ranges {
				m.checkTrue(t, verify.Question{Start: spans[0].Start, End: spans[0].End, KeysOnly: true}, &r)
				for _, record := range r.Records {
					if slices.Contains(older.keys, string(record.Key)) != (record.Value == nil) {
						t.Fatalf("key %q came with the value %q", record.Key, record.Value)
					}
				}
				if spans[0].Start = r.Next; r.Complete {
					spans = spans[1:]
				}
			}
		}
	})
}

// Readers are promised that a link which carries half a MiB in time will do.
func TestADiffIsNoLargerThanASegment(t *testing.T) {
	for _, test := range []struct{ keyBytes, valueBytes int }{{10, 10_000}, {1000, 1000}} {
		w := newWorld("large", smallShape)
		older, pages := w.fresh(), make([]*page.Page, 4)
		older.addShard(0, "", "", older.page("", ""))
		bounds := []string{"", "1", "2", "3", ""}
		for i := range pages {
			pages[i] = w.page(bounds[i], bounds[i+1])
			for j := range 120 {
				key := fmt.Appendf(nil, "%d%0*d", i, test.keyBytes-1, j)
				pages[i].Records = append(pages[i].Records, w.record(key, bytes.Repeat([]byte{'v'}, test.valueBytes)))
			}
		}
		w.addShard(0, "", "", pages...)
		records := 0
		for spans := spansOf("", ""); ; {
			diff := w.diff(older, spans, false)
			ranges := must(w.verifier.CheckDiff(w.root(), spans, nil, false, diff))
			if len(diff) > 600<<10 {
				t.Fatalf("%+v: a diff has %d bytes", test, len(diff))
			}
			if records, spans[0].Start = records+len(ranges[0].Records), ranges[0].Next; ranges[0].Complete {
				break
			}
		}
		if records != 480 {
			t.Errorf("%+v: got %d records, want 480", test, records)
		}
	}
}

func FuzzDiff(f *testing.F) {
	w, spans := smallWorld(), spansOf("a", "b", "c", "fz")
	held := w.recordsIn(spans)
	f.Add(w.diff(w, spans, false))
	f.Fuzz(func(t *testing.T, data []byte) {
		runs, err := proof.ParseDiff(data, smallShape, len(held), func(i int) page.Record { return page.Record{Key: held[i].Key} })
		if err == nil {
			wantCanonical(t, proof.AppendDiff(nil, runs), data)
		}
		ranges, _ := w.verifier.CheckDiff(w.root(), spans, held, true, data)
		for i := range ranges {
			w.wantTrueRange(t, verify.Question{Start: spans[i].Start, End: spans[i].End, KeysOnly: true}, &ranges[i])
		}
	})
}
