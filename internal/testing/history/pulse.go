package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// A beat sleeps for beatInterval, hashes beatBytes and syncs a file. That takes an idle
	// machine a few milliseconds beyond the sleep, and a stalled one more than maxBeatDelay.
	beatInterval, maxBeatDelay = 100 * time.Millisecond, 100 * time.Millisecond
	beatBytes                  = 2 << 20
)

// takePulse records each stall of this machine's processors, or of the disk that holds dir.
func (r *Recorder) takePulse(dir string) {
	file, err := os.CreateTemp(dir, "pulse-")
	if err == nil {
		err = errors.Join(os.Remove(file.Name()), r.beat(file), file.Close())
	}
	if err != nil {
		r.Fail(fmt.Errorf("this machine cannot be watched for stalls: %w", err))
	}
}

func (r *Recorder) beat(file *os.File) error {
	work := make([]byte, beatBytes)
	for last, going := time.Now(), true; going; {
		going = wait.For(r.ctx, beatInterval)
		sum := sha256.Sum256(work)
		if _, err := file.WriteAt(sum[:], 0); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		took := time.Since(last)
		if last = last.Add(took); took > beatInterval+maxBeatDelay {
			r.log.add(Event{StallMs: took.Milliseconds()})
		}
	}
	return nil
}
