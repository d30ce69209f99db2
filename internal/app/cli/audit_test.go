package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

func TestAnAuditGoesOnAskingForItsPin(t *testing.T) {
	for lasts, wantPin := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			began, released := time.Now(), false
			end := leaseMeanwhile(t.Context(), func(ctx context.Context) (func(), error) {
				wait.For(ctx, 10*time.Second)
				return func() { released = true }, ctx.Err()
			})
			time.Sleep(lasts)
			if err := end(); (err == nil) != wantPin || released != wantPin || time.Since(began) != optionalAskTimeout+lasts {
				t.Errorf("an audit of %v: %v, released = %v, after %v", lasts, err, released, time.Since(began))
			}
		})
	}
}
