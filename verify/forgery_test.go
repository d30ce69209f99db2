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

// TestEveryByteMatters flips one bit in each byte of good proofs, signed roots and
// receipts. Nothing that they carry may go unchecked.
func TestEveryByteMatters(t *testing.T) {
	names := []string{
		"record", "record with an empty value", "absence before a cell's record", "absence in an empty page",
		"two shards in one segment", "stopped by the limit", "keys only", "unchanged while its sibling changes",
		"after two successions", "two witnesses", "log grows", "receipt for an absence",
		"the last three", "two keys of one page", "receipt for many keys", "one page changed", "a diff of two spans",
	}
	ran := 0
	eachVector(t, func(v *verify.Verifier, c vector) {
		if !slices.Contains(names, c.Name) {
			return
		}
		ran++
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			for part, data := range append([]hexBytes{c.Data, c.Root}, c.Proofs...) {
				for i := range data {
					data[i] ^= 1 << (i % 8)
					if got, err := c.run(v); err == nil {
						t.Errorf("part %d verifies with byte %d changed, as %v", part, i, got)
					}
					data[i] ^= 1 << (i % 8)
				}
			}
		})
	})
	if ran != len(names) {
		t.Errorf("found %d of %d vectors", ran, len(names))
	}
}

// A model is a random registry and the truth about it.
type model struct {
	*world
	keys   []string
	opened []proof.Opened // every page, in key order
}

var (
	modelKey = rapid.StringOfN(rapid.SampledFrom([]rune("abc")), 1, 4, -1)
	// modelBound is a key, or empty.
	modelBound = rapid.OneOf(modelKey, modelKey, rapid.Just(""))
)

func sortedKeys(t *rapid.T, most int) []string {
	return slices.Sorted(slices.Values(rapid.SliceOfNDistinct(modelKey, 0, most, rapid.ID).Draw(t, "keys")))
}

// drawModel draws honest shards, and gives some of them extra pages that lie about other shards' keys.
func drawModel(t *rapid.T, empty *world) *model {
	m := &model{world: empty.fresh(), keys: sortedKeys(t, 40)}
	fences := slices.Concat([]string{""}, sortedKeys(t, 5), []string{""})
	numbers := rapid.Permutation([]uint32{0, 1, 4, 5, 7, 14}).Draw(t, "numbers")
	var pages []*page.Page
	for i := range len(fences) - 1 {
		lo, hi := fences[i], fences[i+1]
		inside := func(k string) bool { return page.Within([]byte(k), []byte(lo), []byte(hi)) }
		pages = append(pages, m.page(lo, hi, slices.DeleteFunc(slices.Clone(m.keys), func(k string) bool { return !inside(k) })...))
		if hi != "" && len(pages) < 3 && rapid.Bool().Draw(t, "same shard") {
			continue
		}
		deedLo := string(pages[0].Lo)
		if hi != "" && rapid.Bool().Draw(t, "lying page") {
			pages = append(pages, m.page(hi, "", hi+"a", hi+"c"))
		}
		m.addShard(numbers[len(m.shards)], deedLo, hi, pages...)
		pages = nil
	}
	for _, s := range m.shards {
		for i := range s.pages {
			m.opened = append(m.opened, *m.world.opened(s, i))
		}
	}
	return m
}

func drawQuestion(t *rapid.T) verify.Question {
	q := question(modelBound.Draw(t, "start"), modelBound.Draw(t, "end"))
	if !page.Below(q.Start, q.End) {
		q.End = nil
	}
	q.Limit, q.KeysOnly = rapid.IntRange(0, 8).Draw(t, "limit"), rapid.Bool().Draw(t, "keys only")
	q.Descending = rapid.Bool().Draw(t, "descending")
	return q
}

// checkTrue fails unless r is a true start of the answer to q.
func (m *model) checkTrue(t *rapid.T, q verify.Question, r *verify.Range) {
	var got, want []string
	for _, rec := range r.Records {
		got = append(got, string(rec.Key))
		if rec.ValueHash != m.record(rec.Key, valueOf(string(rec.Key))).ValueHash || (!q.KeysOnly && !bytes.Equal(rec.Value, valueOf(string(rec.Key)))) {
			t.Fatalf("key %q has the false value %q", rec.Key, rec.Value)
		}
	}
	for _, k := range m.keys {
		if page.Within([]byte(k), q.Start, q.End) && (r.Complete || k < string(r.Next) != q.Descending) {
			want = append(want, k)
		}
	}
	if q.Descending {
		slices.Reverse(want)
	}
	if !slices.Equal(got, want) || (q.Limit > 0 && len(got) > q.Limit) || (!r.Complete && (bytes.Compare(r.Next, q.Start) <= 0 || !page.Below(r.Next, q.End))) {
		t.Fatalf("got %q, complete %v, next %q; want %q", got, r.Complete, r.Next, want)
	}
}

