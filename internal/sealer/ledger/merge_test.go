package ledger

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const idSeals = 6

// merging is started for a registry that merges, and in which node 2 leads shard 1.
func merging(t *testing.T) *Ledger {
	l := started(t)
	apply(t, l, &Entry{
		Amendment: wire.Amendment{AllowMerges: true, IDSeals: idSeals}, Grants: []Grant{{Shard: 1, To: nodeBoot(2), Supporter: nodeBoot(3)}},
	})
	return l
}

func mergeCut(l *Ledger) Cut {
	cut := nextCut(l)
	cut.Merges = true
	return cut
}

func cutOfShard1(l *Ledger) Cut {
	s := l.Shard(1)
	return Cut{
		Shard: 1, Generation: s.Generation, BaseSeq: s.Cut.Seq, Head: wire.Position{Seq: s.Cut.Seq + 50},
		Primary: nodeBoot(2), Backup: nodeBoot(3), Sums: sums(7),
	}
}

func splitShard0(t *testing.T, l *Ledger) uint32 {
	child := seal(t, l, nil, Change{Kind: ReserveSplit}).SplitTo
	cut := nextCut(l)
	cut.Split = &Split{Child: child, At: []byte("g"), Sums: sums(8)}
	seal(t, l, []Cut{cut})
	return child
}

func idle(t *testing.T, l *Ledger, seals int) {
	for range seals {
		seal(t, l, nil)
	}
}

func reserves(t *testing.T, l *Ledger) bool {
	return seal(t, l, nil, Change{Kind: ReserveMerge}).Absorbs != nil
}

func TestAMergeWaitsUntilItIsSafe(t *testing.T) {
	if reserves(t, started(t)) {
		t.Error("a registry that has not allowed merges reserved one")
	}
	l := merging(t)
	seal(t, l, []Cut{cutOfShard1(l)})
	if idle(t, l, idSeals-2); reserves(t, l) || !reserves(t, l) {
		t.Error("M1: a merge is not reserved just as the absorbed shard's ids expire")
	}

	l = merging(t)
	seal(t, l, nil, Change{Kind: ReserveSplit})
	cut := nextCut(l)
	cut.IDs, cut.Split = noIDs, &Split{Child: l.Shard(0).SplitTo, At: []byte("g"), Sums: sums(8)}
	seal(t, l, []Cut{cut})
	if idle(t, l, idSeals-2); reserves(t, l) || !reserves(t, l) {
		t.Error("M2: a merge is not reserved just as the ids of before the split expire")
	}

	l = merging(t)
	apply(t, l, &Entry{Amendment: wire.Amendment{Pin: []uint64{0}}})
	splitShard0(t, l)
	if idle(t, l, idSeals); reserves(t, l) {
		t.Error("M2: a shard is to take keys back that it has at a pinned epoch")
	}
	if apply(t, l, &Entry{Amendment: wire.Amendment{Unpin: []uint64{0}}}); !reserves(t, l) {
		t.Error("the merge waits for a pin that has ended")
	}
}

func TestACutOfTheAbsorbedShardCallsAMergeOff(t *testing.T) {
	for name, seals := range map[string]func(merge, other Cut) [][]Cut{
		"an epoch earlier":    func(merge, other Cut) [][]Cut { return [][]Cut{{other}, {merge}} },
		"earlier in the seal": func(merge, other Cut) [][]Cut { return [][]Cut{{other, merge}} },
		"later in the seal":   func(merge, other Cut) [][]Cut { return [][]Cut{{merge, other}} },
	} {
		l := merging(t)
		generation := seal(t, l, nil, Change{Kind: ReserveMerge}).Generation
		other := cutOfShard1(l)
		other.IDs = noIDs // as that of a merge of its own
		for _, cuts := range seals(mergeCut(l), other) {
			seal(t, l, cuts)
		}
		if left, right := l.Shard(0), l.Shard(1); right.Absorbed() || right.Cut != other.Head || left.Absorbs != nil || left.Generation == generation {
			t.Errorf("%s: got %+v and %+v", name, left.ShardState, right.ShardState)
		}
	}
}

func TestANumberServesAgainOnceNoEpochHasIt(t *testing.T) {
	l := merging(t)
	seal(t, l, []Cut{cutOfShard1(l)})
	idle(t, l, idSeals)
	reserves(t, l)
	seal(t, l, []Cut{mergeCut(l)})
	pin := []uint64{l.Epoch - 1}
	apply(t, l, &Entry{Amendment: wire.Amendment{Pin: pin}})
	absorbed := l.Shard(1)
	if seal(t, l, []Cut{cutOfShard1(l)}); !absorbed.Absorbed() || l.Shard(1) != absorbed {
		t.Fatalf("got %+v, want a shard that is absorbed and takes no cut", l.Shard(1))
	}
	if idle(t, l, 2*FullEvery); l.Shard(1) == nil {
		t.Fatal("M5: a pinned shard was released")
	}
	apply(t, l, &Entry{Amendment: wire.Amendment{Unpin: pin}})
	if idle(t, l, 1); l.Shard(1) != nil || !slices.Contains(l.Spare, 1) {
		t.Fatal("the number is not spare")
	}
	l.Spare = []uint32{1}
	if got := l.Shard(splitShard0(t, l)); got.Cut.Seq <= absorbed.Cut.Seq || got.Generation <= absorbed.Generation {
		t.Errorf("M6: got %+v after %+v", got.ShardState, absorbed.ShardState)
	}
	restored, err := Restore(params, codec.Append(nil, &l.State))
	if err != nil || !reflect.DeepEqual(restored.Reuses, l.Reuses) ||
		restored.Shard(1).Dates != l.Shard(1).Dates || restored.Shard(1).Merging != l.Shard(1).Merging {
		t.Errorf("a snapshot loses some of that: %v", err)
	}
}
