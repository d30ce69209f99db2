package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// someIDs returns ids that are random but for their bytes from zeroFrom to the eighth.
func someIDs(random *rand.ChaCha8, n, zeroFrom int) []idEntry {
	es := make([]idEntry, n)
	for i := range es {
		_, _ = random.Read(es[i].id[:])
		clear(es[i].id[zeroFrom:8])
	}
	return es
}

func TestEntriesAreFoundHoweverTheirIDsCluster(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{0, 1, 5, 64, 3000} {
		for _, zeroFrom := range []int{0, 1, 7, 8} {
			all := someIDs(random, 2*n+1, zeroFrom)
			es := sorted(all[:n])
			for i, e := range all {
				if got := es.find(e.id); (got != nil) != (i < n) || got != nil && *got != e {
					t.Fatalf("entry %d of %d: got %v", i, n, got)
				}
			}
		}
	}
}

func TestOnlyTheLastWriteToAKeyIsSealed(t *testing.T) {
	random, last := rand.New(rand.NewPCG(1, 2)), map[string]wire.Fingerprint{}
	var d draft
	var writes []wire.Write
	for seq := range uint64(12) {
		requests := new(wire.Requests)
		s := &Batch{Body: wire.Batch{Action: requests}}
		for i := range 1 << seq {
			w := writeOf(fmt.Sprint(random.IntN(2000)), seq<<32|uint64(i))
			requests.Writes, s.Applied, last[string(w.Key)] = append(requests.Writes, w), append(s.Applied, true), w.Fingerprint()
		}
		d.add(s)
		writes = append(writes, s.Body.Writes()...)
	}
	for _, w := range writes {
		if got := d.entries.find(w.Fingerprint()).outcome; (got == wire.Sealed) != (last[string(w.Key)] == w.Fingerprint()) {
			t.Fatalf("a write to %s is %v", w.Key, got)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{100, 100_000} {
		es, absent := sorted(someIDs(random, n, 8)), someIDs(random, 1<<16, 8)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				es.find(absent[i%len(absent)].id)
			}
		})
	}
}