func TestHonestProofsShowTheTruth(t *testing.T) {
	empty := newWorld("model", smallShape)
	rapid.Check(t, func(t *rapid.T) {
		m, q, key := drawModel(t, empty), drawQuestion(t), modelKey.Draw(t, "key")
		r, err := m.verifier.CheckRange(m.root(), q, m.proveRange(q, rapid.IntRange(1, 3).Draw(t, "pages")))
		if err != nil {
			t.Fatal(err)
		}
		m.checkTrue(t, q, r)
		a, err := m.verifier.CheckKey(m.root(), []byte(key), m.prove(key))
		if s, _ := m.find([]byte(key)); err != nil || a.Present != slices.Contains(m.keys, key) || a.Shard.Number != s.number {
			t.Fatalf("key %q: got %+v, %v", key, a, err)
		}
	})
}

// drawRun draws any true run of any page, and then perhaps tampers with it.
func (m *model) drawRun(t *rapid.T, q verify.Question) proof.Run {
	o := rapid.SampledFrom(m.opened).Draw(t, "page")
	from := o.Page.Cell(rapid.IntRange(0, o.Page.Cells()-1).Draw(t, "cell")).Lo
	shown := proof.Question{Start: from, Limit: rapid.IntRange(0, 3).Draw(t, "cells")}
	r := must(proof.ParseRange(must(proof.AppendRange(nil, []proof.Opened{o}, shown, m.value)), smallShape))[0]
	for i := range r.Cells {
		c := &r.Cells[i]
		c.HasValue = !q.KeysOnly && len(c.Key) > 0 && page.Within(c.Key, page.MaxKey(q.Start, r.DeedLo), page.MinBound(q.End, r.DeedHi))
	}
	last := &r.Cells[len(r.Cells)-1]
	switch rapid.SampledFrom([]string{"", "", "", "", "lo", "hi", "deed lo", "deed hi", "key", "drop"}).Draw(t, "tamper") {
	case "lo":
		r.Cells[0].Lo = q.Start
	case "hi":
		last.Hi = q.End
	case "deed lo":
		r.DeedLo = nil
	case "deed hi":
		r.DeedHi = nil
	case "key":
		last.Key = []byte(modelKey.Draw(t, "false key"))
	case "drop":
		if len(r.Cells) > 1 {
			r.Cells[0].Hi = r.Cells[1].Hi
			r.Cells, r.PageCells = slices.Delete(r.Cells, 1, 2), r.PageCells-1
		}
	}
	return r
}

// TestSplicedProofsNeverLie gives a forger every true opening, of honest pages and
// of pages outside their deeds, to cut, stretch and join as it likes.
func TestSplicedProofsNeverLie(t *testing.T) {
	empty := newWorld("model", smallShape)
	accepted, rejected := 0, 0
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t, empty)
		for i := range 20 {
			q, key := drawQuestion(t), []byte(modelKey.Draw(t, fmt.Sprint("key ", i)))
			runs := []proof.Run{m.drawRun(t, q), m.drawRun(t, q)}[:rapid.IntRange(1, 2).Draw(t, "runs")]
			if r, err := m.verifier.CheckSegment(m.root(), q, proof.AppendRuns(nil, runs)); err == nil {
				m.checkTrue(t, q, r)
				accepted++
			} else {
				rejected++
			}
			one := m.drawRun(t, verify.Question{Start: key, End: append(bytes.Clone(key), 0)})
			a, err := m.verifier.CheckKey(m.root(), key, one.AppendKey(nil, key))
			if err == nil && a.Present != slices.Contains(m.keys, string(key)) {
				t.Fatalf("key %q: got the false answer %+v", key, a)
			}
		}
	})
	if accepted < 20 || rejected < 20 {
		t.Errorf("%d spliced ranges were accepted and %d rejected; the test needs many of both", accepted, rejected)
	}
}

func TestLongRangesAreCutIntoSegments(t *testing.T) {
	w := newWorld("long", smallShape)
	many, large := &page.Page{Hi: []byte("b")}, &page.Page{Lo: []byte("b")}
	for i := range proof.MaxSegmentCells + 10 {
		many.Records = append(many.Records, w.record(fmt.Appendf(nil, "a%06d", i), nil))
	}
	for i := range byte(9) {
		large.Records = append(large.Records, w.record([]byte{'b', i}, bytes.Repeat([]byte{i}, page.MaxValueBytes)))
	}
	w.addShard(1, "", "", many, large)
	segments := w.proveRange(verify.Question{}, 2)
	r, err := w.verifier.CheckRange(w.root(), verify.Question{}, segments)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := len(r.Records), len(many.Records)+len(large.Records); got != want || len(segments) != 4 {
		t.Errorf("got %d records in %d segments, want %d in 4", got, len(segments), want)
	}
}
