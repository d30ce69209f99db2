package cache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

var testParams = scheme.Params{Shape: committest.Small()}

func testKey(n int) []byte { return fmt.Appendf(nil, "%04d", n) }

// wholePage returns the records of a model in some keys, as a page and as they are sent.
func wholePage(model map[string][]byte, slot int, keys wire.KeyRange) (*page.Page, *wire.ProvenPage) {
	p, sent := &page.Page{Lo: keys.Lo, Hi: keys.Hi}, &wire.ProvenPage{Slot: uint32(slot), Keys: keys}
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if value := model[key]; keys.Has([]byte(key)) {
			p.Records = append(p.Records, page.Record{Key: []byte(key), ValueHash: sha256.Sum256(value)})
			sent.Records = appendRecord(sent.Records, &page.Record{Key: []byte(key)}, uint16(len(value)), value)
		}
	}
	return p, sent
}

func mustBuild(tb testing.TB, sent *wire.ProvenPage, base pageList) *entry {
	tb.Helper()
	p, err := (&builder{params: testParams}).build(0, sent, base)
	if err != nil {
		tb.Fatal(err)
	}
	return &entry{heldPage: p, read: new(atomic.Uint64)}
}

// One cache follows another through writes and new fences, with only a part of its pages to build on.
func TestPagesThatAreSentAsDifferencesAreThoseOfTheSender(t *testing.T) {
	const keyCount = 300
	r, model, c := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}, New(Config{})
	var fences [][]byte
	var older, held pageList
	for round := range 200 {
		for range r.IntN(40) {
			if key := string(testKey(r.IntN(keyCount))); r.IntN(3) == 0 {
				delete(model, key)
			} else {
				model[key] = bytes.Repeat([]byte{byte(round)}, r.IntN(60))
			}
		}
		if round%10 == 0 {
			fences = [][]byte{nil}
			for n := 1 + r.IntN(80); n < keyCount; n += 1 + r.IntN(80) {
				fences = append(fences, testKey(n))
			}
			fences = append(fences, nil)
		}
		var newer pageList
		var want []*page.Page
		for i := range len(fences) - 1 {
			p, sent := wholePage(model, i, wire.KeyRange{Lo: fences[i], Hi: fences[i+1]})
			newer, want = append(newer, mustBuild(t, sent, nil)), append(want, p)
		}
		w := wire.PageWant{}
		var base origin
		if len(held) > 0 {
			held = held[:len(held)-r.IntN(min(2, len(held)))]
			base, w.Held = &cacheOrigin{cache: c, pages: older}, wire.KeyRange{Hi: held[len(held)-1].Hi}
		}
		var supply wire.Supply
		if err := (&supplier{sent: map[sentPage]bool{}}).supplyPages(&cacheOrigin{cache: c, pages: newer}, base, &w, &supply); err != nil || len(supply.Pages) != len(want) {
			t.Fatalf("round %d: got %d of %d pages, %v", round, len(supply.Pages), len(want), err)
		}
		var built pageList
		for i := range supply.Pages {
			e := mustBuild(t, &supply.Pages[i], held)
			if built = append(built, e); e.digest != page.Digest(testParams, 0, uint32(i), want[i]) {
				t.Fatalf("round %d: page %d has another digest", round, i)
			}
			for k, record := range want[i].Records {
				if at, cell := e.cell(record.Key); at != k || cell.Hash() != new(want[i].Cell(k)).Hash() || !bytes.Equal(e.record(k).value(), model[string(record.Key)]) {
					t.Fatalf("round %d: key %s has another cell or value", round, record.Key)
				}
			}
			if liveBytes := len(e.appendRecords(nil)); len(e.body.records)+len(e.extra) > 2*liveBytes {
				t.Fatalf("round %d: %d bytes of records hold %d", round, liveBytes, len(e.body.records)+len(e.extra))
			}
		}
		older, held = newer, built
	}
}

func FuzzBuild(f *testing.F) {
	model := map[string][]byte{"0001": {1}, "0005": nil, "0007": {7, 7}}
	_, sent := wholePage(model, 0, wire.KeyRange{})
	f.Add([]byte{}, []byte{}, sent.Records)
	f.Add([]byte("0002"), []byte("0009"), appendRecord(nil, &page.Record{Key: testKey(5)}, deleted, nil))
	f.Add([]byte("0002"), []byte{}, appendRecord(nil, &page.Record{Key: testKey(6)}, leftOut, nil))
	old := mustBuild(f, sent, nil)
	f.Fuzz(func(t *testing.T, lo, hi, records []byte) {
		for _, base := range []pageList{nil, {old}} {
			sent := &wire.ProvenPage{Keys: wire.KeyRange{Lo: lo, Hi: hi}, Records: bytes.Clone(records)}
			p, err := (&builder{params: testParams}).build(0, sent, base)
			for i := 0; err == nil && i < len(p.starts); i++ {
				r := p.record(i)
				if !p.Has(r.key()) || i > 0 && bytes.Compare(p.record(i-1).key(), r.key()) >= 0 || r.inline() && sha256.Sum256(r.value()) != valueHash(r) {
					t.Fatalf("record %d is out of order, or has another hash", i)
				}
			}
		}
	})
}

func TestAListTakesOnlyPagesThatOverlapNoOther(t *testing.T) {
	at := func(lo, hi string) *entry {
		return &entry{heldPage: &heldPage{KeyRange: wire.KeyRange{Lo: []byte(lo), Hi: []byte(hi)}}}
	}
	l := pageList{at("c", "e"), at("m", "p")}.with([]*entry{at("t", ""), at("e", "g"), at("d", "f"), at("", "b"), at("e", "h"), at("u", "v")})
	var got []string
	for _, e := range l {
		got = append(got, fmt.Sprintf("%s-%s", e.Lo, e.Hi))
	}
	if want := []string{"-b", "c-e", "e-g", "m-p", "t-"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for keys, want := range map[[2]string]string{{"c", "n"}: "g", {"d", "g"}: "", {"b", "d"}: "b", {"u", ""}: ""} {
		if rest, lacked := l.lacks(wire.KeyRange{Lo: []byte(keys[0]), Hi: []byte(keys[1])}); lacked != (want != "") || lacked && string(rest.Lo) != want {
			t.Errorf("of %q it lacks from %q on: %v; want %q", keys, rest.Lo, lacked, want)
		}
	}
}

// A full page is fetched whole, and then followed through one write.
func BenchmarkBuild(b *testing.B) {
	model := map[string][]byte{}
	for n := range 128 {
		model[fmt.Sprintf("%04d%028d", 2*n, n)] = make([]byte, 200)
	}
	_, whole := wholePage(model, 0, wire.KeyRange{})
	_, edit := wholePage(map[string][]byte{"0101": make([]byte, 200)}, 0, wire.KeyRange{})
	base, builder := pageList{mustBuild(b, whole, nil)}, &builder{params: testParams}
	for name, c := range map[string]struct {
		sent *wire.ProvenPage
		base pageList
	}{"whole": {whole, nil}, "edit": {edit, base}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := builder.build(0, c.sent, c.base); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
