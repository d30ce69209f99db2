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
	v, err := s.Hold(shard, seq)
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
		var steps []store.Step
		add := func(v *store.Version) {
			steps = append(steps, store.Step{To: v, Epoch: v.Seq(), Note: []byte{byte(v.Seq())}})
		}
		for _, value := range [][]byte{[]byte("a"), nil, {}, []byte("b")} {
			first := rng.IntN(60)
			v = apply(t, s, v, puts(first, first+1+rng.IntN(20), value))
			add(v)
		}
		left, right, err := s.Split(v, v.Seq()+1, numbered(35), 1)
		check(t, err)
		add(left)
		steps = append(steps, store.Step{To: right, Epoch: right.Seq()})
		add(apply(t, s, right, puts(50, 55, []byte("c"))))

		disk.sizeBytes.Store(0)
		for _, count := range []int{2, len(steps), len(steps)} {
			if err := s.Commit(steps[:count]); !errors.Is(err, store.ErrDiskFull) {
				t.Fatalf("got %v, want ErrDiskFull", err)
			}
		}
		var before [][]string
		for _, st := range steps {
			before = append(before, given(t, s, st.To.Shard(), st.To.Seq()))
			if _, err := s.At(st.To.Shard(), st.To.Seq()); err == nil {
				t.Fatalf("seed %d: batch %d passes for stored", seed, st.To.Seq())
			}
		}
		disk.sizeBytes.Store(1 << 30)
		check(t, s.Commit(steps))
		for i, st := range steps {
			if want := given(t, s, st.To.Shard(), st.To.Seq()); !slices.Equal(before[i], want) {
				t.Fatalf("seed %d, step %d: got %q, want %q", seed, i, before[i], want)
			}
		}
	}
}
