package pages_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/pages"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// An outcome is all that a batch leaves behind, but for the count of bytes.
type outcome struct {
	version *store.Version
	applied []bool
}

func (o outcome) equal(other outcome) bool {
	a, b := o.version, other.version
	return a.Values().Equal(b.Values()) && a.Dir().Equal(b.Dir()) && a.Records() == b.Records() && slices.Equal(o.applied, other.applied) &&
		reflect.DeepEqual(a.Top().Delta().Changes, b.Top().Delta().Changes)
}

func (o outcome) exactly(other outcome) bool {
	a, b := o.version, other.version
	return o.equal(other) && a.Totals() == b.Totals() && a.Top().Delta().GarbageBytes == b.Top().Delta().GarbageBytes
}

// applyCold applies a batch with no page in memory.
func applyCold(tb testing.TB, s *store.Store, aids *store.Aids, v *store.Version, writes []wire.Write) outcome {
	tb.Helper()
	s.Cache(v.Shard()).Empty()
	next, applied, err := s.ApplyWith(aids, v, v.Seq()+1, writes, nil)
	check(tb, err)
	return outcome{next, applied}
}

// tangledWrites have short keys, many of which are prefixes of others, and few values. So they often repeat each other.
func tangledWrites(random *rand.Rand, most, deletePercent int) []wire.Write {
	writes := make([]wire.Write, 1+random.IntN(most))
	for i := range writes {
		w := &writes[i]
		for range 1 + random.IntN(5) {
			w.Key = append(w.Key, byte(random.IntN(4)*85))
		}
		if random.IntN(200) == 0 {
			w.Key = append(w.Key, make([]byte, 300)...) // too long for a lane
		}
		if w.Delete = random.IntN(100) < deletePercent; !w.Delete {
			w.Value = make([]byte, random.IntN(3))
		}
		if w.Condition = wire.Condition(max(0, random.IntN(10)-7)); w.Condition == wire.IfValueHash {
			w.ValueHash = (&wire.Write{Value: []byte{0}}).ValueSum()
		}
	}
	return writes
}

func TestAidsGiveThePrimarysState(t *testing.T) {
	for _, c := range []struct{ pageRecords, radix int }{{3, 4}, {6, 16}, {40, 16}, {128, 16}, {500, 2}} {
		random := rand.New(rand.NewPCG(1, uint64(c.pageRecords)))
		var stores [3]*store.Store
		var at [3]outcome
		for i := range stores {
			stores[i] = openStore(t, vfs.NewMem(), testOptions(c.pageRecords, c.radix, c.radix))
			at[i].version = stores[i].Empty(0, nil, nil)
		}
		refused := 0
		for seq := uint64(1); seq <= 400; seq++ {
			writes := tangledWrites(random, []int{2, 40}[seq%2], int(10+seq/100%2*80))
			made := store.Aids{WantsMultiproof: true, WantsStateDiff: true}
			if seq%7 == 0 {
				stores[0].Cache(0).Empty()
			}
			next, applied, err := stores[0].ApplyWith(&made, at[0].version, seq, writes, nil)
			check(t, err)
			at[0] = outcome{next, applied}
			for range 4 {
				lie := store.Aids{Given: slices.Clone(made.Multiproof)}
				lie.Given[random.IntN(len(lie.Given))] ^= 1 << random.IntN(8)
				if !applyCold(t, stores[1], &lie, at[1].version, writes).equal(at[0]) {
					t.Fatalf("%+v, batch %d: a multiproof with a flipped bit gave another state", c, seq)
				}
				if lie.Refused {
					refused++
				}
			}
			given := store.Aids{Given: made.Multiproof, WantsStateDiff: true}
			if at[1] = applyCold(t, stores[1], &given, at[1].version, writes); given.Refused || !at[1].exactly(at[0]) {
				t.Fatalf("%+v, batch %d: the multiproof gave another state, or was refused: %v", c, seq, given.Refused)
			}
			if !bytes.Equal(given.StateDiff, made.StateDiff) {
				t.Fatalf("%+v, batch %d: the state diffs differ", c, seq)
			}
			at[2].version, at[2].applied, err = stores[2].ApplyStateDiff(at[2].version, seq, writes, made.StateDiff)
			if err != nil || !at[2].exactly(at[0]) {
				t.Fatalf("%+v, batch %d: the state diff gave another state, or %v", c, seq, err)
			}
			for i, s := range stores {
				check(t, s.Commit([]store.VersionEdit{{To: at[i].version, Epoch: seq}}))
			}
		}
		for i, s := range stores {
			v, _, err := s.Load(0)
			if err != nil || v.Totals() != at[0].version.Totals() {
				t.Errorf("%+v: store %d loads other totals, or %v", c, i, err)
			}
		}
		if refused < 400 {
			t.Errorf("%+v: only %d of 1600 changed multiproofs were refused", c, refused)
		}
	}
}

