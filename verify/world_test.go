package verify_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// A world is a registry's state with a plain prover, written straight from
// docs/commitment.md. Its setup secrets are known, so it needs no opening key at
// any scale. It uses them only as the opening key would: every opening that it
// makes is one that a real shard could make, however dishonest the pages.
type world struct {
	params   scheme.Params
	b        scheme.Scalar
	a        []scheme.Scalar
	key      *verify.RegistryKey
	verifier *verify.Verifier
	shards   []*shard
	values   map[[32]byte][]byte
	sums     map[string]scheme.Point // U, by digit prefix
}

// A shard's page i is in slot i*stride, which spreads few pages over every level.
type shard struct {
	number uint32
	lo, hi []byte
	pages  []*page.Page
	stride uint32
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func seed(parts ...any) [32]byte { return sha256.Sum256(fmt.Appendln(nil, parts...)) }

func privateKey(name any) ed25519.PrivateKey {
	s := seed("private key", name)
	return ed25519.NewKeyFromSeed(s[:])
}

func publicKeys(names ...int) (keys []ed25519.PublicKey) {
	for _, n := range names {
		keys = append(keys, ed25519.PublicKey(privateKey(n)[ed25519.SeedSize:]))
	}
	return keys
}

func newWorld(name string, shape scheme.Shape) *world {
	w := &world{params: scheme.Params{ID: seed(name), Shape: shape}, values: map[[32]byte][]byte{}, sums: map[string]scheme.Point{}}
	secret := func(i int) (s scheme.Scalar, q scheme.G2) {
		h := seed(name, i)
		q.ScalarMultiplicationBase(s.SetBytes(h[:]).BigInt(new(big.Int)))
		return s, q
	}
	var vk scheme.VerifyingKey
	w.b, vk.B = secret(-1)
	for i := range shape.Levels() + 1 {
		s, q := secret(i)
		w.a, vk.A = append(w.a, s), append(vk.A, q)
	}
	w.key = must(verify.NewRegistryKey(w.params, vk, publicKeys(1, 2, 3)))
	w.verifier = verify.NewVerifier(w.key)
	return w
}

func scale(p scheme.Point, k scheme.Scalar) scheme.Point {
	return *p.ScalarMultiplication(&p, k.BigInt(new(big.Int)))
}

func plus(p, q scheme.Point) scheme.Point  { return *p.Add(&p, &q) }
func minus(p, q scheme.Point) scheme.Point { return *p.Sub(&p, &q) }

func generator() scheme.Point {
	_, _, g, _ := bn254.Generators()
	return g
}

func prefixName(digits []int) string { return fmt.Sprint(digits) }

func (w *world) addTerm(digits []int, term scheme.Point) {
	for n := range len(digits) + 1 {
		w.sums[prefixName(digits[:n])] = plus(w.sums[prefixName(digits[:n])], term)
	}
}

func (w *world) add(s *shard) {
	w.shards = append(w.shards, s)
	w.addTerm(w.params.TopDigits(s.number), scale(w.params.DeedBase(s.number), w.params.Deed(s.lo, s.hi)))
	for i, p := range s.pages {
		slot := uint32(i) * s.stride
		w.addTerm(w.params.Digits(s.number, slot), scale(w.params.SlotBase(s.number, slot), page.Digest(w.params, s.number, slot, p)))
	}
}

func (w *world) root() verify.Root {
	root := w.sums[prefixName(nil)]
	return root.Bytes()
}

// keyed returns (a_level - digit*b)*p, as the opening key gives it for a base point.
func (w *world) keyed(p scheme.Point, level, digit int) scheme.Point {
	var k scheme.Scalar
	k.SetInt64(int64(-digit)).Mul(&k, &w.b).Add(&k, &w.a[level+1])
	return scale(p, k)
}

// open opens a position, or only a shard if it is given only the top digits.
func (w *world) open(digits []int) (o scheme.Opening) {
	for i, p := range digits {
		var a scheme.Point
		for t := range w.params.Radices()[i] {
			u, ok := w.sums[prefixName(append(slices.Clone(digits[:i]), t))]
			if ok && t != p {
				u.ScalarMultiplication(&u, big.NewInt(w.params.L()/int64(t-p)))
				a, o.B = plus(a, u), minus(o.B, w.keyed(u, i, t))
			}
		}
		o.A = append(o.A, a)
	}
	return o
}

func (w *world) opened(s *shard, i int) *proof.Opened {
	slot := uint32(i) * s.stride
	return &proof.Opened{Shard: s.number, Slot: slot, DeedLo: s.lo, DeedHi: s.hi, Page: s.pages[i], Opening: w.open(w.params.Digits(s.number, slot))}
}

// find returns the shard whose deed covers key, and the index of its page.
func (w *world) find(key []byte) (*shard, int) {
	s := w.shards[slices.IndexFunc(w.shards, func(s *shard) bool { return page.Within(key, s.lo, s.hi) })]
	return s, slices.IndexFunc(s.pages, func(p *page.Page) bool { return page.Within(key, p.Lo, p.Hi) })
}

func (w *world) value(r page.Record) ([]byte, error) { return w.values[r.ValueHash], nil }

// proveWith returns what the given page says of key, whoever owns the key.
func (w *world) proveWith(o *proof.Opened, key []byte) []byte {
	return proof.AppendKey(nil, o, key, w.values[o.Page.Cell(o.Page.Find(key)).ValueHash])
}

func (w *world) prove(key string) []byte {
	return w.proveWith(w.opened(w.find([]byte(key))), []byte(key))
}

// segment answers q from the shard where it begins, from at most the given number of pages.
func (w *world) segment(q verify.Question, pages int) []byte {
	s, first := w.find(proof.Question(q).First())
	var opened []proof.Opened
	step := map[bool]int{false: 1, true: -1}[q.Descending]
	for i := first; i >= 0 && i < len(s.pages) && len(opened) < pages; i += step {
		opened = append(opened, *w.opened(s, i))
	}
	q.Start, q.End = page.MaxKey(q.Start, s.lo), page.MinBound(q.End, s.hi) // The overreaching shard, too, stops at its deed here.
	return must(proof.AppendRange(nil, opened, proof.Question(q), w.value))
}

// proveRange answers q as a client gathers it, in segments of at most the given number of pages.
func (w *world) proveRange(q verify.Question, pages int) (segments [][]byte) {
	for more := true; more; {
		segments = append(segments, w.segment(q, pages))
		q, more = q.After(must(w.verifier.UncheckedSegment(q, segments[len(segments)-1])))
	}
	return segments
}

func (w *world) proveShard(number uint32) []byte {
	top := w.open(w.params.TopDigits(number))
	return proof.AppendShard(nil, top.A, top.B)
}

func (w *world) record(key, value []byte) page.Record {
	r := page.Record{Key: key, ValueHash: sha256.Sum256(value)}
	w.values[r.ValueHash] = value
	return r
}

// valueOf is the value of a key in the small worlds.
func valueOf(key string) []byte {
	if key == "empty" {
		return []byte{}
	}
	return []byte("value of " + key)
}

func (w *world) page(lo, hi string, keys ...string) *page.Page {
	p := &page.Page{Lo: []byte(lo), Hi: []byte(hi)}
	for _, k := range keys {
		p.Records = append(p.Records, w.record([]byte(k), valueOf(k)))
	}
	return p
}

func (w *world) addShard(number uint32, lo, hi string, pages ...*page.Page) {
	w.add(&shard{number: number, lo: []byte(lo), hi: []byte(hi), pages: pages, stride: 3})
}

var (
	smallShape = scheme.Shape{Top: []int{3, 5}, Lower: []int{4, 3}}
	longKey    = "r" + string(bytes.Repeat([]byte{'x'}, page.MaxKeyBytes-1))
)

// smallWorld has three honest shards, and one, number 14, whose only page reaches
// far beyond its deed on both sides: it invents "plum" and "zz", and leaves out
// every other shard's keys. Any extra keys go at the end of shard 7.
func smallWorld(extra ...string) *world {
	w := newWorld("small", smallShape)
	w.addShard(0, "", "g",
		w.page("", "c", "\x00", "a", "ab", "abc", "apple", "apricot", "banana"),
		w.page("c", "e", "cherry", "date"),
		w.page("e", "f", "elder", "empty"),
		w.page("f", "g"))
	w.addShard(7, "g", "t",
		w.page("g", "m", "g", "grape", "kiwi", "lemon", "lime"),
		w.page("m", "t", append([]string{"mango", "peach", "pear", longKey}, extra...)...))
	w.addShard(14, "t", "w", w.page("", "", "plum", "tomato", "ugli", "zz"))
	w.addShard(8, "w", "", w.page("w", "", "yam", "\xff\xff"))
	return w
}

// smallKeys are the keys that smallWorld truly holds.
var smallKeys = []string{
	"\x00", "a", "ab", "abc", "apple", "apricot", "banana", "cherry", "date", "elder", "empty",
	"g", "grape", "kiwi", "lemon", "lime", "mango", "peach", "pear", longKey, "tomato", "ugli", "yam", "\xff\xff",
}

func question(start, end string) verify.Question {
	return verify.Question{Start: []byte(start), End: []byte(end)}
}

// fresh returns an empty world with w's keys.
func (w *world) fresh() *world {
	return &world{
		params: w.params, b: w.b, a: w.a, key: w.key, verifier: w.verifier,
		values: map[[32]byte][]byte{}, sums: map[string]scheme.Point{},
	}
}
