package schedule

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/shards"
)

func TestOnlyAnUntroubledNodeOfACrowdPostponesItsNotices(t *testing.T) {
	const gap = nodetest.Interval / 2
	r := newRig(t)
	r.schedule.rounds = pace.NewRounds[*shards.Shard](pace.NewSpeed(nodetest.Interval, 1), gap, 1)
	wait := func(crowd, settled bool, age time.Duration) time.Duration {
		m := r.Notice()
		m.Crowd = crowd
		r.schedule.Sealed(m)
		r.schedule.ReviewLeisure(settled)
		return r.schedule.Postpone(&wire.Notice{Age: age})
	}
	if got := wait(true, true, 0); got <= 0 || got > gap/2 {
		t.Errorf("in a crowd it waits for %v, want some of half a gap", got)
	}
	for name, got := range map[string]time.Duration{
		"in a small registry": wait(false, true, 0), "away from its home": wait(true, false, 0), "with a late notice": wait(true, true, gap*2/3),
	} {
		if got > 0 {
			t.Errorf("%s it waits for %v", name, got)
		}
	}
	if r.schedule.Hurry(); wait(true, true, 0) > 0 {
		t.Error("it waits after trouble")
	}
}
