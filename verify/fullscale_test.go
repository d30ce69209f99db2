package verify_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

const (
	fullShards  = 8192
	fullSlots   = 4096
	fullRecords = 366000
	fullShard   = 5000
	valueBytes  = 200
)

// A fullWorld has the full-scale shape. One shard holds 366,000 random 32-byte
// keys in 4,096 pages of 60 to 119, and every sibling on its path is in use.
type fullWorld struct {
	*world
	keys [][]byte
}

func fullBound(n uint32) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(n*(65536/fullShards)))
}

func randomKey(random *rand.ChaCha8) []byte {
	key := make([]byte, 32)
	must(random.Read(key))
	key[0], key[1] = fullBound(fullShard)[0], fullBound(fullShard)[1]|key[1]%(65536/fullShards)
	return key
}

var full = sync.OnceValue(func() *fullWorld {
	// The published vectors have this shape, whichever a new registry would get.
	w := &fullWorld{world: newWorld("full", scheme.Shape{Top: []int{32, 24, 16}, Lower: []int{16, 16, 16}})}
	random := rand.NewChaCha8(seed("records"))
	for range fullRecords {
		w.keys = append(w.keys, randomKey(random))
	}
	slices.SortFunc(w.keys, bytes.Compare)
	s := &shard{number: fullShard, lo: fullBound(fullShard), hi: fullBound(fullShard + 1), stride: 1}
	from, lo := 0, s.lo
	for i := 1; i <= fullSlots; i++ {
		to, hi := i*fullRecords/fullSlots, s.hi
		if i < fullSlots {
			to += i % 2 * (int(random.Uint64()%59) - 29)
			hi = page.Fence(w.keys[to-1], w.keys[to])
		}
		p := &page.Page{Lo: lo, Hi: hi}
		for _, key := range w.keys[from:to] {
			p.Records = append(p.Records, w.record(key, bytes.Repeat(key[28:29], valueBytes)))
		}
		s.pages, from, lo = append(s.pages, p), to, hi
	}
	w.add(s)
	for level, width := 0, uint32(w.params.Shards()); level < len(w.params.Top); level++ {
		radix := uint32(w.params.Top[level])
		base := fullShard / width * width
		width /= radix
		for t := range radix {
			if n := base + t*width; n/width != fullShard/width {
				lo, hi := []byte{0, byte(level), byte(t)}, []byte{0, byte(level), byte(t + 1)}
				w.add(&shard{number: n, lo: lo, hi: hi, pages: []*page.Page{{Lo: lo, Hi: hi}}})
			}
		}
	}
	return w
})

// sample returns n keys of the full shard, drawn evenly, that are present or absent.
func (w *fullWorld) sample(n int, present bool) (keys [][]byte) {
	random := rand.NewChaCha8(seed("sample"))
	for range n {
		key := randomKey(random)
		if present {
			key = w.keys[random.Uint64()%fullRecords]
		}
		keys = append(keys, key)
	}
	return keys
}

func TestFullScaleProofSizes(t *testing.T) {
	w := full()
	o := w.opened(w.shards[0], 0) // Every opening has the same length.
	for present, most := range map[bool]float64{true: 416, false: 512} {
		keys, total := w.sample(5000, present), 0
		for _, key := range keys {
			s, i := w.find(key)
			o.Slot, o.Page = uint32(i), s.pages[i]
			total += len(w.proveWith(o, key))
		}
		mean := float64(total) / float64(len(keys))
		if present {
			mean -= valueBytes
		}
		t.Logf("present %v: %.1f bytes beyond the value", present, mean)
		if mean > most {
			t.Errorf("present %v: mean proof is %.1f bytes, want at most %v", present, mean, most)
		}
	}
}

const benchProofs = 64

func (w *fullWorld) proveSample(present bool) (keys, proofs [][]byte) {
	keys = w.sample(benchProofs, present)
	for _, key := range keys {
		proofs = append(proofs, w.prove(string(key)))
	}
	return keys, proofs
}

func BenchmarkCheckKey(b *testing.B) {
	w := full()
	for _, kind := range []string{"record", "absence"} {
		keys, proofs := w.proveSample(kind == "record")
		root := w.root()
		b.Run(kind, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must(w.verifier.CheckKey(root, keys[i%benchProofs], proofs[i%benchProofs]))
			}
		})
		b.Run(kind+"-batch-of-64", func(b *testing.B) {
			for b.Loop() {
				must(w.verifier.CheckKeys(root, keys, proofs))
			}
		})
	}
}

func BenchmarkCheckRangeOf100(b *testing.B) {
	w := full()
	root, keys, size := w.root(), w.sample(benchProofs, false), 0
	var proofs [][][]byte
	for i, key := range keys {
		proofs = append(proofs, w.proveRange(verify.Question{Start: key, Limit: 100}, 3))
		size += len(slices.Concat(proofs[i]...))
	}
	for i := 0; b.Loop(); i++ {
		must(w.verifier.CheckRange(root, verify.Question{Start: keys[i%benchProofs], Limit: 100}, proofs[i%benchProofs]))
	}
	b.ReportMetric(float64(size)/benchProofs-100*(32+valueBytes), "bytes-beyond-records")
}

func BenchmarkAppendKey(b *testing.B) {
	w := full()
	o := w.opened(w.shards[0], 7)
	key, value, dst := o.Page.Records[20].Key, make([]byte, valueBytes), make([]byte, 0, 1024)
	for _, name := range []string{"cold", "tree-kept"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				proof.AppendKey(dst, o, key, value)
			}
		})
		o.Tree = o.Page.Tree()
	}
}

func BenchmarkNewVerifier(b *testing.B) {
	data := full().key.Bytes()
	for b.Loop() {
		verify.NewVerifier(must(verify.ParseRegistryKey(data)))
	}
}
