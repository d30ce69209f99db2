package asking

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// A read waits for a silent node and for another, which all the while sends large replies to other reads.
func TestOnlyASlowLinkIsNarrowed(t *testing.T) {
	refusal := &remote.Refusal{Code: string(httpwire.Overloaded)}
	for name, test := range map[string]struct {
		repliesTake time.Duration
		failure     error // nil if it leaves this read unanswered
		wantChoked  bool
	}{
		"a quick node refuses":              {time.Millisecond, refusal, false},
		"a slow node refuses":               {time.Second, refusal, false},
		"a quick front waits for the shard": {time.Millisecond, nil, false},
		"a slow node has no room for it":    {time.Second, nil, true},
		"a slow node cannot be dialled":     {time.Second, errors.New("dial: timeout"), true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Hour - remote.Now()) // The bubble's clock starts long before the process did.
				c := New(Config{Lifetime: t.Context(), Timeout: 10 * time.Second})
				silent, other := new(remote.Node), new(remote.Node)
				go func() {
					for tick := time.Tick(time.Second); ; {
						select {
						case <-tick:
							other.NoteSending(test.repliesTake)
						case <-t.Context().Done():
							return
						}
					}
				}()
				err := Ask[int]{
					Pace:  c.BulkPace,
					Nodes: func(int) []*remote.Node { return []*remote.Node{silent, other} },
					Fetch: func(ctx context.Context, n *remote.Node) (*int, error) {
						if n == other && test.failure != nil {
							return nil, test.failure
						}
						<-ctx.Done()
						return nil, ctx.Err()
					},
				}.Run(t.Context(), c)
				if err == nil || errors.Is(err, ErrChoked) != test.wantChoked || (c.lines[large].width < largeWidth) != test.wantChoked {
					t.Errorf("got %v and a width of %d, want choked to be %v", err, c.lines[large].width, test.wantChoked)
				}
			})
		})
	}
}
