package asking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// A fault says how the node of that number treats a request. It returns nil for an answer.
type fault func(ctx context.Context, number int, n *remote.Node) error

func dead(_ context.Context, _ int, n *remote.Node) error {
	err := errors.New("connection refused")
	n.Breaker.Fail(err, remote.Now()) // As Fetch does.
	return err
}

func silent(ctx context.Context, _ int, _ *remote.Node) error {
	<-ctx.Done()
	return ctx.Err()
}

func refusing(code httpwire.Code) fault {
	return func(context.Context, int, *remote.Node) error { return &remote.Refusal{Code: string(code)} }
}

// onSome has a fault at the nodes whose numbers leave less than thirds when divided by three.
func onSome(thirds int, f fault) fault {
	return func(ctx context.Context, number int, n *remote.Node) error {
		if number%3 < thirds {
			return f(ctx, number, n)
		}
		return nil
	}
}

type noMap struct{}

func (noMap) Refresh(...*remote.Node) {}
func (noMap) Doubt()                  {}

const stormRate, stormTime = 500, 8 * time.Second

// storm offers reads for twice stormTime, the first half of it under a fault. Each has three neighbouring holders.
// It returns the requests for each read during the fault, the reads that failed or took over a second, and the slowest that began a second after the fault.
func storm(t *testing.T, nodeCount int, f fault) (load float64, failed int64, slowest time.Duration) {
	time.Sleep(time.Hour - remote.Now())
	nodes, numbers := make([]*remote.Node, nodeCount), map[*remote.Node]int{}
	for i := range nodes {
		nodes[i] = new(remote.Node)
		nodes[i].Connected(0)
		numbers[nodes[i]] = i
	}
	k := New(Config{Lifetime: t.Context(), Timeout: 10 * time.Second, Seeds: nodes[:3], Shards: noMap{}})
	ends, random := remote.Now()+stormTime, rand.New(rand.NewPCG(1, 2))
	var requests atomic.Int64
	var reads sync.WaitGroup
	var mu sync.Mutex
	for ; remote.Now() < ends+stormTime; time.Sleep(time.Second / stormRate) {
		first, began := random.IntN(nodeCount), remote.Now()
		reads.Go(func() {
			err := Ask[int]{
				Pace: k.KeyPace, Subject: new(Subject),
				Nodes: func(int) []*remote.Node {
					return []*remote.Node{nodes[first], nodes[(first+1)%nodeCount], nodes[(first+2)%nodeCount]}
				},
				Fetch: func(ctx context.Context, n *remote.Node) (*int, error) {
					if time.Sleep(time.Millisecond); remote.Now() < ends {
						requests.Add(1)
						if err := f(ctx, numbers[n], n); err != nil {
							return nil, err
						}
					}
					n.Breaker.Succeed()
					n.Heard()
					return new(int), nil
				},
				Accept: func(context.Context, *remote.Node, *int) error { return nil },
			}.Run(t.Context(), k)
			mu.Lock()
			defer mu.Unlock()
			if err != nil || remote.Now()-began > time.Second {
				failed++
			} else if began > ends+time.Second {
				slowest = max(slowest, remote.Now()-began)
			}
		})
	}
	reads.Wait()
	return float64(requests.Load()) / stormRate / stormTime.Seconds(), failed, slowest
}

func TestNoFaultMultipliesReads(t *testing.T) {
	for name, test := range map[string]struct {
		fault
		answerable bool // all through the fault
	}{
		"all off":          {fault: dead},
		"all silent":       {fault: silent},
		"all starting":     {fault: refusing(httpwire.Recovering)},
		"all overloaded":   {fault: refusing(httpwire.Overloaded)},
		"most starting":    {fault: onSome(2, refusing(httpwire.Recovering))},
		"a third dead":     {onSome(1, dead), true},
		"a third silent":   {onSome(1, silent), true},
		"a third starting": {onSome(1, refusing(httpwire.Recovering)), true},
	} {
		for _, nodes := range []int{12, 30_000} {
			t.Run(fmt.Sprint(name, " of ", nodes), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					load, failed, slowest := storm(t, nodes, test.fault)
					t.Logf("%.2f requests a read, and %d failed or were slow", load, failed)
					if load > 1.5 || test.answerable && failed > 0 || slowest > 10*time.Millisecond {
						t.Errorf("%.2f requests a read, %d reads failed or were slow, and afterwards one took %v", load, failed, slowest)
					}
				})
			})
		}
	}
}

