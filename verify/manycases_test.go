package verify_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the vectors for proofs about many keys, and for descending ranges.

func keysOf(texts ...string) (keys [][]byte) {
	for _, text := range texts {
		keys = append(keys, []byte(text))
	}
	return keys
}

// part returns the honest proof about the keys at indexes.
func (w *world) part(keys [][]byte, indexes ...int) verify.Part {
	part := verify.Part{Indexes: indexes}
	var proofs [][]byte
	for _, key := range part.Of(keys) {
		proofs = append(proofs, w.prove(string(key)))
	}
	part.Proof = must(proof.Join(w.params.Shape, part.Of(keys), proofs))
	return part
}

func (w *world) manyResult(keys [][]byte) *result {
	want := new(result)
	for _, key := range keys {
		want.Answers = append(want.Answers, w.keyResult(string(key)))
	}
	return want
}

func (w *world) manyCase(name string, keys [][]byte, want *result, parts ...verify.Part) vector {
	root := w.root()
	v := vector{Name: name, Kind: "keys", Root: root[:], Want: want}
	for _, key := range keys {
		v.Keys = append(v.Keys, key)
	}
	for _, part := range parts {
		v.Indexes, v.Proofs = append(v.Indexes, part.Indexes), append(v.Proofs, part.Proof)
	}
	return v
}

func (c vector) many() (keys [][]byte, parts []verify.Part) {
	for _, key := range c.Keys {
		keys = append(keys, key)
	}
	for i, p := range c.Proofs {
		parts = append(parts, verify.Part{Indexes: c.Indexes[i], Proof: p})
	}
	return keys, parts
}

func manyVectors() []vector {
	w := smallWorld()
	keys := keysOf("apple", "yam", "cherry", "fig", "banana", "plum", "kiwi")
	whole, first, rest := w.part(keys, 0, 1, 2, 3, 4, 5, 6), w.part(keys, 4, 0, 2), w.part(keys, 1, 3, 5, 6)
	good := func(name string, keys [][]byte, parts ...verify.Part) vector {
		return w.manyCase(name, keys, w.manyResult(keys), parts...)
	}
	forged := func(name string, parts ...verify.Part) vector { return w.manyCase(name, keys, nil, parts...) }
	edit := func(name string, edit func(runs []proof.Run)) vector {
		runs := must(proof.ParseMany(whole.Proof, smallShape, keys))
		edit(runs)
		return forged(name, verify.Part{Indexes: whole.Indexes, Proof: proof.AppendMany(nil, smallShape, keys, runs)})
	}
	runOf := func(p []byte, key string) proof.Run { return *must(proof.ParseKey(p, smallShape, []byte(key))) }
	pair, twice := keysOf("apple", "b"), keysOf("kiwi", "kiwi")

	return []vector{
		good("many keys in one part", keys, whole),
		good("many keys in two parts", keys, rest, first),
		good("two keys of one page", pair, w.part(pair, 0, 1)),
		good("one key twice", twice, w.part(twice, 0, 1)),

		forged("no parts"),
		forged("a part left out", rest),
		forged("a part twice", rest, first, first),
		forged("one key twice in place of another", rest, w.part(keys, 4, 0, 0)),
		forged("a part about no key", whole, verify.Part{Indexes: []int{}, Proof: []byte{0x16}}),
		forged("an index past the keys", rest, verify.Part{Indexes: []int{4, 0, 7}, Proof: first.Proof}),
		forged("answers swapped", rest, verify.Part{Indexes: []int{0, 4, 2}, Proof: first.Proof}),
		forged("a proof that stops a key short", rest, verify.Part{Indexes: first.Indexes, Proof: w.part(keys, 4, 0).Proof}),
		forged("a part with a trailing byte", verify.Part{Indexes: whole.Indexes, Proof: append(bytes.Clone(whole.Proof), 0)}),
		forged("a part from another epoch", rest, smallWorld("salak").part(keys, 4, 0, 2)),
		edit("one value of many changed", func(r []proof.Run) { r[6].Cells[0].Value = []byte("forged") }),
		edit("a value changed under a shared opening", func(r []proof.Run) { r[4].Cells[0].Value = []byte("forged") }),
		edit("one record of many hidden", func(r []proof.Run) { hideValue(&r[2]) }),
		edit("one record of many hidden by its neighbour", func(r []proof.Run) {
			r[2] = runOf(w.prove("date"), "date")
			hideValue(&r[2])
		}),
		edit("condition 4: one of many outside its deed", func(r []proof.Run) {
			r[5] = runOf(w.proveWith(w.opened(w.shards[2], 0), []byte("plum")), "plum")
		}),
		edit("condition 4: a shared deed widened", func(r []proof.Run) { r[0].DeedHi = nil }),
		edit("condition 5: two of many bad openings that cancel", func(r []proof.Run) { cancelling(&r[1], &r[2]) }),
	}
}

func TestSharedPointsTravelOnce(t *testing.T) {
	w := full()
	keys := w.sample(64, true)
	var proofs [][]byte
	for _, key := range keys {
		proofs = append(proofs, w.prove(string(key)))
	}
	joined := must(proof.Join(w.params.Shape, keys, proofs))
	for i, p := range proofs {
		for _, a := range must(proof.ParseKey(p, w.params.Shape, keys[i])).Opening.A {
			if n := bytes.Count(joined, a[:]); n != 1 {
				t.Errorf("a point is sent %d times", n)
			}
		}
	}
}