// A shard that has no free slot lets pages overfill, and splits them in the batch that frees one. Where a page is
// cut depends on whether its writes were appended, which the patches alone do not show.
func TestMultiproofsGiveTheSameSplitsWhenSlotsComeFree(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 3))
	s := openStore(t, vfs.NewMem(), testOptions(4, 8))
	v := s.Empty(0, nil, nil)
	for seq := range uint64(1500) {
		writes := make([]wire.Write, 1+random.IntN(12))
		for i := range writes {
			writes[i] = wire.Write{Key: numbered(random.IntN(70)), Delete: random.IntN(2) == 0}
		}
		made := store.Aids{WantsMultiproof: true}
		want := applyCold(t, s, &made, v, writes)
		if !applyCold(t, s, &store.Aids{Given: made.Multiproof}, v, writes).exactly(want) {
			t.Fatalf("batch %d: the multiproof gave another state", seq+1)
		}
		// An honest primary leaves out a page that a transaction visits.
		visited, err := s.ApplyVisiting(v, writes, len(writes)/2, nil)
		check(t, err)
		s.Cache(0).Empty()
		if got, err := s.ApplyVisiting(v, writes, len(writes)/2, made.Multiproof); !errors.Is(err, pages.ErrBadMultiproof) && (err != nil || !got.Values().Equal(visited.Values())) {
			t.Fatalf("batch %d: with visits, the multiproof gave another state, or %v", seq+1, err)
		}
		v = want.version
		check(t, s.Commit([]store.VersionEdit{{To: v, Epoch: seq + 1}}))
	}
}

// coldShard has the records 0, 2, 4 and so on, in pages that have room.
func coldShard(tb testing.TB) (*store.Store, *store.Version) {
	s := openStore(tb, vfs.NewMem(), testOptions(64, 16))
	var writes []wire.Write
	for i := range 200 {
		writes = append(writes, wire.Write{Key: numbered(2 * i), Value: []byte("old")})
	}
	return s, seal(tb, s, s.Empty(0, nil, nil), writes)
}

var mixedWrites = []wire.Write{
	{Key: numbered(21), Value: []byte("inserted")},
	{Key: numbered(50), Value: []byte("replaced")},
	{Key: numbered(130), Delete: true},
	{Key: numbered(200), Value: []byte("refused"), Condition: wire.IfAbsent},
	{Key: numbered(301), Delete: true},
	{Key: numbered(999), Value: []byte("appended")},
}

func TestAidsSpareTheDisk(t *testing.T) {
	s, v := coldShard(t)
	made := store.Aids{WantsMultiproof: true, WantsStateDiff: true}
	applyCold(t, s, &made, v, mixedWrites)
	before := s.Stats().PageReads
	applyCold(t, s, &store.Aids{Given: made.Multiproof}, v, mixedWrites)
	_, _, err := s.ApplyStateDiff(v, v.Seq()+1, mixedWrites, made.StateDiff)
	if reads := s.Stats().PageReads - before; err != nil || reads > 0 || before == 0 {
		t.Errorf("%d reads with aids and %d without, and %v", reads, before, err)
	}
}

// Each of these multiproofs is true of the old page, and so passes the comparison with its slot.
func TestAMultiproofForOtherWritesIsRefused(t *testing.T) {
	put := func(i int) wire.Write { return wire.Write{Key: numbered(i), Value: []byte("new")} }
	remove := func(i int) wire.Write { return wire.Write{Key: numbered(i), Delete: true} }
	for name, c := range map[string]struct{ shown, sent []wire.Write }{
		"another cell":           {[]wire.Write{put(20)}, []wire.Write{remove(40)}},
		"without the cell below": {[]wire.Write{put(20), put(22)}, []wire.Write{remove(20), put(21)}},
		"without the cell above": {[]wire.Write{put(16), put(18)}, []wire.Write{put(17), remove(18)}},
	} {
		s, v := coldShard(t)
		made := store.Aids{WantsMultiproof: true}
		applyCold(t, s, &made, v, c.shown)
		lie := store.Aids{Given: made.Multiproof}
		if got := applyCold(t, s, &lie, v, c.sent); !lie.Refused || !got.exactly(applyCold(t, s, new(store.Aids), v, c.sent)) {
			t.Errorf("%s: the state is wrong, or the multiproof was not refused: %v", name, lie.Refused)
		}
	}
}