func TestANodeThatWasPassedOverIsAskedWithoutThoseThatHaveRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		r.other.Breaker.Fail(errors.New("down"), remote.Now())
		refusals := 0
		r.Start, r.Fetch = nil, func(_ context.Context, n *remote.Node) (*int, error) {
			if n == r.other {
				return new(int), nil
			}
			refusals++
			return nil, &remote.Refusal{Code: string(httpwire.OutsideWindow)}
		}
		if err := r.Run(t.Context(), r.asker); err != nil || refusals != 1 {
			t.Errorf("got %v after %d refusals, want an answer after one", err, refusals)
		}
	})
}

// The other shards' reads earn all the retries that these could want.
func TestReadsOfRecoveringShardsSpareTheSeedsAndStillFindOutAFalseMap(t *testing.T) {
	const reads, seconds = 200, 10
	for _, falseMap := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour - remote.Now())
			holder, seed := new(remote.Node), new(remote.Node)
			k := New(Config{Lifetime: t.Context(), Timeout: 10 * time.Second, Seeds: []*remote.Node{seed}, Shards: noMap{}})
			var atSeed, answered atomic.Int64
			var all sync.WaitGroup
			for range reads {
				k.Retries.Offer(100, remote.Now())
				all.Go(func() {
					_ = Ask[int]{
						Pace: k.KeyPace, Subject: new(Subject), OfShard: true, Nodes: func(int) []*remote.Node { return []*remote.Node{holder} },
						Fetch: func(_ context.Context, n *remote.Node) (*int, error) {
							if time.Sleep(time.Millisecond); n == holder {
								return nil, &remote.Refusal{Code: string(httpwire.Recovering)}
							} else if atSeed.Add(1); !falseMap {
								return nil, &remote.Refusal{Code: string(httpwire.NotHeld)}
							}
							answered.Add(1)
							return new(int), nil
						},
						Accept: func(context.Context, *remote.Node, *int) error { return nil },
					}.Run(t.Context(), k)
				})
				time.Sleep(seconds * time.Second / reads)
			}
			if all.Wait(); falseMap && answered.Load() != reads || !falseMap && atSeed.Load() > 2*seconds {
				t.Errorf("with a false map %v, the seed got %d of %d reads, and answered %d", falseMap, atSeed.Load(), reads, answered.Load())
			}
		})
	}
}

// A registry has a dozen seeds however large it is, so they must not get a share of all that is refused.
func TestReadsOfBusyShardsSpareTheSeeds(t *testing.T) {
	const reads, seconds, seedCount = 400, 20, 12
	for _, code := range []httpwire.Code{httpwire.Recovering, httpwire.Overloaded, httpwire.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour - remote.Now())
			holder, seeds := new(remote.Node), make([]*remote.Node, seedCount)
			for i := range seeds {
				seeds[i] = new(remote.Node)
			}
			k := New(Config{Lifetime: t.Context(), Timeout: 10 * time.Second, Seeds: seeds, Shards: noMap{}})
			var atSeeds atomic.Int64
			var all sync.WaitGroup
			for range reads {
				k.Retries.Offer(100, remote.Now())
				all.Go(func() {
					_ = Ask[int]{
						Pace: k.KeyPace, Subject: new(Subject), OfShard: true, Nodes: func(int) []*remote.Node { return []*remote.Node{holder} },
						Fetch: func(_ context.Context, n *remote.Node) (*int, error) {
							if time.Sleep(time.Millisecond); n == holder {
								return nil, &remote.Refusal{Code: string(code)}
							}
							atSeeds.Add(1)
							return nil, &remote.Refusal{Code: string(httpwire.NotHeld)}
						},
					}.Run(t.Context(), k)
				})
				time.Sleep(seconds * time.Second / reads)
			}
			if all.Wait(); atSeeds.Load() > 2*seconds*seedCount || !k.SearchedInVain() {
				t.Errorf("%d reads that were refused as %s made %d requests to the seeds", reads, code, atSeeds.Load())
			}
			if time.Sleep(vainTime); k.SearchedInVain() {
				t.Error("it is never forgotten")
			}
		})
	}
}

func TestAReadThatIsRefusedForLoadSparesAStallingBackupButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		stalling       bool
		refusals, want int // and the requests that the backup gets
	}{
		"the backup has time":    {false, 1, 1},
		"it has none":            {true, 2, 0},
		"the first never serves": {true, 100, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, asked := newRig(t, time.Minute), 0
			r.FirstIsCheapest, r.Start = true, nil
			r.Fetch = func(_ context.Context, n *remote.Node) (*int, error) {
				if c.stalling {
					r.other.PretendStalling()
				}
				if c.refusals--; n == r.other {
					asked++
				} else if c.refusals >= 0 {
					return nil, &remote.Refusal{Code: string(httpwire.Overloaded)}
				}
				return new(int), nil
			}
			if err := r.Run(t.Context(), r.asker); err != nil || asked != c.want {
				t.Errorf("%s: got %v with %d requests to the backup, want an answer with %d", name, err, asked, c.want)
			}
		})
	}
}
