package sim_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

type idler struct{ machine.Machine }

func (idler) Tick() {}

func TestTheJobsOfAKilledProcessStillTakeTurns(t *testing.T) {
	for seed := range uint64(16) {
		w, inside, done := sim.New(t, seed), false, 0
		p := w.Add(wire.Node(1), func(env machine.Env, fs vfs.FS) (machine.Machine, error) {
			lock := fs.(disk.Scheduler).NewLock()
			for range 2 {
				env.Go(machine.Urgent, func() {
					_ = fs.MkdirAll("first", 0o755) // The job that started first may now come second.
					lock.Lock()
					defer lock.Unlock()
					if inside {
						t.Errorf("seed %d: two jobs hold the lock", seed)
					}
					inside = true
					dir, _ := fs.OpenDir("first")
					_ = dir.Sync()
					inside, done = false, done+1
				}, nil)
			}
			return idler{}, nil
		})
		p.JobTime, p.Disk.Stalled = time.Microsecond, true
		p.Start()
		w.Run(time.Second)
		p.Kill()
		if w.Run(time.Second); done != 2 {
			t.Errorf("seed %d: %d jobs have ended, want 2", seed, done)
		}
	}
}
