package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

// The last node's failure comes only once the deadline has passed, so that no
// node is blamed. A nil error would make Get return an unproven absence.
func TestRunningOutOfTimeIsAnError(t *testing.T) {
	c := &Client{lifetime: t.Context(), options: Options{ReadTimeout: 50 * time.Millisecond}}
	err := ask[int]{
		pace:  newPace(time.Second, time.Second),
		nodes: func(int) []*node { return []*node{{}} },
		start: func(_ context.Context, n *node, _ bool, deliver func(reply[int])) *ticket {
			deliver(reply[int]{from: n})
			return nil
		},
		accept: func(ctx context.Context, _ *node, _ *int) error {
			<-ctx.Done()
			return ctx.Err()
		},
	}.run(t.Context(), c)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the deadline's error", err)
	}
}
