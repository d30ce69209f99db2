package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/node/store"
)

// given returns all that peers can get of a version.
func given(t *testing.T, s *store.Store, shard uint32, seq uint64) (got []string) {
	v, err := s.Retain(shard, seq)
	check(t, err)
	endPage := func() bool { got = append(got, "end"); return true }
	for _, first := range []int{0, v.SlotsUsed() / 2} {
		check(t, s.Dump(v, first, v.SlotsUsed(), func(key, value []byte) { got = append(got, fmt.Sprintf("%s=%s", key, value)) }, endPage))
		for since := uint64(1); since < seq && shard == 0; since++ {
			check(t, s.DumpChanges(v, since, first, func(c store.Change) { got = append(got, fmt.Sprintf("%s=%s %v", c.Key, c.Value, c.Deleted)) }, endPage))
		}
	}
	lo, _ := v.Range()
	notes := s.NotesOf(lo, 2, seq)
	slices.SortFunc(notes, bytes.Compare)
	return append(got, fmt.Sprint(notes))
}

func TestPeersGetTheSameOfAVersionBeforeThereIsRoomForIt(t *testing.T) {
	for seed := range uint64(20) {
		rng, disk := rand.New(rand.NewPCG(seed, 0)), newSmallDisk(1<<30)
		s := openStore(t, disk, testOptions(8, 32))
		v := seal(t, s, s.Empty(0, nil, nil), puts(10, 60, []byte("old")))
		v = seal(t, s, v, slices.Concat(puts(20, 30, []byte("later")), puts(40, 45, nil)))
		var edits []store.VersionEdit
		add := func(v *store.Version) {
			edits = append(edits, store.VersionEdit{To: v, Epoch: v.Seq(), Note: []byte{byte(v.Seq())}})
		}
		for _, value := range [][]byte{[]byte("a"), nil, {}, []byte("b")} {
			first := rng.IntN(60)
			v = apply(t, s, v, puts(first, first+1+rng.IntN(20), value))
			add(v)
		}
		left, right, err := s.Split(v, v.Seq()+1, numbered(35), 1)
		check(t, err)
		add(left)
		edits = append(edits, store.VersionEdit{To: right, Epoch: right.Seq()})
		add(apply(t, s, right, puts(50, 55, []byte("c"))))

		disk.sizeBytes.Store(0)
		for _, count := range []int{2, len(edits), len(edits)} {
			if err := s.Commit(edits[:count]); !errors.Is(err, store.ErrDiskFull) {
				t.Fatalf("got %v, want ErrDiskFull", err)
			}
		}
		var before [][]string
		for _, st := range edits {
			before = append(before, given(t, s, st.To.Shard(), st.To.Seq()))
			if _, err := s.At(st.To.Shard(), st.To.Seq()); err == nil {
				t.Fatalf("seed %d: batch %d passes for stored", seed, st.To.Seq())
			}
		}
		disk.sizeBytes.Store(1 << 30)
		check(t, s.Commit(edits))
		for i, st := range edits {
			if want := given(t, s, st.To.Shard(), st.To.Seq()); !slices.Equal(before[i], want) {
				t.Fatalf("seed %d, version edit %d: got %q, want %q", seed, i, before[i], want)
			}
		}
	}
}
