package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/wire"
)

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
		if got := d.entries.Find(w.Fingerprint()).Outcome; (got == idtable.Sealed) != (last[string(w.Key)] == w.Fingerprint()) {
			t.Fatalf("a write to %s is %v", w.Key, got)
		}
	}
}
