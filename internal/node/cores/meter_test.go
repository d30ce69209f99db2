package cores

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

func TestTheMeterCountsTheCoresThatHaveJobs(t *testing.T) {
	env := &machinetest.Env{CoreCount: 2}
	m := NewMeter(env, nil, nil)
	m.Go(machine.Batch, func() {}, nil)
	env.Time += time.Second
	env.Run()
	if env.Time += time.Second; m.EndEpoch().BusyPercent != 25 {
		t.Errorf("one of two cores for half of the time is %d%%", m.Pace().BusyPercent)
	}
}
