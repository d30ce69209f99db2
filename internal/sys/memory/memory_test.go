package memory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

func TestClaimsLendWhatTheyLeaveAndKeepTheirLeast(t *testing.T) {
	a := NewAccount(0) // It is charged by the byte.
	first, second := a.Open("first", mib, 8*mib), a.Open("second", 2*mib, 8*mib)
	want := func(when string, firstMiB, secondMiB int64) {
		t.Helper()
		if got, want := [2]int64{(first.Limit() + 8) / mib, (second.Limit() + 8) / mib}, [2]int64{firstMiB, secondMiB}; got != want {
			t.Errorf("%s the limits are %v MiB, want %v", when, got, want)
		}
	}
	a.Settle(10 * mib)
	want("at first", 8, 8)
	first.Add(7 * mib)
	want("with one busy", 8, 3)
	second.Set(3 * mib)
	want("with both busy", 7, 3)
	a.Settle(-2 * mib)
	want("when a measurement finds more", 5, 2)
	if first.Add(-7 * mib); a.Lack() != 0 {
		t.Errorf("it still lacks %d bytes", a.Lack())
	}
	want("once one has let go", 5, 8)
}

func TestACollectionForgivesNothingThatItMayNotHaveSeen(t *testing.T) {
	a := NewAccount(0)
	c := a.Open("", 0, 1000*mib)
	a.Collected(100 * mib)
	c.Add(100 * mib)
	if a.Collected(100 * mib); c.Limit() != 100*mib {
		t.Errorf("after a collection from before its buffers were made, it may hold %d MiB of 100", c.Limit()/mib)
	}
	c.Add(50 * mib)
	if a.Collected(20 * mib); a.Lack() != 0 {
		t.Errorf("a gain that is counted twice makes it lack %d bytes", a.Lack())
	}
	if a.Collected(20 * mib); c.Limit() != 170*mib {
		t.Errorf("once a collection has seen all, it may hold %d MiB, want 170", c.Limit()/mib)
	}
}

func TestTakersWaitInOrderAndNoneIsTooLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAccount(0)
		c := a.Open("", 0, 10*mib)
		var served []int64
		take := func(ctx context.Context, bytes int64) {
			go func() {
				if c.Take(ctx, bytes) == nil {
					served = append(served, bytes/mib)
				}
			}()
			synctest.Wait()
		}
		want := func(want ...int64) {
			t.Helper()
			if synctest.Wait(); !slices.Equal(served, want) {
				t.Fatalf("served %v, want %v", served, want)
			}
		}
		a.Settle(-mib)
		take(t.Context(), 20*mib)
		take(t.Context(), 4*mib)
		hasty, cancel := context.WithCancel(t.Context())
		take(hasty, 9*mib)
		take(t.Context(), mib)
		want(20)
		c.Add(-20 * mib)
		want(20, 4)
		a.Settle(2 * mib)
		want(20, 4) // The last would fit, but is not next.
		cancel()
		want(20, 4, 1)
		take(t.Context(), 3*mib)
		a.Settle(3 * mib)
		if want(20, 4, 1, 3); c.Held() != 8*mib {
			t.Errorf("it holds %d bytes", c.Held())
		}
	})
}

// The bubble fails the test if the takers ever all wait. Some hold one claim while they wait for the next, as a read does.
func TestTakersAlwaysGetOnWithinWhatIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const freeBytes, largestBytes = 16 * mib, 2 * mib
		a := NewAccount(freeBytes)
		claims := []*Claim{a.Open("", 0, freeBytes), a.Open("", 0, freeBytes), a.Open("", 0, freeBytes)}
		var takers sync.WaitGroup
		for seed := range uint64(64) {
			takers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					own, bytes := claims[random.IntN(len(claims)):], 1+random.Int64N(largestBytes)
					for _, c := range own {
						if err := c.Take(t.Context(), bytes); err != nil {
							t.Error(err)
						}
					}
					time.Sleep(time.Duration(random.Int64N(1e9)))
					for _, c := range own {
						c.Add(-bytes)
					}
				}
			})
		}
		takers.Wait()
		if got, least := a.FreeBytes(), freeBytes-int64(2*len(claims))*a.stepBytes; got < least || got > freeBytes {
			t.Errorf("afterwards %d bytes are free, want about %d", got, freeBytes)
		}
	})
}

func TestClaimsTogetherKeepToWhatIsFree(t *testing.T) {
	const freeBytes, largestBytes = 64 * mib, mib
	a, random := NewAccount(freeBytes), rand.New(rand.NewPCG(1, 0))
	var claims []*Claim
	for range 4 {
		claims = append(claims, a.Open("", 0, freeBytes))
	}
	var sum, peak int64
	for range 10_000 {
		if c, bytes := claims[random.IntN(len(claims))], random.Int64N(largestBytes); random.IntN(3) == 0 {
			bytes = min(bytes, c.Held())
			c.Add(-bytes)
			sum -= bytes
		} else if c.tryTake(bytes) {
			sum += bytes
		}
		peak = max(peak, sum)
	}
	// A claim that holds nothing may take one buffer in any case.
	if peak > freeBytes+int64(len(claims))*largestBytes || peak < freeBytes-largestBytes {
		t.Errorf("they held %d bytes at most, want about %d", peak, freeBytes)
	}
}

func BenchmarkAdd(b *testing.B) {
	c := NewAccount(1<<30).Open("", 0, 1<<30)
	for b.Loop() {
		c.Add(4096)
		c.Add(-4096)
	}
}
