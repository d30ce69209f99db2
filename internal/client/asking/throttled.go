package asking

import (
	"context"
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file lets asks wait for a proxy that tells the client to slow down.

// maxThrottledRounds bounds an ask that a front goes on refusing while it serves others.
const maxThrottledRounds = 24

// limit returns the context of an ask that has so much time left. While a front serves the client's requests as fast
// as its rate limit allows, those that wait are only taking their turn, and their time begins again.
func (k *Asker) limit(ctx context.Context, left time.Duration) (context.Context, context.CancelFunc) {
	if len(k.Seeds) == 0 || !k.BehindFront() {
		return context.WithTimeout(ctx, left)
	}
	limited, cancel := context.WithCancelCause(ctx)
	var expire func()
	expire = func() {
		if more := k.Seeds[0].ExcusedUntil() + k.Timeout - remote.Now(); more > 0 && k.Seeds[0].ExcusedUntil() > 0 && limited.Err() == nil {
			time.AfterFunc(more, expire)
		} else {
			cancel(context.DeadlineExceeded)
		}
	}
	timer := time.AfterFunc(left, expire)
	return limited, func() {
		timer.Stop()
		cancel(nil)
	}
}

// isThrottled reports whether the round that has just failed is to be made again without counting.
func (s *asking[T]) isThrottled() bool {
	for n, err := range s.failures {
		if proxy, _ := errors.AsType[*remote.ProxyReply](err); !n.IsFront() || !proxy.PushesBack() {
			return false
		}
	}
	return len(s.failures) > 0 && s.throttled < maxThrottledRounds
}
