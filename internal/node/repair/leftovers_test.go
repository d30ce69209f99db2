package repair

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestTablesWithoutTheirIndexesGiveAllTheirRecords(t *testing.T) {
	for seed := range uint64(12) {
		random, n := rand.New(rand.NewPCG(seed, 0)), newNodeOf(t, nil, []int{8, 8}, 16, 64<<10)
		var sealed *store.Version
		for range 20 {
			var writes []wire.Write
			for _, i := range random.Perm(400)[:60] {
				w := wire.Write{Key: puts(0, i, i+1, "")[0].Key, Delete: random.IntN(4) == 0}
				for size := []int{0, 1, 40, 900}[random.IntN(1+int(seed%4))]; len(w.Value) < size && !w.Delete; {
					w.Value = append(w.Value, byte(random.IntN(3))) // These look like rows.
				}
				writes = append(writes, w)
			}
			sealed = n.seal(0, writes)
			n.Prune(0, sealed.Seq()-min(sealed.Seq(), seed%3*4), nil)
			n.tidy()
		}
		want := n.contents(sealed)
		must(t, n.Close())
		tables := n.files(".table")
		for _, name := range tables {
			var number, indexAt int
			_, err := fmt.Sscanf(path.Base(name), "%016x-%x", &number, &indexAt)
			must(t, err)
			data, err := durable.ReadFile(n.fs, name)
			must(t, err)
			must(t, durable.WriteFile(n.fs, name, data[:indexAt+random.IntN(2)*random.IntN(len(data)-indexAt)]))
		}
		n = newNode(t, n.fs).restart()
		if _, _, err := n.Load(0); err == nil {
			t.Fatalf("seed %d: nothing is lost", seed)
		} else if err := new(Unreplayed).Mend(n.Store, 0, nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		must(t, n.ForgetClues(nil))
		if n.holds(sealed, want); slices.Contains(n.files(".table"), tables[0]) {
			t.Errorf("seed %d: %s stays", seed, tables[0])
		}
	}
}

func TestTheRowsOfADroppedShardOutliveItsNumberUntilTheyAreForgotten(t *testing.T) {
	n, keys := newNodeOf(t, nil, []int{8, 8}, 16, 64<<10), []wire.KeyRange{{Lo: []byte{1}, Hi: []byte{2}}}
	n.seal(0, puts(0, 0, 300, "kept"))
	n.KeepClues(0, keys)
	must(t, n.Drop(0))
	has := func() bool {
		_, err := n.FindValue(0, page.Record{Key: puts(0, 7, 8, "")[0].Key, ValueHash: sha256.Sum256([]byte("kept"))})
		return err == nil
	}
	for i := range 200 { // Both logs are cleaned meanwhile.
		v := n.seal(0, puts(0, 0, 20, fmt.Sprint(i)))
		n.Prune(0, v.Seq(), nil)
		must(t, n.ForgetClues(keys))
		if n.tidy(); i == 199 {
			n = n.holds(v, n.contents(v))
		}
	}
	if !has() || n.HasSpareClues(keys) || !n.HasSpareClues(nil) {
		t.Fatal("the rows are gone")
	}
	if must(t, n.ForgetClues(nil)); has() || n.HasSpareClues(nil) {
		t.Error("the rows stay")
	}
}

func TestALargeWALGivesItsWritesInLittleMemory(t *testing.T) {
	const keys, batches, pageKeys = 2000, 100, 10
	var (
		values []weak.Pointer[byte]
		reads  int
	)
	batch := func(seq int) *wire.Batch {
		var writes []wire.Write
		for i := seq % 20; i < keys; i += 20 {
			writes = append(writes, puts(0, i, i+1, strings.Repeat(fmt.Sprint(seq, i), 10))...)
		}
		values = append(values, weak.Make(&writes[0].Value[0]))
		return &wire.Batch{Seq: uint64(seq), Action: &wire.Requests{Writes: writes}}
	}
	u := &Unreplayed{MemoryBytes: 4 << 20, Log: func(use func(*wire.Batch, func() *wire.Batch)) {
		reads++
		for i := range batches + 10 { // A checkpoint has logged the first ones again.
			use(batch(1+i%batches), func() *wire.Batch { return batch(1 + i%batches) })
		}
	}}
	for first := 0; first < keys; first += pageKeys {
		span := wire.KeyRange{Lo: puts(0, first, first+1, "")[0].Key, Hi: puts(0, first+pageKeys, first+pageKeys+1, "")[0].Key}
		clues := u.excerpt(span).clues(0, batches)
		if len(clues) != pageKeys*batches/20 || !reflect.DeepEqual(clues, inOrder(slices.Clone(clues))) {
			t.Fatalf("from key %d: got %v", first, clues)
		} else if _, ok := u.value(page.Record{Key: clues[0].Key, ValueHash: clues[0].ValueHash}); !ok {
			t.Fatalf("from key %d: a value is missing", first)
		}
		var heldBytes int64
		for _, e := range u.excerpts {
			heldBytes += e.bytes
		}
		if heldBytes > u.MemoryBytes {
			t.Fatalf("it holds %d bytes", heldBytes)
		}
	}
	if runtime.GC(); slices.ContainsFunc(values, func(p weak.Pointer[byte]) bool { return p.Value() != nil }) {
		t.Error("it holds batches")
	}
	if runtime.KeepAlive(u); reads > keys/pageKeys/10 {
		t.Errorf("the WAL was read %d times", reads)
	}
}

func TestLostRowsAreToldFromThoseWhoseDeletionsWereCompacted(t *testing.T) {
	for name, c := range map[string]struct {
		keys int
		lost func(key int) bool
	}{
		"a few, in any way":  {24, func(key int) bool { return key%3 == 0 }},
		"those of one batch": {200, func(key int) bool { return key%7 == 3 }},
		"all but one":        {200, func(key int) bool { return key != 100 }},
	} {
		stored, want := []wire.Clue{{Kind: wire.ClueEmpty, Seq: 10}, {Kind: wire.ClueEmpty, Seq: 20}}, []page.Record{}
		for key := range c.keys {
			row := wire.Clue{Key: []byte{byte(key)}, Seq: 10, Written: uint64(1 + key%7)}
			if stored = append(stored, row); key%2 == 1 {
				row.Seq = 20
				stored = append(stored, row)
			}
			if key%2 == 1 || c.lost(key) {
				want = append(want, page.Record{Key: row.Key})
			}
		}
		found := false
		for records := range longShots(stored, nil, wire.KeyRange{}) {
			if found = reflect.DeepEqual(records, want); found {
				break
			}
		}
		if !found {
			t.Errorf("%s: the page is not among the guesses", name)
		}
	}
}

// BenchmarkGuessesAtALostPage times a page of 256 records that nothing gives, of which half are in doubt.
func BenchmarkGuessesAtALostPage(b *testing.B) {
	ahead, behind := newNodeOf(b, nil, []int{8, 8}, 256, 1<<20), newNode(b, nil)
	var lost []wire.Write
	for i := 0; i < 256; i += 2 {
		lost = append(lost, puts(0, i, i+1, "lost")...)
	}
	for i := 1; i < 256; i += 2 {
		ahead.seal(0, puts(0, i, i+1, "old"))
	}
	behind.seal(0, puts(0, 0, 256, "other"))
	ahead.seal(0, lost)
	for ahead = ahead.loseBlock("lost"); b.Loop(); {
		if new(Unreplayed).Mend(ahead.Store, 0, []Call{behind.peer(nil)}) == nil {
			b.Fatal("it was mended")
		}
	}
}

func TestAStoreThatMayHaveLostRowsCompactsNoDeletionAway(t *testing.T) {
	ahead, behind := newNodeOf(t, nil, []int{8, 8}, 5000, 1<<20), newNode(t, nil)
	var deletes []wire.Write
	for i := 0; i < 60; i += 3 {
		deletes = append(deletes, puts(0, i, i+1, "")...)
	}
	for _, n := range []node{ahead, behind} {
		n.seal(0, puts(0, 100, 110, "old"))
		n.seal(0, puts(0, 0, 60, "lost"))
	}
	sealed := ahead.seal(0, deletes)
	want := ahead.contents(sealed)
	ahead = ahead.loseBlock("lost")
	if _, _, err := ahead.Load(0); err == nil {
		t.Fatal("nothing is lost")
	}
	ahead.Prune(0, sealed.Seq(), nil)
	for i := range 200 { // The log is compacted as it grows old.
		ahead.Prune(1, ahead.seal(1, puts(1, 0, 50, fmt.Sprint(i))).Seq(), nil)
		ahead.tidy()
	}
	must(t, new(Unreplayed).Mend(ahead.Store, 0, []Call{behind.peer(nil)}))
	ahead.holds(sealed, want)
}
