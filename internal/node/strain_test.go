package node

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/schedule"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A sleepyEnv has one core, and a clock that only Sleep moves.
type sleepyEnv struct {
	machine.Env
	now   time.Duration
	woken func()
}

func (e *sleepyEnv) Now() time.Duration { return e.now }
func (*sleepyEnv) Cores() int           { return 1 }

func (e *sleepyEnv) Sleep(d time.Duration) {
	e.now += d
	e.woken()
}

const strainInterval = 2 * time.Second

// overfullNode returns a tight node whose main round has just begun, with more writes than that has time for.
func overfullNode() (*Node, *sleepyEnv) {
	env, n := new(sleepyEnv), new(Node)
	n.env, n.config.Settings.EpochInterval, n.strain.tight = env, strainInterval, true
	rounds := pace.NewRounds[*shard](pace.NewSpeed(strainInterval, 1))
	n.schedule = schedule.New(schedule.Config{Env: env, Rounds: rounds, Followers: followers{}})
	env.woken = func() {
		if env.now%strainInterval == 0 {
			rounds.Sealed(env.now)
		}
		rounds.Took(nil, new(pace.Intake), 1<<20, env.Now)
		rounds.Take(env.now, 0, func(*shard, bool) {})
		n.tellCopies()
	}
	for rounds.Phase() != pace.Closing {
		env.Sleep(copyPoll)
	}
	return n, env
}

func TestTheBusiestNodesPauseCopiesForTheirMainRoundToo(t *testing.T) {
	n, env := overfullNode()
	if got := n.CopyPause(0); got < strainInterval-env.now {
		t.Errorf("a piece is sent after %v, and the seal is %v away", got, strainInterval-env.now)
	}
	for range 8 {
		n.giveWay(1 << 20)
	}
	if env.now != strainInterval || n.CopyPause(0) != 0 {
		t.Errorf("pieces were stored at %v and are sent after %v, want both at the seal", env.now, n.CopyPause(0))
	}
}

func TestACopyEndsBesideBatchesThatNeverDo(t *testing.T) {
	n, env := overfullNode()
	n.computer.running = 1
	const megabytes = 80
	began := env.now
	for range megabytes {
		n.giveWay(1 << 20)
	}
	if got := env.now - began; got != megabytes*latePause {
		t.Errorf("it waited for %v, want %v", got, megabytes*latePause)
	}
}
