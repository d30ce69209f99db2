package pace

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

// The backups are full too, and finish fewer writes than the node's own jobs could. So the window is a queue before them.
func TestALightSenderDoesNotWaitBehindAWindowOfAHeavyOnesWrites(t *testing.T) {
	const perSecond, writeBytes, tick = 7000, 256, 10 * time.Millisecond
	// It returns how long a write took to be finished in the end, and how many the backups finished a second.
	run := func(lightWrites int64) (lag time.Duration, finished int) {
		a := NewAllowance(Means{Interval: interval, Cores: cores, Memory: memory.Fixed(1 << 30), BatchBytes: 1 << 20})
		heavy, light := a.Credit.Open("heavy"), a.Credit.Open("light")
		var queue []time.Duration
		for now := tick; now <= time.Minute; now += tick {
			a.Speed.Running(cores, now)
			a.Speed.Computed(int(cores*tick/cost), true)
			for ; heavy.TryTake(writeBytes); queue = append(queue, now) {
				a.Speed.Took(writeBytes)
			}
			if light.TryTake(lightWrites * writeBytes) {
				light.Return(lightWrites * writeBytes)
			}
			if now%time.Second == tick {
				finished = 0
			}
			for range min(len(queue), int(perSecond*tick/time.Second)) {
				lag, queue, finished = now-queue[0], queue[1:], finished+1
				heavy.Return(writeBytes)
				a.Speed.Finished(writeBytes, lag)
			}
			a.OwnBytes = a.Credit.Held()
			a.SizeWindow(0)
			a.Credit.Review(now)
		}
		return lag, finished
	}
	if lag, finished := run(10); lag > 800*time.Millisecond || finished < perSecond {
		t.Errorf("beside a light sender, a write is finished after %v, at %d a second", lag, finished)
	}
	if lag, _ := run(0); lag < time.Second {
		t.Errorf("a heavy sender who is alone has a window of only %v", lag)
	}
}
