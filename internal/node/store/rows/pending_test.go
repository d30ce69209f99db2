package rows

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// Keys share ever shorter starts, and many agree in all the bits that the index has.
func TestPendingRowsAreFoundByRange(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var p pending
	var keys []string
	anyKey := func(added int) string {
		key := "a/long/common/start"[:19-rng.IntN(1+added/200)]
		for range 1 + rng.IntN(4) {
			key += strings.Repeat(string("\x00am\xff"[rng.IntN(4)]), 1+rng.IntN(2)*8)
		}
		return key
	}
	for len(keys) < 4000 {
		for range rng.IntN(40) {
			c := Change{Record: page.Record{Key: []byte(anyKey(min(len(keys), 3800)))}, Seq: 1}
			p.add(c.AppendRow(nil), seglog.Position(len(keys)))
			keys = append(keys, string(c.Key))
		}
		p.settle()
		for range 5 {
			lo, hi := anyKey(3800), []string{"", anyKey(3800)}[min(1, rng.IntN(5))]
			v := intervalOf([]byte(lo), []byte(hi))
			outside := func(key string) bool { return !page.Within([]byte(key), []byte(lo), []byte(hi)) }
			var got []string
			for _, row := range p.appendRows(nil, &v, 1) {
				got = append(got, string(row.Key()))
			}
			found, want := len(got), slices.DeleteFunc(slices.Clone(keys), outside)
			if got = slices.DeleteFunc(got, outside); len(got) != len(want) || found > len(want)+len(p.index)-p.sorted {
				t.Fatalf("[%q, %q) gave %d rows, of which %d are inside; want %d, and few others", lo, hi, found, len(got), len(want))
			}
		}
	}
	if p.sorted < len(keys)-200 {
		t.Errorf("only %d of %d rows are in order", p.sorted, len(keys))
	}
}

func TestPendingRowsAreSortedWhenReadOrMany(t *testing.T) {
	db := &DB{tableBytes: maxTableBytes}
	s, r := db.NewSet(1), Reader{db: db}
	add := func(count int) (unsorted int) {
		for range count {
			c := Change{Record: page.Record{Key: fmt.Append(nil, s.parts[0].count)}, Seq: 1}
			s.take(c.AppendRow(nil), 0, 0)
		}
		return len(s.parts[0].index) - s.parts[0].sorted
	}
	for i, read := range []func(){
		func() { r.Want(s, []byte("1"), []byte("2"), 1, Pending) },
		func() { r.WantValue(s, []byte("1"), &[32]byte{1}) },
	} {
		before := add(200)
		if read(); before != 200 || add(0) != 0 {
			t.Errorf("read %d: %d rows were out of order before it and %d after, want 200 and 0", i, before, add(0))
		}
	}
	if got := add(5 * mostUnsorted); got > mostUnsorted {
		t.Errorf("%d rows are out of order, want at most %d", got, mostUnsorted)
	}
}
