// Package wait pauses for as long as a context allows, or for work up to a limit.
package wait

import (
	"context"
	"time"
)

// For waits for d or the end of ctx, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Within runs work, and reports whether it ended within d. If not, it goes on alone.
func Within(d time.Duration, work func()) bool {
	done, timeout := make(chan struct{}), time.NewTimer(d)
	defer timeout.Stop()
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
		return true
	case <-timeout.C:
		return false
	}
}
