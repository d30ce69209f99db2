package reads_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestARangeIsPacedByItsRecords(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, PageRecords: 64})
	var writes []wire.Write
	for i := range 160 {
		writes = append(writes, readstest.Put(fmt.Sprintf("a%03d", i), "v"))
	}
	epoch, s := c.Seal(writes...), c.Nodes[0].Reads
	const ranges, readsEach, perSecond = 40, 11, 1000
	s.Pace(perSecond)
	began := time.Now()
	for range ranges {
		if _, err := s.Range(nil, epoch, proof.Question{Limit: 160}); err != nil {
			t.Fatal(err)
		}
	}
	// A slow machine only takes longer. Each of the line's turns lets its first read through at once.
	if got, least := time.Since(began), ranges*readsEach*time.Second/perSecond/2; got < least {
		t.Errorf("%d ranges took %v at %d reads a second, want at least %v", ranges, got, perSecond, least)
	}
	if usual, hot := s.TakeSurplus(); usual != ranges*(readsEach-1) || hot != 0 {
		t.Errorf("got a surplus of %d reads and %d hot ones, want %d", usual, hot, ranges*(readsEach-1))
	}
}
