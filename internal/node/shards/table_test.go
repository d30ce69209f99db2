package shards

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
)

func newTable(post func(func()), pass func()) *Table {
	return NewTable(1, func(number uint32) *recovery.Copy { return &recovery.Copy{Replica: replica.New(nil, 1, 1, number)} }, post, pass)
}

func TestRouteFindsTheShardWhateverItsBoundsShare(t *testing.T) {
	table := newTable(nil, nil)
	bounds := []string{"", "a", "a\x00", "long-prefix/1", "long-prefix/2", "long-prefix/3", "m", "z", ""}
	const elsewhere = 4
	for i := range uint32(len(bounds) - 1) {
		if i != elsewhere {
			table.Add(i).List()
			table.Add(i).SetState(&wire.ShardState{Shard: i, Lo: []byte(bounds[i]), Hi: []byte(bounds[i+1]), Members: []wire.Peer{1}}, 0)
		}
	}
	table.Reorder()
	for key, want := range map[string]uint32{
		"\x00": 0, "a": 1, "a\x00": 2, "a\x00\x00": 2, "long-pre": 2, "long-prefix/0": 2, "long-prefix/1": 3, "long-prefix/19": 3,
		"long-prefix/2": elsewhere, "long-prefix/4": 5, "lz": 5, "m": 6, "\xff\xff\xff\xff\xff\xff\xff\xff\xff": 7,
	} {
		if got := table.Route([]byte(key)); got != table.Get(want) {
			t.Errorf("%q did not go to shard %d", key, want)
		}
	}
}

func TestCountBelowIsABinarySearch(t *testing.T) {
	ascending := []uint64{0, 2, 2, 2, 3, 5, 8, 8, 9}
	for n := range len(ascending) + 1 {
		for x := range uint64(11) {
			if want, _ := slices.BinarySearch(ascending[:n], x); countBelow(ascending[:n], x) != want {
				t.Errorf("%d in %v: want %d", x, ascending[:n], want)
			}
		}
	}
}

func TestManyEventsShareOnePass(t *testing.T) {
	var posted []func()
	var advanced []*Shard
	var table *Table
	table = newTable(func(f func()) { posted = append(posted, f) }, func() { advanced = append(advanced, table.TakeTouched()...) })
	a, b := table.Add(1), table.Add(2)
	table.Touch(b)
	table.Touch(a)
	table.Touch(b)
	if table.Soon(); len(posted) != 1 {
		t.Fatalf("%d passes were posted, want 1", len(posted))
	}
	posted[0]()
	table.Touch(b)
	posted[1]()
	if want := []*Shard{b, a, b}; !slices.Equal(advanced, want) {
		t.Errorf("advanced %v, want %v", advanced, want)
	}
}

var countOf = NewLocal[int]()

func TestAShardThatComesBackHasNoStateLeft(t *testing.T) {
	table := newTable(nil, nil)
	*countOf(table.Add(1)) = 7
	if got := *countOf(table.Add(1)); got != 7 {
		t.Errorf("the shard has %d, want 7", got)
	}
	table.Remove(table.Get(1))
	if got := *countOf(table.Add(1)); got != 0 {
		t.Errorf("the new shard has %d, want 0", got)
	}
}
