package verify_test

import (
	"bytes"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the vectors for proofs. Each states its expected answer from
// the world's contents, never from what the verifier says.

func (w *world) keyCase(name, key string, p []byte, want *result) vector {
	root := w.root()
	return vector{Name: name, Kind: "key", Root: root[:], Key: []byte(key), Proofs: []hexBytes{p}, Want: want}
}

func (w *world) keyResult(key string) *result {
	s, i := w.find([]byte(key))
	cell := s.pages[i].Cell(s.pages[i].Find([]byte(key)))
	want := &result{Present: new(string(cell.Key) == key)}
	if *want.Present {
		want.Value = w.values[cell.ValueHash]
	}
	return want
}

func (w *world) goodKey(name, key string) vector {
	return w.keyCase(name, key, w.prove(key), w.keyResult(key))
}

// edited returns the honest proof for from, changed by edit, as a proof about to.
func (w *world) edited(from, to string, edit func(*proof.Run)) []byte {
	r := must(proof.ParseKey(w.prove(from), w.params.Shape, []byte(from)))
	edit(r)
	return r.AppendKey(nil, []byte(to))
}

func hideValue(r *proof.Run) { r.Cells[0].HasValue = false }

func keyVectors() []vector {
	w := smallWorld()
	rogue := w.opened(w.shards[2], 0)
	forged := func(name, key string, p []byte) vector { return w.keyCase(name, key, p, nil) }
	edit := func(name, from, to string, edit func(*proof.Run)) vector {
		return forged(name, to, w.edited(from, to, edit))
	}
	good := w.prove("apple")

	unused := &proof.Opened{Shard: 0, Slot: 1, DeedHi: []byte("g"), Page: w.page("", "g"), Opening: w.open(w.params.Digits(0, 1))}
	spare := &proof.Opened{Shard: 3, Page: w.page("", ""), Opening: w.open(w.params.Digits(3, 0))}
	widened, borrowed := *rogue, *rogue
	widened.DeedLo, widened.DeedHi = nil, nil
	borrowed.DeedLo, borrowed.DeedHi = []byte("g"), []byte("t")
	dropped := w.opened(w.shards[0], 1)
	dropped.Page = w.page("c", "e", "date")
	otherRoot := forged("another epoch's root", "apple", good)
	root := smallWorld("salak").root()
	otherRoot.Root = root[:]

	return []vector{
		w.goodKey("record", "apple"),
		w.goodKey("record with the least key", "\x00"),
		w.goodKey("record that is a prefix of the next", "ab"),
		w.goodKey("record with an empty value", "empty"),
		w.goodKey("record at a shard's first key", "g"),
		w.goodKey("record with the longest key", longKey),
		w.goodKey("record in the unbounded page", "\xff\xff"),
		w.goodKey("record in the deed of a shard whose page overreaches", "tomato"),
		w.goodKey("absence before a cell's record", "b"),
		w.goodKey("absence after a cell's record", "apples"),
		w.goodKey("absence at a page's first key", "c"),
		w.goodKey("absence at a page's end", "b\xff\xff"),
		w.goodKey("absence in an empty page", "fig"),
		w.goodKey("absence beside the longest key", "s"),
		w.goodKey("absence after the last record", "\xff\xff\xff"),
		w.keyCase("condition 6: another valid opening", "apple", w.proveWith(w.malleated("apple"), []byte("apple")), w.keyResult("apple")),

		otherRoot,
		forged("another key's record", "apply", good),
		forged("empty proof", "apple", nil),
		forged("truncated", "apple", good[:len(good)-1]),
		forged("trailing byte", "apple", append(bytes.Clone(good), 0)),
		forged("unknown version", "apple", slices.Concat([]byte{0x21}, good[1:])),
		forged("condition 6: padded varint", "apple", slices.Concat([]byte{0x11, 0x80, 0x00}, good[2:])),
		edit("changed value", "apple", "apple", func(r *proof.Run) { r.Cells[0].Value = []byte("worm") }),
		edit("absence shown by the key's own cell", "apple", "apple", hideValue),
		edit("absence shown by the left neighbour", "abc", "apple", hideValue),
		edit("absence shown by the right neighbour", "apricot", "apple", hideValue),
		edit("absence by a stretched neighbour", "abc", "apple", func(r *proof.Run) { hideValue(r); r.Cells[0].Hi = []byte("b") }),
		edit("absence by a shortened key", "apple", "apple", func(r *proof.Run) { hideValue(r); r.Cells[0].Key = []byte("appl") }),
		edit("page edge: absence shown by the page before", "banana", "cherry", hideValue),
		edit("page edge: its fence stretched", "banana", "cherry", func(r *proof.Run) { hideValue(r); r.Cells[0].Hi = nil }),
		edit("shard edge: absence shown by the shard before", "fig", "g", hideValue),
		forged("dropped record", "cherry", w.proveWith(dropped, []byte("cherry"))),
		edit("changed cell count", "apple", "apple", func(r *proof.Run) { r.PageCells++ }),
		edit("cell past its page's end", "yam", "yam", func(r *proof.Run) { r.First = r.PageCells }),
		edit("another slot", "apple", "apple", func(r *proof.Run) { r.Slot++ }),
		edit("condition 2: shard past the shape", "apple", "apple", func(r *proof.Run) { r.Shard += uint32(w.params.Shards()) }),
		edit("condition 2: slot past the shape", "apple", "apple", func(r *proof.Run) { r.Slot += uint32(w.params.Slots()) }),
		forged("condition 3: an unused slot as an empty page", "apple", w.proveWith(unused, []byte("apple"))),
		forged("condition 3: an unused shard number as an empty shard", "apple", w.proveWith(spare, []byte("apple"))),
		forged("condition 4: record below the deed", "plum", w.proveWith(rogue, []byte("plum"))),
		forged("condition 4: record above the deed", "zz", w.proveWith(rogue, []byte("zz"))),
		forged("condition 4: absence outside the deed", "apple", w.proveWith(rogue, []byte("apple"))),
		forged("condition 4: absence at the deed's end", "w", w.proveWith(rogue, []byte("w"))),
		forged("condition 4: widened deed", "plum", w.proveWith(&widened, []byte("plum"))),
		forged("condition 4: another shard's deed", "plum", w.proveWith(&borrowed, []byte("plum"))),
		edit("all points the identity", "apple", "apple", func(r *proof.Run) {
			r.Opening = proof.Compress(scheme.Opening{A: make([]scheme.Point, w.params.Levels())})
		}),
		edit("point not on the curve", "apple", "apple", func(r *proof.Run) { r.Opening.B = proof.Point{0: 0x80, 31: 4} }),
		edit("condition 6: point without flags", "apple", "apple", func(r *proof.Run) { r.Opening.B[0] &= 0x3f }),
		w.unreducedCase(),
	}
}

// malleated returns key's page with another opening that is just as valid.
func (w *world) malleated(key string) *proof.Opened {
	o := w.opened(w.find([]byte(key)))
	h := w.params.SlotBase(o.Shard, o.Slot)
	o.Opening.A[0] = plus(o.Opening.A[0], h)
	o.Opening.B = minus(o.Opening.B, w.keyed(h, 0, w.params.TopDigits(o.Shard)[0]))
	return o
}

// unreducedCase returns a good proof with the field's modulus added to one x coordinate.
func (w *world) unreducedCase() vector {
	for _, key := range smallKeys {
		for i, a := range w.opened(w.find([]byte(key))).Opening.A {
			x := a.X.BigInt(fp.Modulus())
			if x.Add(x, fp.Modulus()).BitLen() <= 254 && !a.IsInfinity() {
				return w.keyCase("condition 6: x not below p", key, w.edited(key, key, func(r *proof.Run) {
					flags := r.Opening.A[i][0] & 0xc0
					x.FillBytes(r.Opening.A[i][:])
					r.Opening.A[i][0] |= flags
				}), nil)
			}
		}
	}
	panic("no coordinate is small enough")
}

// identityVectors come from a registry with one page, where every point of an opening is the identity.
func identityVectors() (*world, []vector) {
	w := newWorld("lone", scheme.Shape{Top: []int{2}, Lower: []int{2}})
	w.addShard(0, "", "", w.page("", ""))
	return w, []vector{
		w.goodKey("condition 6: an opening of identities", "a"),
		w.rangeCase("the whole of an empty registry", verify.Question{}, w.proveRange(verify.Question{}, 1), &result{Complete: new(true)}),
		w.keyCase("condition 6: identity with a stray bit", "a", w.edited("a", "a", func(r *proof.Run) { r.Opening.B[31] = 1 }), nil),
		w.keyCase("condition 6: identity as zeros", "a", w.edited("a", "a", func(r *proof.Run) { r.Opening.B[0] = 0 }), nil),
	}
}

func (w *world) rangeCase(name string, q verify.Question, segments [][]byte, want *result) vector {
	root := w.root()
	v := vector{Name: name, Kind: "range", Root: root[:], Start: q.Start, End: q.End, Limit: q.Limit, KeysOnly: q.KeysOnly, Descending: q.Descending, Want: want}
	for _, s := range segments {
		v.Proofs = append(v.Proofs, s)
	}
	return v
}

// rangeResult is the answer to q in smallWorld, complete unless next is given.
func (w *world) rangeResult(q verify.Question, next string) *result {
	want := &result{Complete: new(next == ""), Next: []byte(next)}
	for _, key := range smallKeys {
		if page.Within([]byte(key), q.Start, q.End) && (next == "" || key < next != q.Descending) {
			r := w.record([]byte(key), valueOf(key))
			want.Records = append(want.Records, record{Key: r.Key, ValueHash: r.ValueHash[:]})
			if !q.KeysOnly {
				want.Records[len(want.Records)-1].Value = valueOf(key)
			}
		}
	}
	if q.Descending {
		slices.Reverse(want.Records)
	}
	return want
}

func (w *world) editedSegment(segment []byte, edit func([]proof.Run) []proof.Run) [][]byte {
	return [][]byte{proof.AppendRuns(nil, edit(must(proof.ParseRange(segment, w.params.Shape))))}
}

// cancelling makes two openings wrong by opposite amounts, so that their plain sum is right.
func cancelling(a, b *proof.Run) {
	up, down := plus(must(scheme.Decompress(a.Opening.B)), generator()), minus(must(scheme.Decompress(b.Opening.B)), generator())
	a.Opening.B, b.Opening.B = up.Bytes(), down.Bytes()
}

func rangeVectors() []vector {
	w := smallWorld()
	good := func(name string, q verify.Question, pages int, next string) vector {
		return w.rangeCase(name, q, w.proveRange(q, pages), w.rangeResult(q, next))
	}
	all, q := verify.Question{}, question("ab", "fz")
	keysOnly, limited := verify.Question{Start: q.Start, End: q.End, KeysOnly: true}, verify.Question{Start: q.Start, End: q.End, Limit: 3}
	one, paged, whole := w.segment(q, 4), w.proveRange(q, 1), w.proveRange(all, 4)
	edit := func(name string, edit func(runs []proof.Run)) vector {
		return w.rangeCase(name, q, w.editedSegment(one, func(r []proof.Run) []proof.Run { edit(r); return r }), nil)
	}
	without := func(name string, i int) vector {
		return w.rangeCase(name, q, w.editedSegment(one, func(r []proof.Run) []proof.Run { return slices.Delete(r, i, i+1) }), nil)
	}
	byRogue := func(q verify.Question) [][]byte {
		return [][]byte{must(proof.AppendRange(nil, []proof.Opened{*w.opened(w.shards[2], 0)}, proof.Question(q), w.value))}
	}
	across := question("elder", "h")
	twoShards := must(proof.AppendRange(nil, []proof.Opened{*w.opened(w.shards[0], 2), *w.opened(w.shards[0], 3), *w.opened(w.shards[1], 0)}, proof.Question(across), w.value))
	// The overreaching shard's last cell in its deed runs on to "z", past the deed's end at "w".
	pastDeed := question("u", "z")
	segmentCase := w.rangeCase("the first segment of a range", q, paged[:1], w.rangeResult(q, "c"))
	segmentCase.Kind = "segment"

	return []vector{
		good("inside one page", question("ab", "apricot"), 4, ""),
		good("across pages", q, 4, ""),
		good("a segment for each page", q, 1, ""),
		good("from just after a record", question("apple\x00", "d"), 4, ""),
		good("between two records", question("applf", "aq"), 4, ""),
		good("up to a page's edge", question("b", "c"), 4, ""),
		good("up to a shard's edge", question("e", "g"), 4, ""),
		good("an empty page", question("f", "g"), 4, ""),
		good("a prefix", verify.Prefix([]byte("ap")), 4, ""),
		good("a prefix with no end", verify.Prefix([]byte("\xff")), 4, ""),
		good("keys only", keysOnly, 4, ""),
		good("stopped by the limit", limited, 4, "apr"),
		good("limit reached at a shard's edge", verify.Question{Start: []byte("pear"), Limit: 2}, 4, "t"),
		good("limit reached at the end", verify.Question{Start: []byte("y"), Limit: 2}, 4, ""),
		good("condition 4: the next shard takes over at the deed's end", pastDeed, 4, ""),
		w.rangeCase("two shards in one segment", across, [][]byte{twoShards}, w.rangeResult(across, "")),
		w.rangeCase("everything", all, whole, w.rangeResult(all, "")),
		segmentCase,

		w.rangeCase("no segments", q, nil, nil),
		w.rangeCase("first segment dropped", q, paged[1:], nil),
		w.rangeCase("middle segment dropped", q, slices.Delete(slices.Clone(paged), 1, 2), nil),
		w.rangeCase("last segment dropped", q, paged[:len(paged)-1], nil),
		w.rangeCase("segment repeated", q, slices.Insert(slices.Clone(paged), 1, paged[1]), nil),
		w.rangeCase("segment past the end", q, append(slices.Clone(paged), w.segment(question("g", "h"), 1)), nil),
		w.rangeCase("segment from another epoch", q, append(paged[:3:3], smallWorld("salak").segment(question("f", "fz"), 1)), nil),
		w.rangeCase("shard dropped", all, slices.Delete(slices.Clone(whole), 1, 2), nil),
		w.rangeCase("fewer records than the limit", verify.Question{Start: q.Start, End: q.End, Limit: 4}, w.proveRange(limited, 4), nil),
		w.rangeCase("more records than the limit", limited, [][]byte{one}, nil),
		w.rangeCase("values withheld", q, w.proveRange(keysOnly, 4), nil),
		w.rangeCase("values not asked for", keysOnly, [][]byte{one}, nil),
		without("first page dropped", 0),
		without("middle page dropped", 1),
		without("empty page dropped", 3),
		edit("pages reordered", func(r []proof.Run) { r[1], r[2] = r[2], r[1] }),
		edit("record dropped", func(r []proof.Run) {
			r[0].Cells = slices.Delete(r[0].Cells, 1, 2)
			r[0].PageCells--
			r[0].Path = r[0].Path[:1]
		}),
		edit("record hidden behind its hash", func(r []proof.Run) { r[0].Cells[1].HasValue = false }),
		edit("records reordered", func(r []proof.Run) { r[1].Cells[0].Key, r[1].Cells[1].Key = r[1].Cells[1].Key, r[1].Cells[0].Key }),
		edit("record repeated", func(r []proof.Run) { r[1].Cells[1].Key = r[1].Cells[0].Key }),
		edit("record added", func(r []proof.Run) {
			r[3].Cells[0].Key, r[3].Cells[0].Value, r[3].Cells[0].HasValue = []byte("fig"), []byte("forged"), true
		}),
		edit("value changed", func(r []proof.Run) { r[2].Cells[0].Value = []byte("forged") }),
		edit("condition 5: two bad openings that cancel", func(r []proof.Run) { cancelling(&r[0], &r[1]) }),
		w.rangeCase("page edge: the last page's fence stretched", q, w.editedSegment(paged[0], func(r []proof.Run) []proof.Run {
			r[0].Cells[len(r[0].Cells)-1].Hi = []byte("g")
			return r
		}), nil),
		w.rangeCase("page edge: its last record left out", q, slices.Concat([][]byte{w.segment(question("ab", "b"), 1)}, paged[1:]), nil),
		w.rangeCase("condition 4: range outside the deed", question("a", "c"), byRogue(question("a", "c")), nil),
		w.rangeCase("condition 4: range that runs on past the deed", pastDeed, byRogue(pastDeed), nil),
	}
}

func shardVectors() []vector {
	before, after := smallWorld(), smallWorld("salak")
	moved := newWorld("small", smallShape)
	for _, s := range before.shards {
		s := *s
		if s.number == 8 {
			s.lo = []byte("x")
		}
		moved.add(&s)
	}
	unchanged := func(name string, newer *world, claimed, opened uint32, want *result) vector {
		a, b := before.root(), newer.root()
		return vector{
			Name: name, Kind: "unchanged", Shard: claimed, Root: a[:], NewerRoot: b[:], Want: want,
			Proofs: []hexBytes{before.proveShard(opened), newer.proveShard(opened)},
		}
	}
	return []vector{
		unchanged("unchanged while a distant shard changes", after, 0, 0, &result{}),
		unchanged("unchanged while its sibling changes", after, 8, 8, &result{}),
		unchanged("a record was added", after, 7, 7, nil),
		unchanged("only the deed changed", moved, 8, 8, nil),
		unchanged("another shard's proofs", after, 7, 8, nil),
		unchanged("condition 2: shard past the shape", after, 15, 0, nil),
	}
}

func fullScaleVectors() []vector {
	w := full()
	q := verify.Question{Start: w.keys[1000], Limit: 100}
	want := &result{Complete: new(false), Next: page.Fence(w.keys[1099], w.keys[1100])}
	for _, key := range w.keys[1000:1100] {
		r := w.record(key, w.keyResult(string(key)).Value)
		want.Records = append(want.Records, record{Key: key, Value: w.values[r.ValueHash], ValueHash: r.ValueHash[:]})
	}
	vectors := []vector{w.rangeCase("range of 100", q, w.proveRange(q, 3), want)}
	for i, key := range slices.Concat(w.sample(4, true), w.sample(4, false)) {
		vectors = append(vectors, w.goodKey([]string{"record ", "absence "}[i/4]+string(rune('1'+i%4)), string(key)))
	}
	return vectors
}
