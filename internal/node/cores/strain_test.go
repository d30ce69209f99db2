package cores

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

const strainInterval = 2 * time.Second

// overfull returns a tight node whose main round has just begun, with more writes than that has time for.
// So many jobs compute its batches.
func overfull(jobs int) (*Strain, *machinetest.Env) {
	env := &machinetest.Env{CoreCount: 1}
	s, rounds := NewStrain(env, strainInterval), pace.NewRounds[int](pace.NewSpeed(strainInterval, 1))
	s.tight = true
	env.Woken = func() {
		if env.Time%strainInterval == 0 {
			rounds.Sealed(env.Time)
		}
		rounds.Took(0, new(pace.Intake), 1<<20, env.Now)
		rounds.Take(env.Time, 0, func(int, bool) {})
		s.TellCopies(rounds.Near(env.Time), jobs)
	}
	for rounds.Phase() != pace.Closing {
		env.Sleep(copyPoll)
	}
	return s, env
}

func TestTheBusiestNodesPauseCopiesForTheirMainRoundToo(t *testing.T) {
	s, env := overfull(0)
	if got := s.CopyPause(0); got < strainInterval-env.Time {
		t.Errorf("a piece is sent after %v, and the seal is %v away", got, strainInterval-env.Time)
	}
	for range 8 {
		s.GiveWay(1 << 20)
	}
	if env.Time != strainInterval || s.CopyPause(0) != 0 {
		t.Errorf("pieces were stored at %v and are sent after %v, want both at the seal", env.Time, s.CopyPause(0))
	}
}

func TestACopyEndsBesideBatchesThatNeverDo(t *testing.T) {
	s, env := overfull(1)
	const megabytes = 80
	began := env.Time
	for range megabytes {
		s.GiveWay(1 << 20)
	}
	if got := env.Time - began; got != megabytes*latePause {
		t.Errorf("it waited for %v, want %v", got, megabytes*latePause)
	}
}

func TestBatchesYieldToReadsUntilTheyAreOverdue(t *testing.T) {
	for _, test := range []struct {
		sign      Sign
		repairing bool
		want      machine.Class
		rations   bool
	}{
		{Sign{}, true, machine.Bulk, false},
		{Sign{Starting: true}, false, machine.Pressing, true},
		{Sign{Delay: strainInterval}, false, machine.Bulk, true},
		{Sign{Delay: strainInterval}, true, machine.Pressing, true},
		{Sign{Delay: 2 * strainInterval}, false, machine.Pressing, true},
		{Sign{MachinePercent: fullPercent, Writing: true}, false, machine.Bulk, true},
	} {
		s := NewStrain(&machinetest.Env{CoreCount: 1}, strainInterval)
		if rations := s.Review(test.sign) > 0; rations != test.rations || s.BatchClass(test.repairing) != test.want {
			t.Errorf("%+v: got class %d; cold reads are rationed: %v", test, s.BatchClass(test.repairing), rations)
		}
	}
}

func TestTheMeterCountsOnlyJobsThatCompute(t *testing.T) {
	env := &machinetest.Env{CoreCount: 2}
	m := NewMeter(env, nil, nil)
	m.Go(machine.Bulk, func() {}, nil)
	m.Go(machine.Urgent, func() {}, nil)
	env.Time += time.Second
	env.Run()
	if env.Time += time.Second; m.EndEpoch().BusyPercent != 25 {
		t.Errorf("one of two cores for half of the time is %d%%", m.Pace().BusyPercent)
	}
}
