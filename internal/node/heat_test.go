package node

import (
	"testing"
	"time"
)

func TestReadsGiveWayBrieflyWhenTheirShardGainsMirrors(t *testing.T) {
	var h heat
	first, second := new(shard), new(shard)
	for i, step := range []struct {
		after   time.Duration
		shard   *shard
		mirrors int
		want    bool
	}{
		{time.Second, first, 0, false},
		{time.Second, first, 8, true},
		{copyLead - 1, first, 8, true},
		{1, first, 8, false},
		{time.Second, first, 4, false},
		{time.Second, second, 8, false},
	} {
		h.at += step.after
		if got := h.expectsCopy(step.shard, step.mirrors); got != step.want {
			t.Errorf("step %d: got %v, want %v", i, got, step.want)
		}
	}
}
