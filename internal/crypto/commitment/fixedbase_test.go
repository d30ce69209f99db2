package commitment_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// A busyShard is a primary and a backup that share a budget.
type busyShard struct {
	setup           *committest.Setup
	random          *rand.ChaCha8
	budget          *commitment.Budget
	primary, backup *commitment.Prover
	state
}

const busyUsed, busyLimitBytes = 64, 1 << 30

func newBusyShard(t *testing.T) *busyShard {
	t.Helper()
	s := &busyShard{setup: committest.New(t, testShape), random: newRandom(4), budget: commitment.NewBudget(busyLimitBytes)}
	for _, p := range []**commitment.Prover{&s.primary, &s.backup} {
		slice, err := s.setup.Folder.Slice(testShard)
		if err != nil {
			t.Fatal(err)
		}
		*p = commitment.NewProver(slice, s.budget)
	}
	s.budget.SetSlots(2 * busyUsed)
	s.budget.Spare(2 * busyLimitBytes)
	return s
}

func (s *busyShard) follow(to Vector) ([]Point, error) {
	s.backup.Follow()
	return commitment.MoveData([]commitment.Move{{Slice: s.backup.Slice(), Data: s.Data, From: s.values, To: to, Budget: s.budget}})
}

// write runs some batches, during which the shard grows, and verifies the last.
func (s *busyShard) write(t *testing.T, batches, writes int) {
	t.Helper()
	for range batches {
		values := dirtied(s.random, s.values, writes, min(40+int(s.seq), busyUsed))
		data, err := s.follow(values)
		if s.state = (state{s.seq + 1, values, prepare(t, s.primary, s.seq+1, values)}); err != nil || data[0] != s.Data {
			t.Fatalf("batch %d: the backup has other data than the primary, or the error %v", s.seq, err)
		}
		s.primary.Sealed(s.seq)
		if s.primary.Forget(s.seq); s.primary.ReadAll() != nil {
			t.Fatalf("batch %d: a leaf does not add up", s.seq)
		}
	}
	if s.Data != recompute(s.setup.Params, testShard, s.values) {
		t.Fatalf("batch %d has the wrong data", s.seq)
	}
	for slot := range s.values.All() {
		checkOpen(t, s.setup, s.primary, testShard, s.seq, s.values, s.Report, slot)
		break
	}
}

func TestOnlyABusyShardWithAmpleMemoryKeepsFixedBases(t *testing.T) {
	s := newBusyShard(t)
	for _, step := range []struct {
		name            string
		change          func()
		batches, writes int
		want            bool
	}{
		{"few writes", func() {}, 10, 5, false},
		{"many writes", func() {}, 30, 60, true},
		{"few writes again", func() {}, 3, 1, true},
		{"pinched", func() { s.budget.Pinch(true) }, 1, 60, false},
		{"no longer", func() { s.budget.Pinch(false) }, 1, 60, true},
		{"many slots", func() { s.budget.SetSlots(1 << 20) }, 1, 60, false},
		{"few again", func() { s.budget.SetSlots(1 << 10) }, 1, 60, true},
	} {
		step.change()
		if s.write(t, step.batches, step.writes); (s.budget.FixedBaseBytes() > 0) != step.want {
			t.Errorf("%s: got %d bytes of fixed-base tables", step.name, s.budget.FixedBaseBytes())
		}
	}
	s.primary.Close()
	if s.backup.Close(); s.budget.FixedBaseBytes() != 0 {
		t.Errorf("%d bytes are left after Close", s.budget.FixedBaseBytes())
	}
}

func TestFixedBasesTakeOnlySpareMemory(t *testing.T) {
	const roomBytes, batchBytes = 300 << 10, 150 << 10
	s := newBusyShard(t)
	s.budget.Spare(busyLimitBytes + roomBytes)
	if s.write(t, 30, 60); s.budget.FixedBaseBytes() < roomBytes || s.budget.FixedBaseBytes() > roomBytes+batchBytes {
		t.Errorf("fixed-base tables take %d bytes, want about %d", s.budget.FixedBaseBytes(), roomBytes)
	}
	for _, spareBytes := range []int64{busyLimitBytes * 3 / 4, busyLimitBytes / 4} {
		s.budget.Spare(spareBytes)
		s.primary.ReviewFixedBases()
		if s.backup.ReviewFixedBases(); (s.budget.FixedBaseBytes() > 0) != (spareBytes > busyLimitBytes/2) {
			t.Errorf("with %d bytes to spare, idle shards keep %d of fixed-base tables", spareBytes, s.budget.FixedBaseBytes())
		}
	}
}

func TestDamagedFixedBasesGiveNoWrongData(t *testing.T) {
	s := newBusyShard(t)
	s.write(t, 30, 60)
	// A backup's points start with its fixed-base tables.
	for _, p := range s.backup.CachedPoints()[:200] {
		p.X[1] ^= 1
	}
	values := filled(s.random, busyUsed)
	if _, err := s.follow(values); !errors.Is(err, commitment.ErrDamaged) {
		t.Errorf("got %v, want ErrDamaged", err)
	}
	s.write(t, 1, 60)
}

func TestNoCombIsMadeWhileFixedBasesGrow(t *testing.T) {
	s := newBusyShard(t)
	if s.write(t, 2, 60); s.budget.FixedBaseBytes() == 0 || s.budget.CombBytes() != 0 {
		t.Errorf("got %d bytes of fixed-base tables and %d of combs, want only fixed-base tables", s.budget.FixedBaseBytes(), s.budget.CombBytes())
	}
}

func TestScarceMemoryIsSpentOnlyOnTheOldStatesOfHotOrQuietShards(t *testing.T) {
	if curve.Lanes() == 1 {
		t.Skip("without lanes, combs and replaced terms are always worth their memory")
	}
	s := newBusyShard(t)
	for _, step := range []struct {
		name                 string
		slots, reads, writes int
		combs, replaced      bool
	}{
		{"ample", 1, 0, 10, true, true},
		{"scarce", 1 << 20, 0, 10, false, false},
		{"scarce and quiet", 1 << 20, 0, 1, false, true},
		{"scarce and hot", 1 << 20, 60, 10, false, true},
	} {
		s.budget.SetSlots(step.slots)
		for slot := range s.values.All() {
			for range step.reads {
				_, _ = s.primary.Open(s.seq, s.values, s.Data, slot)
			}
		}
		s.write(t, 5, 5)
		for range 3 {
			s.seq, s.values = s.seq+1, dirtied(s.random, s.values, step.writes, 40)
			s.Report = prepare(t, s.primary, s.seq, s.values)
			s.primary.Sealed(s.seq)
		}
		combs, replaced := s.budget.CombBytes(), slices.Max(s.primary.ReplacedTerms())
		if combs > 0 != step.combs || replaced > 0 != step.replaced {
			t.Errorf("%s: got %d bytes of combs, and a version with %d replaced terms", step.name, combs, replaced)
		}
	}
}
