package history

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/verify"
)

func TestAGapBeforeTheRecordingIsNotReported(t *testing.T) {
	c := &checker{roots: newRootLog(), started: time.Unix(100, 0)}
	for epoch, second := range map[uint64]int64{1: 60, 2: 99, 3: 102} {
		c.roots.headers[epoch] = verify.Header{Epoch: epoch, Time: time.Unix(second, 0)}
	}
	if c.checkRootLog(); c.MaxRootGapMs != 3000 {
		t.Errorf("got %d ms, want 3000", c.MaxRootGapMs)
	}
}