func FuzzMany(f *testing.F) {
	w := smallWorld()
	keys := keysOf("apple", "b", "yam")
	f.Add(w.part(keys, 0, 1, 2).Proof)
	f.Fuzz(func(t *testing.T, data []byte) {
		if runs, err := proof.ParseMany(data, smallShape, keys); err == nil {
			wantCanonical(t, proof.AppendMany(nil, smallShape, keys, runs), data)
		}
		got, err := w.verifier.CheckPart(w.root(), keys, data)
		if err == nil && resultOf(&verify.Claim{Answers: got}).String() != w.manyResult(keys).String() {
			t.Errorf("got the false answer %v", got)
		}
	})
}

func descendingVectors() []vector {
	w := smallWorld()
	down := func(start, end string, limit int) verify.Question {
		return verify.Question{Start: []byte(start), End: []byte(end), Limit: limit, Descending: true}
	}
	good := func(name string, q verify.Question, pages int, next string) vector {
		return w.rangeCase(name, q, w.proveRange(q, pages), w.rangeResult(q, next))
	}
	q, all, lastThree, keysOnly := down("ab", "fz", 0), down("", "", 0), down("ab", "fz", 3), down("ab", "h", 0)
	keysOnly.KeysOnly = true
	paged, whole := w.proveRange(q, 1), w.proveRange(all, 4)
	edit := func(name string, edit func([]proof.Run) []proof.Run) vector {
		return w.rangeCase(name, q, w.editedSegment(w.segment(q, 4), edit), nil)
	}
	byRogue := func(q verify.Question) [][]byte {
		return [][]byte{must(proof.AppendRange(nil, []proof.Opened{*w.opened(w.shards[2], 0)}, proof.Question(q), w.value))}
	}
	segmentCase := w.rangeCase("the first segment of a descending range", q, paged[:1], w.rangeResult(q, "f"))
	segmentCase.Kind = "segment"

	return []vector{
		good("descending across pages", q, 4, ""),
		good("descending, a segment for each page", q, 1, ""),
		good("descending through everything", all, 4, ""),
		good("descending, keys only", keysOnly, 4, ""),
		good("the last three", lastThree, 4, "d"),
		good("the last of all", down("", "", 1), 4, "\xff"),
		good("descending from a record, which is left out", down("a", "apple", 0), 4, ""),
		good("descending from just after a record", down("a", "apple\x00", 1), 4, "ap"),
		good("descending from a page's edge", down("b", "c", 0), 4, ""),
		good("descending from a shard's edge", down("e", "g", 0), 4, ""),
		good("descending to a shard's edge", down("g", "h", 0), 4, ""),
		good("descending below the least key", down("", "\x00", 0), 4, ""),
		good("condition 4: the shard before takes over at the deed's start", down("p", "u", 0), 4, ""),
		segmentCase,

		w.rangeCase("the first three as the last three", lastThree, w.proveRange(verify.Question{Start: q.Start, End: q.End, Limit: 3}, 4), nil),
		w.rangeCase("the newest record left out", lastThree, w.proveRange(down("ab", "em", 3), 4), nil),
		w.rangeCase("descending, fewer records than the limit", down("ab", "fz", 4), w.proveRange(lastThree, 4), nil),
		w.rangeCase("descending, more records than the limit", lastThree, w.proveRange(q, 4), nil),
		w.rangeCase("descending, first segment dropped", q, paged[1:], nil),
		w.rangeCase("descending, middle segment dropped", q, slices.Delete(slices.Clone(paged), 1, 2), nil),
		w.rangeCase("descending, last segment dropped", q, paged[:len(paged)-1], nil),
		w.rangeCase("descending, segment repeated", q, slices.Insert(slices.Clone(paged), 1, paged[1]), nil),
		w.rangeCase("descending, segments in ascending order", q, w.proveRange(question("ab", "fz"), 1), nil),
		w.rangeCase("descending, last shard dropped", all, whole[1:], nil),
		edit("descending, middle page dropped", func(r []proof.Run) []proof.Run { return slices.Delete(r, 1, 2) }),
		edit("descending, record hidden behind its hash", func(r []proof.Run) []proof.Run { r[2].Cells[1].HasValue = false; return r }),
		edit("descending, a fence stretched over the last pages", func(r []proof.Run) []proof.Run {
			r[1].Cells[1].Hi = []byte("g")
			return r[:2]
		}),
		w.rangeCase("condition 4: descending from above the deed", down("u", "", 1), byRogue(down("u", "", 1)), nil),
		w.rangeCase("condition 4: descending on below the deed", down("p", "u", 0), byRogue(down("p", "u", 0)), nil),
	}
}

// scatteredKeys returns a proof about n keys of the full shard, moved to random positions
// and given random points. It is false, and takes as long to refuse as that of keys
// from all over a full registry takes to accept.
func (w *fullWorld) scatteredKeys(n int) (keys [][]byte, p []byte) {
	keys, runs := w.sample(n, true), make([]proof.Run, n)
	o := w.opened(w.shards[0], 0)
	point := o.Opening.B
	for i, key := range keys {
		s, at := w.find(key)
		o.Shard, o.Slot, o.Page = rand.Uint32N(fullShards), rand.Uint32N(fullSlots), s.pages[at]
		for j := range o.Opening.A {
			point = plus(point, point)
			o.Opening.A[j], o.Opening.B = point, plus(point, generator())
		}
		runs[i] = *must(proof.ParseKey(w.proveWith(o, key), w.params.Shape, key))
	}
	return keys, proof.AppendMany(nil, w.params.Shape, keys, runs)
}

func BenchmarkCheckPart(b *testing.B) {
	w := full()
	for _, n := range []int{128, 1024} {
		keys, p := w.scatteredKeys(n)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				if _, err := w.verifier.CheckPart(w.root(), keys, p); !strings.Contains(err.Error(), "does not match root") {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(p))/float64(n)-valueBytes, "bytes-a-key-beyond-values")
		})
	}
}
