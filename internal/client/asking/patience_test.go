package asking

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

func TestOnlyAProofRenewsACallsPatience(t *testing.T) {
	const timeout, step = 10 * time.Second, 3 * time.Second
	for _, tc := range []struct {
		name     string
		prepares []bool // of the asks that are answered, each after one step
		want     time.Duration
	}{
		{"nothing", nil, timeout},
		{"two roots", []bool{true, true}, timeout},
		{"a root and a proof", []bool{true, false}, 2*step + timeout},
		{"five proofs and a root", []bool{false, false, false, false, false, true}, 5*step + timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, timeout)
			r.Patience, r.Only, r.Start = new(Patience), r.first, nil
			r.Fetch = func(context.Context, *remote.Node) (*int, error) { time.Sleep(step); return new(int), nil }
			began := time.Now()
			for _, r.Prepares = range tc.prepares {
				if err := r.Run(t.Context(), r.asker); err != nil {
					t.Fatalf("%s: %v", tc.name, err)
				}
			}
			r.Fetch = func(ctx context.Context, n *remote.Node) (*int, error) { return nil, silent(ctx, 0, n) }
			if err := r.Run(t.Context(), r.asker); err == nil || time.Since(began) != tc.want {
				t.Errorf("after %s, a silent node ended the call with %v after %v, want a failure after %v", tc.name, err, time.Since(began), tc.want)
			}
		})
	}
}
