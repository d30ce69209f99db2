package asking

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// crowd starts asks about a subject, whose node answers after some time.
func crowd(ctx context.Context, k *Asker, asks int, takes time.Duration, done func(error)) (peak *atomic.Int64) {
	n, subject, peak := new(remote.Node), new(Subject), new(atomic.Int64)
	var underWay atomic.Int64
	a := Ask[int]{
		Pace: k.RootPace, Only: n, Subject: subject,
		Fetch: func(ctx context.Context, _ *remote.Node) (*int, error) {
			peak.Store(max(peak.Load(), underWay.Add(1)))
			defer underWay.Add(-1)
			select {
			case <-time.After(takes):
			case <-ctx.Done():
			}
			return new(int), ctx.Err()
		},
		Accept: func(context.Context, *remote.Node, *int) error { return nil },
	}
	for range asks {
		go func() { done(a.Run(ctx, k)) }()
	}
	synctest.Wait()
	return peak
}

// tally returns a function that counts the errors that are want.
func tally(want error) (*atomic.Int64, func(error)) {
	count := new(atomic.Int64)
	return count, func(err error) {
		if errors.Is(err, want) {
			count.Add(1)
		}
	}
}

func TestACrowdTakesTurnsAndNoneRunsOutOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asks = 3 * smallWidth
		answered, done := tally(nil)
		peak := crowd(t.Context(), newRig(t, time.Second).asker, asks, 300*time.Millisecond, done)
		if time.Sleep(2 * time.Second); answered.Load() != asks || peak.Load() > smallWidth/2 {
			t.Errorf("%d of %d were answered, up to %d at once", answered.Load(), asks, peak.Load())
		}
	})
}

func TestCrowdsForSilentShardsHoldUpNoOtherAndFailTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, asks = 20, smallWidth / 4
		k := newRig(t, time.Second).asker
		failed, fail := tally(context.DeadlineExceeded)
		for range shards {
			crowd(t.Context(), k, asks, time.Hour, fail)
		}
		answered, answer := tally(nil)
		crowd(t.Context(), k, 100, time.Millisecond, answer)
		if time.Sleep(time.Second / 2); answered.Load() != 100 {
			t.Errorf("%d of 100 reads of a sound shard were answered", answered.Load())
		}
		if time.Sleep(time.Second*3/4 + 1); failed.Load() != shards*asks {
			t.Errorf("%d of %d failed in time", failed.Load(), shards*asks)
		}
	})
}

func TestAnAskThatWaitsForItsTurnEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, subject := &line{most: 2, width: 2}, new(Subject)
		turn, _ := l.wait(t.Context(), subject)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := l.wait(ctx, subject); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v, want the context's error", err)
		}
		if turn.leave(ctx, nil); l.underWay != 0 {
			t.Errorf("%d turns are left", l.underWay)
		}
	})
}

func TestAnAskGetsBackTheTimeForWhichItsProcessWasStopped(t *testing.T) {
	for stopped, want := range map[time.Duration]error{0: context.DeadlineExceeded, 11 * time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 10*time.Second)
			r.Start, r.Fetch = nil, func(context.Context, *remote.Node) (*int, error) { return new(int), nil }
			s := asking[int]{Ask: r.Ask, asker: r.asker, began: remote.Now() - 12*time.Second, stopped: stopped}
			if _, err := s.orAfterStop(t.Context(), context.DeadlineExceeded); !errors.Is(err, want) {
				t.Errorf("after a stop of %v: got %v, want %v", stopped, err, want)
			}
		})
	}
}
