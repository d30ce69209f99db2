package page

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

var params = scheme.Params{ID: [32]byte{1}, Shape: scheme.Shape{Top: []int{4}, Lower: []int{4}}}

// evenPage returns a page of n records with 32-byte keys that share two bytes.
func evenPage(n int) *Page {
	p := &Page{Lo: []byte("ab"), Hi: []byte("ac")}
	for i := range n {
		key := sha256.Sum256(fmt.Append(nil, i))
		copy(key[:], p.Lo)
		p.Records = append(p.Records, Record{Key: key[:], ValueHash: sha256.Sum256(key[:])})
	}
	slices.SortFunc(p.Records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	return p
}

// anyKey draws from few letters, so that keys are often prefixes of each other.
var anyKey = rapid.Custom(func(t *rapid.T) []byte {
	stem := make([]byte, rapid.SampledFrom([]int{0, 0, 7, 30, 70, 300, 1000}).Draw(t, "stem"))
	return append(stem, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 1, 12).Draw(t, "tail")...)
})

func anyPage(t *rapid.T) *Page {
	keys := rapid.SliceOfNDistinct(anyKey, rapid.IntRange(0, 300).Draw(t, "least"), 400, func(k []byte) string { return string(k) }).Draw(t, "keys")
	slices.SortFunc(keys, bytes.Compare)
	p := new(Page)
	for _, key := range keys {
		p.Records = append(p.Records, Record{Key: key, ValueHash: sha256.Sum256(key)})
	}
	return p
}

func TestCellsTileThePage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, at := anyPage(t), []byte(nil)
		for i := range p.Cells() {
			c := p.Cell(i)
			if !bytes.Equal(c.Lo, at) || !Within(c.Key, c.Lo, c.Hi) {
				t.Fatalf("cell %d is [%x, %x) with key %x, want a start at %x and the key inside", i, c.Lo, c.Hi, c.Key, at)
			}
			if i > 0 && bytes.Compare(c.Lo[:len(c.Lo)-1], p.Records[i-1].Key) > 0 {
				t.Fatalf("fence %x is longer than it need be", c.Lo)
			}
			at = c.Hi
		}
		key := anyKey.Draw(t, "key")
		if c := p.Cell(p.Find(key)); len(at) != 0 || !Within(key, c.Lo, c.Hi) {
			t.Fatalf("the cells end at %x, and Find(%x) gives [%x, %x)", at, key, c.Lo, c.Hi)
		}
	})
}

// plainSubtree is the tree of docs/formats.md, as verifiers compute it.
func plainSubtree(p *Page, from, to int, visit func(from, to int, h Hash)) (h Hash) {
	if to-from == 1 {
		c := p.Cell(from)
		h = c.Hash()
	} else {
		h = Join(plainSubtree(p, from, Middle(from, to), visit), plainSubtree(p, Middle(from, to), to, visit))
	}
	visit(from, to, h)
	return h
}

func TestTreeAndDigestMatchThePlainTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := anyPage(t)
		tree := p.Tree()
		top := plainSubtree(p, 0, p.Cells(), func(from, to int, want Hash) {
			if got := tree.Subtree(from, to); got != want {
				t.Fatalf("Subtree(%d, %d) = %x, want %x", from, to, got, want)
			}
		})
		if got, want := Digest(params, 1, 2, p), TreeDigest(params, 1, 2, p.Cells(), top); got != want {
			t.Fatalf("Digest = %v, want %v", got, want)
		}
	})
}

func TestCondition3DigestBindsEverything(t *testing.T) {
	edited := func(edit func(*Page)) scheme.Scalar {
		p := evenPage(5)
		edit(p)
		return Digest(params, 1, 2, p)
	}
	other, p := params, evenPage(5)
	other.ID[31] = 1
	seen := map[scheme.Scalar]string{{}: "an unused slot"}
	for name, digest := range map[string]scheme.Scalar{
		"the page":         Digest(params, 1, 2, p),
		"another registry": Digest(other, 1, 2, p),
		"another shard":    Digest(params, 2, 2, p),
		"another slot":     Digest(params, 1, 1, p),
		"another count":    TreeDigest(params, 1, 2, 6, p.Tree().Subtree(0, 5)),
		"another lo":       edited(func(p *Page) { p.Lo = nil }),
		"another hi":       edited(func(p *Page) { p.Hi = nil }),
		"another key":      edited(func(p *Page) { p.Records[2].Key[31]++ }),
		"a longer key":     edited(func(p *Page) { p.Records[2].Key = append(p.Records[2].Key, 0) }),
		"another value":    edited(func(p *Page) { p.Records[2].ValueHash[31]++ }),
		"a record fewer":   edited(func(p *Page) { p.Records = p.Records[1:] }),
		"no records":       edited(func(p *Page) { p.Records = nil }),
		"a shifted fence":  edited(func(p *Page) { p.Records, p.Lo, p.Hi = nil, []byte("a"), []byte("bac") }),
	} {
		if same, ok := seen[digest]; ok {
			t.Errorf("%s and %s have one digest", name, same)
		}
		seen[digest] = name
	}
}

// plant adds p to f. The cells for which known is true go in as ready leaves.
func plant(f *Forest, slot uint32, p *Page, known func() bool) {
	for i := range p.Cells() {
		if c := p.Cell(i); known() {
			f.Room(1).SetLeaf(0, new(c.Hash()))
			f.AddLeaves(1)
		} else {
			f.AddCell(&c)
		}
	}
	f.EndPage(slot)
}

func TestForestMatchesItsPagesOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := NewForest()
		defer f.Release()
		pages := []*Page{anyPage(t)}
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, 70), 0, 40).Draw(t, "sizes") {
			pages = append(pages, evenPage(n))
		}
		for slot, p := range pages {
			plant(f, uint32(slot), p, func() bool { return rapid.Bool().Draw(t, "known") })
		}
		f.Hash()
		for slot, got := range f.Digests(&params, 1) {
			p := pages[slot]
			if want := Digest(params, 1, uint32(slot), p); got != want || !slices.Equal(f.Tree(slot), p.Tree()) {
				t.Fatalf("page %d has the digest %v, want %v, or a wrong tree", slot, got, want)
			}
		}
	})
}

func TestACrownSparesHashesAndChangesNoDigest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f, spared, edits := NewForest(), 0, 0
	for _, size := range []int{minCrownCells, 60, 128, maxPlanCells} {
		var crown Crown
		var before scheme.Scalar
		p, leaves := evenPage(size), map[Hash]bool{}
		for range 400 {
			for range 1 + random.IntN(5)/4*3 {
				switch i := random.IntN(len(p.Records) - 1); random.IntN(3) {
				case 0:
					p.Records[i].ValueHash[0]++
				case 1:
					if len(p.Records) > size-4 {
						p.Records = slices.Delete(p.Records, i, i+1)
					}
				default:
					if key := append(slices.Clone(p.Records[i].Key), 0x80>>(len(p.Records[i+1].Key)%8)); bytes.Compare(key, p.Records[i+1].Key) < 0 {
						p.Records = slices.Insert(p.Records, i+1, Record{Key: key})
					}
				}
			}
			f.Reset()
			plant(f, 0, evenPage(3), func() bool { return false })
			now, cell := map[Hash]bool{}, 0
			plant(f, 1, p, func() bool {
				c := p.Cell(cell)
				cell, now[c.Hash()] = cell+1, true
				return leaves[c.Hash()]
			})
			// Now and then the crown misses a change.
			if random.IntN(20) > 0 {
				f.Crown(&crown, &before)
			}
			f.Hash()
			if before, leaves = f.Digests(&params, 1)[1], now; before != Digest(params, 1, 1, p) {
				t.Fatalf("%d cells, with %+v: the digest is wrong", p.Cells(), f.pages[1])
			}
			f.SaveCrowns()
			spared, edits = spared+f.pages[1].keptBefore+f.pages[1].keptAfter, edits+1
		}
	}
	if spared < 2*edits {
		t.Errorf("%d edits spared %d boughs, want over two each", edits, spared)
	}
}

// Each kernel must give the nodes that Join does, and leave their neighbours alone.
func TestEveryKernelJoinsAsJoinDoes(t *testing.T) {
	hadLanes, hadSHA := haveLanes, haveSHA
	defer func() { haveLanes, haveSHA = hadLanes, hadSHA }()
	for kernels := range 4 {
		haveLanes, haveSHA = hadLanes && kernels&1 != 0, hadSHA && kernels&2 != 0
		for cells := 1; cells < 5*maxPlanCells; cells += 1 + cells/(maxPlanCells+20)*50 {
			want := make(Tree, 2*cells-1)
			for i := 0; i < len(want); i += 2 {
				want[i] = hash(fmt.Append(nil, cells, i))
			}
			got := slices.Clone(want)
			var top func(from, to int) Hash
			top = func(from, to int) Hash {
				if middle := Middle(from, to); middle < to {
					want[treeIndex(from, to)] = Join(top(from, middle), top(middle, to))
				}
				return want.Subtree(from, to)
			}
			top(0, cells)
			var l joiner
			l.add(0, cells, 0, 0)
			if l.hash(got, nil); !slices.Equal(got, want) {
				t.Fatalf("lanes %v, SHA extensions %v, %d cells: got %x, want %x", haveLanes, haveSHA, cells, got, want)
			}
		}
	}
}

func TestAReusedForestDoesNotAllocate(t *testing.T) {
	f, p := NewForest(), evenPage(90)
	got := testing.AllocsPerRun(100, func() {
		f.Reset()
		plant(f, 0, p, func() bool { return false })
		f.Hash()
		f.Digests(&params, 1)
	})
	if got != 0 {
		t.Errorf("hashing allocates %v times, want 0", got)
	}
}

func TestBatchMatchesSHA256AtEveryLength(t *testing.T) {
	var b laneGroup
	got, want := make(Tree, maxMessageBytes+1), make(Tree, maxMessageBytes+1)
	for i := range got {
		length := i * 37 % len(got) // Each batch mixes short and long messages.
		message := append(b.next(), bytes.Repeat([]byte{byte(i), 0xff, 3}, length)[:length]...)
		want[i] = hash(message)
		b.add(got, i, length)
	}
	b.flush(got)
	if !slices.Equal(got, want) {
		t.Errorf("batch gives %x, want %x", got, want)
	}
}

func BenchmarkDigest(b *testing.B) {
	for _, n := range []int{12, 45, 90} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			p := evenPage(n)
			for b.Loop() {
				Digest(params, 1, 2, p)
			}
		})
	}
}

// BenchmarkForest hashes a group of pages, as a batch does: all but three leaves of each are known.
func BenchmarkForest(b *testing.B) {
	for _, pages := range []int{1, 16} {
		b.Run(fmt.Sprint(pages), func(b *testing.B) {
			f, c := NewForest(), evenPage(3).Cell(1)
			for b.Loop() {
				f.Reset()
				for slot := range pages {
					f.AddLeaves(50 + slot)
					for range 3 {
						f.AddCell(&c)
					}
					f.EndPage(uint32(slot))
				}
				f.Hash()
				f.Digests(&params, 1)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*pages), "ns/page")
		})
	}
}