func TestALoadCorrectsAFalseLength(t *testing.T) {
	s, v := coldShard(t)
	writes, made := mixedWrites[1:2], store.Aids{WantsMultiproof: true}
	want := applyCold(t, s, &made, v, writes)
	made.Multiproof[bytes.LastIndex(made.Multiproof, writes[0].Key)-38] = 15 // The old value now has almost a MiB.
	got := applyCold(t, s, &store.Aids{Given: made.Multiproof}, v, writes)
	if !got.equal(want) || got.version.Bytes() != 0 {
		t.Fatalf("the state is wrong, or has %d bytes and not the least", got.version.Bytes())
	}
	check(t, s.Commit([]store.VersionEdit{{To: got.version, Epoch: 2}}))
	loaded, _, err := s.Load(0)
	if check(t, err); loaded.Bytes() != want.version.Bytes() {
		t.Errorf("%d bytes after a load, want %d", loaded.Bytes(), want.version.Bytes())
	}
}

func TestAStateDiffIsRefusedForAKeyThatMemoryHasChanged(t *testing.T) {
	s, v := coldShard(t)
	writes, made := puts(20, 21, []byte("new")), store.Aids{WantsStateDiff: true}
	applyCold(t, s, &made, v, writes)
	writes[0].Key[len(writes[0].Key)-1] ^= 1
	if _, _, err := s.ApplyStateDiff(v, v.Seq()+1, writes, made.StateDiff); !errors.Is(err, pages.ErrBadStateDiff) {
		t.Errorf("got %v, want %v", err, pages.ErrBadStateDiff)
	}
}

func TestAStateDiffIsRefusedByAReplicaWhosePageWasAnother(t *testing.T) {
	s, v := coldShard(t)
	other := applyCold(t, s, new(store.Aids), v, puts(20, 21, []byte("other"))).version
	writes, made := puts(20, 21, []byte("new")), store.Aids{WantsStateDiff: true}
	applyCold(t, s, &made, v, writes)
	if _, _, err := s.ApplyStateDiff(other, other.Seq()+1, writes, made.StateDiff); !errors.Is(err, pages.ErrBadStateDiff) {
		t.Errorf("got %v, want %v", err, pages.ErrBadStateDiff)
	}
}

func FuzzMultiproof(f *testing.F) {
	s, v := coldShard(f)
	made := store.Aids{WantsMultiproof: true}
	want := applyCold(f, s, &made, v, mixedWrites)
	f.Add(made.Multiproof)
	f.Fuzz(func(t *testing.T, multiproof []byte) {
		if !applyCold(t, s, &store.Aids{Given: multiproof}, v, mixedWrites).equal(want) {
			t.Error("it gave another state")
		}
	})
}

// A state diff is believed, but even a false one must leave a version that can be stored and read without a panic.
func FuzzStateDiff(f *testing.F) {
	s, v := coldShard(f)
	writes := slices.Concat(mixedWrites, puts(1000, 1100, nil))
	for _, some := range [][]wire.Write{mixedWrites, writes} {
		made := store.Aids{WantsStateDiff: true}
		applyCold(f, s, &made, v, some)
		f.Add(made.StateDiff)
	}
	f.Fuzz(func(t *testing.T, stateDiff []byte) {
		next, _, err := s.ApplyStateDiff(v, v.Seq()+1, writes, stateDiff)
		if errors.Is(err, pages.ErrBadStateDiff) {
			return
		}
		check(t, err)
		for i := 1; i < next.Dir().Len(); i++ {
			if bytes.Compare(next.Dir().Fence(i-1), next.Dir().Fence(i)) >= 0 || slices.Contains(next.Dir().Slots()[:i], next.Dir().Slot(i)) {
				t.Fatalf("page %d is out of order, or shares its slot", i)
			}
		}
		state.AppendIncrement(state.WholeList(next), v, next)
		for _, w := range mixedWrites {
			if err := look(s, next, w.Key).Err; err != nil && !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			}
		}
	})
}
