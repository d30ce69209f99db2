package disk

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestARefusedContextIsLoggedAndAskedForAgain(t *testing.T) {
	var logged strings.Builder
	LogRefusals(slog.New(slog.NewTextHandler(&logged, nil)))
	idle, made := queues.idle, queues.made
	queues.idle, queues.made, NoAIO = nil, 0, &Refusal{warning: NoAIO.warning}
	defer func() {
		LogRefusals(nil)
		queues.idle, queues.made = idle, made
	}()
	const pastAnyLimit = 1 << 30
	for range 1000 {
		if takeQueue(pastAnyLimit) != nil {
			t.Fatal("the kernel made the context")
		}
		queues.refusedAt = time.Time{}
	}
	if got := strings.Count(logged.String(), "fs.aio-max-nr"); got != 1 || !NoAIO.Stands() {
		t.Errorf("the refusal was logged %d times, and stands: %v", got, NoAIO.Stands())
	}
	if takeQueue(queueDepth) == nil {
		t.Error("no context is made once the kernel would allow it")
	}
}
