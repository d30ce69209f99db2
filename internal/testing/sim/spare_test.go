package sim_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file tests splits that are called off.

func TestAFullShardSplitsThoughNoNodeCanGetASpareSlice(t *testing.T) {
	l := oneShard
	l.pageRecords, l.planner, l.keyDisks = 1, newPlanner, map[wire.Peer]vfs.FS{}
	for i := range l.nodes {
		l.keyDisks[wire.Node(i+1)] = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, "slices/1") {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}
	c := scenario(t, l)
	c.await("the first spare number to be drawn", func() bool { return c.shard().SplitTo == 1 })
	c.seals(40)
	if len(c.current) == 1 {
		t.Errorf("the shard has not split\n%s", c.describe())
	}
}

func TestSplitsThatAreCalledOffLeaveNoPileOfSlices(t *testing.T) {
	l, disk, trying := oneShard, vfs.NewMem(), false
	l.keyDisks = map[wire.Peer]vfs.FS{1: disk}
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, _ *health.Tracker) []ledger.Change {
			change := ledger.Change{Kind: ledger.ReserveSplit, Generation: s.Shard(0).Generation}
			if s.Shard(0).SplitTo != 0 {
				change.Kind = ledger.CancelSplit
			}
			if !trying || s.Epoch%3 != 0 {
				return nil
			}
			return []ledger.Change{change}
		})
	}
	c := scenario(t, l)
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok && r.Pulse != nil {
			r.Pulse.SplitRoom = nil // No backup has room.
		}
	}
	trying = true
	c.await("a fourth attempt", func() bool { return c.shard().SplitTo == 4 })
	c.seals(2)
	names, err := disk.List("key/slices")
	c.must(err)
	if slices.Sort(names); !slices.Equal(names, []string{"0", "4"}) || len(c.current) != 1 {
		t.Errorf("the primary has the slices %v of %d shards, want 0 and 4 of one", names, len(c.current))
	}
}
